# The status advised declaring the healthy target of a move lost

Known from the project's own records.

**How it showed.** While a group had no leader, `cluster status` said that it waited for the empty target of its move, and suggested `remove --lost` for that node.

**Cause.** The voters came from the report with the highest term. If that was the empty replica's, they came from the map instead, which lists the target.

**Fix.** A report with a configuration takes precedence.

**Cost and limits.** None.

**Test.** `VoterStateTest.emptyTargetOfAMoveIsNotAwaited`.
