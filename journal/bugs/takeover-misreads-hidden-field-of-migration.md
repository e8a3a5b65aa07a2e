# A takeover misread a field that a migration had stored

Found by reading, after the same [bug of resets](takeover-misreads-hidden-field-of-reset.md).

**How it showed.** A takeover changed the unit of a field outside the view. A migrated workflow then paid 10 cents instead of 100.

**Cause.** A replay starts from the state in a `MIGRATED` record, which no takeover compared.

**Fix.** If a takeover changes a version's steps, and also its migration or the steps of a source version, the preparation and the finalization repeat each migration, and compare it like a reset. [The journal](../result-invariants.md#a-takeover-that-misreads-a-stored-state) has the options.

**Cost and limits.** Such a takeover replays the source of each migrated stream once, or twice if the result differs; that was not timed. Each partition's job analyzes both JARs when it meets a migrated stream. A takeover that drops the migration has nothing to compare.

**Test.** `MigrationTakeoverTest`
