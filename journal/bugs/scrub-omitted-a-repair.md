# A scrub printed "0 repaired" after a rebuild

Found by a model tester of replicas.

**How it showed.** A node's counter showed a rebuild that the command's report lacked.

**Cause.** By reading: the report exists only on the group's leader, and a leader that rebuilds its own replica steps down. The command then polls the successor, which waits for the rebuild, and finds every replica intact.

**Fix.** The command reads each node's repair counters before and after, and adds the repairs that no report has.

**Cost and limits.** Two status requests for each node. A repair that a scheduled scrub starts meanwhile counts too. A node that restarts during the scrub loses its counters.

**Test.** `ScrubCommandTest#countsEachRepairOnceWhetherOrNotAReportHasIt`.
