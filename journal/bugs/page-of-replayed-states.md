# Consecutive resets of large states stalled a projection

Found by a model tester of imports.

**Symptom.** After 130 resets of states of 17 MB, a build stalled or reported that the worker's heap had grown too much. Release 0.4.0 passed, because it omitted those states.

**Cause.** A page was limited by its stored bytes. The previous states that [records omit](builds-that-never-end.md) were all replayed and retained before any size check.

**Fix.** The conversion of a page stops after 32 MiB of replayed states, and the runner reads a page of at most the converted records. That covers resets, migrations and cancellations, for keyed rows and JDBC. The search for missed records converts one at a time.

**Failed.** At first the next page grew again, so every second one was discarded after its replays. A page now keeps its size while it replays more than 16 MiB.

**Cost.** The states of a discarded page are replayed again.

**Test.** `ArchivedBuildTest#pageIsBoundedByTheStatesThatItReplays`
