# A delayed attempt still executed after the refusal of its retry

Found by model testers of histories, four times, after the [first fix](rejected-signal-is-stored-later.md).

## How it showed

A proxy held a Java client's withdrawal until the call had timed out. The retry was rejected. After a deposit the held attempt arrived, and was stored.

## Cause

The leader estimated an attempt's age. That missed the network, short pauses, attempts that it had admitted, refusals by other leaders, and refusals that it had evicted.

## Fix

1. Each response batch carries the node's monotonic time, and each request batch echoes the last one. That proves that the attempt was sent later. No clocks are compared between machines.
2. A leader admits an attempt only if that time follows its election, its last refusal of the request, and the last refusal that it has evicted. A client that still waits sends the attempt again; one that gave up does not.
3. An admitted attempt executes only in that term. Every leader that could refuse a later attempt is therefore this one, or has fenced it.
4. A refusal waits for the other admitted attempts at its request, also those in an unresponsive worker. It becomes `UNAVAILABLE` if one may have executed.
5. A forwarding node marks an attempt whose caller has closed its connection or call. The time of rule 2 is then the start of the call, or the connection's previous response.

Nothing is stored, so this holds at every feature level. The estimate stays for HTTP callers and for clients of 0.2.0, and the client's count of abandoned attempts for nodes of 0.2.0.

## Cost

One more round trip, with the request's bytes, for the first writes on a connection and after an election. Two map operations for each write. A caller that half-closes its HTTP connection can get `UNAVAILABLE` across a failover. Throughput was not measured.

## What failed

Storing the refusal of a marked retry in the log was rejected by reading. It needs a log entry and an eviction rule, and misses a retry from another process, such as a second run of `pinlog`.

Still open: an HTTP or gRPC attempt that is delayed before a node reads it, or whose caller's disconnection the node does not see. Its bytes equal those of a new call, which P10 allows to succeed, so no node can refuse only one of them. Those callers would have to echo a time too.

A half-closed connection cannot be exempt from rule 5, by reasoning. A caller that gave up and one that half-closed both send only a FIN. An interim response would provoke a reset from the first, but the network can delay that reset too, so its absence proves nothing.

## Test

`RefusalFenceTest`, `StepDriverFenceTest`, `GrpcApiTest.attemptThatArrivesAfterTheRefusalOfItsRetryIsNotExecuted`, `ReplicationTest.proposalForAnEarlierTermIsNotAppended` and `CommandBatcherTest.entryHasTheLowestMaxTermOfItsCommands`
