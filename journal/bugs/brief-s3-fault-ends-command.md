# A brief S3 fault ended a backup, a promotion or the shipper

**Found by** a model tester of the code's assumptions.

**How it showed.** `SlowDown` for 200 ms failed `backup create`, and a connection that closed in a body failed `backup verify`. One 409 ended a promotion after its fence, and one listing with invalid XML ended the shipper.

**Cause.** There were three retry loops. The library's covered neither the body nor its parsing, those of backups and archives had no delay, and a promotion used none.

**Fix.** `Retries` is the only loop. It surrounds each request with its body and parsing, and backs off with jitter from 50 ms to 1 s, for 5 s and at least three attempts. An archive passes it an attempt that draws a new key.

**Cost and limits.** A store that is down is reported after 5 s, instead of at once. A directory gets one attempt, also for an archive, whose job repeats the batch. So does [a node's request that the command can relay](relay-waits-for-s3-retries.md).

**Test.** `S3StoreTest#repeatsEachRequestAfterATransientFault` runs each operation against each fault.
