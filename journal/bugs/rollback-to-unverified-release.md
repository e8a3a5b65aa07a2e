# A rollback to a release that was never finalized changed the results of closed workflows

**Found by** reading, after a hotfix had stopped waiting for the previous finalization.

**How it showed.** B took over from A, and C from B. After C's finalization, a rollback to B answered 0 for a closed workflow whose result had always been 13.
Under a shadow, a cancellation or a reset also stored B's wrong state for the projectors.

**Cause.** A rollback restored a release without the shadows that had guarded it.

**Fix.** [It restores them](../rollback-fence.md#a-rollback-to-a-release-that-was-never-finalized), and every reader of a state compares with the same list of baselines.

**Tests.** `RolloutSimulationTest`, `RollbackTest`, `ProjectedStateTest`.
