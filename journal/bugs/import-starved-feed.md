# A cutover starved its own feed

Found by a model tester of imports.

**Symptom.** With a round trip of 50 ms, about 500 changes/s were applied during a cutover, at any source rate, and the lag grew
to 19 and 31 s.

**Cause.** While any bucket had priority, `FeedSender` allowed 128 KiB in flight instead of 2 MiB, and the wave's own batches
counted toward that.

**Fix.** The limit is the same during a cutover, and the batches of priority buckets do not count.

**Cost.** A wave's last batch can queue behind up to 2 MiB of other batches. The effect on the fence's duration was not measured.

**Rejected.** A lower limit that grows with the bucket count still caps the rate below what the feed had before the cutover.

**Test.** `PostgresFeedTest.cutoverDoesNotNarrowTheFeedOfTheOtherBuckets`.
