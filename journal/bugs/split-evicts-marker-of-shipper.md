# A split before an outage of the location ended the shipping for good

Found by a model tester of operations, by reading.

**How it showed.** After 64 failed rounds, the shipper exited with "lacks the history of the latest cut".

**Cause.** A failed round discarded the uploads of the halves. Each retry started from the parent and added a marker, and a partition keeps 64.

**Fix.** The halves replace their parent before they add a marker.

**Cost and limits.** None. The markers of 64 other backups still evict that of a stopped shipper.

**Test.** `LayerWriterTest.retriesAfterASplitKeepTheMarkerOfTheLatestCut`
