# An import on 1,024 partitions

## Problem

400 nodes copied 28,000 rows/s, and three nodes 565,000. With 2,048 buckets, a chunk of 50,000 rows has slices of
24 rows. Each cost two commands, and 128 were in flight, so the rate was 128 slices per round trip of 110 ms.
A claim was also unwritable for 4.3 s, with a fence of 452 ms.

## The copy and the verification

24 one-core virtual machines with 1,024 partitions, so 128 replicas each. PostgreSQL, the importer and the load
shared an 8-core machine: `scripts/bench import --address ... --no-comparisons --cases UNTHROTTLED --change-rate 1000
--rate 500 --backlog 20000 --copy-connections 4`. Each row is one run and includes the rows above it. The runs did
not alternate, so the table does not isolate the gains.

| Change | Nodes | Rows | Copy, rows/s | Verification, rows/s | Worst step in the copy |
|---|---|---|---|---|---|
| None | Cold | 3M | 16,000 (stopped at 56%) | | |
| Chunks of up to 400,000 rows, batches by node, slices opened with the previous chunk's rows | After that run | 3M | 111,000 | 25,000 | 4.5 s |
| No polling by the watchdog and the prober | Cold | 6M | About 130,000 | 91% after 136 s | At least 4.7 s |
| Verification alternates between nodes | After two runs | 6M | **219,000** | **223,000** | 1.7 s |

The goal of 300,000 rows/s is **missed** here. The last change does not touch the copy, which gained from compiled
code. The importer used two cores, so several importers would not have helped, and were not built.

- **A wrong assumption.** Reversing the bits of a bucket index alternates between partitions, but not between nodes.
  Leaders repeat with a stride of 24, so every eighth partition is on one of three nodes.
- Nodes with two unfinished imports and no importer were 35 to 58% busy. The watchdog read each led partition five
  times a second, and each replica's prober once more. Arming a bucket now raises the configuration index instead.
- An unthrottled import saturates such nodes, and steps exceeded 2 s in two of the runs. The worst was 8.2 s,
  in the second row's verification.

## The unwritable time

`--cases CHANGE_LOG --log-rows 300000 --backlog 50000 --change-rate 5000 --rate 1000`, with all eight JVMs on one
8-core virtual machine. Each pair of rows alternated on one machine.

| | Fence, ms | Unwritable, ms |
|---|---|---|
| The last fold reads each of 256 buckets | 602, 589, 744 | 2,080, 2,641, 2,382 |
| It reads each partition's buckets together | **231, 280, 249** | 2,193, 2,400, 2,736 |
| Cleanup starts at once | 424, 332, 335 | 3,944, 3,844, 2,464 |
| It starts after 2 s, and alternates between partitions | 415, 329, 418 | 2,599, 2,565, 2,920 |

So the fold explained the fence, but not the rest, and **the limit of 2 s is exceeded on this machine**. The
benchmark now fails for that, and logs the slowest write. In those seconds the run queue held 39 to 59 threads,
and compilers took 24 to 45% of the samples. Part of the time is the load generator's: in one run, the slowest
write spent 2.0 s in the generator's own change log and 142 ms in Pinlog. Skipping the generator's work for
refused writes gained nothing (2,532 and 2,164 ms). One run on 32 shared cores, at 3,000 changes/s, gave 802 ms.

No cutover was measured on 1,024 partitions. There the probe itself asks for 20,000 refused signals and 20,000
legacy writes a second, on 32 connections, which may explain part of the 4.3 s.

## On 32 cores

`--no-comparisons --cases UNTHROTTLED,CHANGE_LOG --rows 5000000 --log-rows 400000 --backlog 50000`, with the final
code only. A third run timed out after 170 s, while the virtual CPUs waited as long as they ran.

| | Runs | Goal |
|---|---|---|
| Copy, rows/s | 434,000; 553,000 | |
| Verification, rows/s | 439,000; 485,000 | 500,000: **missed** |
| Change log: fence, ms | 411; 329 | |
| Change log: unwritable, ms | 466; 481 | 250: **missed** |

The earlier code had 315 to 403 ms, but after a PostgreSQL cutover had compiled that path, so these runs show no gain.

## 50M rows on 48 and 400 machines

`scripts/fleet`, with PostgreSQL and the importer on 8-core machines of their own. One run each. Neither reached its audit, but both passed the importer's verification.

