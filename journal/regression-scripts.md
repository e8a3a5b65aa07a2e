# The reproductions of earlier bugs

## Problem

Model testers wrote 230 scripts that each reproduce a bug on separate processes. They are not in this repository. None of their bugs may return.
All ran on 235f00ab, on a shared machine at load averages of 30 to 150, and 193 exited 0. A model tester who wrote none of that commit judged the other 37 on the same build.

A script that stops at a new refusal proves nothing, so a copy of it ran with the flag or declaration that the changelog asks for. Each ran once, unless the table says otherwise.

## Results

| Scripts | Bugs | Why the first run failed | Outcome |
|---|---|---|---|
| 6 | A generated column of PostgreSQL 18; a fast default of 16.1; Debezium with the default replica identity; the marker's SQL compiles with JIT; the starter packs the wrong libraries; a client waits for a stale connection attempt | The runner had no network or `nft`, or a warning about that preceded the SQL | Pass unchanged |
| 7 | With Debezium: a decimal key; MySQL's false gap, schema events and compressed transactions; a false gap under a deferred key; NULL becomes the epoch. Without it: a row of NULLs disables the checksums | The same. Then they waited for a trial marker | Outdated by "For a log that already ends with its marker, set `source.firstCutoverId`". Pass with it, and with `cutover.allowUnverified` where the marker has no totals |
| 3 | A stale marker cuts over; a restore into 512 partitions loses import buckets; an importer of 0.1.0 resumes a new import | No trial marker | Outdated by "save a trial marker". Pass with a trial marker or `firstCutoverId` |
| 4 | A reset drops a replaced timer, fails for a large state, or counts no reapplied record; a repeated bulk undo resets again | An undeclared projector | Outdated by "Declare `ignoresStateChanges`". Pass with it, and with each `--run` that the dry run prints |
| 1 | A reset repeats a finished effect | No `--run` | Outdated by "Add to each scripted reset the `--run` or `--skip`". With it, each invoice is paid once |
| 1 | An undone migration corrupts a projection | No `--accept-change` | Outdated by "Name every field that a migration changes". Passes with it |
| 1 | A JDBC projection silently lacks expired records after its database's failover | It reads only `error` | Outdated by "A projection's `error` now concerns only its live rows". `incompleteReason` is set, `pinlog_watermarks` fails, and a rebuild restores all 21 rows from the archive. `projection wait` still succeeds for a later record |
| 1 | A policy deletes workflows during a rebuild | The listings of its S3 mock are always empty, so the rebuild reported a missing object | Outdated by "A rebuild ... read archived histories". With listings, none of 1,404 rows is missing |
| 1 | An upload to S3 survives a deletion | It intercepts `.gz`, and parts are now `.gz.aes` | Outdated by the archive's encryption. Passes with that suffix |
| 1 | Other users can read a backup | It expects `000001.metadata` | Outdated by the backup format, whose upgrade step was missing. Passes for every file of the backup |
| 1 | A backup has neither the records nor the tombstone of a stream that is deleted meanwhile | It pauses the command at a `.state` file | Outdated likewise. Passes with a pause at the lock, the progress, the first file of a partition and the metadata |
| 9 | During an upgrade from 0.1.0: a new SDK prevents the return; an old node ignores a migration's check, the `failing` filter or the comparison of queries; a rollback fails on an old coordinator; a backup fails on level 1, or omits its refusals; a restored JDBC projection stops; a signal is refused after a deletion | This build joins no cluster of level 1 | Outdated by "upgrade through 0.3.0". See below |
| 1 | The replay after a failover is quadratic in the state | **The bug had returned**: 20.7 and 19.8 s, and over 90 s in the first run | [Fixed in 73e00d03](bugs/replay-copies-large-state.md), unless a record of the tail iterates over the list. That case is a known issue |

## Passes that proved nothing

Several scripts accept any refusal or timeout. Three of the seven change-log cases exited 0 on a rerun only because the importer had waited for a trial marker; the table has their adapted runs.
The logs of the 193 were therefore searched for refusals and timeouts. One had stopped at an unrelated refusal: a migration that skips the shadow's comparison. With `--accept-change`, it is refused with `DIGEST_MISMATCH`, as it should be.
A script that prints nothing of such a refusal would not have been noticed.

## Not decided

The nine upgrade cases did not run from 0.1.0 through 0.3.0 to this build. With 0.3.0 instead of 0.1.0, three pass: the `failing` filter, the backup on the lower level and the restored JDBC projection.
Three more pass because their deploy or rollback is refused until `finalize-upgrade`: the new SDK, the comparison of queries and the old coordinator.
The last three stop at that refusal in their set-up, so they show nothing: the migration's check, the omitted refusals and the signal after a deletion.

## The scripts of the bugs of 0.4.0

All 146 ran on 72da8874, ten at a time on 32 saturated cores. 142 exited with 0. Their outputs were not read again.

| Script | Outcome |
|---|---|
| A delayed signal repeats a legacy write | Fails. It is a known issue with a [proof](bugs/import-routed-write-applied-twice.md) |
| The test kit differs from the cluster | Fails on one comparison: it expects a parked status, where the kit has [`isParked`](bugs/test-kit-differs-from-the-cluster.md) |
| A rebuild ignores the releases of an archive | Its set-up assumed one file for each release, which now also has an index. Adapted, it passes |
| An overloaded leader reports no delay, and keeps its partition | **Failed with a wait of 11.2 s,** although the node reported its delay. Its one-core nodes shared their cores with the other scripts. Alone, it passed with 0.7, 0.9 and 1.7 s |
