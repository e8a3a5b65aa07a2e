# A rollback named a retired release as a supplier

Found by a model tester of deploys.

**How it showed.** Signals that needed the converter timed out, because the release's JAR was gone.

**Cause.** The plan kept its target's suppliers without checking that they were retained.

**Fix.** `PlanChecker` replaces a retired supplier with the releases that supply the code now. With `--park` it drops it, as it does the withdrawn release's converters.

**Cost.** None.

**What failed, and what remains.** A refusal was rejected: a retirement succeeds only if another release has the code, so the rollback is safe.

**Test.** `SchemaCompatibilityTest.rollbackReplacesARetiredSupplier`.
