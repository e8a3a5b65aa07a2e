# A restore lost effect attempts and level 1 refusals

Found by model testers of retention and of the operator's tools.

## How it showed

An effect with `maxAttempts = 3` ran 5 times. A restored cluster listed none of the refusals from before `finalize-upgrade`.

## Cause

The copied tables were a hand-kept list. Tasks counted as derived and values as rebuilt, but workers store attempts and level 1 refusals there.

## Fix

`WorkerStateBackup` adds both to the state file. `TableCoverageTest` fails for a table without a declaration of what backups, splits and deletions do to it.

An effect that was decided after the backup can still get another idempotency key when its signal is resent, if its request contains the time. The backup has nothing from which to recover the key, and a key without the request would give two different effects one key, so that a receiver drops one.

## Cost

A backup scans each partition's tasks. It needs a leader of 0.3.0, and the restore needs level 3.

## Test

`RestoreTest#loadsAttemptsAndFirstLevelRefusalsFromTheThirdLevel`.
