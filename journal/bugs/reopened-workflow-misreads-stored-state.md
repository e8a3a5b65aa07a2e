# A workflow that was reopened after two takeovers misread its stored state

Found by a model tester of takeovers.

**How it showed.** A closed workflow had a reset's or migration's record. One takeover changed the unit of a field outside the view, and an unrelated one followed before a finalization. After `workflow reset --undo-close`, the workflow paid 10 cents instead of 100, or 0 with an added field. Only the later finalization named the stream.

**Cause.** Both takeovers skip closed streams. The reset compared the state that each shadow restores, but each only decodes the stored record, so they were equal. The first release, which computes another payment, no longer shadows steps.

**Fix.** While the target's version has a former shadow, a reset makes the finalization's comparison for each stored state from which its target derives, and fails with `CONFLICT` for a field that no takeover has named. Discarded states are left out, since the reset does not use them.

**Cost.** Until the finalization, such a reset reads the history up to its target's segment twice more, and computes each of those resets again. This is unmeasured.

**A wrong guess.** The first test expected a corrected migration to pass after a takeover that had refactored the steps. Returning to the old steps changes both the steps and the migration, so the comparison applies.

**Test.** `reopeningAfterTwoTakeoversComparesTheStoredState` in `ResetTakeoverTest` and `MigrationTakeoverTest`.
