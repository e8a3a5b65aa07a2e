# A handler's hotfix from before feature level 3 never reached a ramp

Found by a model tester of upgrades.

**How it showed.** The ramping version ran the faulty handler, also after `finalize-upgrade` and a second deploy of the hotfix.

**Cause.** Below level 3 a generation cannot store the preference, and nothing computed it later.

**Fix.** At level 3 the coordinator assigns suppliers once more to an application with a running ramp. It applies the rule of level 3 to the deploys since the last ramp, patch, rollback or reversal, and creates a generation only if that replaces a handler. Doing it in the second deploy was rejected, because deploying the same JAR must change nothing.

**Cost.** One listing of the generations for each such application and coordinator. The change follows within 10 s of `finalize-upgrade`, or when a takeover ends. Until then the order is that of 0.2.0, whose workers could follow no other. By reading: the hotfix is not recognized if the release that it replaced has been retired, and a rollback to an earlier generation restores that generation's order.

**Test.** `HandlerPlanningTest.upgradeAppliesAnEarlierHotfixUnlessTheRampHasChangedOrRedeployedItsHandler`. `RolloutPropertyTest` checks after each command that the assignment changes no generation of level 3.
