# A reverted takeover stayed current after a retirement and a rollback

Found by `RolloutPropertyTest`, at seed 19478.

**How it showed.** In the planner: a takeover, another deploy, the retirement of the release that was current before the takeover, a rollback and a mismatch. The reverted JAR's handlers kept running.

**Cause.** A retirement protected only the release that an immediate reversal would restore.

**Fix.** It protects the release that a reversal would restore from any generation since the takeover.

**Cost.** That retirement waits for `pinlog finalize`. Usually it already did, because that release is the takeover's shadow. A retirement by an earlier release of Pinlog had no such check.

**Test.** `RolloutPropertyTest` pins the seed.
