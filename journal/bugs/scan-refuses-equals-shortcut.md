# The scan refuses a deterministic `equals`

Found by a model tester of the scan. It is a regression of 90e4479f.

**How it showed.** `if (owner == other.owner) return true;` before `owner.id == other.owner.id` is refused.

**Cause.** `EqualityShortcuts` counts a call as a use of the member, but not a read of its fields.

**Fix.** Not fixed, and no change was tried. The earlier change stays, because the bug that it fixes stored histories that do not replay.

**Test.** `verification/known-issues/handlers/scan-refuses-deterministic-equals.py`, which is expected to fail.
