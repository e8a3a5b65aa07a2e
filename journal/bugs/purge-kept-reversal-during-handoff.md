# A purge kept the report of a reversal during a handoff

Found by a model tester of operations.

**How it showed.** A shadow mismatch reverted a takeover before its handoff had ended. After a deletion and a purge, a run of the metadata group still quoted the stream.

**Cause.** `ReportRedactor` expected the reversal's text at the start of the failure, but a committed rollout's failure starts with a sentence about its handoff.

**Fix.** It looks for that text anywhere in the message.

**Cost and limits.** None.

**Test.** `ApplicationRepositoryTest.purgeRedactsAReversalThatInterruptedAHandoff`.
