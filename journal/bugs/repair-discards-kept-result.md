# A repair discarded the result of a finished effect without notice

Found by a model tester of effect attempts, from reading the code.

**How it showed.** A successful payment whose result had parked its stream was shown as a failed attempt. A reset cancelled it without listing it as finished. `cancel-task` left no trace of it or, after an unparking, gave the logic a failure event.

**Cause.** Only the task holds a kept result. A reset read only the history, and `cancel-task` ignored the task's attempts.

**Fix.** Queries show the result. A reset, also a dry run, lists the effect as finished. `cancel-task` fails with `CONFLICT` unless the stream is parked or the handler has changed. On a parked stream it remains the way to skip an input that the logic cannot apply, so it writes the result into the record's reason.

**Cost.** One listing of tasks for a reset that discards a pending effect. The reason and the query show the result's first 1,024 bytes.

**Test.** `ResetTest.resetListsAnEffectWithAKeptResultAsFinished`, `cancellationOfAParkedStreamsEffectRecordsItsKeptResult` and `cancellationDoesNotReplaceAKeptResultByAFailureEvent`.
