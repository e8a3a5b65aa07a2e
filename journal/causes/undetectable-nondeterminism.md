# The scan cannot prove that logic is deterministic

**Cause.** Identities and hash orders reach a decision through too many paths. Each new rule of the scan missed some, and refused correct code.

**Invariant.** The scan is extended only for plain code, and a new rule never blocks a hotfix. Another node [replays new records](../background-replay.md), and compares digests and state checksums.

**Tests.** `RuntimeCheckTest`, `StreamVerifierTest` and `DeterminismScanTest`.

## Related bugs

- [Deterministic logic stored histories that did not replay](../bugs/deterministic-logic-does-not-replay.md)
- [A restart of all nodes skips the replay check](../bugs/full-restart-skips-replay-check.md)
- [The scan accepted every `==` in `equals` and between a comparator's parameters](../bugs/scan-accepts-identity-comparisons.md)
- [The scan accepted a stored text if it was logged, and `==` on records with an enum](../bugs/scan-accepts-logged-text.md)
- [The scan accepted a `return` in `finally`](../bugs/scan-accepts-return-in-finally.md)
- [The scan missed two documented cases](../bugs/scan-misses-accessors-and-reductions.md)
- [The scan missed identities behind `toList` and sealed types](../bugs/scan-misses-collected-and-sealed-values.md)
- [The scan missed the default `toString` of elements and components](../bugs/scan-misses-printed-elements.md)
- [The scan missed `==` between parts of a state](../bugs/scan-misses-reference-comparisons.md)
- [The scan missed a static list behind a field, and three uses of hash order](../bugs/scan-misses-stored-static-objects.md)
- [The scan omitted the classes of refused signals](../bugs/scan-omits-refused-signals.md)
- [The scan refuses a deterministic `equals`](../bugs/scan-refuses-equals-shortcut.md)
- [New rules of the scan refused deterministic code](../bugs/scan-refuses-ordinary-code.md)
