# Large reads delayed another application's large signal

Found by a model tester of limits and access.

**Symptom.** Behind 200 queries of a 10 MB state, a signal of 300 KB waited 43 to 53 s.

**Cause.** All large transfers took turns in one queue.

**Fix.** The reads of each stream type first pass a queue of their own, so they have one turn in the common queue.

**Cost.** None for a single type.

**Test.** `RequestBudgetsTest.requestWaitsForOneOfAnotherTypesLargeReads`.
