# Finalizing the primary made its standby unpromotable without a sign

Found by a model tester of upgrades.

**Symptom.** The primary was at level 5 and its standby at level 4. The standby had no lag and passed `promote --dry-run`, but `promote` failed. `finalize-upgrade` on the standby raised the level, and then exited with 1.

**Cause.** Only `init --standby-of` and the promotion before its fence compared the levels, so a promotion could also adopt a cut whose level rose later. `finalize-upgrade` listed the applications, which a standby refuses.

**Fix.** `StandbyLocation.checkFeatureLevel` also runs before each load, in the dry run, and on the chosen cut. The dry run makes the promotion's other checks too. The shipper reads the level again after it has chosen a cut. `finalize-upgrade` waits for no search on a standby.

**Cost.** Such a standby stops loading until it is finalized, which makes its lag alert fire. A dry run can wait 30 s for replicas. The shipper reads the cluster map once more per cut.

**Test.** `StandbyUpgradeTest`.
