# One-core machines: the linger, the moves, and what broke at each size

All figures come from virtual machines with one core and 4 GiB, under `scripts/fleet`. Their tunnelled network takes
about 28% of a core at 300 steps/s, the host steals about 15%, and machines differ by up to a factor of 2.
So only runs on the same machines are comparable.

## The problem

Release 0.1.0 ran on 400 such nodes with 9M workflows at 120,000 steps/s. Nothing was lost, but the worst step took 3 s without
a fault, 5.2 s in a takeover and 116 s in a rolling restart, and 85 replicas moved in 12 fault-free minutes. A node was
mostly busy at 300 steps/s, with 15,000 to 20,000 context switches a second.

## The linger

An experimental build changed its settings every 5 or 6 s by the wall clock, on 12 nodes at once, in three rotations.
That gives alternating trials on the same warm JVMs in two minutes. Cells are medians, with the worst p99 in parentheses.

| 300 steps/s per node | CPU | Switches/s | p50 ms | p99 ms |
|---|---|---|---|---|
| No linger | 85% | 17,700 | 16 | 98 (112) |
| Before: 8 ms or more by the run-queue delay, but only until batches have 4 calls | 78% | 16,000 | 15 | 101 (135) |
| 8 ms | 79% | 16,000 | 15 | 97 (190) |
| 16 ms | 69% | 14,100 | 19 | 82 (104) |
| 32 ms | 61% | 10,700 | 27 | 77 (77) |
| The smoothed commit time | 80% | 17,400 | 14 | 102 (110) |
| 8 ms, without `ProposalPacer` | 78% | 15,800 | 15 | 122 (203) |
| 8 ms, applying on the Raft loop | 75% | 16,000 | 14 | 96 (104) |
| 8 ms, event loops wake only every 4 ms | 57%, see below | 15,000 | 19 | 93 (133) |

| 1,500 steps/s per node | CPU | Switches/s | p50 ms | p99 ms |
|---|---|---|---|---|
| Before | 94% | 19,000 | 32 | 223 (635) |
| 8 ms | 86% | 17,800 | 27 | 180 (190) |
| **24 ms** | **68%** | 14,200 | 29 | **131 (133)** |
| 48 ms | 62% | 12,700 | 43 | 131 (136) |
| 24 ms, without `ProposalPacer` | 69% | 14,400 | 29 | 208 (281) |

The earlier guess that batches above 4 save little was wrong: a node leads about three partitions with different
followers, so a batch of 4 is still about one step per message.

**Chosen:** 8 ms for each other call in progress, up to 24 ms. It is the rule that larger nodes use, with other constants. It replaces
`CallPacer` and `RunDelaySampler`. It costs about 5 ms of p50 at 300 steps/s. One stream's rate did not change measurably
(15,700/s before, 14,600 at 24 ms, with trials from 10,700 to 18,000). Not measured: several nodes that share few cores, where the deleted rule also acted.

Not adopted:

- **A 4 ms duty cycle** seemed to save 22 points, but saved only 6% of the context switches. The cycle was aligned to the clock, and
  `/proc/stat` samples at the timer tick, so most of that gain is probably aliasing. It needs a trial with exact accounting.
- **One event loop for clients and Raft** used 13 to 14% of the core, as the two loops together did, with as many wakeups.
- **Applying on the Raft loop** gains 4 points, but a disk read would then stop heartbeats.
- **Removing `ProposalPacer`** changed no CPU time, and the median p99 was worse at both rates. It stays.
- **Removing short time slices** could only be tried on other machines (p99 113 against 98 ms without a linger). That decides nothing, and they stay.

What remains is spread thinly: the tunnel 27%, the Raft loop 8%, client I/O 6%, the log and its kernel threads 10%, applying 4%, the worker 4%.

## Moves

The planner gave a busy partition's weight to all three replicas, and so emptied three nodes for each. Now load alone moves replicas only
off its leader, or off a node with twice its zone's mean weight. In `PlacementPlannerTest`'s model of 400 nodes with 12 busy partitions:

