# Three builds never ended

Found by a model tester of readers.

| How it showed | Cause | Fix |
|---|---|---|
| A rebuild stalled on "not stored on any node" after `release retire` | Archived histories were replayed with the cluster's releases | They use their archive's, like a query. A last writer whose JAR every node lacks counts as unable to replay |
| A rebuild looped without an error if an archived stream's last record wrote over 1 MiB | A page of one record also has the deletion, so halving it gave the same page | The requested count is halved, and the smallest page has no size limit. A JDBC projector gets the two in separate calls |
| `applyReset` got no previous state above 16 MiB | Only migrations and cancellations replayed an omitted state | Resets do too |

**Rejected.** A cursor position for the deletion: a worker of 0.4.0 would skip the deletion at that position.

**Cost.** An archived release occupies the release cache until it is idle. A build replays the history before each reset that lacks a previous state.

**Test.** `ArchivedBuildTest`, `ProjectedStateTest`
