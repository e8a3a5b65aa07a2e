# A purge kept payloads in rollout reports and in a removed projection's rows

Found by a model tester of retention.

**How it showed.** After a deletion and a purge, `release history` printed the workflow's payload. With 400,000 rows, a purge succeeded before a removed projection had lost the row that held one.

**Cause.** Generations and outcomes store the text of a mismatch. A purge waited only for the deployed projections.

**Fix.** From feature level 3, a purge first asks each group's worker to prepare. The metadata group removes each report that names a deleted stream, or quotes a stream without naming it. A partition reports the removed projections that still have rows. The first version awaited that request, so a leaderless partition failed the purge after 30 s without being named. The request now outlasts a poll, which reads the cluster's status meanwhile.

**Cost.** One request for each group, and a reading of all generations and outcomes. The reports that 0.2.0 stored for reversals name no stream, so the first purge removes them.

**Rejected, or still open.** Storing no data in reports would take away the explanation of every reversal. A rollout that is running during a purge can still store a quotation afterwards.

**Test.** `PurgeTest.erasesTheReportsOfRolloutsAndTheRowsOfARemovedProjection` and `PurgePollerTest`
