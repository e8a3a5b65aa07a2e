# A migration stored a faulty takeover's `Optional` or variant

Found by a model tester of workers.

**How it showed.** A takeover left an `Optional` empty that the view omits. After a migration and a rollback, the workflow paid 100 cents instead of 70.

**Cause.** The comparison took an absent JSON field for a change of layout. An empty `Optional` is absent, and a variant is a field name.

**Fix.** It follows the state types of both releases. A field or variant that both declare counts as null if it is absent.

**Cost and limits.** A takeover that changes the keys in a `JsonValue` field now counts as a difference, so a migration may have to wait for finalization. A renamed or retyped field is still not compared.

**Test.** `StateComparisonTest.statesAreComparedOnlyInTheirCommonFields`.
