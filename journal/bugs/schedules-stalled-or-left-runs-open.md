# Schedules stalled, looped, starved each other, or left runs open

Found by model testers of tasks, limits and restores.

| How it showed | Cause | Fix |
|---|---|---|
| `terminate` started no run for seven days after a projector was fixed | It repeated one request ID, whose `PROJECTOR_INCOMPLETE` was final. So did `request-cancel` with `NO_CANCELLATION_HANDLER` | After such a refusal the schedule uses a second ID, for which those two are not stored |
| 200 commits a second on an idle cluster | `problem` was cut inside a surrogate pair, so the stored status never equalled the computed one | The message is cut at a code point, without unpaired surrogates |
| After a restore, terminated runs stayed open | The cut does not order a schedule and its runs, and only the starts were repeated | The restore also cancels each recent run that the schedule had seen closed, unless it was reset. That left one of three runs open: the cut could also have a run without the schedule's decision. It now orders those two |
| One application's 1,600 schedules delayed another's by 10 s | One queue and 256 permits for all applications of a partition | A queue and permits for each application |
| By reading, `--replace` could not repair a stuck last run | It refused a definition without a later time | It accepts one while a run waits |

**Rejected.** A request ID with the deployment's generation: the run's partition can have an older generation, and would store its refusal under the new ID. An ID with the time: it stores a refusal at each check.
Cancelling every open recent run after a restore would also cancel those that an earlier rule `allow` had started. So the schedule stores since when its rule applies, which needs feature level 5.

**Cost.** A refused cancellation takes two requests. A restore reads the history of each such open run.

**Tests.** `ScheduleRunnerTest`, `ScheduleMachineTest` and `PartitionBackupsTest`.
