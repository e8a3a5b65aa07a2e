# The first write after the finalization waits for the conversion of all handoffs

Found by a model tester of erasure.

**How it showed.** With 65,536 stream handoffs in a partition of an overloaded machine, the write took 1.0 s for keys of 36 characters, and 5.5 to 28 s for keys of 1,000.

**Cause.** `HandoffKeys.convertToThirdLevel` rewrites the whole ring in one transaction.

**Fix.** Not fixed, and no change was tried. A conversion in steps needs replicated progress, and lookups and deletions under both forms of key.

**Cost and limits.** None.

**Test.** `verification/known-issues/erasure/finalization-converts-large-handoffs.py`, which is expected to fail.
