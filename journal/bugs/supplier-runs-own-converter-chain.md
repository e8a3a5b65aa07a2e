# A supplier runs its whole chain of upcasters, including one that the current release has fixed

Found by a model tester of suppliers and markers.

**How it showed.** The current release had the fixed upcaster from schema 2, and none from schema 1. Five dollars in schema 1 were stored as 50 cents.

**Cause.** `EventConverter` upcasts to the supplier's latest schema, and a retirement compares only the first upcaster.

**Fix.** Open, and not attempted. Upcasting one schema at a time is not enough: the search would stop at the first schema that the receiver reads, whose own upcaster may be the faulty one. The chain has to continue to the same schema, with the preferred release for each step.

**Test.** `suppliers/supplier-runs-own-converter-chain.py`, expected to fail
