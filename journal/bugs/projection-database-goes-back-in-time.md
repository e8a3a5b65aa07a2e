# A JDBC projection trusted its memory after its database went back in time

Found by a model tester of external systems.

**How it showed.** After a failover to a standby that lagged, a change of version never finished, and the records of expired workflows were skipped without an error. After a restore, `projection wait` succeeded for a row that the table lacked.

**Cause.** The runner remembered that it had configured the builds, and computed the lag from the cursor that it had last reported. Nothing compared the checkpoint with the watermark on which deletions had relied.

**Fix.** The runner configures the builds whenever the newest is not the deployed one, and forgets a reported cursor that is ahead of the database. A deletion that arrives while the checkpoint is behind the reported watermark marks the rows as incomplete.

**Cost.** A page with a deletion reads the reported watermark.

**Rejected, or still open.** The mark is conservative: the restored checkpoint may have covered the deleted stream.

**Test.** `ProjectionExactnessTest.pendingBuildThatTheDatabaseLostStartsAgain` and `restoredDatabaseLagsAndReportsWhatWasDeletedMeanwhile`; `JdbcFailoverTest` with a real standby
