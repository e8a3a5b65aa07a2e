# Stuck logic restarted all workers at once

Found by a model tester of limits and access.

**How it showed.** Twelve signals into an endless regular expression restarted all three workers, and another application's steps waited 6.4 and 8.3 s.

**Cause.** Each worker restarted a fixed time after its stuck call, so no partition had a worker to fail over to.

**Fix.** `RestartSchedule` gives each node a phase of 15 s in a cycle of the wall clock. With over six nodes, neighbors in the order of zones share one. A worker with 64 abandoned calls does not wait for its phase.
In one run on a loaded machine, observed for 100 s instead of 55, all three workers restarted and the longest step took 0.6 s.

**Cost.** A stuck call keeps its core for up to 45 s longer with three nodes, and 90 s with six or more. A single node still has no worker during its restart.

**Test.** `RestartScheduleTest`.
