# Replies are indexed, and children are deliveries

## Problem

An application with shipments and legs needed hand-made replies and children. A quote took four polls, a cancelled shipment left its legs booked,
and a join event had to be public, so any writer could send it.

## Replies

| Option | Result |
|---|---|
| Hold the signal's call in the step path until its reply | Rejected: it would occupy the admission window, and end with its leader |
| A pending reply as a task | Rejected: it never runs, and a close would have to visit each one |
| An index of each first reply, and of each close or reset | Chosen. The earliest entry after the signal decides, so a close writes one key, and a reopened workflow cannot revive an abandoned reply |

Waits are long polls outside the admission queue. Every answer is a linearizable read, and a commit only wakes it, so the worker holds nothing that a failover could lose.
A retry's lookup says only that a reply exists: 4,096 replies of 4 MiB would not fit in its response.

An archived result is computed by replay on the archived release. Storing it in the archive would be faster, but would leave out every existing archive.

## Children

The hard part is the close: a cancellation runs no logic, and must work for a history that no release replays.

| Option | Result |
|---|---|
| The closing record decides the outcome and each policy | Rejected: a cancellation would need the set of children without a replay, and the outcome's query result would enter the digest, so a takeover could not add a field |
| A dormant delivery, decided at the start | Rejected: its old position breaks the receiver's order of deliveries |
| A link task that the close makes due, and whose record decides a delivery | Chosen. It costs one more commit for each link. Order, refusals, backup cuts, splits and deletion come from deliveries unchanged |

Details that mattered:

- A parent can close before it learns that the child's ID was in use. Its `TERMINATE` would then cancel a stranger, so the receiver compares it with its first record.
- A link is named by its position, not by the child. Otherwise the refusal of a second start would end the link of the first.
- A refused start is one record. With two, a backup could cut between them, and the restored cluster would start a child that had been reported as failed.
- A closed parent records outcomes instead of refusing them. Otherwise every terminated or abandoned child would count as a refused delivery.
- A reset of a child keeps its pending outcome. Cancelling it, as for other discarded signals, would leave the parent waiting forever.
- Only the first cancellation request ends retries. A second one would end those of the compensation.

## Tests

`ReplyTest` and `ChildTest` have each combination on a real partition and worker. The transfer model checks both promises in the simulator and in the audit, including its restore.
