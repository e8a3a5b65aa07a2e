# Subscribers got neither a record nor an error

Found by model testers of network partitions and of standby regions.

**How it showed.** On a node that had lost its peers, and on a fenced primary, polls and pages were empty and event streams had only heartbeats, so no client moved to another node.

**Cause.** Five loops each treated a retryable failure, or a missing answer, as the absence of records. A fenced partition also keeps its histories readable, so a follower's reads did not fail at all.

**Fix.** Every loop passes the failure on, unless it has records. `ReaderExecutor` gives a node's subscription queries timeouts of 5 or 10 s. A follower marks its reads, and a passive partition refuses those.

**Rejected.** A short timeout in the Java client, which finds the leaders itself: the documented loops would end at an outage that they have survived. A timeout of the waiting query alone fails at an ordinary failover, because the new leader waits again.

**Regression.** A model tester found that the first fix ended subscribers at a long loss of the quorum: an `EventSource` stops at the 503 of its reconnection, and the documented Java loop catches nothing. A reconnection now gets 200, its own ID, the comment and the end of the response, and `pollBatch(Duration)` returns an empty batch. Both still fail on a fenced primary. Adding a `catch` to the documented loop would not have helped existing programs.

**Cost.** gRPC's `Subscribe` and `FollowStream` end at an outage of more than 10 s, and their callers must resume.

**Test.** `FencedSubscriberTest`, `GroupConsumerTest`, `EventStreamTest`.
