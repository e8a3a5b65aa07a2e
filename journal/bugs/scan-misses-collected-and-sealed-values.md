# The scan missed identities behind `toList` and sealed types

Found by a model tester of deploys.

**How it showed.** The text of `notes.stream().collect(toList())`, or of an event of a sealed interface, contained an identity hash, and the history did not replay.

**Cause.** Every collector was assumed to transform its elements, and every abstract type to have a `toString`.

**Fix.** Not fixed. In 5f13d321 the collectors to lists and sets kept what is known of their elements, and a sealed type printed an identity hash if all its classes do.

**What failed.** A model tester of restarts showed that both rules refused deterministic logic that 0.2.0 deploys, so they were reverted. The first merged the elements of all calls of a generic helper. The second reported an event's text in `orElseThrow`, in `requireNonNull` and in a factory of exceptions. A fix needs an analysis for each call site, and must follow a message to its `throw` across methods.

Libraries stay exempt from the rules on `==` and hash codes: they use both for shortcuts and lookups, which their users cannot rewrite.

**Test.** `verification/known-issues/deploys/scan-accepts-identity-dependent-logic.py`, which is expected to fail. `DeterminismScanTest.acceptsDeterministicCode` has the refused forms.
