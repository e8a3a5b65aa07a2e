# `@Internal` on an interface was ignored

Found by a model tester of deploys.

**How it showed.** A client could send `Paid`, a record of an `@Internal` sealed interface.

**Cause.** Only the concrete class was checked.

**Fix.** An event is internal if any of its supertypes is. Only new signals are checked, so stored ones still replay.

**Cost.** One cached lookup for each signal.

**What failed, and what remains.** `@Inherited` would not do, because it ignores interfaces.

**Test.** `ReplayEquivalenceTest.internalAnnotationCoversTheRecordsOfAnInterface`.