| Nodes; buckets; connections | Copy, rows/s | Verification, rows/s | Cutover |
|---|---|---|---|
| 48; 256; 4 | 225,000 | About 240,000 | Stopped by the schedule's deadline at 48 buckets |
| 400; 2,048; 8 | **317,000**, of 330,000 allowed | 331,000 | **421 buckets in eight minutes** |

The source made only about 9,000 and 10,500 of the requested 15,000 changes/s during the copies. On 24 nodes, two audited cutovers of 256 buckets took 32 and 40 s, and
left a claim unwritable for 1.0 and 1.3 s.

On 400 nodes, the import started late, so its cutover ran during the rolling restart. Each restart stopped it until the nodes had probed the source again, and slow partitions failed whole waves.
The longest fence was 2,066 ms. The lag then grew by about a second per second, and each wave first had to catch up. It fell from 47 to 5 s in the 15 s for which one restart
blocked the waves. That points to `FeedSender`, which allows only 128 KiB in flight for all other buckets while a wave catches up, at any cluster size. The
host also stole over two of the importer's cores from about the time at which the lag began to grow, so this is not confirmed. 16 GB of retained WAL finally filled the source's disk.

That limit [was removed](bugs/import-starved-feed.md). `verification/known-issues/connectors/harness/rolling_restart.py` then cut 5,000 rows over while three nodes restarted in turn,
with a round trip of 10 ms. The nodes, the importer, PostgreSQL and the proxy shared three cores of a busy machine. Each row is one run.

| Partitions | Attempted changes/s | Result |
|---|---|---|
| 64 | 2,000 | 66 s, a sampled lag of at most 518 ms, and a longest fence of 614 ms. Every workflow had its row's revision and change count |
| 128 | 1,500 | 105 s, a sampled lag of at most 700 ms, and a longest fence of 1,208 ms. Every workflow matched its row |
| 128 | 5,000 | Unfinished when the run was ended after 230 s, with 52 of 256 buckets live at the third restart |
| 128 | 5,000 | 29 buckets live after 200 s |
| 128 | 5,000 | 64 buckets live after 238 s |
| 128 | 5,000, with `cutover.maxLagMs: 1000` | 82 buckets live after 279 s |

In the last three runs, `/proc/stat` showed the cores 93 to 98% busy. The nodes used about 1.6 cores, PostgreSQL 0.45, the workers and commands 0.3, the importer 0.25, and the proxy and writer 0.15.
The feed kept up, with a sampled lag of 0.2 to 1.4 s that did not grow, and buckets kept becoming live, about as slowly after the restarts as during them.
So the cutover is slow on saturated cores, and does not stall. The guess that the lag limit of 200 ms held it back was wrong, or not the whole cause: raising it changed little.
The status also showed interrupted mapping checks, which points to the 800 ms that a wave has for its activation. That was not confirmed, and this size was not run on more cores.

## Independent buckets

Waves were the cause. Each first listed all partitions, failed with its slowest bucket, and held the whole feed at its marker. Now each bucket has a thread and queries only its partition,
its marker starts a batch that only that bucket's sender holds, and a failure moves it to the end of the queue. Checks of the source and its standbys are shared between the buckets that wait for them,
and four connections close fences. The feed's window is 256 KiB per node, from 2 to 32 MiB. The gains of these changes were not measured apart.

`fleet local --nodes 24 --first-core 0 --partitions 1024 --rows 500000 --streams 50000 --rate 2400 --phases import:35,cutover:5,restart=0:35,restart=1:30`, at 15,000 changes/s on 32 cores.
Runs alternated with 0.3.0, and were ended after 190 s. The machine was 88 to 99% busy until the cutover ended.

| Build | Cutover of 2,048 buckets | Sampled lag during it | Longest fence, ms | Longest unwritable, ms |
|---|---|---|---|---|
| 0.3.0 | Unfinished, at 468, 548 and 521 buckets | Up to 4.0 s | 2,140; 1,450; 2,055 | No audit |
| Independent buckets | **84, 60 and 88 s**, audited | Up to 1.2 s | 2,106; 1,875; 2,005 | **3,221**; 1,771; **3,086** |