| Load factor | Moves before | Moves now |
|---|---|---|
| 2 | 22 | 0 |
| 7 | 166 | 86 |

Load was counted in commands, but a busy stream commits up to 1,500 steps in one, so the busiest streams looked idle. Bytes now count too.

Splitting around a busy slot was not built. A node leads two to four partitions, and the leader of a busy one already gives away the others.
A split would remove at most half of the ordinary load that is left, and partitions never merge.
The second 400-node run, below, had 14 streams of about 600 signals/s. Their partitions had 7 of its 282 episodes above 2 s, and their nodes
2 of the 59 that affected all clients without a move. So a split had little to gain there. No split was timed.

## What broke at each size

These runs precede the changes of the next section. Every audit passed. On the same 24 nodes, p99 at 300 steps/s was 45 ms, against 118 for 0.1.0 and 25 for the floor.
One stream took 10,000 of 15,000 offered signals/s, against 1,200. With 45,000/s offered to it, the other streams' worst step took 1.8 s, against 11 s.

| Nodes | Finding | Status |
|---|---|---|
| 12 | The background creation of the JVM cache kept every core at 100% for minutes. `nice` applies to each thread, and it has many. | Now at idle priority; not measured again |
| 24 | **Steps of 2.6 to 3.4 s without a fault**, at up to 1,000 steps/s per node. A slow node shed a partition, requested it again after its backoff, loaded all its streams cold, and shed it 2 s later. | The backoff now grows faster; not measured again. The first such return still costs seconds |
| 24 | The first guess for those steps was full collections of the serial collector. Six minutes of logs of 24 nodes had one, of 220 ms. Young collections of a saturated worker did reach 1.3 s, above its heartbeat timeout. | Open. The young generation stays near 20 MB; a larger initial heap was not tried |
| 24 | 31 of 32 warm-ups after a restart reached their limit of 30 s, after as few as 2,100 steps, so leaders returned to cold code. | The warm-up's own cluster failed over in a loop. Fixed: the median warm-up now has 60,000 steps |
| 24 | The first schedule stopped a zone every 45 s, but a node was ready only after about 50 s. Restarts then cost 16 s, and kills 48 s. At 75 s, restarts cost 3.1 s. | `scripts/fleet` now fails such a run |
| 24 | After those restarts, a pause cost 4.2 s and a threefold burst 9.2 s. A takeover took 145 s, for six streams of about 1M records, although the load ended after 90 s. Steps meanwhile reached 3.6 s. | Open; causes not isolated |
| 24 | An upgrade from 0.1.0 under Zipf load, with zones 50 s apart, reached 3.2 s. Release 0.1.0 had reached 3.0 s just before it. | Open |
| 24 | At 3,000 steps/s per node this build served less than 0.1.0, whose JVMs were older and warmer. Each load process was also near its own limit of about 35,000 steps/s. | Open; one run each |
| 24 | With the final warm-up, 6 of 9 zone restarts exceeded 2 s. The three worst, 7.8, 3.2 and 3.1 s, coincide with overloads of one slow machine, whose warm-ups had only 11,000 and 16,000 steps. It took back a partition that it had to shed again. In the worst case, the next zone then handed it two more. The other three took 2.0 to 2.1 s. | Open. A stopping node should avoid a successor that has just shed a partition |
| 24 | The readiness check of `scripts/fleet` failed 11 of 96 restarts. It ran at the instant at which the next zone stopped. The seven whose logs were read had finished their warm-up over 30 s earlier. | Probably a race in the check |
| 36 | Under saturation, leaderships moved 267 times in three minutes, and workers missed their heartbeats 21 times. Each move loads a partition's streams again. | Open, and the probable reason that throughput per node falls with size |

## Sharing one core

Each thread's CPU time was sampled every 2 s, and the load logged which partitions were slow. That isolated five causes.

