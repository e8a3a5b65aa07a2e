# Deploys of one branch were refused as stale

Found by a model tester.

**How it showed.** These needed `--bind`: a deleted getter that was written again, a constructor that stopped delegating, a record component that returned to its index, the removal of a log statement from an initializer, and upgrades of four shaded libraries.

**Cause.** A member returned to an earlier fingerprint although no fix was reverted. Each added method succeeded each deleted one. An initializer's statement named a parameter by its slot, gave `this` and `super` one name, and counted an argument as written. In the libraries, `@Deprecated` came and went, and javac 17 encodes a call of Object's method on an interface differently from later versions.

**Fix.** A restored method [needs no flag](../bindings.md#deleted-methods). An initializer's members have [more specific names](../bindings.md#initializers). `CanonicalCode` ignores `@Deprecated` and that encoding. Whole fingerprints are unchanged.

**Cost.** A fix that renames its method is unprotected against a branch that has edited the callers. So is a fix that adds a field and changes a constructor's check of a parameter, or its call of `this` or `super`. A shaded library that returns to its own earlier code is still refused: `pom.properties` names no packages, so a guess could exempt the application's own classes.

**Test.** `LinearEditTest` and `StaleEditModelTest`.
