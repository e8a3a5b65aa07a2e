# One outcome for each request ID

## Problem

A refusal stored nothing, so an attempt that the network had delayed could be applied after its retry was refused. Two fences
([ages](bugs/rejected-signal-is-stored-later.md), then [echoed times](bugs/delayed-attempt-outlives-refusal.md)) left HTTP and gRPC open,
because a delayed attempt has the bytes of a new call. They also failed valid calls with `ATTEMPT_SUPERSEDED`. Both had rejected stored
refusals in order to keep a rejected ID usable. That promise and a final refusal contradict each other, so it is now dropped.

## Options

The options were decided by counterexamples. Only the chosen one was measured.

| Option | Result |
|---|---|
| A record in the history | A missing or closed workflow has none to extend, and positions and digests would change |
| Commit the refusal under the epoch and position, in the stream's batch | It would save a read barrier, but hold the stream's accepted steps for a commit, and need code in each operation |
| Commit it after the attempt, without an epoch | Chosen. The attempt has already confirmed its state. If a record committed in between, the request runs again and finds it |
| A limit on the stored total | After one flood, every refusal would be `OVERLOADED` for seven days |
| A token bucket of bytes | Chosen. It bounds the total too, needs no bookkeeping in deletions or splits, and recovers at once |
| An index by expiry time | It doubles the keys, and names the stream in a second table. A sweep every six hours needs neither |

## Counterexamples that changed the design

- **Appends of events store no refusal.** A deposed writer's delayed append would store `STALE_EPOCH` under the ID with which its successor
  repeats it, and the usual loop of `WRONG_POSITION`, read, append repeats its IDs too. An append that is behind can never succeed, so it is final without
  storage. One that is ahead stays open, because a failover can reorder a pipeline of appends.
- **A bulk reset's ID does not cover its flags.** Adding a flag for the last tenth of the workflows would reset the others twice. But a stored
  `NOTHING_TO_UNDO` would make the same command skip the next incident, without an error. The command therefore looks up 16 numbered IDs, and runs a
  dry run first, so that a million workflows with nothing to undo store nothing.
- **A deletion removes one page of outcomes.** A flood can put 11 million on one stream, and one command for all would stall the partition.
- **Undeployed types store nothing**, because each name would get a quota. Repairs have their own, so that a failing migration cannot use up that of signals.
- **`cancel-task` of a signal reserves its ID first**, because the receiver's log decides it, and the sender may store no record.
- **Handoffs, deletions and `fail-delivery` first lost the fences without a replacement.** A handoff's refusal now shares the ring of its successes, and the other two accept a request ID.
  A random ID for each call would not protect a program that repeats `deleteWorkflow(id)`, so a call without an ID is a dry run and then a compare-and-set of the record count.
- **A refused deletion must not count as the stream's data.** Otherwise the second deletion of a mistyped ID would succeed, and reserve that ID for good.
- **The bulk reset of 0.3.0 reads `NOTHING_TO_UNDO` as "skip".** Not storing the refusals of its derived IDs would miss `--request-id`, so a stored refusal loses that reason when a dry run finds a match.

## Cost

Three nodes and the client shared four cores of a busy machine, with one partition, 2,000 skewed workflows and 2,048 signals in flight. The commits before and after the change alternated.
Figures are the CPU time of all stores and workers, in µs for each signal.

| Load | Before | After |
|---|---|---|
| Accepted | 81, 81, 79 | 67, 82, 74 |
| Accepted, in the 15 s after about 100,000 rejections on the same workflows | 79, 78, 76, 74 | 111, 113, 94, 78, 89 |
| The same, 15 to 45 s later | 80, 83 | 75, 87, 89, 82 |
| Rejected | 103, 102, 90 | 202, 220, 215 |

A later build took 89, 121 and 174 in the second row, against 79 to 85 for 0.3.0, while the machine's load average was about 100. The second row's cause is not traced; the JIT compilers' threads do not account for it.
In one process on the real store, applying a step takes 1.8 µs at level 3, 2.0 µs with the lookup in an empty table, and 3.1 µs with a million refusals.

A flood of 65 s stored 363,748 refusals, and then 24 a second. The replica's files stayed at 111 MB, and the stores' memory at 1.2 GB. Another application's p99 was 147 to 201 ms, against 136 and 156 ms under accepted signals.

## Refused deliveries

A deleted receiver cannot store its refusal: that would bring its ID back, and a late attempt at an applied signal would be listed as refused. So the sender's
partition stores it, if the task is still pending. A purge cannot simply delete the refusals of a deleted sender, because a delayed attempt would then be applied.
It replaces each with a permanent outcome under the delivery's request ID, which is a hash.

## Revocations

| Option | Result |
|---|---|
| A lease on each node's copy | Every token would stop working in an outage of the metadata group |
| Success once every node has stored it | One dead node would fail each revocation, and a node on an old disk would forget it |
| Commit it to every group, whose leader checks the token that a forwarded request names | Chosen. Nodes are also told at once, and the command names those that do not answer |

A node that is cut off cannot tell a revocation from an outage, in which an operator needs its status. That remains a [condition](../docs/guarantees.md#access).
A deposed leader may lack a revocation, so a request that a worker can execute through other leaders first waits for a read barrier. A workflow request does not,
because that would cost each signal a round trip. It relies on the commit, or on the next owner's epoch.

## Checks

`RequestOutcomesTest` runs all 5,040 orders of an append, two refusals, a reservation, a handoff, a split and a sweep. In the simulator, `ONE_OUTCOME_PER_REQUEST` catches
the mutant without the append's check in 20 of 34 seeds, and the one without the refusal's check in 1 of 700. A mutant that overwrites the first refusal survived 100 seeds; only the test of all orders covers it.
