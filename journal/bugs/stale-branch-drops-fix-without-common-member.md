# A stale branch dropped a fix that had renamed its method, or added a field

Found by a model tester.

**How it showed.** A branch that had edited only the caller needed no flag to drop a fix that renamed the corrected method. Nor did it for a fix that changed `addFee("faulty")` in a static block, and added a field.

**Cause.** Neither fix changed a member that both sides have.

**Fix.** A second history records which methods a deploy has deleted from the JAR, and which it has added. A JAR needs a flag if it restores a deleted method's exact code, and lacks such a successor. An initializer's call belongs to the fields that its method may write. [Bindings](../bindings.md#deleted-methods) has the options, and what stays open.

**Cost.** A deliberate revert of such a fix needs `--bind`, like any other. The history has up to 256 more successions for each handler, converter and projector.

**Test.** `StaleEditModelTest`, `StaleMethodTest#fixThatRenamesItsMethodIsProtected`, and two fixes in `StaleEditTest`.
