# The scan missed the default `toString` of elements and components

Found by a model tester of deploys.

**How it showed.** The scan accepted `"items " + cart.items` for a class without `toString`, `"%s".formatted(item)`, and the text of a record with an array. Each contains an identity hash, so such a step does not replay.

**Cause.** It checked only the static type of a concatenated value.

**Fix.** The value flow marks such values, and follows them through containers and format arguments. Text that only a log message or an exception gets is exempt.

**Cost and limits.** None of 23 model-written deterministic expressions, 11 of them with Guava, was refused. Elements that pass through a collector are not followed, because `Collectors.mapping` would cause false refusals.

**Test.** `DeterminismScanTest`.
