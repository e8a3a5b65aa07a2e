# A promotion ended the checks of an unfinished import

Known from the project's own records.

**Symptom.** After a promotion during a cutover, the live buckets accepted signals. If the source was restored, or the primary had rolled them back after the last cut, it accepted their writes too, and nothing reported that.

**Cause.** A promotion abandons an unfinished import, and the nodes did not check the source of an abandoned one.

**Fix.** The promoted cluster keeps checking while the import has a live bucket. Such a bucket is completed, so any open fence of it is lost, whatever the source's attempt number. `import detach` ends the checks. After `DROP SCHEMA`, `import resync` continues the import under the new cluster.

**Cost.** One listing of the buckets and two queries of the source every 2 s.

**Why a restored source still accepts writes until a check.** A copy from before the fence is, byte for byte, a server that had to accept that write. Only a message from Pinlog can tell it otherwise, so there is a time between its start and that message. A trigger could refuse writes until Pinlog has confirmed the current server start. That makes every restart of the source an outage until a node connects, for all buckets. It also misses a dump that is loaded into a running server, a resumed virtual machine, and a copy from before the import, which has no trigger. It was therefore not built. Run `import resync` before the writers connect.

**Test.** `SourceFailoverTest#promotedClusterClosesTheFencesOfAnUnfinishedImport`, `BackupRestorerTest#importIsWatchedAfterAPromotionAndHasAWarningAfterARestore`.
