# One owner of a projection's builds

## Problem

In 0.3.0 each partition and each JDBC runner derived a projection's lifecycle from its own checkpoint, the deployment and hashes of code.
They disagreed whenever one of them missed a generation. Fourteen known issues had that cause or came from its rules for old levels.
For example, a rollback during a rebuild left the faulty rows in the partitions that had finished, and reported success.
Incomplete rows were returned with status 200, and only `error` said so. The same field reported a failing pending build and an undropped schema, so alerts fired for projections that advanced.

## Decision

The deployment names a live and a pending build (`BuildPlanner`). The coordinator switches or cancels in a generation (`BuildSwitches`).
A runner stores the named builds, starts a missing one at log index 0, and deletes the others.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What does a partition serve while the switch is handed off? | Only its live build. The client repeats the read with the highest build ID, and a partition that is behind answers `UNAVAILABLE` | Serving the pending build by ID needs the live one to be held back, or a watermark falls. That coupling lets a faulty pending projector stop the live one |
| The old build advances between the coordinator's poll and the handoff | Its last cursor stays as a floor. Keyed reads wait for it, and PostgreSQL renames the schemas only then | Without the floor, `projection wait` confirms a record that the next read lacks |
| When has a build caught up? | At lag 0, or at the live watermark of the previous poll | The same poll's watermark: under load, some partition is always a page behind. A small `lagMs`: a new build starts with one |
| Is the switch a rollout? | A generation without a rollout in the state | An operator's deploy would get `CONFLICT` from something that nobody asked for |
| Changed code for a pending build | It starts again, and the plan says so. `--continue-build` keeps it, and is required if starting again would lose a deleted stream | The design demanded one of two flags each time. The documented way to repair a failing build is a plain deploy, and a restart loses only time. The cost: frequent deploys that change a library starve a long build until they pass the flag |
| A version that cannot go live | The deploy is refused. A rollback is not, so its build stays pending, and keeps advancing | 0.3.0 stopped such a build, and needed exceptions in deletions, purges and splits for it |
| Is a build incomplete? | It compares its cursor with the last log index in each deletion notice. `forgetsDeletedStreams` only masks the stored flag | Inferring from generations whether deletions had waited was wrong in both directions during outages |
| How does SQL fail? | The view is replaced by one that calls a raising function | A flag in a new catalog table: users who share the catalog have no grant on it. Replacing only a function takes no lock, so an open transaction could keep the old one |
| A database lacks the live build | It is computed again. Tables of the same version continue only if the build was switched in another database, which a random ID in the catalog tells, or if it is a first build of the release that wrote them | Always continuing keeps faulty rows after a failover that lost a rebuild. Always computing again loses deleted streams when a URL changes back |
| `--replace-tables` | Stays a request to the partitions | As a flag in the deployment, it would be in backups, and two restored clusters would take the tables from each other |
| Splits during a pending build | Allowed, because rows are divisible | The design forbade them |
| Keyed rows of 0.3.0 | They are the live build, with ID 0 | Rebuilding them at finalization would make them divisible, but changes answers unasked if the code has changed or streams were forgotten |
| Runners at level 3 | They advance the stored builds, and replace none | Keeping the old rules for one more release keeps their bugs. A read now fails while partitions have different versions |

## Evidence

`LifecycleTest` explores every interleaving of handoffs, pages and coordinator polls on two partitions, with real state machines, runners, planner and client.
It bounds the commands and faults: deploys of four releases, rollback, rebuild, writes with a migration, reset and cancellation, a deletion whose commit is delayed, split, failover and restore.
States are merged if their cursors cover the same records. It has keyed rows only; system tests cover PostgreSQL.

| Commands and faults | States, from two starting points | Violations |
|---|---|---|
| 2 (the default) | 6,134 | 0 |
| 3 (`-Dpinlog.commandCount=3`) | 120,257 | 0 |

It finds each of seven removed safeguards: the floor, the client's comparison of build IDs, the deletion's wait, the two tests for omitted streams, the coordinator's conditions for a switch, and the recomputation rule of a split.
The comparison with a notice's last log index needs three commands; a directed test covers it by default.
The first model missed the floor, because it advanced both builds together and handed off before every page.

Three nodes that alternated between 0.3.0 and this build, under rebuilds, deploys, rollbacks, splits and database crashes, returned no wrong total for 1,770 payments (`checkpoints/harness/mixed_projections.py`, one seed).
An earlier run showed that keyed reads can fail until finalization, if a coordinator of 0.3.0 changes the version and a partition splits meanwhile.

## Wrong guesses

- The first plan for splits let the parent feed both halves' records to its undivided rows. It needs no rebuild, but does not scale, and its cursors are not in one backup snapshot.
- A first build continued any tables of its version. Those of a faulty projection that 0.3.0 had removed then survived its fix.
- A rebuild became an ordinary rollout, so a concurrent rollback "replaced" it, and the client reported a failure for a build that had started. The simulator found that in 5 of 60 seeds. The client now waits for the generation instead.
