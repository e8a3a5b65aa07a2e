# A pause or a replacement dropped the times that were due

**Found by** reading, and confirmed by a test.

**How it showed.** A start failed on a bug, and the operator paused the schedule, deployed a fix and resumed it. Under `--missed-runs all`, the times between the failed run and the pause never ran, and were not counted.
The same happened beyond 1,000 waiting runs, and after `--replace` with other times.

**Cause.** Both edits moved the cursor to the present, although it could be behind.

**Fix.** Only the schedule's steps move the cursor. An edit stores the due times as a range of the old definition, and the time from which the definition counts again.

**Tests.** `ScheduleMachineTest`.
