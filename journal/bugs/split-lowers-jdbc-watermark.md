# A split lowered a JDBC projection's watermark to 0

Found by a model tester of projections.

**How it showed.** After a split while the database was down, the new half reported watermark 0 instead of 26.

**Cause.** The partition's copy of the watermark stayed in the lower half.

**Fix.** Each watermark is also stored under the slot range that it covers. A half without a copy reads that of its nearest ancestor.

**Cost.** A second entry in each write of the watermark.

**Rejected, or still open.** The lower half's current copy may have advanced past records of the upper half. A projector can still receive a downcast event when no converter or projector reads the original.

**Test.** `JdbcProjectionTest.newHalfKeepsTheWatermarkWhileTheDatabaseIsUnreachable`
