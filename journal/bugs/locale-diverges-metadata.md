# A node's locale changed replicated state

Found by a model tester of retention.

**Symptom.** After concurrent first handoffs, the metadata replica of a node with the locale `ar-EG` differed from its peers.

**Cause.** The response to a failed compare-and-set is stored for retries, and its message had the digits of the default locale.

**Fix.** That message uses the root locale, and so does all other formatting in a node's store process. Nodes with ASCII digits store the same bytes as before, so the change needs no feature level.
A scrub repairs a replica that already differs.

**Cost.** None. The worker keeps its locale.

**Test.** `MetadataStateMachineTest.storedConflictDoesNotDependOnTheLocale`.
