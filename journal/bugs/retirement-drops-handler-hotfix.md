# A retirement dropped a handler's hotfix

Found by a model tester of retirements, ramps and projection checkpoints.

**How it showed.** An open workflow charged 50 instead of 500, with the handler of a release that supplied another effect. 0.2.0 refused that retirement.

**Cause.** Every handler of a supplier is a candidate, and a retirement compared no handlers.

**Fix.** `SupplierComparison` covers every kind of supplier. For each request of each remaining version, it compares the handler that runs before and after, with its libraries. A version that has no streams and gets none does not count.

**Cost.** As for projectors, any changed library counts, and so does the logic's version if the handler calls a method of the logic. A closed workflow counts, because it can have pending effects. The only supplier of a handler is refused as before, even if the version's own release has the same code.

**Test.** `SchemaCompatibilityTest.retirementReplacesAHandlerInUseOnlyWithTheSameCode`
