# Requests got another client's mismatch

Found by a model tester of unconfirmed leads.

**How it showed.** Under a takeover, queries and valid start signals got `DIGEST_MISMATCH` with the decisions of another signal.

**Cause.** A stream without records cannot park, so `StreamSession` threw, which failed the whole batch.

**Fix.** `StepBatch` refuses only the step that caused the mismatch, and continues with the others.

**Cost.** One request ID lookup for each such refusal.

**What failed, and what remains.** Nothing else was tried.

**Test.** `ShadowTest.mismatchOnAStartSignalFailsNoOtherRequestOfItsBatch`.
