# A purge missed the stream IDs in a gate's refusal

**Found by** reading, and confirmed by a test.

**How it showed.** A refused takeover listed up to ten lagging streams, but named only the first. A purge kept the others' IDs, and those in an error that ended a whole job.

**Fix.** A purge also removes a report with more IDs of the rollout's stream types than it names.

**Tests.** `ApplicationRepositoryTest`.
