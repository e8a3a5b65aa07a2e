# The worker runtime

The worker must run about 40,000 steps/s per node over mostly cold streams, and keep P10 through
every handoff. These decisions were made by reasoning and tests. Numbers are estimates unless a
test is named.

## One virtual thread per active stream

A step may wait for a handoff, a release download, several pages of history, an append and a
lookup. As callbacks on a fixed pool, each wait is a state of a hand-written state machine. A virtual
thread that exists only while the stream's queue is not empty keeps the code sequential, and batching
follows: whatever arrives during one append forms the next.

Virtual threads are not preempted, so one infinite loop would stop a one-core worker until its
deadline. Running logic on a second pool of platform threads would cost two thread switches per
step. Instead a watchdog adds a carrier thread for each call that has been busy for 20 ms. It counts
deadlines in its own ticks: with wall time, a 10 s pause of the process would fail every running step.

## No request ID cache

A cache cannot cover the life of a stream, so a miss would need a lookup, and nearly every request
is a miss. The worker executes each signal as if it were new, and the store refuses a stored ID. Only
duplicates and refusals pay for a lookup. For a refusal that one read both finds the original of a
retry and confirms the state.

## The cache holds only committed prefixes

Instances are immutable, and the cache changes only after an append is acknowledged. A cached state
can be behind, but never wrong, and the position check reveals that. Nothing has to be invalidated
on a handoff or a lost leadership.

## Traps found during the design

- **A deposed worker could take its partition back.** Through a routing client, its read of the epoch
  and its compare-and-set both reach the new leader and succeed. Both now go to the worker's own node,
  which refuses them unless it leads. Appends are still routed, so the store refuses and counts stale ones.
- **An append with an unknown outcome can commit late.** Batch [deposit, withdraw] times out. The
  withdrawal is retried alone and rejected. Then the batch commits, and a rejected signal is stored.
  Reading the head again does not help, so the worker hands the partition off to itself, which fences
  the old append.
- **A stream's own epoch is no proof of ownership.** After another owner's migration, a stale worker
  would compute the current epoch as the maximum of its own and the stream's. It also compares the owner.
- **A duplicate response at the expected position is not necessarily this append.** Treating it so saved
  one read after a client retry, but depended on a long argument about delayed writes. It was removed.
- **A takeover that fixes an exception would roll itself back,** because the shadow still throws. A
  failure of the shadow alone now refuses the input until finalize, and reports no mismatch.

## Snapshots by replay cost

With an assumed 40 µs for a replicated snapshot and 5 µs to read and replay a record, a stream that
is cold at every step is cheapest with a snapshot every sqrt(2 × 40 / 5) = 4 records. A cached stream
replays only after a failover. One threshold fits neither, so there are two: 8 KiB when the tail has just
been replayed, and 16 KiB otherwise. The second began at 64 KiB, but a failover of 20,000 active streams
would then read about 500 MB at once. Neither has been tuned by measurement.

## The store is the task queue

One scan from the oldest due task would put every timer behind the backlog of a failing effect.
There are three paths instead: tasks that are due at commit start directly, one scan covers the last
100 ms, and one covers everything overdue. Only the last is needed for correctness.

The first version admitted every outgoing signal, and let each wait for its predecessor. Reviewing it
for a step that sends 700 signals showed two faults: one slow receiver holds the whole quota, and the
index lists `signal:1:10` before `signal:1:2`, so a new owner admits the wrong ones. Now one signal
per sender and receiver runs, and the next 128 wait in decision order outside the quota.

## Logic that exhausts the heap

The first guess was that catching `OutOfMemoryError` is enough. The worker survived five such signals
in `WorkflowCommandTest` (256 MiB heap), but each case took 1.1 to 3.9 s, and the node once declared
the worker unavailable. The JVM does not count allocations per virtual thread, so the watchdog now
interrupts a call during which the old generation grows by a quarter of the heap. The same five cases
took 0.29 to 0.38 s.

## Failover latency

The table shows the worst signal latency after each event in `WorkerFailoverTest`: 16 closed-loop
clients, 40 streams, 3 nodes. Each column is a single run on a shared 32-core machine with a load
average of 45 to 65, so only large differences mean anything.

| Event | First | With warm-up | With warm-up and route update |
|---|---|---|---|
| Worker killed | 379 ms | 569 ms | 269 ms |
| Leadership returns to the restarted worker | 963 ms | 320 ms | 239 ms |
| Worker paused | 769 ms | 833 ms | 752 ms |
| Node paused | 1,303 ms | 1,347 ms | 967 ms |

The surprise was that the recovery cost more than the crash: a new JVM loaded its classes, opened
its connections and fetched the release while requests waited. A worker now replays a few streams before
it attaches. The route update tells the worker's own client about each assignment. Without it, a new
owner first sends its requests to the paused node and has to time that out.
