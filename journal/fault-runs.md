# Fault runs with fresh seeds

No run that reached its checks lost a write or gave a wrong answer. One deadlock was found and fixed.
**Every one of those runs missed the 2 s of P6, so `scripts/audit` failed each time.**

Each local run had its own 8-core virtual machine for five nodes and the clients, which saturated it
(load averages of 29-78). Such machines' speeds differ by up to a factor of 2.

## A replacement that restarts deadlocked its group

Three of the first six runs never healed after `KILL_DURING_REPAIR`. A move promoted the new replica
and then removed the wiped one. A kill between these steps left four voters: two healthy, one
recovering and one that no longer exists. That is neither a healthy majority nor all voters.

| Option | Verdict |
|---|---|
| Declare a replaced node lost automatically | Rejected: it weakens the quorum without the operator's confirmation |
| Remove the failed voter before the promotion | Chosen: the voters go 3, 2, 3, and the two survivors are always a quorum |

The simulator missed this because its operator declares a wiped node lost whenever that node blocks
an election. It now uses both orders. At first 21 of 398 seeds then failed `LIVENESS`: the injector
counted a wiped node as repaired once it was removed, and could damage a second of the three replicas.
A repair now ends with the promotion, as it did before, and seeds 1 to 15,000 pass.

## The long waits follow an outage

The long waits that were attributed to `CORRUPT_DISK` or `KILL_STORE` began *before* that fault. In
the cases examined, a power-off or another loss of quorum had preceded them. Writes queue up during
the outage, and cold JVMs get the whole backlog at once. The slowest stream was often the hottest. A
thread dump showed 1,910 streams waiting for appends, while JIT compilers used over 2 of the 8 cores.

The first guess was that `healthy` came too early, because it ignored workers. It now requires them,
which also starts the timing after an outage later. That did not remove the waits: 10.6 and 15.9 s
before, 4.9-17.6 s after. Why the backlog drains so slowly is not established. Waits of 2-5.6 s also
occurred without a preceding outage, for example while a node restarted on the same cores.

## Earlier runs

| Build | Command | Seed | Longest wait with a quorum, or failure |
|---|---|---|---|
| 20c7b3a | `bench faults` | 270028047, 1386982057 | 10,552 and 15,884 ms |
| 20c7b3a | `bench faults` | 179581306 | Deadlock at fault 10 |
| 20c7b3a | `audit` | 881498651, 213376297 | Deadlock at faults 5 and 4 |
| 20c7b3a | `audit` | 2085371016 | 14,541 ms |
| 20c7b3a | `audit`, 6 faults | 1230558635, 1400262280 | 6,687 and 23,190 ms |
| Deadlock fixed | `bench faults`, 8 `KILL_DURING_REPAIR` | 546209456 | 2,526 ms |
| Deadlock fixed | `bench faults --kinds POWER_OFF,KILL_NODE --faults 4` | 314519015, 1389620667 | 13,030 and 15,107 ms |
| Deadlock fixed | `audit` | 620036217, 1949585295, 1162045734 | 31,954, 14,331 and 17,183 ms |

## Runs with both changes

The build was 38ab788 with the product changes of fd3befe. It lacks the commits between those two,
which include changes to the worker's failover path.

Twenty runs of `scripts/bench faults` had 400 faults, 6,025,261 acknowledged writes and a
`violationCount` of 0. One more did not start, because a node's port was in use; the cause is unknown.

| Seed | Acknowledged writes | `maxFailoverMs` |
|---|---|---|
| 624784467 | 260,656 | 4,859 |
| 63117362 | 228,821 | 4,967 |
| 220430708 | 264,205 | 5,110 |
| 656848131 | 266,691 | 6,229 |
| 589925906 | 297,621 | 6,326 |
| 1870569341 | 285,918 | 6,446 |
| 1726527791 | 276,047 | 6,964 |
| 1478224690 | 238,740 | 7,959 |
| 714377533 | 300,148 | 8,819 |
| 319584740 | 291,025 | 9,214 |
| 1905187462 | 297,270 | 10,241 |
| 961031642 | 295,538 | 10,759 |
| 1015455265 | 293,927 | 10,954 |
| 143728154 | 292,451 | 11,416 |
| 1453269801 | 323,873 | 11,752 |
| 1900853881 | 316,918 | 12,107 |
| 1813546069 | 430,666 | 12,206 |
| 841835039 | 358,013 | 13,030 |
| 1736925703 | 356,135 | 15,635 |
| 1711939641 | 350,598 | 17,592 |

In three runs of `scripts/audit`, every promise except P6 held: seeds 1095059415 (10,719 ms),
949599559 (9,027 ms) and 1356316318 (9,504 ms).

### Power loss on separate machines

Three nodes had 2 cores each, and the clients had a fourth machine. A power loss killed the processes
and dropped their unsynced writes; the nodes were started 3 s later. With `--address`, time without a
quorum counts too, so these runs cannot pass P6. The first two overlapped on one cluster.

| Command | Seed | Power losses under load | Result |
|---|---|---|---|
| `audit --seconds 200` | 1328423683 | One node, then all | All but P6 hold; longest wait 40,820 ms |
| `bench faults --rate 300 --streams 1000 --seconds 125` | 695881257 | One node, then all twice | 48,819 writes, no violation; 29,875 ms |
| `audit --seconds 100` | 2066422523 | | Did not start beside the first audit: its sink's port was in use |
| `audit --seconds 170` | 1976851252 | One node, all, one node, all | 105,837 calls; all but P6 hold; 50,602 ms |

