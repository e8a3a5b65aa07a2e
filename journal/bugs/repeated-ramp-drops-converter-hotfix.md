# A repeated ramp dropped a converter's hotfix

Found by a model tester of retirements, ramps and projection checkpoints.

**How it showed.** A version ramped again after a hotfix, with an unchanged upcaster. A deploy without the upcaster then stored 50 cents instead of 500.

**Cause.** Each ramp took the code in use as its baseline, so that a rollback is no hotfix (`passed-ramp-revives-faulty-converter.md`). The unchanged code then counted as the ramp's own change.

**Fix.** From level 3, `RampBaseline.hotfixes` records what deploys and patches change while the version is above the start version. Another ramp of that version with an unchanged converter takes the code before those changes as its baseline. A rollback records nothing.

**Cost.** Four fingerprints for each changed converter of each such release, until the start version passes it.

**Still open.** A ramp of another logic version inherits nothing. By reading, a JAR that lacks the hotfix cannot be told from one that reverts it deliberately, so the fix was limited to one version. The case is `checkpoints/next-ramp-drops-converter-hotfix.py`.

**Test.** `SchemaCompatibilityTest.repeatedRampFollowsAHotfixUnlessItChangesTheConverter` and `neitherAnUndoneHotfixNorOlderCodePrecedesARepeatedRamp`
