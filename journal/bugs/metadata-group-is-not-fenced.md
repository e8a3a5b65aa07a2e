# A fenced primary acknowledged writes to its metadata

Found by a model tester of the standby region.

**Symptom.** After a complete promotion, the old primary acknowledged `token create`, and a `rollback` there gave a waiting deploy a final refusal. The promoted cluster had neither.

**Cause.** Only the partitions had a fence.

**Fix.** From feature level 5, the metadata group stores the watched location and the fence too, outside its entries, so no backup copies them. Its leader and the shipper both commit the fence. A cut is final only if the shipper has done so before it read the metadata. Membership still changes, and a token can still be revoked, because the old primary stays readable. The partitions fail such a revocation as before.

**Cost.** `token create` on a fenced primary fails only at its timeout, like every other write there.

**Test.** `MetadataStateMachineTest.fencedGroupAcceptsOnlyMembershipRevocationsAndRetries`, `StandbyTokenTest`, and `StandbyLossTest` without a shipper.
