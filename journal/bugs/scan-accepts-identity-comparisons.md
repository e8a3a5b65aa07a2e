# The scan accepted every `==` in `equals` and between a comparator's parameters

Found by a model tester of histories.

**How it showed.** `left == right ? 0 : left < right ? -1 : 1` on `Long`, `left == selected ? -1 : ...`, and an `equals` with `name == key.name` were deployed, and their histories did not replay.

**Cause.** The exemptions assumed that the test only skips a comparison by value.

**Fix.** `EqualityShortcuts` withdraws an exemption only on positive evidence, because [broader rules refused ordinary code](scan-refuses-ordinary-code.md): identical operands return 1 or -1, only they can return 0, or `equals` never passes the compared member to a call.

**Cost and limits.** Other uses in these methods still pass, such as an `equals` that is only `this == other`.

**Test.** `DeterminismScanTest`.
