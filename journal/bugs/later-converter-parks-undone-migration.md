# A later converter parked a workflow whose migration had been undone

Suspected by a model tester from reading, and then reproduced.

**How it showed.** A release undid a migration, and converted a later signal for that. After its rollback the workflow passed the check of its stored state. A deploy then changed that downcaster, and the next signal parked the workflow.

**Cause.** The check repeats the reset at each load until a step, and used the converters that are bound at that time.

**Fix.** If the state differs, the check repeats the reset with the converters of the releases that the rollback left to the highest version and to the stream's versions. Their JARs are already kept for the check.

**Cost and limits.** A diverged reset reads its history once more, and is repeated for each such release whose converters are not the bound ones. The rollback does not record its table, so a converter that `--bind` had given to another release is not found after its replacement.

**Test.** `StoredStateConversionTest`
