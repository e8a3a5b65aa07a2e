# A call that lacked CPU time stopped a schedule

Found by a model tester of the fixes.

**How it showed.** Busy loops delayed a start that spends 0.3 s in a JDK method. The schedule then had no more runs, also after a restart.

**Cause.** The [fix for stuck calls](schedule-repeats-stuck-call.md) took each abandonment for permanent, although such a call may return long before its worker restarts.

**Fix.** The schedule asks the workflow's worker about the call every 250 ms. If the call has ended, it is repeated. If it has run for three quarters of the delay before the restart, the schedule stores it as stuck. Then it is repeated after 2 minutes, with a backoff that quadruples up to 24 hours.

**What failed first.** The first version needed the worker's report that the call had returned. A node that restarted before the next query lost that report, so the schedule waited for the backoff. Now the wait needs the evidence, and the repetition needs none.

**Cost and limits.** A call that stays stuck restarts its worker after each backoff. If the schedule misses the report, as during its own failover, it costs one more restart. A call that is starved until it counts as stuck delays the schedule by 2 minutes. So does one on a platform thread, whose return is not recorded.

**Tests.** `ScheduleMachineTest.abandonedCallIsRepeatedOnceItHasEnded` and `stuckCallIsRepeatedWithAGrowingBackoff`, and `LogicIsolationTest.uninterruptibleSignalFailsWhileItsStreamContinuesAndARestartIsRequested`.
