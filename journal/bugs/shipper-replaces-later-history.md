# A running shipper replaced the standby's data with an older history

Found by a model tester of the standby region.

**Symptom.** The primary returned to disk snapshots while its shipper ran. The standby loaded the older history, and its promotion reported no loss with 0 of 463 workflows.

**Cause.** The only guard compared a new marker with the log index of the cut at which the shipper had started. Advancing that index would not do: the other history soon passes any index.

**Fix.** After its first cut, a continuous backup refuses a marker whose parent the partition lacks. A snapshot can also have the marker and lack the tail after it, so the leader that uploads a tail then commits a witness, which the next marker and tail require. A failed tail makes a marker due, also in an idle partition. The progress is saved before a marker removes its grandparent, so that a restart is not taken for another history.

**Cost and limits.** One small commit for each active partition and cut. A shipper whose marker was evicted, after more than 60 backups to other locations while it was stopped, needs a new location. Nodes of release 0.4.0 add no witness to a tail. A return that undoes only metadata is detected if it loses a token or a revocation, neither of which is ever deleted, and not otherwise.

**Test.** `ShipperTest.refusesAPrimaryThatLacksAPublishedCut`, `RestoredTokensTest.cutMustNotLoseARevocationOfThePreviousOne`.
