# Waiting searches got other applications' requests refused

Found by a model tester, before the release of [reservations](../request-admission.md).

**How it showed.** Eight consistent searches of one application waited for their indexes. Another application's batch of two signals got 429 after 10 s, and so did its poll.

**Cause.** A search reserved up to 16 MiB before its wait of up to 30 s, and the shares of four stream types filled the budget. A row listing that waits for a partition without a quorum held its reservation in the same way.

**Fix.** `ListingExecutor` reserves before the first read of a page. After 0.5 to 1 s without a response, it keeps only the memory for the responses received, and reserves for each later one as it arrives.
A separate budget for listings was rejected: one application's listings would still block another's.

**Cost.** A stalled listing fails with `OVERLOADED` if its late response has no room.

**Test.** `ListingExecutorTest`