| Symptom | Cause | Change | Result |
|---|---|---|---|
| A takeover delayed steps by 2.4 s, with a p99 of 970 ms | `ReplayThrottle`'s minimum of 50 pages/s assumed pages of 2 ms, so it limited nothing on a cold, slow core | Intervals grow with the measured page time | 0.85 s and 300 ms, but 49 s instead of about 33. Measured together with the next row, on 12 nodes instead of 24, and with uniform load and the JVM cache, which the first run lacked |
| Frequent collections | The serial collector keeps a young generation of 20 MB | A larger initial heap | On alternate nodes of one cluster, a takeover's pauses totalled 6 s instead of 35 s. The longest pauses did not shrink |
| Steps waited 3.2 s after a network partition had ended | Leadership returned before the client's TCP connection retransmitted | The client replaces a silent connection when a peer names that node as leader | 0.76 s, but see 400 nodes below |
| A collection of 50 ms of CPU time took 380 ms. A saturated worker's step thread got 8 to 15% of the core | Linux shares the core equally between threads, and the store has many | The store and the compilers run at niceness 6 | Below |
| A node was 67% busy at 300 steps/s, and 93% at 2,000 | Each client message costs wakeups in the tunnel and the store | The node asks clients for up to 12 ms between batches | Below |

An experimental build changed its mode every 6 s, on two clusters of 12 nodes. The JVMs were still getting faster. Each cell lists the rotations in order.

| Mode | Closed loop, thousand steps/s | p99 in ms at 2,000 steps/s per node | p50 in ms at 300 |
|---|---|---|---|
| Before | 26, 27, 29, 36, 44 | 635, 362 | 23, 24 |
| **The worker's priority 6 above the store's** | **47, 43, 35, 46, 53** | 291, 1,130 | 23, 24 |
| **12 ms between a client's batches** | 30, 36, 33, 39, 43 | **180, 268** | 30, 30 |
| 6 ms | 27, 44, 35, 38, 48 | 319, 291 | 26, 27 |
| A linger of 48 ms | 26, 42, 26, 31, 42 | 459, 598 | 35, 34 |
| A linger of 12 ms | 28, 28, 27, 37, 40 | 387, 373 | 20, 20 |
| `SCHED_BATCH` | 33, 30, 29, 35, 37 | 1,057, 420 | 22, 23 |
| Priority, 12 ms, a linger of 48 ms and `SCHED_BATCH` | 30, 42, 46, 61, 51 | 143, 203 | 39, 40 |

The first rotation at 2,000 steps/s is omitted, because one backlog spanned its modes. The client's wait grows with its outstanding requests,
to avoid most of the cost at 300 steps/s. C2 at niceness 10 gained nothing, on one of two clusters side by side.

The takeover of six streams with 1M records, the flooded stream and the floor were not measured again.

## The full schedule

| Nodes | Finding | Status |
|---|---|---|
| 24 | The first run's worst step was 1.5 s, but one node was ready only 93 s after its restart | Zones are now 110 s apart |
| 24 | The second reached 4.0 s and was stopped. The test had copied the JVM cache without its class list, so eager compilation kept C1 busy for four minutes | The third run, with the list, passed |
| 48 | A closed loop served 1,700 steps/s per node. A slow machine shed a partition and got it back within seconds, and one step waited 86 s | [Fixed](leadership-policy.md). With half as many steps in flight, then 2,800, which is 75% of six nodes' rate at the same age |
| 400 | **195 of 282 episodes above 2 s, and the worst ones, followed a leadership move** | Open; see below |
| 400 | 59 affected all clients without a move, on 21 machines. 53 machines were already over 90% busy at 300 steps/s, and a takeover adds replay and compilation | Open. Placement gives a slow machine as many replicas as a fast one |
| 400 | 28 affected only some load machines without a move, nearly all of them one machine at one moment, for up to 8 s | Cause unknown |
| 400 | A takeover had prepared 99% of the streams after about a minute, but handed off after 160 s | Open. The rest were probably the long histories, which replay page by page under the throttle |

