# A rollout stored a report of a deleted stream after a purge

Found by the author of [the redaction of reports](purge-kept-reports-and-removed-rows.md), by reading.

**How it showed.** In a test, a rollout that ran during a purge afterwards stored a failure that named the deleted stream.

**Cause.** A job's reports are in memory until it ends, and a purge edited only stored ones.

**Fix.** A purge adds a note to each running rollout, and every later transition of that rollout is redacted before it is stored. The write changes the state's revision, so a transition that was checked before the deletion conflicts and is checked again. Waiting for the rollout was rejected, because a preparation has no time limit.

**Cost and limits.** Such a transition reads the tombstones of the streams that it names. By reading, a shadow mismatch is not covered if its report stays in transit while the stream is cancelled, deleted and purged.

**Test.** `ApplicationRepositoryTest.rolloutThatOutlastsAPurgeStoresNoReportOfADeletedStream`
