# A backup that ran across `finalize-upgrade` had the old feature level

Found by a model tester of operations.

**How it showed.** 0.4.0 restored a backup with data of level 5, and the workflows on engine version 2 parked.

**Cause.** A backup read the level only at its start. Only the shipper read it again after the cut.

**Fix.** `LayerWriter.tryWriteCut` reads it after the cut, for both.

**Cost and limits.** One more request for each backup.

**Test.** `LayerWriterTest.backupThatBeganBeforeAFinalizationHasTheNewLevel`
