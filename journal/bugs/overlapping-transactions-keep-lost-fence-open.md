# Overlapping transactions kept a lost fence open

**How it showed.** After a restore of the source, four writers with transactions of 1.2 s kept a live bucket's fence open for the whole test. Such writes reach no stream.

**Cause.** Each attempt to close the fence gave up after 250 ms, and let the waiting transactions start.

**Fix.** A busy bucket is drained for up to 10 s. Its writers are to be refused anyway, so their wait costs nothing.

**Tests.** `SourceFailoverTest`.
