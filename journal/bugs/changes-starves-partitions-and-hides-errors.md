# `/v1/changes` starved later partitions, and hid errors

Found by a model tester of clients.

**How it showed.** With 128 partitions and 100 ms between nodes, half of the partitions were never read while others got writes. A partition's `DELETIONS_MISSED` stayed hidden for 100 pages.

**Cause.** Each request opens a new subscription. It read the partitions in slot order until the page ended, and left an error to a next call that never came.

**Fix.** The order of the reads is a permutation that the checkpoint selects. A single page fails on any error that is not retryable; its caller still has the previous cursor. The cursor also counts the pages that ended after 200 ms without a partition. The eighth waits up to 1.5 s, and so do the following ones while that is long enough.

**Cost.** The changes that were read before such an error are discarded. An unavailable partition delays every eighth page to 1.5 s.

**Rejected, or still open.** A partition that always takes more than 1.5 s still waits for a pause.

**Test.** `SubscriptionReaderTest`
