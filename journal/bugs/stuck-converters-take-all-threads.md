# Stuck converters took a thread for each partition

Found by reading the fix of [stuck projectors](stuck-projectors-take-all-threads.md).

**How it showed.** In a worker test, the concurrent calls of a blocked upcaster had no bound.

**Cause.** `RecordConverter` called user code outside of the projectors' permits.

**Fix.** Its calls for one stream type and generation share one permit per core, and at least four. A fix is another generation, with its own permits.

**Cost.** Once that many calls are stuck, the type's other conversions of stored records fail with `UNAVAILABLE` after 10 s.

**Test.** `RecordConverterTest.stuckConvertersOccupyBoundedThreadsAndDoNotBlockTheirFix`.
