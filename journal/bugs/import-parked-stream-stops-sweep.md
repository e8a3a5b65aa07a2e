# A parked stream of a rolled-back import stopped the sweep

Found by a model tester of connectors.

**How it showed.** A later import completed, but the streams of one partition never got their `ImportCompleted` steps.

**Cause.** Resuming the parked stream failed with the retryable `NOT_CUT_OVER`, which ended every sweep before it reached the imports.

**Fix.** The sweep of parked streams skips such a stream. The sweep that follows its import's completion resumes it.

**Cost.** None.

**Test.** `ImportedStreamTest#parkedStreamOfARolledBackBucketDoesNotStopTheSweep`.
