# A quarantined first row parked nothing

Found by a model tester of connectors.

**Symptom.** An insert of a new entity bypassed the fence. A signal then started the workflow without that row.

**Cause.** Only a stream with records can be parked.

**Fix.** From feature level 3, the stream first gets a baseline without rows. Listing, unparking, backups and deletion then work as for any quarantined stream.

**Cost.** Below level 3, the change is still only quarantined and reported.

**Test.** `FenceMarkerTest.firstRowOfAnEntityAfterTheCutoverParksItsStream`. The original case no longer cuts over, because a change that already follows a marker voids it.
