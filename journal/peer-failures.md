# Failures of other systems, and the tests of their kinds

Each row generalizes a public report. The fault descriptions are model-written summaries.

| Report | Kind of failure | Tests |
|---|---|---|
| camunda/camunda#15833 | An unknown version is skipped. | `GoldenCorpusTest.unknownVersionInAnyRecordStopsTheReplay` (every record kind), `ParkingTest.unservedVersionParksOneStreamUntilADeploymentServesIt`, `AppendTest.stopsOnUnknownEntryFormat` |
| camunda/camunda#30727 | Newer input stops older replicas. | `VersionSkewTest` (an unknown command of each family to every group, under two sets of leaders), `PeerTransportTest.unknownProtocolVersionIsRefused` |
| camunda/camunda#14406 | A state transfer across versions makes replicas differ. | `VersionSkewTest` (takeover, rollback, transfer, takeover, then replica hashes), `RocksDbStoreTest.refusesUnknownFormatVersionAndKeepsTheData`, `ScrubTest` |
| akka/akka-core#17955 | Both sides of a partition write the same positions. | `FencingTest`, `VersionSkewTest` (an owner paused through a takeover), the simulator's `FENCING` and `STREAM_ORDER` |
| apache/bookkeeper#2614 | One lost message lets the old writer commit what the new one misses. | `PeerFailureTest.newLeaderSeesEveryAcknowledgedWriteWhicheverMessageFails` (each message of a leader change is dropped, delayed and duplicated), `SimulationTest` for handoffs |
| KAFKA-20357 | A retry after a failover is refused. | `RetryTest` (every store command), `MetadataStateMachineTest.retriesGetTheOriginalResponseAndWriteNothing` |
| nats-io/nats-server#7549 | A corrupt minority loses acknowledged records. | `PeerFailureTest.damagedMinorityThatCampaignsFirstLosesNothing`, `SegmentedLogTest.everyFlippedBitIsDetectedOrHarmless`, `RocksDbDamageTest`, `DurabilityTest` |
| nats-io/nats-server#7556 | Corrupt metadata leads, and deletes live data. | `MetadataDamageTest` (each kind of file, flipped and truncated, on the preferred leader) |
| nats-io/nats-server#7567 | One power failure and lagging replicas lose a write. | `PeerFailureTest.writeOfABareMajoritySurvivesAPowerFailureAtItsAcknowledgement` |
| etcd's v3.5 data inconsistency | The applied index is saved apart from its data. | `PeerFailureTest.replicasAgreeAfterAPowerFailureAtEachDiskOperation`, `RandomCommandTest.replicasAgreeAndInvariantsHold`, `RocksDbStoreTest.recoversConsistentStateAfterSigkill` |
| kurrent-io/documentation#465 | Deduplication depends on a cache. | `RetryTest` (after eviction, restart and transfer), `SignalTest.retryGetsOriginalResponseForTheLifeOfTheStream`, `ImportUnderLoadTest` |
| JasperFx/marten#4952 | A watermark passes a late commit. | `SubscriptionTest` (one partition is withheld), `ProjectionTest.staysExactAndWatermarksHoldThroughFailoverAndRebuild` |
| kurrent-io/KurrentDB#1301 | A checkpoint passes an unfinished event. | `SubscriptionTest` (reordered and failed responses, restarts), `FencingTest` |

`PeerFailureTest` can fail: 4 of its 10 cases do without the log's fsync, and 3 without the restart
rule.

A wrong guess: the first version of the unknown-version test also changed payloads that a replay
never reads, such as the original of a downcast signal, and expected a refusal. A reader need not
know those versions.

## Not covered

- Only one version of the binary exists, so no test mixes an old and a new one. A node stops at a
  log entry of a newer format; a later binary must not write one until every node can read it.
- Power fails at each operation of the log only in the simulator, whose stores are in memory.
  RocksDB is tested with SIGKILL.
