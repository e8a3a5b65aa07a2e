# The scan missed two documented cases

Found by a model tester of deploys.

**How it showed.** `EMPTY.items().add(x)` shared items between streams, and `min` over the entries of `Map.of` chose another key after a restart.

**Cause.** The mutation analysis followed fields but no accessor, and the order analysis lacked `min`, `max` and `reduce`.

**Fix.** The analysis follows what the release's own methods return. A reduction of an unordered collection is refused unless its comparator has no ties or its operator is a commutative JDK method.

**Cost.** A deterministic lambda in such a reduction is refused too; `sorted()` before it passes.

**What failed, and what remains.** The scan still misses an enum that a library hashes as an `Object`. [A later fix](scan-misses-printed-elements.md) covers the default `toString` of elements.

**Test.** `DeterminismScanTest`.
