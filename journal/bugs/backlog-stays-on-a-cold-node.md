# A growing backlog stayed on a cold node beside voters with spare CPU time

Found by a model, in the realistic fleet schedule on 24 one-core machines.

**How it showed.** While a zone restarted, two or three partitions waited 52 and 78 s on one node.

**Cause.** No rule moved a backlog that had come with a partition or exceeded 5 s, if the other voters had recently shed a partition or were warming up.

**Fix.** `BacklogShedding`; see [the entry](../restart-overload.md). It acted once in three runs on the fleet, which do not show its gain.

**Cost.** A few more moves in an overloaded cluster, each of which loads the partition's streams again.

**Test.** `BacklogSheddingTest`
