# One large state refused a rollback and every takeover

Found by a model tester of deploys.

**How it showed.** With one open workflow of 15 MB, `rollback` and `deploy --takeover` failed with `LIMIT_EXCEEDED`.

**Cause.** The preparation stored each snapshot without the size check, and the store's refusal failed the job.

**Fix.** `RuntimeContext` omits a snapshot that the store would refuse, for every caller of a preparation.

**Cost.** The stream replays its history after the handoff, as it does after any restart.

**What failed.** That first fix left the gate, which refused a takeover if such a stream was not cached and had over 4,096 records. The gate now skips an uncached stream whose snapshot is too large or cannot be created.

**What remains.** With `--worker-heap 384m`, a takeover of a state of 18 MiB in JSON exceeds the logic's memory limit. No change was tried. `verification/known-issues/restarts/large-state-refuses-takeover.py` is expected to fail.

**Test.** `ShadowTest.preparationPassesWithoutASnapshotThatCannotBeStored` and `StandbyTest.gatePassesAnIdleStreamThatCanHaveNoSnapshot`.