## Removing the failed voter first is unsafe, and is reverted

The fix for the `KILL_DURING_REPAIR` deadlock passed 15,000 simulator seeds, but at `b2f6351` two of 100,000 lost
committed entries (35483 and 84433), and one crashed the fault injector (63053). The runs above include that fix.

Removing first leaves an even configuration that then grows. In seed 84433, voters {3,4} promote 5 while 4 is down,
and {3,5} commit entries. A bit flip returns 3 to the old configuration. When 4 restarts, {3,4} are "all voters",
elect a leader, and overwrite the entries. Seed 35483 is the same from four voters to five, with one declared lost.

Promotion therefore comes first again, and the deadlock is open: it costs availability but no data. The same
schedule applies to a cluster that grows from two nodes to three, which is also open. One idea for both: a
promotion out of an even configuration commits only with a quorum of the old configuration too.

After the revert, 99,999 of 100,000 seeds pass. Seed 63053 still crashes the fault injector, which restores an old
disk on a node that has no backup yet.

That idea was then tried, as a limit on the commit index in `Leader.maybeCommit`, with the simulator removing first.
Seeds 35483 and 84433 passed, but 21 of the first 2,767 seeds failed `LIVENESS` (676, 713, 800 and others), probably
because the old quorum can be gone for good. It is not adopted. The failures were not traced.

Both faults were then fixed by [joint configurations](joint-configurations.md).

## After the work on cold starts

