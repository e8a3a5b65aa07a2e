# Stop permits did not always keep a majority

Found by reading. No data was at risk.

**Symptom.** Two voters of one group could both be told that they may stop.

**Causes.** A permit lasted as long as no process with another ID joined, and a grant counted only the voters of its moment.

| Schedule | Rule now | First seed that fails without it |
|---|---|---|
| A paused node gets a permit without a process ID, and returns it on resuming | Such a permit is returned only by a process that started after it | 14 |
| A delayed return erases a newer permit | A return names its permit | 15 |
| A join for a new address erases a permit | A join keeps it | 1 |
| A holder is assigned a replica, and is promoted | No holder is promoted | 1 |
| A holder is a retiring replica, or a learner whose promotion is already planned | A grant counts every host of the group | 1 |
| Between the statuses and the grant, another node uses a permit and is still recovering | The grant names its map version, and is refused if a host or a group has changed since | 0 |

**Options for the first row.** Refusing a node that does not answer would stop a rolling restart at a hung node. Letting the first process that sees the permit keep it would leave a permit behind
after each restart of a dead node. A process ID in the map would miss a process that has been partitioned since its start. So that case alone compares two clocks.

**Test.** `StopPermitModelTest` runs the production rules on 2,000 random schedules, with delayed and duplicated updates, and checks the invariant of `StopPermits` after each event.
It has no joint configurations, splits or clock errors.
