# A schedule repeated a start that restarts the worker

Found by a model tester of field reports.

**How it showed.** A scheduled start was stuck in a regular expression. Each retry restarted the worker again, for every application.

**Cause.** A workflow's delivery parks its sender after an abandoned call. A schedule has no parking, and retried it like any failure.

**Fix.** The schedule stores the abandoned start or cancellation with the generation of the workflow's partition, and repeats it only in another generation, after a replacement, or after a pause and a resume. The generation is the receiver's, and is read before the call: the schedule's own partition may have a fix earlier, and would then never try it.

**Cost and limits.** One more read for each run. Any new generation repeats the call once, also one without a fix. An owner of release 0.4.0 ignores the field, which its replicas store as given.

**Test.** `ScheduleMachineTest.abandonedCallIsRepeatedAtOnceAfterAChange`. The script that showed the bug counts one restart in 90 s. A [later fix](starved-call-stopped-schedule.md) also repeats a call that has ended, and a stuck one after a backoff.