[Failover under load](failover.md#after-a-power-failure) has the changes. Each run had an 8-core machine. None lost a write or gave a wrong answer.

| Command | Seed | Longest wait with a quorum, or failure |
|---|---|---|
| `bench faults` | 1673064773 | 1,802 ms |
| `bench faults`, 8 `KILL_DURING_REPAIR` | 677534148 | 670 ms, and no deadlock |
| `audit` | 1958834876 | **7,500 ms** after `POWER_OFF`; also 5,611 (`MOVE_REPLICAS`), 4,463 (`KILL_DURING_SPLIT`) and 2,027 ms, not traced |
| `audit`, 4 faults with 2 `POWER_OFF`, twice | 5 | **7,440 and 5,715 ms** |
| `bench faults --small-jvms` | 1060401666 | 1,652 ms |
| `audit` with small JVMs and one compiler thread | 942020221, 1398868148 | 1,229 and 1,311 ms |
| `audit --small-jvms` | 2106853936 | **One group stayed unavailable**, so the checks did not run |
| `bench failover` | 896297712 | **11,092 ms** after a pause, **14,631 ms** after a kill |
| `bench failover --load-percent 50` | 1582735329 | **4,297 and 2,783 ms** |

In seed 2106853936, `RESTORE_WITH_LAGGING_PEER` left the restored node with no data for group 12, while another of its three voters restarted.
The logs confirm that the copy was taken 16 s before a move gave the node that replica. The restart rule then requires `cluster remove --lost`,
which the status asked for. Recovering without it would be an automatic declaration of loss, and the restarted peer might have an old disk too.
So the injector now follows the procedure, but only if the copy lacks that group and the group waits for this node alone.

## Runs after the rewrite of the store and the worker

Each run had five nodes and the clients on one 8-core AMD EPYC virtual machine. With the default JVM options, these machines
were saturated even between faults. The runs found three bugs, which `ed7cada` fixes.

**A signal was reported as refused, and was then stored.** The client had rerouted it from a node that was silent for 500 ms.
Apparently the first attempt's late `NOT_FOUND` completed the call, and the retry succeeded 1.2 s later, after other signals had started the workflow.
The first guess was a change to `StepBatch` in the same build; the record's log index showed a separate append.

| Option | Verdict |
|---|---|
| Ignore late refusals | Needed, but a delayed first attempt can still follow a refused retry |
| Store refusals | Rejected: a refusal would cost an append, and use up the request ID |
| Requests echo a count of the node's elections, so that it can refuse old attempts | Not built: a protocol change, and one more round trip in each failover |
| Report `UNAVAILABLE` while any attempt is unanswered | Chosen. Callers must repeat such a signal, and two test clients that expect refusals now do |

The worker had a related hole: a stream's queue carried its requests over to a later term. They now fail with `NOT_LEADER`.

**A leader with a corrupt state never gave up leadership** while all its followers avoided it, so it was never repaired.
Seed 135 of `scripts/simulate --workflows` found this after a change of timing.

**Ports were reserved inside the ephemeral range**, which is 16384-32767 on these machines. That probably explains the two
earlier runs whose port was in use.

| Build | Command | Seed | Longest wait with a quorum, and other violations |
|---|---|---|---|
| e8aac30 | `audit` | 1186147584 | 7,321 ms after `POWER_OFF` |
| e8aac30 | `bench faults` | 165125032 | 10,101 ms after `POWER_OFF` |
| e8aac30 | `bench faults` | 195952857 | Did not start: the copied build looked outdated |
| e8aac30 | `audit`, 8 moves and kills during splits | 1824783112 | 2,795 ms, as three groups returned to a restarted node |
| e8aac30 | `audit --small-jvms`, 25 faults of splits, moves and disks | 1994736822 | 5,364 ms (1) |
| e8aac30 with fewer lookups | `audit`, 9 faults with 3 `POWER_OFF` | 1260798513 | 6,372 ms. **P4 and P10: the stored refusal** |
| The same, profiled | `audit`, 4 `KILL_NODE` | 20024643 | 3,153 ms |
| ed7cada | `audit --small-jvms`, 30 pauses, partitions, splits and power-offs | 195393115 | 1,398 ms; passed |
| ed7cada | `audit --small-jvms`, 30 moves, splits and restores | 1757492401 | 1,240 ms; passed, with three nodes declared lost |
| ed7cada, thread priorities varied | `bench faults`, 12 `POWER_OFF` | 797793094 | 10,111 ms. 1,431 writes failed (2) |
| The same | `audit`, 12 `POWER_OFF` | 269411309 | 4,879 ms. P5: two probes got the new `UNAVAILABLE`, and did not yet repeat |
| 79565fa without the probes' repetition | `bench faults`, 8 `POWER_OFF` | 510910258 | 6,168 ms |
| The same | `audit`, 8 `POWER_OFF` | 1035631698 | 5,639 ms. P2, P3, P5, tasks and operations (3) |
| The same | `bench faults` | 92482453 | 4,268 ms after `POWER_OFF_WITH_CORRUPTION` |
| The same | `bench faults` | 1285560835 | 7,565 ms (1) |
| The same | `bench faults`, 12 `KILL_DURING_MOVE` | 755021544 | 663 ms; passed |
| The same | `audit` | 226952179 | 5,971 ms after `POWER_OFF` |
| The same | `audit` | 1104802064 | 4,335 ms. P5: the same probes |
| The same | `audit --small-jvms` | 1868446563 | 1,853 ms; passed |
| The same | `audit --small-jvms`, 14 kills during moves and splits | 1811946974 | 1,036 ms. P5: the same probes |
| e8aac30, three machines | `audit --address`, power loss of one node, then of all twice | 5864618 | 92,845 calls; all but P6 hold. 9,546 ms including the outage |
| The same cluster and time | `bench faults --address --rate 3000` | 191016752 | 403,694 writes, none lost or wrong. 9,219 ms including the outage |

1. A replica read a block that an earlier fault had corrupted, while another replica was down. The partition had no
   quorum until that node returned, which the injector cannot know. A scrub at each start would shorten this window; it is not built.
2. The cluster was healthy for only 1-3 s at a time during 170 s. The five failures that were logged are timeouts of 150 s.
3. Two deploys reached their timeout of 120 s in the same way. The audit's scripts then continue as if they had succeeded, so they expect
   parked streams to resume, and a release to be replaced, although neither was due.

## Twenty runs at 4273f7f

`scripts/bench faults` ran once on each of twenty 8-core AMD EPYC virtual machines, with default options. **Six runs passed, thirteen
missed only the 2 s of P6, and one ended before its checks.** The nineteen complete runs had 380 faults and 8,875,540 acknowledged writes,
of which none was lost, duplicated or wrong.

| Seed | Acknowledged writes | `maxFailoverMs` | That wait began after |
|---|---|---|---|
| 24450894 | 378,178 | 882 | `PAUSE_WORKER` |
| 279399736 | 419,226 | 1,148 | `ROLLING_UPGRADE` |
| 451803236 | 369,893 | 1,249 | `KILL_NODE` |
| 652991723 | 480,319 | 1,483 | `ROLLING_UPGRADE` |
| 1854530213 | 428,311 | 1,574 | `POWER_OFF_WITH_CORRUPTION` |
| 1998655937 | 363,183 | 1,806 | `POWER_OFF` |
| 190064434 | 380,491 | 2,236 | `POWER_OFF_WITH_CORRUPTION` |
| 1013769780 | 408,467 | 2,255 | `POWER_OFF` |
| 954724858 | 475,544 | 2,406 | `POWER_OFF_WITH_CORRUPTION` |
| 1256974682 | 422,658 | 2,602 | `POWER_OFF` |
| 21436153 | 583,913 | 3,813 | `POWER_OFF_WITH_CORRUPTION` |
| 2130721587 | 433,317 | 4,433 | `POWER_OFF_WITH_CORRUPTION` |
| 310662637 | 451,287 | 5,210 | `POWER_OFF` |
| 937661099 | 547,617 | 6,611 | `POWER_OFF_WITH_CORRUPTION` |
| 890778052 | 478,280 | 6,972 | `POWER_OFF` |
| 1904721135 | 522,162 | 7,674 | `POWER_OFF` |
| 2118603131 | 539,912 | 8,690 | `POWER_OFF_WITH_CORRUPTION` |
| 913858632 | 580,564 | 9,660 | `POWER_OFF` |
| 748370016 | 612,218 | 9,855 | `POWER_OFF` |
| 427903094 | Not checked | 6,399 | `KILL_DURING_SPLIT`, with a corrupt block as in note 1 |

Seed 427903094 ended because `CutoverProbe` got the new `UNAVAILABLE` twice in a row, and repeated its signal only once.

Four audits of 25 faults each failed P6, and every other promise held.

| Command | Seed | Longest wait with a quorum |
|---|---|---|
| `audit` | 1725811189 | 4,542 ms: `KILL_WORKER` just after a power-off ([cause](cold-starts.md#what-it-costs)) |
| `audit` | 264368632 | 7,677 ms: the same order of faults; not traced |
| `audit --small-jvms` | 1904158929 | 2,144 ms under `PAUSE_WORKER`; not traced |
| `audit --small-jvms` | 1558191288 | 2,030 ms under `PARTITION_PEERS`; not traced |

Three of the machines then were one node each, and the clients had a fourth. One node lost power under load, and later all three did within a second.
Waits include the outage, so these two runs cannot pass P6.

| Command | Seed | Result |
|---|---|---|
| `bench faults --address --rate 3000 --no-import` | 175038784 | 403,591 writes, none lost or wrong; 10,904 ms |
| `audit --address`, at the same time | 2039074549 | 96,053 calls; all but P6 hold; 11,090 ms |

## After precompilation

Twenty runs of `scripts/bench faults` started at a411f7ed, two on each of ten 8-core AMD EPYC virtual machines. Two machines were lost with their results.
**Of the other sixteen runs, ten passed and six missed only the 2 s of P6.** None of their 10,354,529 acknowledged writes was lost, duplicated or wrong.
That build included a change to the return of partitions, daca4137, which was then reverted.

| Seed | Acknowledged writes | `maxFailoverMs` | `maxOutageMs` | That wait began after |
|---|---|---|---|---|
| 1131386560 | 409,506 | 844 | 12,727 | `PARTITION_PEERS` |
| 1927757351 | 515,844 | 1,027 | 15,665 | `POWER_OFF` |
| 825201500 | 643,877 | 1,092 | 23,055 | `RESTORE_DISK` |
| 911734698 | 606,894 | 1,103 | 20,412 | `PARTITION_NODE` |
| 1162086914 | 631,568 | 1,117 | 14,044 | `PARTITION_INBOUND` |
| 55225922 | 666,954 | 1,119 | 16,023 | `KILL_DURING_MOVE` |
| 783232741 | 446,217 | 1,173 | 10,734 | `KILL_DURING_SPLIT` |
| 2027271003 | 775,215 | 1,366 | 18,660 | `KILL_DURING_SPLIT` |
| 2114746802 | 622,176 | 1,369 | 17,249 | `ROLLING_UPGRADE` |
| 1845576323 | 653,646 | 1,802 | 21,415 | `PARTITION_PEERS` |
| 378689401 | 664,095 | 2,144 | 20,437 | `KILL_STORE`, just after a power failure |
| 2145553579 | 678,537 | 2,265 | 27,765 | `RESTORE_WITH_LAGGING_PEER` |
| 623668132 | 743,244 | 2,439 | 25,507 | `KILL_WORKER`, just after a power failure |
| 947792068 | 796,980 | 2,624 | 21,922 | `PARTITION_OUTBOUND`, just after a power failure |
| 712859851 | 805,321 | 2,659 | 26,787 | `KILL_DURING_SPLIT`, just after a power failure |
| 637249765 | 694,455 | 4,787 | 23,600 | `KILL_STORE`, with a corrupt block as in note 1; also 3,220 ms just after a power failure |

**All three audits of that build failed.** The two that reached their checks found no lost or wrong data. Their long waits were not traced.

| Seed | Longest wait with a quorum | Other violations |
|---|---|---|
| 1683319890 | 4,000 ms in `ROLLING_UPGRADE`; over 2 s in 4 of 25 faults | P13: a timer was 1,055 ms late. P11 and operations: the audit did not yet take its restored cluster's archive over |
| 27909526 | 5,316 ms in `MOVE_REPLICAS`; over 2 s in 7 of 25 faults | The same, with 1,437 ms |
| 1846352214 | No verdict | In `ROLLING_UPGRADE`, a worker refused itself and its node never became ready. Earlier, a cutover had not finished within 3 minutes |

That worker's `RuntimeCheck` failed on a stream while others of its type were parking after a rollback. Probably the stream had diverged but was not parked yet:
the check replays it on the serving release, and the owner on the withdrawn one. This is open.

## The audit of a 0.3.0 candidate

One run of `scripts/audit --seed 20270108` at a69bc2f3, on 8 cores that it had to itself for most of the run, **failed** two time limits. The other 15 promises held,
over 25 faults and 482,574 requests. The waits were not traced.

| Promise | Violations | Worst |
|---|---|---|
| P6, a write within 2 s | 39 of 34,039 | 2,783 ms, at the start of a drain |
| P6, a write to an imported entity | 1 of 27,109 | 2,079 ms, after a power failure of all nodes |
| P13, timers of other applications | 1 of 8 probes | 1,355 ms late, beside large states |

## Traced runs before 0.3.0

No run that reached its checks lost a write or gave a wrong answer. The causes are in four files: [saturated cores](bugs/waits-after-faults-on-saturated-cores.md),
[cutovers](bugs/waits-in-takeovers-cutovers-and-cold-nodes.md), [70% load](bugs/failover-at-70-percent.md) and [large states](bugs/large-states-pause-other-applications.md). They also list the short experiments.

These runs had 8 pinned cores of a 32-core AMD EPYC virtual machine. Other work saturated the remaining cores, and shared the disk.

| Build | Command | Seed | Longest wait with a quorum | Other violations |
|---|---|---|---|---|
| 6dd0379c | `audit` | 20270108 | **3,195 ms** after `POWER_OFF`; 2,098 ms in `ROLLING_UPGRADE` | A timer 1,520 ms late. A cutover skipped its marker: **120 s** |
| The same, traced | `audit --faults 14` | 20270108 | Stopped before its checks | A cutover timed out |
| 5488814a with bf8bd0fb and 5fe5d64c | `audit` | 20270108 | **2,941 ms** in `ROLLING_UPGRADE`; 2,318 ms in `PARTITION_OUTBOUND`, 2,281 ms after `POWER_OFF`, 2,053 ms in `KILL_DURING_SPLIT`; 2,294 ms for an imported entity | A timer 1,614 ms late |
| c4962935 | `bench faults` | 637249765 | **3,653 ms** after `POWER_OFF`; 1,259 ms otherwise | None |
| c4962935 | `audit` | 1929061446 | **2,563 ms** in `WIPE_DISK`; 2,333 ms at `PARTITION_OUTBOUND`, 2,147 ms in `PAUSE_WORKER`. Not traced | A timer 1,389 ms late |
| c4962935 | `bench faults` | 712859851 | **2,899 ms** after `POWER_OFF`, as `KILL_DURING_SPLIT` began; 1,697 ms otherwise | None |

The two runs of `bench faults` also reported a `maxUnwritableMs` of 17,781 and 19,580 ms for their cutovers under faults. They count no violation for it, and it was not traced.

`scripts/bench failover` alternated with 0.2.0 on two 32-core machines with steady CPU time. Both loads ran side by side, on 8 cores each and one disk.
On the second machine, two isolation benchmarks ran too. Each cell has the seed, the peak in steps/s, and the worst latency of the pause and of the kill in ms.

| Machine | Build | 50% | 70% |
|---|---|---|---|
| 1 | 0.2.0 | 221159097; 73,007; 909; 434 | 1050306944; 75,312; 1,156; 469 |
| | 6dd0379c | 700299704; 82,350; 1,077; 535 | 716245186; 80,613; 1,013; 794 |
| | 0.2.0 | 680156194; 77,782; 948; 422 | 896070673; 72,319; 1,100; 536 |
| | 6dd0379c | 291415424; 80,726; 844; 573 | 974164383; 79,588; 993; 1,538 |
| | 0.2.0 | 233425716; 76,987; 791; 772 | 469178163; 74,657; 1,151; 602 |
| | 6dd0379c | 128631262; 76,468; 880; 644 | 171289315; 77,241; 1,136; 672 |
| 2 | 0.2.0 | 977095080; 77,429; 1,046; 646 | 156563533; 72,455; 1,047; 786 |
| | c4962935 | 250349917; 61,835; 987; 362 | 12311955; 64,558; 1,116; 539 |
| | 0.2.0 | 262907113; 67,061; 1,286; 886 | 188946628; 67,442; 1,299; 988 |
| | c4962935 | 828567629; 66,052; 1,080; 611 | 913935218; 64,981; 1,148; 1,002 |
| | 0.2.0 | 561975266; 68,331; 1,017; 1,679 | 702523266; 69,826; 1,750; **2,867** |
| | c4962935 | 776640196; 77,217; 1,376; 741 | 293343226; 71,821; 947; 1,846 |

Those isolation runs were `--faults LARGE_STATES,LARGE_REQUESTS,TIMER_BURST --seconds 15`. A faulty filter dropped their figures, so only the verdicts remain, without the kind of violation.

| Build | Seeds on 8 cores | Seeds on 4 cores |
|---|---|---|
| 0.2.0 | **Failed:** 840008975, 305927114, 37086685 | **Failed:** 968477950, 266887556, 773746795 |
| c4962935 | Passed: 728080087. **Failed:** 59886881, 19741748 | Passed: 484164220. **Failed:** 8047502, 179096505 |

A third such machine repeated them, with `LARGE_STATES` in a run of its own, so four ran side by side. Each pair is the worst step and timer in ms, against limits of 2,000 and 1,000.

| Fault | Cores | Build | Three runs | Seeds |
|---|---|---|---|---|
| `LARGE_STATES` | 8 | 0.2.0 | 1,116, **1,042**; 1,752, **1,776**; 1,020, **1,039** | 545014649, 865666725, 634658765 |
| | | c4962935 | 1,082, 796; 708, 760; 687, 829 | 962578045, 706919519, 601394221 |
| | 4 | 0.2.0 | 1,524, **1,404**; 987, **1,206**; 1,321, **1,251** | 317517087, 316578497, 1055889997 |
| | | c4962935 | 1,141, **1,200**; 1,093, **1,038**; 1,199, 935 | 995682381, 736921116, 530462431 |
| `LARGE_REQUESTS` | 8 | 0.2.0 | 706, 272; 283, 102; 216, 52 | 675666444, 716066250, 375193191 |
| | | c4962935 | 252, 198; 205, 124; 248, 99 | 967781493, 762328320, 904020462 |
| | 4 | 0.2.0 | 1,014, 420; 593, 446; 766, 515 | 475082214, 2544290, 108755441 |
| | | c4962935 | 695, 317; 660, 226; 642, 246 | 372268846, 150963745, 845594908 |
| `TIMER_BURST` | 8 | 0.2.0 | 315, 339; 249, 170; 262, 234 | Those of `LARGE_REQUESTS` |
| | | c4962935 | 213, 178; 267, 421; 296, 264 | |
| | 4 | 0.2.0 | 665, 541; 453, 834; 689, 496 | |
| | | c4962935 | 649, 800; 491, 441; 937, 658 | |

## Runs at 27448dbd

An otherwise idle 32-core AMD EPYC virtual machine ran four or five jobs at a time on disjoint cores, so they shared its disk and memory bandwidth. Each had 8 cores unless stated.
No run that reached its checks lost a write or gave a wrong answer. **Five runs did not reach them, and one had failed requests.** Only summaries were kept,
so nothing was traced, and the summary omitted the seed of a run without a result.

| Command | Seed | Acknowledged writes | Longest wait with a quorum, or failure | `maxUnwritableMs` |
|---|---|---|---|---|
| `bench faults`, failed before | 378689401 | 527,376 | 964 ms | 3,878 |
| | 2145553579 | 517,357 | 970 ms | 16,636 |
| | 947792068 | 583,945 | 860 ms | 4,424 |
| | 623668132 | | **Not healthy after 120 s:** "group 11 waits for node ..." | |
| `bench faults`, fresh seeds | 1998595450 | 575,721 | 1,402 ms | 4,628 |
| | 1651594569 | 593,552 | 929 ms | 16,603 |
| | Unknown | | **Not healthy after 120 s:** "group 7 has no data and no leader to copy from" | |
| | 975560277 | 583,343 | 1,168 ms | 15,392 |
| | 774683257 | 489,871 | 944 ms | 4,446 |
| | 1390102820 | 548,662 | 963 ms. **Two ownership changes failed:** "The attempt may be older than a refusal of the same request; send it again" | 14,415 |
| | Unknown | | **Not healthy after 120 s:** "group 6 has no data and no leader to copy from" | |
| | 2000609787 | 521,406 | 937 ms | 4,118 |
| | 808435938 | 540,867 | 870 ms | 3,850 |
| | 1245312307 | 569,629 | 877 ms | 13,402 |
| | Unknown | | 1,228 ms. Stopped from outside after 451 s, between its faults and its checks | |
| `audit --faults 12` | 20270108 | | **2,955 ms** in `PAUSE_STORE`, after `MOVE_REPLICAS`: three writes and one append were late. The other 16 promises held | |
| `audit --faults 10` | 1848509598 | | 1,321 ms. All 17 promises held | |
| | Unknown | | **No verdict:** it exited after 211 s. It logged "The client is closed", which need not be the cause | |

None of the sixteen runs [after precompilation](#after-precompilation) stayed unhealthy. Whether the product or the injector is at fault in these three is not known.

`scripts/bench isolation --seconds 45`: the worst step, the worst timer and the fix's takeover, in ms. The seed on 8 cores was 92381359.
On 4 cores, 435093752 ran the first four rows and 1341351255 the others.

| Fault | 8 cores | 4 cores |
|---|---|---|
| `LOOPING_LOGIC` | 307; 208; 1,516 | 438; 227; 2,049 |
| `EXPENSIVE_LOGIC` | 193; 116; 3,234 | 261; 114; 5,649 |
| `CRASHING_EFFECTS` | 71; 106; 410 | 155; 110; 1,227 |
| `LARGE_STATES` | **2,293; 2,017; 42,154** | 1,737; **1,167; 46,681** |
| `STALLED_CLIENTS` | 71; 80; 535 | 330; 106; 1,880 |
| `LARGE_REQUESTS` | 90; 100; 1,061 | 689; 434; 4,093 |
| `TIMER_BURST` | 194; 389; 9,109 | 565; 765; **27,059** |
| `HOT_STREAM` | 138; 104; **20,363** | 259; 168; **20,248** |

`scripts/bench deploy --seconds 5` ran alone on all cores.

| Options | Seed | Worst latency; p99 | The same before the takeover | Takeover; rollback | CPU time withheld by the host |
|---|---|---|---|---|---|
| None | 914446995 | 379; 127 ms | 35; 22 ms | 29; 0.11 s | 11 s |
| `--preparation-seconds 180` | 1403885459 | **5,984**; 2,802 ms | 805; 624 ms | 188; 3.8 s | 222 s |

The slowed run filled 71 GB of 80 GiB. After its takeover it served only 97,000 to 105,000 of the 120,000 steps/s offered. It does not separate the host, the disk and the product as causes.

Not run on this build: any audit with all 25 faults, the audit's seeds 1683319890, 27909526 and 1846352214, the seeds 637249765 and 712859851 of `bench faults`,
isolation with 300 s per fault, and the fleet's schedule. [The cost of the fixes](fix-costs.md#failover) has three more runs of `bench failover` at each load.

## Runs with gray faults

`scripts/bench faults` with its defaults and fresh seeds, at 9001befd, which has [self-healing](self-healing.md) and 33 kinds of fault. Five runs shared an otherwise idle AMD EPYC machine, each pinned to
6 or 7 cores. That was a mistake: they used 26.7 of the 32 cores on average, and took up to 12 minutes instead of the 5 that we had planned for. So only five of twenty runs finished.
A sixth, seed 1314603239, was ended by our time limit in its 13th fault, after recovering from twelve. All five recovered from every fault, and none lost or changed a write.

| Seed | Cores | Acknowledged | Longest waits with a quorum, in ms |
|---|---|---|---|
| 1217012348 | 6 | 947,129 | `LATENT_CORRUPTION` 1,633; `PARTITION_PEERS` 1,609; `NEW_IP_ADDRESS` 1,428 |
| 1977354292 | 7 | 706,630 | `METADATA_LOSS` **3,656**; `SLOW_LINKS` 1,665; `FLAPPING_LINKS` 1,534 |
| 2069795494 | 7 | 881,624 | `METADATA_LOSS` **3,635**; `SLOW_LINKS` **2,193**; `RESTART_WITH_NODE_DOWN` 1,146 |
| 2106368492 | 6 | 917,744 | `METADATA_LOSS` **3,994**; `CORRUPT_DISK` **2,723**; `RESTORE_WITH_LAGGING_PEER` **2,070** |
| 200462962 | 6 | 845,102 | `WIPE_DISK` **5,912**; `NEW_IP_ADDRESS` **2,696**; `POWER_OFF` **2,668** |

| Wait | What the nodes logged | Cause |
|---|---|---|
| 3,656 and 3,635 | The killed worker's node kept seven partitions until its next worker was available, 3.2 s later | Acquisition. Their only other running voter avoided leadership. Seed 1473339915 with `--kinds METADATA_LOSS --faults 6` repeated it with 2,221 ms, and showed that voter's 15 s of probation. A leader that cannot serve now transfers to such a voter, and one run of that seed took 362 ms |
| 2,193 | A rollback, and transfers from and to the node with 161 ms of delay | Each step is several slow round trips. Not fixed |
| 3,994 | No election for most of the wait, while two restarted nodes ran their warm-ups | Probably a backlog on saturated cores |
| 5,912 and 2,723 | Both began before their fault, and the killed node's connections closed only 1.8 s into them. Elections followed within 0.3 s. The first came right after a power failure, while partitions were returning | Probably a backlog; not shown |
| 2,696 | Nothing for 2.1 s, then the handoff of a takeover, among rolling restarts | Not traced |
| 2,668 and 2,070 | Not kept. Both followed the end of an outage | Not traced |

Other runs used four cores of a busy machine and `--small-jvms`, so only their verdicts count:

| Run | Seed | Result |
|---|---|---|
| Each of the eight new kinds once, at 300 steps/s | 592145424 | Recovered; 1,944 ms at most |
| Fourteen disk, power, move and restart faults, a mix like the one that stopped 7 of 17 runs of 0.3.0 | 482899591 | Recovered; 1,044 ms at most |
| `SLOW_LINKS` and `PAUSE_NODE` on one overloaded core, to test the tracing | 168453067 | Recovered; 11,578 ms |
| `scripts/audit` with five of the new kinds | 1293072137 | P6 failed with 6.5 s, and P13 with timers 1.5 s late. All other promises held |

No audit has run on idle cores with these kinds.

## Runs after the fixes of permits and loading

`scripts/bench failover`, at 9f1be04d, with `--survivor-seconds 0`. The runs of each kind were side by side on one 32-core AMD EPYC machine and one disk, with 8 cores each. All passed their audits.

| Options | Seed | Peak, steps/s | Pause; kill, ms | Loading after the kill, s |
|---|---|---|---|---|
| `--mix --releases 1040 --load-percent 50` | 325371124 | 13,320 | 1,866; 474 | 39 |
| | 1508163843 | 12,967 | 1,029; 587 | 38 |
| | 666588581 | 14,962 | 962; 379 | 46 |
| | 1577921994 | 14,573 | 819; 751 | 44 |
| None | 1899617061 | 52,863 | 867; 1,613 | |
| | 1677684289 | 50,310 | 838; 1,021 | |
| | 2110407557 | 50,185 | 962; 1,124 | |
| None, at 4be65721 | 1022979264 | 64,952 | 1,336; 738 | |
| | 300720064 | 68,603 | 1,405; 1,069 | |

An earlier run of the first command, seed 2092364698, loaded for 49 s and stayed below 1 s, but our time limit ended its audit. [cold-owner.md](cold-owner.md#the-collector-of-a-one-core-worker) has the other runs of that hour.
These used four cores of a busy machine, with `--mix --node-cores 1 --heap 1g --streams 30000`:

| Releases | Load | Seed | Peak; two survivors, steps/s | Worst steps, ms |
|---|---|---|---|---|
| 1,040, serial collector, before the changes | 50% | Not recorded | About 13,000 | Pause **5,779**, on cores that builds shared; kill 1,129. Its audit was not awaited |
| 1,040 | 50% | 1611600444 | 15,637; 11,247 | Pause 1,519; kill 907. Loading took 72 s |
| 1 | 50% | 703750039 | 10,235 | Pauses 1,054, 837 and 809; kill 478 |
| 1 | 62% | 1887486244 | 10,057 | Pauses **3,613**, 1,253 and 835. The first was a backlog that began 6 s after the pause, while a build ran on the same cores |

`scripts/bench faults --small-jvms --heap 768m` had the same four cores, which it saturated. Only five of the twenty planned runs were made, and none on idle cores. Each recovered from its 20 faults, and lost or changed no write.

| Build | Seed | Acknowledged | Longest waits with a quorum, in ms |
|---|---|---|---|
| 9f1be04d | 204471000 | 596,821 | `PARTITION_PEERS` **2,326**; `NEW_IP_ADDRESS` 1,301 |
| 9f1be04d | 819584870 | 634,866 | `SLOW_NODE` **3,823**; `SLOW_LINKS` 1,985 |
| 63d6a183 | 748993293 | 620,273 | `KILL_WORKER` 1,724; `NEW_IP_ADDRESS` 1,356 |
| a9b40b5a | 408149911 | 675,132 | `SLOW_NODE` 1,443; `ROLLING_UPGRADE` 1,306 |
| a9b40b5a | 949694692 | 692,650 | `SLOW_LINKS` **2,305**; `KILL_DURING_SPLIT` 1,835 |

| Wait | What the nodes logged | Cause |
|---|---|---|
| 2,326 | Elections after 0.6 to 0.8 s, and the last acquisition after 1.2 s. One node got four of the six partitions, and new writes were slow too | Backlog. The build predates [the fix of starved threads](bugs/step-backlog-starved-virtual-threads.md) |
| 2,305 | During a takeover, a partition returned to the node whose links had become slow 0.7 s before. The election took 0.7 s, and the acquisition 0.7 s more | Election and acquisition over slow links, before their detection. Not fixed |
| 3,823 | The node never reported itself slow in 11.5 s of pauses of 363 ms, during a takeover | Detection. Probably because stalls do not count while the cores are busy, and round trips must be four times the peers'. Not fixed: counting stalls in which the process used no CPU time could degrade every node of an overloaded machine |

`scripts/bench isolation --seconds 10` ran once at 4be65721 on 8 cores, with seed 825715385, and **failed, with three violations**. Two failover runs shared the machine, whose host withheld 268 s of CPU time in 299 s. The misses were not traced.

| Fault | Worst step; worst timer; takeover, in ms |
|---|---|
| `LOOPING_LOGIC` | **2,002; 1,689**; 1,035 |
| `EXPENSIVE_LOGIC` | 198; 130; 2,074 |
| `CRASHING_EFFECTS` | 173; 121; 426 |
| `STALLED_CLIENTS` | 330; 240; 1,143 |
| `LARGE_REQUESTS` | 135; 107; 1,238 |
| `TIMER_BURST` | 1,250; **1,070; 14,927** |
| `LARGE_STATES` | 1,107; **1,438; 39,002** |
| `HOT_STREAM` | 84; 33; 5,522 |

`scripts/bench deploy` was not run on these builds.

## An unexplained failure of `StoredDataTest`

It had one error in a full run at 07eb106c, whose log was lost. At 9487cbea it passed 30 of 30 runs alone, most on overloaded cores, and one full run.
Its fixtures need fixed ports, and other clusters were running on that machine, but the cause is not known.

## Runs that time every step

`bench faults` once timed only the steps after its first fault, so steps of up to 3.6 s before it passed. It and `bench deploy` now fail for any step above 2 s, from the start of the warm-up.

`scripts/bench faults --faults 6 --no-import` ran six times at 094be093, on 32 idle AMD EPYC cores. Every run passed, and none had an election before its first fault. Faults whose steps all took under 100 ms are omitted.

| Seed | Acknowledged | Worst step of the warm-up; of the next 5 s, in ms | Worst step with a quorum, in ms |
|---|---|---|---|
| 508746499 | 87,157 | 59; 41 | `PAUSE_NODE` 616; `WIPE_DISK` 144 |
| 441346210 | 64,840 | 39; 16 | `PAUSE_WORKER` 751; `METADATA_LOSS` 181 |
| 153499146 | 80,086 | 38; 14 | `PAUSE_NODE` 652; `MOVE_REPLICAS` 156 |
| 760122812 | 73,187 | 45; 15 | `PAUSE_STORE` 653; `PAUSE_NODE` 626 |
| 1545121168 | 92,562 | 40; 17 | `FLAPPING_LINKS` 1,597; `KILL_DURING_REPAIR` 886; `NEW_IP_ADDRESS` 849; `PARTITION_INBOUND` 788; `PAUSE_NODE` 642 |
| 822490338 | 93,126 | 32; 10 | None |

On 0.4.0, the first seed had 3,952 ms, and the steps before a fault reached 3,588 ms.

Four more ran at 51d79389, on such a machine, and passed without an election before their first fault. None of the ten drew `ROLLING_UPGRADE`, which has missed the limit before.

| Seed | Acknowledged | Worst step of the warm-up; of the next 5 s, in ms | Worst step with a quorum, in ms |
|---|---|---|---|
| 508746499 | 79,628 | 55; 23 | `PAUSE_NODE` 671; `WIPE_DISK` 190 |
| 1800051455, with `--kinds SLOW_NODE,SLOW_LINKS,SLOW_DISK` | 100,120 | 35; 16 | `SLOW_LINKS` 1,039 and 631; `SLOW_NODE` 289 and 283 |
| 1762365263 | 69,164 | 51; 12 | `PARTITION_PEERS` 832; `PAUSE_STORE` 634; `CORRUPT_DISK` 133 |
| 1081561297 | 85,844 | 72; 17 | `SLOW_DISK` 670; `KILL_DURING_REPAIR` 327; `METADATA_LOSS` 131; `RESTORE_WITH_LAGGING_PEER` 105 |

## The audit's silent minutes

After its 33 faults, `scripts/audit --seed 489090738` printed nothing for 7 minutes. The same seed with `--faults 16` ran once before and once after the change, side by side on 16 cores each, while the main thread was sampled.

| Phase, in s | Before | After |
|---|---|---|
| Draining the live transfers | 155 | 4 |
| Comparing the restored streams, of which the second run had 5,411 | 36 | Under 4 |
| Draining the restored transfers | 25 | 60 |
| Probing the accounts of both clusters | 24 | 32 |
| From the last fault to the isolation trials | 281 | 177 |

Only the comparison's gain is the change's: it read one stream at a time, and now reads 32. The drains wait for the cluster, and differ by chance. The audit now prints each phase, and the reason of each long wait.

- The 155 s were not traced, because that build printed no reason.
- In the second run, every long wait was for an unfinished rollout. Probably `RolloutCoordinator` listed the applications while the new cluster was empty, and lists them again only after a minute, so a restored rollout has no driver until then. A test confirmed that, and it is [fixed](bugs/restored-rollout-waits-for-its-driver.md).
- Both runs were stopped before their verdicts.

A run without faults, on three saturated cores, showed that the audit itself was wrong at level 5. It expected a record's internal `generation` in the HTTP form, which has no such field. It also missed the limits of P6, P11 and P13 there, which were not traced.
