# A stale branch dropped a revert that an earlier release had deployed as a hotfix

Found by reading.

**How it showed.** On 0.4.0, a hotfix for a lower logic version restored a method, and was merged. After the upgrade, a branch with the reverted method needed no flag.

**Cause.** The recall compared only consecutive deploys. A hotfix's return to a known member does not count, because it may merely lack a higher version's change, and the merge does not differ from the hotfix in that member.

**Fix.** The recall also compares the first deploy after hotfixes with the last one before them.

**Cost.** Repeating such a reverted change needs `--bind`, like any other. A revert whose merge follows the upgrade is recorded by that deploy.

**Test.** `StaleMethodTest#revertThatThePreviousBuildDeployedAsAHotfixIsProtected`
