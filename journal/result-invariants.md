# Results across takeovers and rollbacks

Closed results had changed in about a dozen ways, each fixed by one more condition. Five more were found in 0.4.0, with three causes: four copies of the comparison, an absent baseline that meant both "nothing to keep" and "could not tell", and stored states that no replay checks.

## One chain of baselines

`Baselines.selectBaseline` is now the only selection. It starts at the first release that replays the stream, and moves to each later shadow that keeps the result. A new takeover only extends that sequence, so it cannot change an earlier step of it.

| Option | Outcome |
|---|---|
| Compare each field with the oldest shadow that has it | Needs a result that is merged from several releases, and an archive names one release |
| Compare with every shadow | A faulty shadow would block the takeover that fixes it |
| Store each closed stream's verified release | Not built. It needs a write for each closed stream in every finalization |
| Follow the chain | Chosen. It stores nothing |

`ClosedResultModelTest` now also adds, removes and names fields, and lets each baseline time out. What it found in the new code:

- A finalization changed a diverged stream's result from that of a restored shadow to that of its predecessor (seed 454). It now compares the two.
- A field that a takeover named may still change under a later one, if the stream has kept its result from before the first (seed 6). That is accepted: the fix of a faulty takeover must not need its flags again.
- A rollback takes back the fields that unfinalized takeovers added or named, also in streams that have diverged (seed 28). Accepted.
- A rollback to a release that had reproduced a diverged stream [compared it with a later one](bugs/rollback-compares-with-later-release.md) (seed 28,372). Trying the target's withdrawn releases first is not enough: a stream that stays diverged would change its result at the rollback, and again at the finalization. So they decide only if a restored release keeps their result.

## Ordering a step and a takeover

A history that a shadow fails on has diverged if it precedes that shadow's takeover. Record times decided that, and [a clock correction changed a result](bugs/clock-correction-changes-closed-result.md).

| Option | Outcome |
|---|---|
| Compare the record's epoch with that of the takeover's handoff | Each slot range would need a table of its epochs by generation, through splits and restores |
| Use the release in the record | Ambiguous if that release served both before and after the takeover |
| Store the generation in every record | Costs bytes where no takeover ever happens |
| Store it in each append, from a version's first takeover on | Chosen. A step without one precedes every takeover that has one |

## Stored states

| Option | Outcome |
|---|---|
| Compare the query results of both releases at the record | Without a view, both show the stored number, so they agree although the unit differs. It would also park every stream after the rollback of a changed view |
| Compare with the previous release when the state is stored | Covers only that release, and would refuse a migration that a takeover has fixed |
| Park every such stream | A rollback after a bulk migration would park them all |
| Check inside the replay | The previous release builds snapshots before the rollback, and they hide the record |
| Compute the reset or migration again when the state is used | Chosen. It is the comparison that a shadow makes before the record is stored |

The withdrawn releases do not identify the writers: a release that had a shadow is withdrawn as that shadow, and one between two finalized takeovers is not listed at all. The rollback therefore records them, which needs feature level 5.

Equal states are more than is needed. The transfer simulation's releases store their unit beside the balance, and read each other's states correctly, but such streams now park. Comparing only what the restored release shows for both states would let them run, and would miss a field outside the view.

A later release passes if the restored one does, because its takeover compared the two. The restored release's JAR is kept for that, also after its retirement, until the withdrawn release is retired. So are the JARs that served the other versions at the rollback: with the serving ones as the source of a migration, [a later takeover changed the outcome](bugs/stored-state-check-depends-on-later-rollouts.md).

Only a rollback starts a check. Deriving that from the withdrawn releases [revived ended ones](bugs/ended-stored-state-check-returns.md).

The check replays the history before the record, and a step waited 13 s for that after a plain rollback.

| Option | Outcome |
|---|---|
| Check before the rollback's handoff | The faulty release would write for that long |
| Check in the background, and keep the outcome in memory | Lost at a failover, and too late for a rollback right after the migration |
| Check when the migration runs, and store the outcome in its record | Built first. It [ran the code that a hotfix had replaced](bugs/migration-runs-replaced-release.md): a wait of 41 s, or a restart of the worker |
| The same with a timeout | Not built. A call that cannot be interrupted still restarts the worker |
| Store a snapshot of the source in the migration's record | Chosen. Replaced code runs only after a rollback has restored it. The snapshot exists only if the restored source release served or shadowed at the migration |

A reset has no such record yet: the previous release would have to replay the whole history, as the reset does.

## A takeover that misreads a stored state

A takeover compared only the views of a state that its predecessor stored. If it changed the unit of a field outside the view without a new schema version, a workflow with a reset [paid 10 cents instead of 100](bugs/takeover-misreads-hidden-field-of-reset.md).

| Option | Outcome |
|---|---|
| Continue from the state that the new release computes, through its snapshot | Rejected from reading. A snapshot is a cache: short histories have none, and pruning, a restore and the background replay all return to the record. One stream would have two states |
| Compute the reset at every load | Rejected. It changes the replays of engine version 1, and the steps since the reset were decided from the stored state |
| Append a new reset in the takeover | Rejected. A refused takeover must change nothing, and the shadow would misread that record |
| Refuse each field in which the computed and the stored state differ | Rejected. A named field would need the flag again in every later takeover |
| Refuse it only if the previous release also computes another value than the new one | Chosen. The flag is needed once, by the takeover that causes the difference |

The check cannot tell a new unit from the fix of a private field, or from a state that stores its unit beside the value, so those need the flag too. The transfer simulation's operator passes it.
A new schema version passes, because its upcaster states what the fields mean, and may be unable to compute them all. A first version also had a rule for renamed fields, but decoding already refuses an unknown field.
It also let every added field pass, which [was wrong](bugs/takeover-misreads-added-field-of-reset.md) for one that past events fill.

Discarded resets and those of closed streams count, because a later reset can restore their states. So do earlier ones: a reset to the position of another copies its state, which every release encodes alike.

**Migrations** had [the same bug](bugs/takeover-misreads-hidden-field-of-migration.md). Resets are rare, but one migration covers every stream of a version.

| Repeat the migrations | Outcome |
|---|---|
| In every takeover | Rejected by reasoning. Each would replay millions of sources, with several requests each, and in code that a hotfix may be [replacing](bugs/migration-runs-replaced-release.md) |
| If the code that the `@Migration` method reaches has changed | Rejected by reasoning. Every correction of a migration that has run would need the flag. It also misses a new unit in both versions, whose migration copies the field |
| If the steps have changed, and also the migration or a source version's steps | Chosen. Only steps and views give a field its meaning |

A release that drops the migration computes no state to compare. Refusing it would refuse the ordinary removal of old code, so it passes.
