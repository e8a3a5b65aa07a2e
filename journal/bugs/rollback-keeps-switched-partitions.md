# A rollback keeps a faulty projector's rebuilt rows in some partitions

Found by a model tester of recent fixes. **Open.**

**How it showed.** With four keyed partitions, the total after a rollback during a rebuild was 1,406 instead of 20. The command reported success.

**Cause.** Each partition switches alone, and only a pending build starts again.

**Why it stays.** Under the same version, a rollback keeps the live rows, and the earlier ones are gone after the switch. No fix was tried.

**Test.** The case `builds/rollback-keeps-switched-partitions.py`.
