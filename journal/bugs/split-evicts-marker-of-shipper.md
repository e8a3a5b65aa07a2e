# A split before an outage of the location ended the shipping for good

Found by a model tester of operations, by reading.

**How it showed.** After 64 failed rounds, the shipper exited with "lacks the history of the latest cut".

**Cause.** A failed round discarded the uploads of the halves. Each retry started from the parent and added a marker, and a partition keeps 64.

**Fix.** The halves replace their parent before they add a marker. The markers of 64 other backups had the same effect on a stopped shipper, so from feature level 5 a full table evicts the oldest marker of the kind, continuous or not, that has more.

**Cost and limits.** Each kind is sure of 32 markers. Below level 5, other backups can still evict a shipper's.

**Test.** `LayerWriterTest.retriesAfterASplitKeepTheMarkerOfTheLatestCut`, `PartitionBackupsTest.markersOfOneKindOfBackupDoNotEvictTheOtherKind`
