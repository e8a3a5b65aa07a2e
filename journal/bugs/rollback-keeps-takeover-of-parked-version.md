# A rollback kept the takeover of a parked version

Found by `RolloutPropertyTest`, at seed 33238.

**How it showed.** In the planner: a takeover resumed a parked version, and the parked release was retired. After the rollback of that takeover, its release still served the version, against P12.

**Cause.** A rollback parked the version again only if it changed its release.

**Fix.** It also does so if the target had parked the version on a release that is now retired.

**Cost.** Those streams wait for a deploy, as they do without the retirement.

**Test.** `RolloutPropertyTest` pins the seed.
