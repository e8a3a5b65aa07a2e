# A stale branch dropped a fix that had renamed its method, or added a field

Found by a model tester.

**How it showed.** A branch that had edited only the caller needed no flag to drop a fix that renamed the corrected method. Nor did it for a fix that changed `addFee("faulty")` in a static block, and added a field.

**Cause.** Neither fix changed a member that both sides have.

**Fix.** An initializer's call belongs to the fields that its method may write. The check of renamed methods [refused ordinary edits](linear-history-refused-as-stale.md) and was removed, so that case is a known issue again. [Bindings](../bindings.md#deleted-methods) has the options.

**Cost.** A deliberate revert of such a statement needs `--bind`, like any other.

**Test.** `StaleEditModelTest`, and two fixes in `StaleEditTest`. `StaleMethodTest#fixThatRenamesItsMethodIsProtected` is expected to fail.
