# Client routing and failover

## Problem

A client may have 100,000 requests pending when a leader fails. A killed leader resets its connection,
but a paused one leaves it open.

## Detecting a paused node

| Option | Outcome |
|---|---|
| A timeout per attempt | Rejected: it cannot tell a long rehydration from a dead node, and doubles the load on a slow one |
| gRPC keepalive | Rejected: grpc-java's minimum interval is 10 s |
| An empty batch as a ping, only while a response is owed | Chosen. One timer per connection, and none while idle |

A ping waits behind a large message, so a slow link looks silent too. Discarding the first attempt would
then resend the large message forever. The first attempt therefore stays valid, and whichever answer
arrives first completes the request.

## Elections

Backoff per request, capped at 100 ms, would turn 100,000 pending requests into at least a million
retries per second during an election. Instead a leaderless group's requests wait, and one probes a
replica every 10 ms. Only a real answer releases them. A leader hint does not, because followers name
the old leader until they time out.

## A failure

A request kept the route of its first attempt. If a split arrived in the map while that attempt was in
flight, the request probed the parent group's replicas until its deadline. The split test passed on an
idle machine and failed under load. Retries now look up the route again, and a test forces that order.

## Cost

Thread CPU time per 512-byte append to new streams, with 8,192 pending, against three local nodes on a
shared 32-core machine, in three rounds of 300,000 after one warm-up round:

| Threads | µs per append |
|---|---|
| All client threads, including building the request and hashing its stream ID | 6.7, 6.5, 6.4 |
| The nodes' listener event loops, including inbound replication | 6.5, 5.7, 5.5 |

That is about 150,000 requests per second of client CPU. The highest rate of one client was not measured.
