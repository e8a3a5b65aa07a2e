# The scan accepted a stored text if it was logged, and `==` on records with an enum

Found by a model tester of workers.

**How it showed.** `"Submitted " + items` was logged and emitted, or two elements of a record type with an enum component were compared by `==`. The deploy passed, and the replay had a digest mismatch.

**Cause.** A log call exempted a text whatever its other uses. Every value with an identity hash was taken for an enum.

**Fix.** `TextUsage` exempts a text only if it reaches no field, collection, event or state. A record of the state counts as copied, whatever its components.

**Cost and limits.** `==` on such records is refused like that on other records. A logged text that also decides a branch still passes.

**Test.** `DeterminismScanTest`.
