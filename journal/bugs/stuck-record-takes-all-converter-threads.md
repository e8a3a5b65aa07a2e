# Reads of one stuck record stopped the upcast reads of its stream type

Found by a model tester of stuck code. It was a regression from [the bound on converter threads](stuck-converters-take-all-threads.md).

**How it showed.** An upcaster's regular expression backtracked on one record. After four `?upcast` reads of it, that of another stream failed with `UNAVAILABLE`.

**Cause.** Each read of the record took another permit of the stream type, and never released it.

**Fix.** The converter calls for one record run in turn, and wait without a permit. All reads share one queue, and each projection has its own, because its converters can differ.

**Cost and limits.** One map entry for each running call. As many different stuck records as there are permits still stop the type's conversions until a fix is deployed: a thread in JDK code cannot be ended, and the bound protects the steps.

**Test.** `RecordConverterTest.conversionsOfOneStuckRecordOccupyOneThread`, which failed before the fix. The test of the bound now converts different records.
