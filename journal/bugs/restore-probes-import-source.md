# A restored cluster kept contacting the source of an import

Found by a model tester of the operator's tools.

## How it showed

After a restore from the middle of a cutover, the new cluster's nodes kept logging in to the original's source.

## Cause

A restore completes the live buckets and abandons the others. A partition with both kinds reported the import as neither completed nor abandoned, so its replicas kept probing.

## Fix

An import counts as abandoned in a partition if all its buckets that are not completed are abandoned.

## Cost

None.

## Test

`RestoredImportTest`.
