# `/v1/changes` starved later partitions, and hid errors

Found by a model tester of clients.

**How it showed.** With 128 partitions and 100 ms between nodes, half of the partitions were never read while others got writes. A partition's `DELETIONS_MISSED` stayed hidden for 100 pages.

**Cause.** Each request opens a new subscription. It read the partitions in slot order until the page ended, and left an error to a next call that never came.

**Fix.** The order of the reads is a permutation that the checkpoint selects. A single page fails on any error that is not retryable; its caller still has the previous cursor. The cursor also counts the pages that ended after 200 ms without a partition. The eighth waits up to 1.5 s, and so do the following ones while that is long enough. If it is not, the 16th waits twice as long, and so on, up to the time that an empty page may take: 5 s, or `waitMs` if that is more. A fixed 1.5 s still starved a partition at 1.6 s.

**Cost.** The changes that were read before such an error are discarded. An unavailable partition delays each extended page.

**Rejected, or still open.** Doubling without that limit could exceed the timeout of a client, which would then repeat one cursor for good. A slower partition needs a greater `waitMs`, as it does without other changes.

**Test.** `SubscriptionReaderTest`
