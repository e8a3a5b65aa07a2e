# A matcher names partitions, and a lease is a field of the task

## Problem

A service in another language needed a Java handler that called it. That handler held a thread for as long as the work took, and nothing limited its rate across nodes.
With 1,024 partitions, a poll cannot ask each of them.

## Finding an effect

These were compared by reasoning. Only the chosen one was built.

| Option | Outcome |
|---|---|
| A poll asks every partition | Rejected: 1,024 requests for each poll |
| A poll asks a few random partitions | Rejected: one effect among 1,024 partitions waits for hundreds of polls |
| Each handler has a replicated queue in one partition | Rejected: two more commits in another group, and a reset, a deletion and a backup cut would each span two groups |
| A matcher that leases on the poller's behalf | Rejected: every payload passes through one node, and a poller that has died still takes a lease, which may last for days |
| A matcher that stores nothing, and only names partitions | Chosen. A partition with ready effects offers their number. A poll waits at the matcher, and then leases from up to 16 partitions itself |

The matcher is the leader of the slot of `TYPE/NAME`, so routing and failover needed nothing new. It also holds the handler's token bucket, from which local attempts draw too.
A grant carries a deadline on the monotonic clock of the partition that made the offer, so no clocks are compared. With a rate limit, a grant passes a read barrier, which fences a deposed matcher.

## Storing a lease

| Option | Outcome |
|---|---|
| A new task kind | Rejected: the decision would depend on the handler, so a deploy could not move an effect between the cluster and a service |
| Leases in the worker's memory | Rejected: a failover would end work that takes days |
| The append checks the lease | Rejected: a branch in every append, and a refusal would fail the other steps of its batch |
| A compare-and-set on the task, which keeps the result, and then the usual append | Chosen. It costs one more commit, and a parked workflow can accept a result |

Details that mattered:

- A queued effect leaves the due index. Otherwise each full scan would read a backlog that no service polls, once a second.
- A queue is ordered by log index, so it only grows at its end. Its reader keeps a cursor, and never passes deleted keys. A parking therefore empties it, and the worker queues the effect again.
- The outcome's record holds a hash of the request that ended the lease. That tells a repeated `complete` from a former holder's, also when both have the same result.
- Lease IDs are random. A counter would repeat after a restore.

## Measurements

Three nodes with 16 partitions and a one-off Java client shared six cores of a busy machine. Each workflow has one effect, and no effect was leased twice.
The first version sent an offer after every enqueue and every lease. The second sends one only for new effects, and reads the store only when its buffer is half empty.
Each column has three warm runs. The two versions did not alternate, and the machine's load varied, so their difference is no measured gain.

| Load | First version | Second version |
|---|---|---|
| A backlog of 40,000, 16 pollers of 100: effects/s | 7,400 to 7,600 | 7,400 to 10,800. The two cold runs had 1,900 and 4,200 |
| 20/s: from the signal to the lease, p50 and p99 | 9 to 11 ms, 22 to 41 ms | 8 to 10 ms, 23 to 30 ms |
| 500/s: from the signal to the applied result, p50 and p99 | 49 to 72 ms, 121 to 154 ms | 22 to 44 ms, 72 to 100 ms |
| A limit of 200/s: the rate, and the most leases received in one second | 200, 222 | 199 to 202, 226 |

The bucket admits 221 in one second. The receiver can see more, because leases take different times to commit.
With 128 partitions on the same cores, two cold runs of the first version had 1,800 and 3,700 effects/s, and a p50 of 15 and 18 ms to the lease. No larger cluster was measured.

## Tests

`RemoteEffectTest` has each interface and each combination on three nodes. Its fault test compares the histories with the acknowledged completions, through kills, a pause, a split and expiring leases.
