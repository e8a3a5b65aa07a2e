# A split makes row reads fail if the live version has stopped at a record

Found by a model tester of projections.

**How it showed.** Version 1 threw on a record, and its fix waited in another partition. 35 s after a split, every row read still got 503.

**Cause.** The split records the pending build's cursor as reached, and version 1 cannot reach it.

**Fix.** Not fixed, and no change was tried.

**Test.** `verification/known-issues/reversals/split-with-stopped-live-version-fails-reads.py`, which is expected to fail.
