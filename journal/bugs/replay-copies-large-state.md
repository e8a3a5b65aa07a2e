# The replay after a failover was quadratic in the state

Found by a model tester of handoffs.

**Symptom.** With a state of 700 kB whose items are mutable, the first signal waited 2.6 to 6.5 s.

**Cause.** A snapshot was due when the records had as many bytes as the state, here 2,170 records, and each replayed record copies the state. Determinism needs that copy.

**Fix.** Each second of execution also counts as the size of the state, so a tail holds about a second of steps. A limit on the record count was rejected: it would multiply the writes of large states whose steps are cheap. The wait was 0.2 s in one run.

**Cost.** About one more snapshot for each second that a stream's steps compute.

**Test.** `RehydrationTest.slowStepsOfALargeStateBringItsSnapshotForward`.

**It returned with shared collections.** They made these steps 17 times cheaper, so the tail again had its full length. But only a live step shared a state's collections, so the replay still copied every item for each record.
On five saturated cores, the first signal waited 20.7 and 19.8 s on 235f00ab, and 0.4 s on 0.3.0. A restored snapshot is now shared too, which costs one copy of a mutable state for each restore.
The wait was then 0.5 s in one run, and the engine alone replayed the 1,087 records in 25 to 38 ms of CPU time instead of 2.4 to 5.6 s. The test is `LargeStateTest.replayAfterASnapshotCopiesNoUntouchedElements`.

**Still open.** An iteration turns the list into a plain one, and a replay never shares it again. With one such record at the start of the tail, the engine needs 4.8 to 5.9 s again, against 0.14 s for the live steps (`TailReplayIssueTest`).
Not tried: sharing the state at every 16th record if `Execution.setState` has visited many objects.
