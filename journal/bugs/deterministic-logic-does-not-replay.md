# Deterministic logic stored histories that did not replay

Found by a model tester of deploys.

**How it showed.** Four programs had every signal acknowledged, and then failed `pinlog replay` or parked after a restart: one kept a `tailSet` of its set, one trimmed a list in a record's constructor, one compared with a constant by `==`, and one matched a regular expression that overflowed the stack only in a new JVM.

**Cause.** A live step copies or restores its state, and a replay reuses it. A range view has the engine's comparator, so replay kept it with its bounds. The copy check compared a list with itself. A restored state holds a copy of a constant. Interpreted frames are larger than compiled ones.

**Fix.** The engine reuses only sets that it created. A live step fails if one more copy would change its new state. The scan refuses `==` and `!=` with a constant that a state can hold. A replay or a view that overflows runs again on a 64 MiB stack, which live steps never get. No rule applies to stored records, so no digest changes, and stored histories of the first and fourth kind now replay. A patch is refused only for violations that it adds, so that a new scan rule does not block a library fix.

**Cost.** A live step on a mutable state makes one more copy and compares it, skipping shared immutable parts. The time was not measured.

**What failed, and what remains.** Checking inside each copy was rejected: it would fail the replay of stored histories, and refuse idempotent constructors such as one that sorts. Decoding the state before each replayed step would make `==` consistent, but is a new engine version. [A later fix](scan-misses-reference-comparisons.md) covers `==` without a constant.

**Test.** `ReplayEquivalenceTest` and `DeterminismScanTest`.
