# The replay after a failover was quadratic in the state

Found by a model tester of handoffs.

**Symptom.** With a state of 700 kB whose items are mutable, the first signal waited 2.6 to 6.5 s.

**Cause.** A snapshot was due when the records had as many bytes as the state, here 2,170 records, and each replayed record copies the state. Determinism needs that copy.

**Fix.** Each second of execution also counts as the size of the state, so a tail holds about a second of steps. A limit on the record count was rejected: it would multiply the writes of large states whose steps are cheap. The wait was 0.2 s in one run.

**Cost.** About one more snapshot for each second that a stream's steps compute.

**Test.** `RehydrationTest.slowStepsOfALargeStateBringItsSnapshotForward`.
