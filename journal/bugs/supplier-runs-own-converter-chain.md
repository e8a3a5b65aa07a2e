# A supplier runs its whole chain of upcasters, including one that the current release has fixed

Found by a model tester of suppliers and markers.

**How it showed.** The current release had the fixed upcaster from schema 2, and none from schema 1. Five dollars in schema 1 were stored as 50 cents.

**Cause.** `EventConverter` upcasts to the supplier's latest schema, and a retirement compares only the first upcaster.

**Fix.** `UpcasterChain` continues to the supplier's latest schema, with the preferred release for each step. Stopping at the first schema that the receiver reads would run the receiver's own upcaster, which may be the faulty one. A preferred step with another target runs if its result leads to a readable schema without a downcaster, and for an input to one event. The first fix lacked both conditions, so a model tester saw it drop a field and refuse a signal. A retirement's comparison of single steps now matches what runs. Replay does not use the class.

**Cost.** An intermediate event is encoded and decoded where the release changes; not measured. One that cannot be encoded, as with a null field, still takes the next step in its own release, because the preferred upcaster could never receive it.

**Test.** `UpcasterChainTest`