Two runs missed the limit of 2 s. In those, the cutover lasted into the second restart, in which ordinary steps also waited for 3.3 s. The other run's cutover finished before it.
The reports also listed 18, 14 and 17 failed checks, whose text was not kept. A guess is that a node with 128 replicas on one saturated core is not ready within 35 s, so the second zone stopped too early. That build had no stop permits.

## A bound on the fence

A fence reopened only after its partition had committed the abort, so it lasted as long as the partition was slow. But a marker activates its bucket only with the approval of the
thread that armed it, and every other importer aborts first. So until that approval, the importer can reopen the fence alone, and it does after 500 ms. The import simulator passes 1,000 seeds, and fails
all 26 that it ran of a mutant that reopens after an approval.

**What stays unbounded** is the time from sending the marker to the first step. Whoever sent it cannot know whether it committed, so no timeout may reopen the fence then. A decision in the source instead
would still need a commit to activate. From there on, a claim waits like any workflow of its partition. The probe also sends each write to Pinlog first, so a slow refusal counts although nothing is fenced. That probably explains
the two misses above, in which ordinary steps took as long.

`fleet local --nodes 3 --partitions 128 --rows 300000 --streams 10000 --rate 300`, with three restarts, and every role on seven cores of a machine that was 60 to 90% busy. One run each, so no gain is isolated.

| Build | Changes/s | Cutover of 256 buckets | Longest fence, ms | Longest unwritable, ms |
|---|---|---|---|---|
| The timeout of 500 ms | 15,000 | 177 s, of which over 100 s verified the changes since the first verification. Not audited | 753 | **5,445** |
| Also quick refusals, and no throttle inside a fence | 15,000 | Stopped at 51 buckets after 170 s | At least 876 | At least **2,434**; in 45 of the first 49 s, no refusal took a second |
| Also immediate retries | 15,000 | Stopped: the verification had not ended after 160 s, with the machine's load average at 190 | | |
| The same | 5,000 | **74 s**, through two restarts, audited | 801 | **1,273** |

So **15,000 changes/s on 1,024 partitions were not shown** with these changes: seven cores cannot carry that. What the runs did show:

- **Refusals queued.** A signal to an importing claim took 0.5 to 5 s while steps took 0.3 s. The first guesses were the replay throttle and the store's read threads. But a read took 40 ms, and a thread dump had only 8 to 11 loads in flight. An application's
  [window](isolation.md) starts at eight batches and grows with the measured cost of steps, of which an importing application has none. A refusal now leaves the window, and the store sends it no history.
- **The shorter timeout first made a saturated cutover slower.** A bucket that missed it went to the end of the queue, and then had to fold a whole pass's changes again, under the throttle. It now repeats the attempt after 500 ms, and the third gets 800 ms.
- **A stopping node held its buckets back for 15 s.** It reported the probe of the source that its own stop had interrupted. That was fixed after the last run.
- **The first activations are the slowest.** On 36 machines, the slowest write, 1.6 s, coincided with the first eight buckets. The concurrency now starts at an eighth, and rises only while fences are short.

Not measured: the feed sends at most 4,096 batches/s, instead of ten for each bucket, which made nearly every change a command of its own on 2,048 buckets.

## The second cutover on 400 machines

| Question | Answer |
|---|---|
| Why did the source make only 10,700 of 15,000 changes/s? | The source is the limit: it was 75% busy, and 30 to 37 of its 48 writers waited for `WALWrite`. The feed's lag was 0.7 s. The second run averaged 14,982 |
| Why did a fence last 3.1 s, and 1.9 s in the second run? | Unknown, because nothing logged its stages. Attempts above 1 s now do. The code had the two causes below |
| Why did the lag rise to 22 s during the verification? | Open. For the 45 s of the mapping check, the buckets applied about 8,500 changes/s, with the importer 50% and the source 60% busy |

- **Reopenings queued.** Up to 128 attempts shared one connection, with two commits each, and a stall of the feed ends them all at once. Those that wait now share a commit. In the test, 64 reopenings took 64 commits before.
- **`maxFenceMs` counted fences that never closed.** It starts before the arming. If that took over 400 ms, the importer left the bucket armed until the watchdog or its next attempt ended it. In the test, a delay of 500 ms was reported as a fence of 1,033 ms. The importer now ends it at once, with a duration of 0.

Neither change has run on many machines. The time after the marker is sent stays unbounded, for the reason above.
