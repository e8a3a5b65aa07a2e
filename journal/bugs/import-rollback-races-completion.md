# A change log's rollback raced with its completion, and kept `verified`

Suspected by a model tester of imports from reading, and confirmed by the test.

**Symptom.** A rollback that passed its check just before the completion returned only some buckets. The completed ones had deleted their totals, so no later marker could match. After any rollback, the status stayed `verified` for the old marker.

**Cause.** The rollback checked the buckets before it fenced the importer, and nothing cleared `marker_verified`.

**Fix.** It checks again after the fence, and returns no bucket if one has completed. A session that starts without a live bucket clears the flag.

**Cost.** None.

**Tests.** `ChangeLogResumeTest#rollbackThatTheCompletionOvertakesReturnsNoBucket`, `#rollbackEndsTheVerificationOfTheMarker`.
