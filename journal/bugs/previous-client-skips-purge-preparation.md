# A purge by a client of 0.2.0 skips the preparation

Found by a model tester of erasure.

**How it showed.** At level 3, `cluster purge` of 0.2.0 succeeded while `release history` still quoted a deleted workflow.

**Cause.** Only the client prepares the groups, and `ClusterPurge` accepts a request that was not prepared.

**Fix.** Not fixed, and no change was tried. A refusal would break programs of 0.2.0. The node has to prepare the groups itself, which needs a field in `PurgeRequest` and request routing in `ClusterPurge`.

**Cost and limits.** None.

**Test.** `verification/known-issues/erasure/previous-client-skips-purge-preparation.py`, which is expected to fail.
