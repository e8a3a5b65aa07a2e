# A rollback kept the takeover of a reused version number

Found by `RolloutPropertyTest`, at seed 2164.

**How it showed.** A parked version was retired, added again, taken over and finalized. `rollback --to` a generation that had parked it left the withdrawn release in service, against P12.

**Cause.** `ReplacedReleases` chose the retired release that the target had parked, and the planner then kept the serving one.

**Fix.** The target's suspension does not apply to a version that a later deploy has added again. That version returns to the release that added it.

**Cost.** None known.

**Test.** `RolloutPropertyTest`, which always runs that seed. `-Dpinlog.rolloutSeeds` sets the seed count.
