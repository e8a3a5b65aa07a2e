# `release patch` misses the live JDBC projector during a database outage

Found by a model tester of suppliers and markers.

**How it showed.** The next projection version waited, and the node restarted while the database was down. A patch succeeded, but the live tables kept the old library: 300 instead of 400.

**Cause.** Without a checkpoint, the status has no `live_release`, which `ReleasePatchCommand` reads as no pending build. The same happened without an outage if the next version's `createTables` failed, or if 0.2.0 had deployed that version and so recorded no change.

**Fix.** The partition's copy of the watermark also names the live build's release and generation. The status has `live_release` whenever the last known live build is not of the deployed version. The command reads the status of every deployed projection.

**Cost.** About 40 bytes in each copy. By reading: if the copy names a release whose JAR is deleted, a patch fails until the database answers.

**Still open.** The copy names no release if 0.2.0 wrote it, which the script shows with this fix in place. By reading, it names an outdated one if every partition's owner stopped between a release's first commit and its report, or if the database returns to an earlier build. Only the database then knows the release.

**Rejected.** A refusal would block patches during an outage. Patching every release that ever had the projection would let any of them refuse the patch.

**Test.** `ProjectionExactnessTest.liveTablesGetAPatchWhileNoPendingBuildIsKnown` and `SuppliersTest.listsAProjectionWhoseChangeWasNotRecorded`. For the upgrade during an outage, `suppliers/patch-misses-jdbc-projector-during-outage.py` is expected to fail.
