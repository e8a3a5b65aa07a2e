# A purge kept the refusals of feature level 1

Found by a model tester of operations.

**How it showed.** After its receiver's expiry and a purge at level 3, a run still had a refusal's reason. A receiver that had only such a refusal could not be deleted.

**Cause.** Only a partition's next delivery converts those refusals. An expiry skipped them, and the check for a receiver without records read only the table of level 2.

**Fix.** From level 3, an expiry deletes them and that check reads them. The entry that raises the level to 3, and the activation of a restore at that level, delete those of receivers that have a tombstone.

**Cost and limits.** One more prefix scan for each expired stream. The raising entry reads the partition's unconverted refusals once.

**Test.** `StreamDeletionTest.thirdLevelKeepsNoFirstLevelRefusalOfADeletedReceiver` and `restoreKeepsNoFirstLevelRefusalOfADeletedReceiver`.
