# HTTP callers that time out and retry

**The changes below are not in the product,** because no run has shown their gain. They are in `experiments/http-retry-joining.patch`.

## Problem

In the realistic [fleet schedule](../docs/fleet.md#the-realistic-schedule) on 24 one-core machines, 5% of the signals use HTTP, with a timeout of 1 s and then a new connection to another node.
Once a few partitions waited longer, segments rose from 4,000 to 10,000 a second on each node, every core reached 98%, and steps took up to 135 s. Separately, calls for healthy partitions took 2 to 4 s just after a zone's restart.

The measurements have three nodes with one pinned core each, on a machine with a load average of about 60. A script with raw sockets followed the policy of `HttpCallers`, which had saturated its own core in `fleet local`.

## Two loops of feedback

The first follows from the code, and the second from the accept queue's length and the latency of health checks.

1. **The leader's queue.** A retry went to its end, so it timed out like the first attempt. The worker executes a duplicate as a new step, and after the refused append it discards the stream's state and looks the request up.
2. **The accept queue.** [Dropping closed connections](bugs/abandoned-connections-fill-the-accept-queue.md) had limited its delay to the callers' timeout, and there it stayed: the node served only connections that were about to be closed. No HTTP call succeeded, even while Java clients waited at most 0.3 s.

| Change | Why it is safe |
|---|---|
| `PendingSignals`: a forwarded signal joins a pending attempt with the same stream, request ID, payload type and caller | The store identifies a retry by no more than that, and a stream ID is never reused. A retry shares a success, or a failure that the router retries. After any other it executes by itself, as a delayed attempt would. At level 3, `RefusalFence` refuses it first. Joined retries are charged to `store_requests` |
| `AbandonedConnectionFilter`: a connection that has waited 100 ms lets newer ones pass | Nothing new is refused. Each iteration serves at least four late connections, so peers still connect. They use at most an eighth of the file limit, and further ones are served in order |

Each core has one busy loop. The load is 900 Java signals/s and 200 HTTP calls/s for 18 s, and all nodes get SIGSTOP for 4 s. The callers stop 5 s after the last new call.

| Build | Unfinished of 3,600 calls, per run | Slowest Java request, s |
|---|---|---|
| Before | 3,221, 2,504, 0 | 9.6, 15.7, 7.1 |
| Joining alone | 3,125 | 6.9 |
| Both, with late connections in a 32nd of the file limit (625) | 0, 135, 3,290 | 9.2, 8.6, 7.9 |
| Both, with an eighth (chosen) | 0, 0, 3,059 | 9.3, 8.7, 7.5 |

**The collapse is not gone, and the gain is not proven.** The old build recovered in one of three runs, the fastest of all. Both changes together recovered in three of six, and nearly in a fourth. The runs did not strictly alternate.
In two of the six runs with both changes, no HTTP call succeeded after the pause, although Java's slowest requests fell to 0.2 and 0.4 s. We blamed the limit on late connections, but the last run refutes that.
The cause is unknown, and may be in the script. Even a run that recovers needs 13 to 16 s after the pause. An attempt to measure the CPU time of one HTTP signal failed, because 1,000 new connections a second overloaded the cold nodes.

With three busy loops on each core, no build recovered: Java's slowest requests then take about 1 s without any retries. A profile of that state has half of the I/O thread in accepting and closing connections, mostly in the kernel.

## A node that has just started

The fleet's first six unexplained episodes began as the restarted nodes opened their ports, before their warm-up. The JVM cache already covers HTTP signals. The scratch cluster sends only a health check, and starts too late to matter.
A profile of the first 5 s has no dominant cause: 330 ms of cold code in the I/O and client threads, beside the replicas' catch-up, the worker's start and the compilers.

So until a node is first ready, `StartupTimeout` answers a signal with `UNAVAILABLE` after 250 ms, if the node leads none of its groups and knows another leader. That code leaves the outcome open. The attempt continues, and the retry joins it.

| Two busy loops, 10 signals/s from the opening of the port, two restarts each | Before | Now |
|---|---|---|
| Slowest response, s | 3.0, 3.0 | 1.8, 1.8 |
| Responses after more than 1 s | 22, 20 | 9, 17 |
| Retryable errors, all within 4 s | 0 | 33, 39 |
| Slowest answer to invalid JSON, s | 1.4, 1.5 | 1.2, 1.6 |

The last row is the limit of any refusal by the process. Only the kernel refuses at once, and the port must be open for the peers.

## On the fleet

Two clusters of 24 nodes ran the realistic schedule side by side, with 260 releases. Both were audited without a violation.

| Build | Lost node | Power failure | The next zone's restart |
|---|---|---|---|
| 4531a9ad | 4.9 s | 6.5 s, in 30 episodes | 52 s |
| With the patch (73d53993) | 3.4 s | 3.5 s, in one episode | 78 s, and one node was not ready |

So the patch does not end [the overload](restart-overload.md). `StartupTimeout` may help after a power failure.

## Not done

| Option | Reason |
|---|---|
| Cancel the call of a closed connection | It is the attempt that the retries join, and a half-closed connection looks the same |
| Create gRPC's handler only for gRPC connections | It had 4% of the I/O thread's samples in a collapse |
| Keep a slow signal's response for a few seconds | It would save the duplicate of a retry that arrives just after the commit, but also answer for a workflow that has been deleted since |

Each waiting caller still costs a connection every second. Appends and other operations do not join.
