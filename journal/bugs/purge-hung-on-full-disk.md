# A purge hung on a full disk after the removal of a projection

Found by a model tester of erasure.

**How it showed.** Below the disk's reserve, a purge still waited for the rows of a removed projection after 60 s, and named no cause.

**Cause.** A full group refused every `WriteValues`, including the deletions of rows. A purge has waited for those since 095a63b1.

**Fix.** `FullDiskPolicy` admits a write that only deletes values and replaces the expected ones, which are checkpoints.

**Cost and limits.** Such writes may use the reserve.

**Test.** `FullDiskPolicyTest.deletionOfRowsWithTheirCheckpointAddsNoData`.
