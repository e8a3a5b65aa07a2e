# An interrupted restore served some partitions

**Found by** a model tester of operations.

**How it showed.** After the command was killed during its activation, 13 of 30 streams fired their timers, and the others stayed `UNAVAILABLE` until it was repeated.

**Cause.** The command activated each partition by itself, and nothing recorded that it had begun.

**Fix.** From feature level 5 it first stores each partition's activation in that partition, and then activates the one of slot 0, which is the commit point. A leader with a stored activation applies it once that partition is active. A promotion does the same.

**Cost and limits.** One more commit for each partition. After an interruption, the partitions follow the first within about a second. Below level 5, only a repeated command activates them.

**Test.** `BackupFailureTest`, `RestoreTest#storesAPreparedActivationOnlyFromTheFifthLevel`.
