# The scan missed identities behind `toList` and sealed types

Found by a model tester of deploys.

**How it showed.** The text of `notes.stream().collect(toList())`, or of an event of a sealed interface, contained an identity hash, and the history did not replay.

**Cause.** Every collector was assumed to transform its elements, and every abstract type to have a `toString`.

**Fix.** The collectors to lists and sets keep what is known of their elements. A sealed type prints an identity hash if all its classes do.

**Cost and limits.** Not measured. Libraries stay exempt from the rules on `==` and hash codes: they use both for shortcuts and lookups, which their users cannot rewrite.

**Test.** `DeterminismScanTest`.