An episode is one partition's consecutive seconds with a slow step, counted from 10 s after the last zone's upgrade began. The streams were still being created during the first 30 s of the upgrade.

In the worst episodes, a partition had returned to a restarted node whose core was full. In one, two of the 14 clients were served within 1.4 s throughout, and the others got their first
answer after 8 to 14 s. So they were waiting for connections. The first guess was the tunnel, but its first packet to an idle peer took only 100 ms. A
probable amplifier is the reconnection above. In that build it aborted a handshake after 0.5, 1, 2 and 4 s, which a test reproduces, and each attempt costs the node CPU time.
The node's own two clients used another 8 to 15% of its core meanwhile. The 24-node runs had one load client, and could not show this. Untried: letting clients connect during the standby.

## Level 4 on one-core machines

Pinned cores on one machine have equal speeds and a network that costs almost nothing, so they leave these questions to separate machines.

| Machines | Question |
|---|---|
| 36 | With a dozen clients for each node, as at 400, do paced rounds, advance connections and the cutover by bucket keep the full schedule under 2 s? Does the detection of gray failures stay quiet among machines whose speeds differ twofold? |
| 24 | Does a real power failure of a zone lose nothing? Do one-core machines carry the realistic schedule, with 1,040 releases? |
| 400 | Do the control plane, the cutover of 2,048 buckets and the slowest of 400 machines keep the full schedule under 2 s? |

Each is one run, and docs/sizing.md has the figures.

| Nodes | Answer |
|---|---|
| 18, pinned on one machine, with 1,024 partitions and a pause in place of the network partition | Every audit passed, and the cutover took 26 s. The worst step took 2.6 s, in all partitions at once, 21 s after the kill. Other tests shared the disk; the cause was not traced |
| 36 | Yes: 1.3 s, with every audit and readiness check. Whether a machine was wrongly reported as slow was not examined |
| 24, first attempt | The cluster collapsed while the streams were created. HTTP callers timed out after 1 s and reconnected; a node accepted 160 connections a second from a full queue of 4,096, and nobody else could connect for 150 s. Abandoned connections are now dropped, which has not been tried on these machines |
| 24, second attempt | The power failure lost nothing. The second question stays open: the cluster managed about one deploy a second, so the mix never started. Eight applications meant eight handler JVMs, and 2.8 of 4 GB after 270 releases |
| 400 | The control plane and the cutover work: 2,048 buckets in 66 s, where 0.2.0 did not finish. Nothing was lost. The limit is missed in nearly every phase, in 523 episodes |

### What was slow at 400 nodes

| Finding | Evidence |
|---|---|
| A few machines are too slow to lead | One was 90 to 98% busy with almost nothing to lead. It took one partition back three times, because "about the leader's CPU use" holds whenever both read 98%. It then led for 25 s with a delay of 2.9 s and late heartbeats. It shed nothing, because a takeover's replay kept both followers above 85%. Both rules have since changed, which only the load simulation has tested |
| One load machine lost 62% of its CPU time to the host, and three others 36 to 47% | The first had the worst step in most phases, mostly for one partition whose replicas were under 65% busy, with 700 retransmissions a second. The floor was not run |
| The first zone's upgrade took 8 s for every client | 118 episodes coincide with the stop of 0.3.0 nodes. Not traced further |
| The takeover needed 264 s, against 198 s on 0.2.0 | It had 96% of the streams after about a minute, and waited about 100 s for the last one. It was probably a long history, which one throttled thread replays. The rollback therefore ran during the import |

The restarts are much better than with 0.2.0 for a typical client (2.8 and 3.6 s, against worst steps of 14 and 16.5 s), and the takeover is worse. The machines differed, so neither is a comparison.

### Running it

