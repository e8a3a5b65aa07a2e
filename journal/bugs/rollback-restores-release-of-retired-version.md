# `rollback --to` restored a release of a retired version

Found by a model developer, with `RolloutPropertyTest`. It was shown only in the planner.

**How it showed.** Version 3 was taken over and retired, and another JAR added a version 3 again. A rollback to a generation before both gave it to the release that had added the retired one.

**Cause.** `ReplacedReleases` identified a version by its number alone.

**Fix.** A generation that adds a version discards its earlier releases, unless the rollback's target served it.

**Cost.** None.

**Test.** `RolloutPlanningTest.rollbackRestoresNoReleaseOfARetiredVersionWithTheSameNumber`.
