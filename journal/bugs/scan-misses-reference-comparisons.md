# The scan missed `==` between parts of a state

Found by a model tester of deploys.

**How it showed.** The scan accepted `item == cart.selected()`, and a constant that reached `==` through a parameter or a result. A restored state holds copies, so such a step can replay differently.

**Cause.** It looked only for a constant among the operands.

**Fix.** `ReferenceComparisons` refuses `==` and `!=` on every value that a state can hold, unless the operands have one origin or are new objects. For a JAR that already has a version, the scan only warns: otherwise a new rule would block the second deploy that ends its ramp or resumes its streams.

**Cost and limits.** Some deterministic comparisons are refused too; `equals` replaces each. The scan still skips libraries, and [some operands of an erased type](scan-refuses-ordinary-code.md).

**Test.** `DeterminismScanTest` and `ManifestCatalogTest`.
