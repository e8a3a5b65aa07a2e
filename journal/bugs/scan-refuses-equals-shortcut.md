# The scan refuses a deterministic `equals`

Found by a model tester of the scan. It is a regression of 90e4479f.

**How it showed.** `if (owner == other.owner) return true;` before `owner.id == other.owner.id` is refused.

**Cause.** `EqualityShortcuts` counts a call as a use of the member, but not a read of its fields.

**Fix.** A read of the member's fields or a cast counts too, also in a method that `equals` calls. A getter stands for its field.

**Cost and limits.** An `==` that decides the result passes if `equals` also reads that member's content.

**Test.** `DeterminismScanTest`, the cases of `createEqualsCase`.
