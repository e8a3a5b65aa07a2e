# `cluster remove --lost` counted a replaced disk as a voter

Found by a model tester of membership.

**Symptom.** While a replaced disk was being copied, declaring a second node lost was accepted. The cluster never served again, although two nodes had all data.

**Cause.** `LostNodeCheck` subtracted only declared and removed IDs.

**Fix.** It also subtracts an ID that does not answer and whose address another ID has taken. The statuses are requested by address, because without a quorum the map does not show the replacement.

**Cost and limits.** A wiped node that is not running still counts, because nothing tells it from a stopped one.

**Test.** `LostNodeCheckTest`, `ClusterMembershipTest.voterWhoseDiskWasReplacedDoesNotCountTowardsTheMajority`.
