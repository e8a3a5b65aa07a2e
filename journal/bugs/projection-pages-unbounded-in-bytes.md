# Projection pages were bounded by count, not bytes

Found by a model tester of stress.

**How it showed.** A backlog on 1,000 rows of 600 KB exhausted the worker's heap at each retry. A rebuild stalled on a request of 41 MB of keys. A read of rows that 64 partitions share got HTTP 413.

**Cause.** A page was halved only after all its rows had been computed, and a read merged all shares in one request.

**Fix.** A page is abandoned and halved as soon as it has read 8 MiB or changed 1 MiB. A read merges in requests of about 8 MiB.

**Cost.** A new runner may abandon up to ten pages before it finds the size.

**Rejected, or still open.** One record's rows must still fit in one request.

**Test.** `ProjectionExactnessTest.pageWhoseKeysExceedARequestIsDivided` and `ProjectionClientTest`
