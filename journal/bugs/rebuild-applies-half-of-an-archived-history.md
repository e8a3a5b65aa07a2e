# An outage of the archive gave a build half of a history, or no lag

Found by a model tester of readers.

**How it showed.** After an outage of 3 s, a rebuild with `forgetsDeletedStreams` showed a deleted workflow as open. A new projection that could not reach the archive reported `lagMs` 0 without rows.

**Cause.** A build skipped any history that it could not open, even one whose first records it had applied, and with it the deletion. The lag depended on the archive cursor, which only the first page stores.

**Fix.** A history is omitted only as a whole, so a build inside one stops with an `error`. A build that has read nothing lags if any stream was deleted.

**Rejected.** Delivering only the deletion needs the stream ID in the cursor, and leaves half of a stream in a total.

**Cost.** If the archive is lost at that moment, the build must be started again.

**Test.** `ArchivedBuildTest`
