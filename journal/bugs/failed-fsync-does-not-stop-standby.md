# A failed fsync did not stop a standby's node

Found by a model tester of operations.

**How it showed.** The node kept running after `EIO` from an fsync under `standby/` or `staging/`.

**Cause.** Each caller of a store had to recognize the error, and those that load a backup took it for a failed load.

**Fix.** The directory of every store reports a failed fsync to the fatal error handler before it throws.

**Cost and limits.** None.

**Test.** `FollowedStoreTest.failedFsyncOfALoadIsFatal`
