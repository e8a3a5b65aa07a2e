# `import abort --abandon` failed if the importer saved its verification

Found by `PostgresCutoverTest`, on two cores.

## How it showed

The command failed with "expected revision 9, found 10", before it had removed the replication slot and the fence. Repeating it would have finished.

## Cause

The deletion of the verification state is a compare-and-set, and the importer saves that state until it notices the abandonment.

## Fix

The deletion reads the state again after a conflict.

## Cost

None.

## Test

`ImportRetentionTest.verificationStateIsDeletedDespiteAConcurrentSave`, which failed before the fix.