- Creating two JVM caches on each machine took up to 7 minutes. Caches made beforehand with `-XX:UseAVX=2` work, once the JARs have their modification times again and the cache has the name that `get_aot_cache_file` prints.
- The partition count must be a power of two. Give each load machine's output directory its own name, because the report names a client after it.
- Auditing the import claim by claim reached 11,000 claims/s. Scanning partitions audited 10M claims in 113 s.

## The second run of level 4, and 1,000 nodes

| Machines | Question |
|---|---|
| 400 | [Where does the time go](time-budget.md) in each phase, and which machines finish last? Do the two new leadership rules hold among real slow machines? Does the floor wait as long on the same machines? |
| 1,000 | Is nothing lost, and what is the worst step, with 30M workflows at 1M steps/s through a takeover, a rollback and a killed zone? |
| 96 | Do paced clients, the rules for slow machines and the new takeover work on real hosts, before 1,000 nodes are paid for? |
| 24, realistic | Do one-core machines carry the mix, which has never started on them? |
| 24 | What does a node serve under the same load for each node, as the base of that run's throughput? |

| Nodes | Answer |
|---|---|
| 400 | [The table](time-budget.md), and [the plot](fleet-latency.svg). Every audit and readiness check passed, and the cutover kept its limit. The first 0.3.0 zone's stop cost 1.5 s, so the earlier 8 s were not its rule. Steps still miss the limit, where the host steals most of a machine's CPU time. The floor had 1.07 s in 54 s |
| 96, two on each machine | Yes: 34M writes audited, and 1.9 s until the kill, whose returning nodes cost 2.6 s. The takeover took 125 s with 37% of the CPU time idle, and its estimate swung from 26 s to two days. The CPU rule marked six nodes that were still compiling. All three were changed before the next run |
| 24, realistic | Until a zone returns. With 520 releases, because 1,040 would have needed 17 minutes, a takeover and a lost node cost under 1 s. After the power failure, returning leaders cost 17.5 s. The counters' 2.9M writes were audited. **The mix was not:** its audit ran out of memory, because two generators with 10 GB heaps shared 16 GB |
| 1,000, four on each machine | The cluster formed in 33 s, and 484M writes were audited without a violation. The limit is missed; see [the table](time-budget.md#1000-nodes-commit-3ab91c18) |
| 24, four on each machine | It served all 3,000 steps/s a node that were offered, so its capacity is higher, and the ratio of 93% is only an upper bound on that of the capacities |

## The control plane at 1,000 nodes

The code added since 0.3.0 was read for work that grows with the cluster, and `LargeClusterTest` runs the planner and the stop permits on maps of 400 and 1,000 nodes. No run had hundreds of small processes.

| Work | Finding |
|---|---|
| A zone's stop permit | It scanned every status for each group. With an index, 87 ms at 400 nodes and 163 ms at 1,000, in a cold JVM |
| A placement plan; a status summary | 6 to 7 ms; 40 to 48 ms |
| One machine in eight at half speed | Their leaderships fall from 127 to 49 of 1,025, with 164 changes of leader and no replica move. A difference below 1.7 times the median changes nothing |
| Capacity after a restart | It was unknown for 10 s and then measured anew, so each rolling restart would have moved leaders to and from the slowest cold nodes. A node now stores it |
| Restart tokens, gray failures, heartbeats, the runtime check, background replay | Each involves only a node's own groups and its dozen peers |
| Advance connections | They follow a client's traffic, so a node has one for each busy client |
| Revocations, finalization, the status of a pending build | One request for each node or partition. Only the last is repeated, up to 20 times a second at first and then once a second |

## Tracing slow steps

The 282 episodes of the second 400-node run had to be attributed from leadership moves alone, and 28 never were. Each machine now samples itself once a second, from the shell and without starting a process,
and keeps its collections of 20 ms or more. A node's output of an 11-minute run was 45 KB after compression, of which the samples were 8 KB. The report names what coincided with an episode, which is no proof of a cause.

## The realistic schedule

| Finding | Change |
|---|---|
| The streams were created through HTTP callers too. That saturates the nodes on purpose, so 9,490 requests never got an answer within their second | They are created without HTTP. The collapse itself [is fixed](bugs/abandoned-connections-fill-the-accept-queue.md) |
| The lost node's replicas are rebuilt after 600 s, so the last restart would have stopped a second replica of its groups | The schedule removes it as lost, as an operator would |
| 1,040 deploys take 5 minutes on six fast cores, and over 17 on one-core machines, because every node takes part in each. Reading a partition's state took 26 to 40% of two stores' samples, for version counts that most callers ignore | Those callers omit the counts. The gain was not measured |
| Each load machine's application has a handler process on every node. Seven that started together on a restarted one-core machine left the store and the worker a third of the core, and steps took up to 29 s. Handlers ran at niceness 5, above the store's 6 | `--mix-count` limits the applications, and handlers run at 11 on one core. Not measured on such machines. Starting them one at a time was rejected, because one application would then delay another's effects |

Scaled down, the schedule then passed once: `fleet local --nodes 6 --first-core 0 --partitions 16 --count 2 --streams 30000 --rate 300 --long-history 1000 --mix-streams 30000 --mix-rate 600 --mix-releases 260 --http-percent 5`,
with a SIGKILL in place of the power failure. Every audit passed, and the worst step took 0.73 s. The earlier run, with 1,040 releases and 1,200 mixed steps/s, had 1.28 s through the same three faults, but failed as the table says.

### The mix's audit

A subscription interleaves the streams, so the audit holds every workflow's checker at once. Each kept the workflow's whole state, 4.2 KB on average, which is 10 GB for one generator's 2.4M workflows.
A checker now keeps its signals' request numbers, and builds the state only to check a query. It keeps the state itself once it has more signals than items. Query results take 8 to 12 bytes each, and the index of stream IDs 8 bytes a stream.
Every check remains, and `MixAuditTest` damages records and answers to show it. Two generators on one machine now have 5 GB each, because ZGC fills whatever it is given.

| Run, on three cores | Before | After |
|---|---|---|
| `fleet local --nodes 3 --mix-streams 100000`, with 400 MB of heap | `OutOfMemoryError` in the audit | Passed, and audited 130,578 writes in 26 s |
| 1.75M workflows and 15.25M signals, against a fake cluster in the same process | Not run | 598 MB live after the load, and 1,634 MB at the end of the scan. The audit took 74 s |

The second row has no network and no servers, and its queries returned a constant state.

## Level 5

| Machines | Question |
|---|---|
| 12 | Does the full schedule run from 0.4.0 to level 5 on separate machines, with the floor beside it, before 400 are paid for? |
| 400, before | Do several hundred fixes keep every audit at full size? Where does the time go now, and does the floor wait wherever a step does? |
| 24, realistic | Is the mix audited without a violation through a lost node and a real power failure, and what do the returning leaders wait for? |
| 400, after | Do the changes to takeovers, restarts and slow leaders hold among real slow machines, where one machine in 400 decides the result? |
| 24 twice, realistic | Does the [patch for HTTP retries](http-retries.md) end the collapse, on two clusters side by side? |
| 24 twice, realistic | Does [moving a backlog](restart-overload.md) end it, and does the worker's higher priority help? One machine cannot carry this load on 24 separate cores |
| The same 24 twice | Does the build without the patch repeat its 19 s, also on the machines where the patch had 104 s? |

[The time budget](time-budget.md#400-nodes-at-level-5-before-and-after) has the answers to the second, third and fourth, and [the restart overload](restart-overload.md#on-24-machines) those to the last two. The patch did not end the collapse: both clusters passed their audits, and the last restart cost 52 s without it and 78 s with it. [The cause](restart-overload.md) was another.
The 12 nodes passed every audit with a worst step of 0.6 s, but three were not ready 60 s after their restart.
The floor's load first ran out of direct memory on 400 nodes: it needs 4 MiB for each.
