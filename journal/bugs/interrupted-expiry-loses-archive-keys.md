# An interrupted expiry left its keys out of the archive

**Found by** a model's review of the documented faults.

**How it showed.** A worker that failed between an expiry's commit and the write of its keys left up to 32 histories unreadable without the cluster.

**Cause.** Only that worker's memory knew that the keys were pending.

**Fix.** No expiry begins before the previous one's keys are written, so only the last can lack them. A new owner, and one whose batch has failed, reads that expiry's `DELETED` records, and writes their keys.

**Cost and limits.** One query and one object for each policy and new owner. The keys stay missing if the policy is removed first, or if the command of a failed worker commits after that query.

**Test.** `ErasureTest#nextOwnerWritesTheKeysOfAnInterruptedExpiry`.
