# A second takeover changed the results of closed workflows

Found by a model tester of replay and rollbacks.

**How it showed.** Before the first takeover's finalization, a second one changed a field that the first had added or named. `--accept-change` of one stream type also covered another. Both finalizations passed. So did one that changed the result before a migration, which an undo then stored.

**Cause.** Four places compared a stream only with its oldest shadow, and only at its head. The job merged the accepted fields of all versions.

**Fix.** `Baselines.selectBaseline` follows the whole chain of shadows for queries, jobs, searches, archives and projectors. A job has the requested fields of each version, and also compares at the end of each segment that a migration ends.

**Cost.** With several unfinalized takeovers, a closed stream is replayed on every shadow. A finalization replays a segment before a migration twice more.

**Test.** `ClosedResultModelTest`, and the tests of accepted fields and of a migration in `RolloutResultTest`
