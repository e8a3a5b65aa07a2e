# A takeover that added an optional field misread a reset's state

Found by a model tester of takeovers.

**How it showed.** The new release added `Optional<Long> mills` outside the view, computed it from past deposits, and paid from it. The takeover and its finalization passed. A workflow with a reset paid 0 cents instead of 100.

**Cause.** The comparison of stored states used the rule for query results, which accepts every added field. A query result is computed anew, but a stored state keeps lacking the value. Migrations had the same gap.

**Fix.** An added field counts as changed if the new release computes another value for it than it decodes from the record. A field that only later events fill needs no flag, and neither does one that an upcaster or the state's constructor derives.

**Cost.** A field that past events fill needs `--accept-change` once, also if the code handles its absence. Passing a field that no code reads was rejected: a later takeover could begin to read it, and would then compute the same value as its baseline.

**Test.** `ResetTakeoverTest#takeoverThatComputesAnAddedFieldIsRefused`, `MigrationTakeoverTest#addedFieldThatTheMigrationComputesMustBeNamed`.
