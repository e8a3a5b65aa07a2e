# A refusal and a cancellation skipped `ImportCompleted`

Found by a model tester of imports.

**Symptom.** In a live bucket of an unfinished import, a signal got a final `WORKFLOW_CLOSED`, and a later query found the workflow open. A cancellation at that time could never be undone.

**Cause.** `ImportCompleted` was executed before every first signal, but stored only with an accepted one. A cancellation did not execute it, and a reset refuses a target inside an import.

**Fix.** The step is stored before a final refusal that can depend on it. A cancellation does not run it. Instead, a reset may return to the last imported record if only cancellations and resets follow, and appends the step after its own record. A malformed signal stores nothing, nor does a rejected one if the step leaves the state and the status unchanged: logic cannot read its tasks. Neither does `NO_CANCELLATION_HANDLER` or the `ALREADY_EXISTS` of a child, which precede the logic.

**Rejected.** Letting queries execute the step without storing it keeps the rollback possible. But each execution has another time and possibly another release, so two answers could still disagree.

**Failed.** The first fix stored the step before each cancellation. A model tester found that its effects then ran after `CANCELLED`, and that a refused cancellation prevented `import rollback`.

**Cost.** If `completeImport` changes the state or closes the workflow, a rejected signal in a live bucket now prevents `import rollback`, as an accepted one does.

**What remains.** The reset and the step are two appends. If the worker fails between them and nobody retries the reset, the step waits for the workflow's next signal.

**Tests.** `ImportedStreamTest#firstDecidedSignalAfterTheCutoverCompletesTheImport`, `#cancellationInALiveBucketCanBeUndone`, `#malformedSignalLeavesTheBucketReversible`, `#refusedCancellationsLeaveTheBucketReversible`, `#cancellationRunsNoLogicAndItsUndoCompletesTheImport`.
