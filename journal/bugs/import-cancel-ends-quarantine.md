# Cancelling a workflow ended an import's quarantine

Found by a model tester of retention.

**Symptom.** `workflow cancel` unparked a quarantined stream, and the effect that the quarantine held ran.

**Cause.** A reset, a migration and `cancel-task` checked for the quarantine, but a cancellation did not.

**Fix.** It makes the same check, and fails with `STREAM_PARKED` until an operator unparks the stream.

**Cost.** A quarantined workflow must be unparked before it can be cancelled.

**Test.** `ImportedStreamTest.quarantinedStreamResumesOnlyOnAnExplicitUnpark`.
