# `/v1/changes` starved later partitions, and hid errors

Found by a model tester of clients.

**How it showed.** With 128 partitions and 100 ms between nodes, half of the partitions were never read while others got writes. A partition's `DELETIONS_MISSED` stayed hidden for 100 pages.

**Cause.** Each request opens a new subscription. It read the partitions in slot order until the page ended, and left an error to a next call that never came.

**Fix.** The order of the reads is a permutation that the checkpoint selects. A single page fails on any error that is not retryable; its caller still has the previous cursor.

**Cost.** The changes that were read before such an error are discarded.

**Rejected, or still open.** A page still ends after 200 ms if it has a change, so a partition that always answers later waits for a pause.

**Test.** `SubscriptionReaderTest`
