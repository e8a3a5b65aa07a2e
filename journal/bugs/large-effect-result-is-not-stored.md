# A new owner lacked a kept effect result above 30 KiB

Found by a model tester of effect attempts.

**How it showed.** A failure event of 40 KB parked its stream. After a restart and the logic's fix, the effect ran beyond `maxAttempts`.

**Cause.** The command that stores a task's attempts was limited to 32 KiB.

**Fix.** From feature level 3, that limit excludes a result within the limit of an event.

**Cost.** A task can be 4 MiB larger.

**Test.** `ResetTest.keptResultMayBeAsLargeAsAnEventFromTheThirdLevel`.
