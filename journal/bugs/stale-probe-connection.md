# A client waited for a connection attempt from an outage

Found by a model tester of handoffs.

**Symptom.** When a leadership returned to a rebooted node, signals waited 7 s.

**Cause.** Silence was counted in ticks, and a probe gets one. Its connection therefore never counted as silent at the first report of the leader.

**Fix.** A ping that has been unanswered for 1 s counts as silence there.

**Cost.** At most one more connection attempt for each return of a leader.

**Test.** `PinlogClientTest.replacesAProbeThatStalledBeforeLeadershipReturned`.
