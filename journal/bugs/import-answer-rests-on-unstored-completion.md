# A refusal and a cancellation skipped `ImportCompleted`

Found by a model tester of imports.

**Symptom.** In a live bucket of an unfinished import, a signal got a final `WORKFLOW_CLOSED`, and a later query found the workflow open. A cancellation at that time could never be undone.

**Cause.** `ImportCompleted` was executed before every first signal, but stored only with an accepted one. A cancellation did not execute it, and a reset refuses a target inside an import.

**Fix.** The step is stored before a final refusal that can depend on it, and before a cancellation. A malformed signal stores nothing, nor does a rejected one if the step leaves the state and the status unchanged: logic cannot read its tasks.

**Rejected.** Letting queries execute the step without storing it keeps the rollback possible. But each execution has another time and possibly another release, so two answers could still disagree.

**Cost.** If `completeImport` changes the state or closes the workflow, a rejected signal in a live bucket now prevents `import rollback`, as an accepted one does.

**What remains.** A stream whose mapping fails can be cancelled without the step, and that cannot be undone.

**Tests.** `ImportedStreamTest#firstDecidedSignalAfterTheCutoverCompletesTheImport`, `#cancellationInALiveBucketCanBeUndone`, `#malformedSignalLeavesTheBucketReversible`.
