# A schedule is one row, and a run is an idempotent signal

## Problem

Nightly billing needed a workflow of its own with timers, and time-zone rules inside its release. A missing zone passed the deploy, and cost a takeover.

## Options

They were compared by reasoning. Only the chosen one was built.

| Option | Outcome |
|---|---|
| A built-in workflow for each schedule | Rejected: its history grows for ever, and a replay would depend on the JDK's time-zone rules. It would also need a release, which no user deploys or retires |
| Entries in the metadata group, run by its leader | Rejected: one node would run all schedules, each run would write to that group twice, and its outage would stop them |
| A row in the partition of `TYPE/NAME`, run by that partition's worker | Chosen. Splits and backups move it like any table. The row holds instants, so nothing replays. A listing asks every partition |
| cron-utils for the expressions | Not used: the rules for gaps and repeated hours are the part that needs care, and they are 25 lines on top of a small parser |

Details that mattered:

- A run is stored as starting before its signal is sent. Otherwise a deposed owner could start a run after a pause had succeeded.
- The signal is no delivery, so a backup's cut can have a run as started and lack its workflow. A restored schedule therefore repeats its recent signals, which their request IDs make harmless.
- With the missed-run rule `all` and the overlap rule `skip`, the first missed run would displace the others. That combination is refused.
- Waiting runs are a list apart from the cursor. With the cursor alone, a run that waited for the previous one would count as missed.
- Cron dialects differ on six fields, and on a day of the month together with a weekday. Both are refused.

## Measurements

Three nodes shared six cores of a busy machine. 2,000 schedules were all due at the same instant, every 5 s, for five rounds in each of three runs: two with 16 partitions, and one with 128.
Half of a round's workflows had started after 160 to 510 ms, and the last after 220 to 840 ms. Creating the 2,000 took 1.3 to 2.2 s, and a page of the listing 120 to 360 ms.

## Tests

`ScheduleMachineTest` has each rule in virtual time, and `CronExpressionTest` a year of days in every zone. `ScheduleTest` requires one workflow for every second of 12 schedules,
through a kill, a split, a pause, a restart of all nodes and a restore. `StoredScheduleTest` has the cut between a run and its workflow.
`scripts/simulate --jobs` passed seeds 1 to 400, and its six mutants each failed within five seeds. One of them, a timeout taken for a refusal, showed as a refused trigger and not as a missing run.
