# `--replace-tables` dropped the only rows of deleted streams

Found by a model tester of standby regions.

**How it showed.** After a promotion, the documented command turned a total of 1000 into 900, and dropped the previous schema.

**Cause.** The request goes to the partitions, so it bypassed the coordinator's check of deleted streams.

**Fix.** The runner makes that check, unless `--allow-incomplete` is passed. Independently, no earlier build is dropped until every partition of the live one is known to lack no deleted stream, which also covers a deletion that follows the check.

**Left.** A promoted cluster cannot adopt checkpoints that are at or below its cut, so such a projection cannot continue with complete rows.

**Cost.** One more round of queries to the partitions, and the disk space of the kept schema.

**Test.** `ProjectionOperationsTest#tablesWithDeletedStreamsAreReplacedOnlyWithAFlagAndThenKept`.
