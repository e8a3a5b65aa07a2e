# Review of the changed fault tests

A model that wrote none of the changes read every modified or deleted test, checker and fault injector between
`a3cf2d5` and the commit of this entry. The question for each: can it now pass a system that it failed before?

## Weaker, and restored

| Change | What it hid | Now |
|---|---|---|
| The audit and `bench faults` chose C1 below two cores per node | The audit had failed P6 in exactly that setting, and `pinlog node` never uses those options | Opt-in with `--small-jvms` |
| A simulated query that threw `CorruptDataException` started a repair | Any store bug that surfaces as a gap or a missing record | Corruption on a node without an injected fault is a violation, also during apply and export |
| Replica equality compared state hashes instead of exports | The hash omits the index of request IDs | The plain simulation looks up every stored request ID on every replica |
| The log writes whole blocks, but simulated files had blocks of one byte | The simulator never rewrote a block with synced records | Blocks of two sectors |
| One mutant quoted code that had changed | `simulate-mutants` stopped there, before the last three | Updated |

The stricter simulator passed 3,000 plain, 300 workflow and 150 import seeds. Within 3,000 seeds it detects 26 of the
27 replication mutants and all 14 workflow mutants. The other one, "one vote per term", ran for only 1,000 seeds and
[needs about 3,000](raft-core.md). The import mutants were not run.

## Accepted

| Change | Reason |
|---|---|
| `FaultInjector.isRepaired`: a wiped node counts until every group has all its voters | Only the new operator shrinks groups. With the old rule, 22 of 1,056 seeds failed, all on liveness and none on safety. In the three that were traced, half of a shrunken group was wiped, which no promise covers |
| `NodeProcess.isInMap`: a child's directory alone does not open a replica | The server also finds replicas only in its log and its map. Other groups are unaffected |
| `OLD_DISK` needs a backup | The injector crashed without one |
| `stopPlannedMoves`; `STORE_BIT_FLIP` lets the operator declare the node lost | Both apply only to new faults. The simulator therefore does not check that `MoveStep` alone finishes a move |
| Three new faults, and `SPLIT` added to 30% of the runs | Each old fault is drawn less often, so a run of a given size reaches it less. No limit changed |
| `RestartRuleTest` replaces B in one joint change | It reaches the same configuration, and keeps its assertions |
| The store's differential test compares changes per stream | Subscriptions promise only that order. It checks the watermark after every page, across replicas and a split, and `experiments` is in the default build |
| `AppendTest` and `PartitionModel` expect `NOT_LEADER` for an append outside the partition | That was always the answer to a foreign target slot, and the fixtures now set one, as clients do. It makes the client route to the child. Without a target the answer is `WRONG_PARTITION`, which is also asserted |
| The process faults moved to one class per family | Durations and steps are the same |
| `HistoryAudit` by subscription; `bench faults` fails above 2 s | Every earlier check remains, and a stored write that was refused is a new violation |
| The fault tests run `pinlog optimize` first | Installation does the same. Their restart times do not apply to a node without that cache |
| `PeerTransportTest` pauses reads itself | The receiver no longer has a queue. The sender's bound is still asserted |

## Product bugs found by reading the same changes

| Bug | Test |
|---|---|
| Concurrent `init` through nodes that are not seeds created two clusters | `ClusterInitializationTest` |
| A secured cluster refused `cluster split` to every token | `EnvelopeAuthorizationTest` |
| Nested fan-outs, and variants that extend a repeated field, expanded without bound | `FanOutsTest` |
| A restore into more partitions could divide an importing bucket | `BackupRestorerTest` |
| SQL watermarks did not name their slots, so a reader could apply a parent's to its child's records | `JdbcProjectionTest` |

## The injector declares a restored node lost

A model that had not written `ed7cada` reviewed it, and accepted it. A node restored to before it joined a group must not
vote there, so no correct system could pass the old test. `LostNodeProcedure` acts only if the copy has no directory for
the group, the other voters are no healthy majority, and the status names that node alone. Limits and seeds are unchanged.
`CutoverProbe` repeats a signal with the same request ID only while `UNAVAILABLE` names `NOT_CUT_OVER`, and the repetitions count toward its time.

The same model accepted the repetition in the audit's `ParkingScript` (`79565fa`): only probes that expect a refusal repeat, with the
same request ID, so a wrongly stored attempt still shows as a success.

## Diverged streams in the workflow simulation

A model that had not written `6639d33` reviewed its changes to the simulator and the audit.

| Change | Verdict |
|---|---|
| A stream that only a withdrawn release replays is exempt from `HISTORY_REPLAYS` and may stay parked | Accepted. P12 requires it. The model replays both releases itself, and a step on an open diverged stream is still a violation |
| The wallet's query shows a view instead of its scaled state | Accepted. Takeovers now compare queries, and a foreign snapshot still gives a wrong balance |
| A takeover may be refused for a changed query result | Too broad: it accepted a false refusal of any refactoring. It now needs a migrated stream, the only kind whose results differ. The transfer model accepts no such refusal |
| The audit accepts changes of `foldedBy` and `viewedBy` | Accepted. Those fields name the release on purpose, and P7 still checks them |

## Two changed import fault tests

Read by a model that wrote neither change.

| Change | Verdict |
|---|---|
| `PostgresCrash` (b9780ff) sends no query between the pause and the kill | As strict. The paused processes, the stall, the rollback rate and the audits are unchanged. The removed query only fed the reported count of reused IDs, which is still a lower bound. The added `pg_current_xact_id()` flushes nothing, because its transaction rolls back, and it makes a fenced write consume an ID too |
| `commitThatIsInTheFeedBeforeItIsVisibleIsNotLost` (323af12) forces both orders | Stricter. With the copy first it keeps every old assertion: the change is applied while still invisible, after a baseline without it. With the feed first, the old expectation was wrong, since the slice has discarded the change. The test now requires that copy to wait for the commit and to contain it |

## The step path, conflicts and the transfer model

Read by a model that wrote none of these changes.

| Change | Verdict |
|---|---|
| `FailoverBacklogTest` (c5fc3a2) | The answers are checked as before, and retries now have their original's type. One test lost its append count of 1; it now allows at most 3, so that cost is still looser |
| `ShadowTest` waits for the snapshot | As strict: the same position, of a write that is asynchronous |
| `PinlogClientTest` drops `sendsBacklogOnceALeaderHasAcceptedAProbe` | Not equivalent. The old test fails now: a backlog waits for the first answer to any probe, not for an acceptance. No answer changes. The new test checks another property |
| `NodeConnectionTest` | As strict, and it also bounds what the node receives |
| The simulator's `WorkerProcess` | Stricter: it runs the production driver and queue. It never marks a paused worker unavailable |
| Tests of the load shedder, recovery queue, batch limiter, sampled evictions and worker secret | Deleted with their code. `SendWindowTest` and `AdmissionQueueTest` cover order, fairness and blocked calls |
| `SignalTest#overloadRefusesTheHotStreamOnly` | The same assertions, with a backlog that fits the larger queue |
| `InheritedRowsTest` | Stricter. The one changed expectation forbids a watermark's fall from 20 to 10, and the old outcome is still tested |
| `LogicIsolationTest` expects `CONFLICT` | As strict: the message must name the stored position, which needs the same lookup |
| The audit's `CONFLICT` rule | Stricter: a conflict is required exactly when the stored type differs |
| The transfer model waits 7 s | Accepted. The simulator delays a message by up to 6 s, and no check changed |
| The transfer model accepts a rollout's `CONFLICT` | Looser. It accepts any conflict, without evidence of an automatic finalization. The final repairs must still complete, and the audit's own rollouts accept none |

## Deletion, head snapshots, standbys and isolation windows

A model that wrote none of these changes read every modified or deleted test, audit check, model and benchmark scenario after `326c0575`.
No seed, seed count, fault kind, fault duration or 2 s limit changed, and no test was disabled. The S3 test is skipped without MinIO.

| Looser | What it can hide |
|---|---|
| `bench restart` waits 7 minutes for a partition's return instead of 3 (67fa3bd2) | A slow return. A warm-up may now take 5 minutes, but the commit gives no reason. `returnSeconds` still reports the time |
| Isolation trials forget the timer delays of their warm-up (d8ca859f) | Late timers on cold nodes. P13 does not cover those, since no faulty application runs yet, and the warm-up's steps were never counted |
| The counter's state now fits its stream's head, with no change to any scenario | `bench failover`, `restart`, `faults` and `upgrade` replay no tail at feature level 2. Their times do not apply to states above 256 bytes |
| `FailoverBacklogTest` expects a follower to load a release, no longer to replay with it | Nothing that still exists: the preloader's replay was removed. An unplanned failover has no standby, so it meets that code cold |
| `RehydrationTest` expects over 500 of 1,000 streams to be loaded again, not over 900 records | Little: packed entries are smaller, so more fit. All 1,000 balances are still checked |
| The transfer model excuses a refusal that names a reset of its sender, even if that reset was not stored | A reset that refuses a signal and is then interrupted, as docs/repair.md allows. Conservation of money still counts it |
| The ticket operator repeats a finalization while it gets `CONFLICT` | A permanent conflict stalls the run instead of naming its cause |
| The load mutant "a shed partition must fit its target" was removed (2b94d6a6) | The simulator no longer detected it. A unit test checks the estimate, but nothing checks its effect under load |
| The audit's resets accept any `CONFLICT` | A false conflict outside a takeover. The check has no evidence, and so fails, only if every reset is refused |

| As strict or stricter | Reason |
|---|---|
| Each cancellation of the transfer model has its own request ID (aedfdcb6) | P10 requires the cluster to answer a reused ID as a retry, also after a reset. No check changed |
| The audit compares reset digests by value, and omits the reset's summary over HTTP (3a8b0e0b) | The old probe could not pass. The target now comes from the stored record. Over HTTP, the payload and the digest are still compared |
| `RehydrationTest` waits for a snapshot; `LogicIsolationTest` and `FailoverBacklogTest` delete one | The same position, of an asynchronous write. Without the deletion, the other two would not replay at all |
| The states of the audit and the wallet have padding | Stricter: they use both snapshot stores. It made the audit's migrations fail until a411f7ed, which shows that no test runs the audit's migration |
| `LeadershipPolicyTest`, `LoadTrackerTest`, `BatchWindowsTest` and `StreamCacheTest` expect other times and sizes | They specify new policies. The backoff test no longer asserts the targets of its moves, only their intervals |
| `WarmUpTest` has 5 s instead of 10 | That sets the warm-up's duration, and is no timeout. It now also requires a partition to return |
| `ChangeLogIdentityTest` adds a clock to the accepted logs | The logs without one must now be refused, and must then succeed with distinct positions |
| `LARGE_REQUESTS` uses sockets, and the healthy HTTP client no virtual threads | The sizes, counts and the retry interval of 25 ms are the same. The generator's own delay still counts |
| `ProjectionOperationsTest` replaces tables only on request; `GrpcApiTest` skips empty batches | The first also asserts that nothing changes before. The second keeps its error codes |
| `SeedChecks` runs seeds in parallel; `HistoryAudit` has more readers | The same seeds, coverage assertions and streams |
| `EnvelopeAuthorizationTest` skips announcements; `StartCommandTest` reserves its port | The assertions are the same |
| `EvictionSamplerTest` | Deleted with its code |

The reviewer also changed three tests, which nobody else has checked: the audit's migration keeps its padding, its restored cluster takes
the archive over, and `bench faults` omits its import on remote nodes, where it could never finish.

## The fixes of 0.3.0

Model testers who had not written these changes read them.

| Change | Verdict |
|---|---|
| `Ledgers` accepts every dropped field | As strict. It waives only the new check, which has its own test |
| `ChangeLogImportTest.changeAfterAnAcceptedMarkerIsQuarantined` waits for the marker | The same assertions. `FenceMarkerTest` covers the old input, which now voids the marker |
| `ChangeLogResumeTest` uses a redelivery | The same assertions |
| The transfer model's `Account` and `Customer` | Stricter: refunds are required after resets. The workload has more throwing transfers; no check changed |

Another model, which wrote none of the changes, read every modified or deleted test, model, mutant and fault injector after `773a3414`.
No seed, seed count, limit or fault duration changed, and no test was deleted or disabled.

| Looser | What it hid | Now |
|---|---|---|
| `DebeziumLogTest` expected only "not verified" for a log without schemas | An importer that compares nothing in such a log | Without its encoded columns that log must be verified, and an omitted change must stop the cutover |
| The script `policy-deletes-during-rebuild` was deleted, and no test covered its fix | A policy that does not read the watermark again after an upload | `ErasureTest.rebuildThatStartsDuringAnUploadDelaysTheExpiry`, which fails without that reading |
| `restore-across-releases.py` ignored the summaries of resets, and error codes | A restore that damages a summary | It ignores only the three fields that 0.2.0 lacks, and passes |
| `RolloutSimulationTest` accepts a retryable refusal of a mismatch during a later generation's handoff | A delayed reversal | Still looser: the product now waits on purpose. `RolloutPlanningTest` requires the reversal after the handoff |

| As strict or stricter | Reason |
|---|---|
| The audit's and the transfer model's resets and rollouts | Stricter: each accepts only named conflicts. A failed rollout ends its script after the violation is recorded |
| The import simulation adds splits after activations, and numbers its request IDs | More faults, and the same checks. Like `Customer`'s change, it gives each seed another run; both were made because a coverage check passed only by chance |
| Two retention mutants quote the new code | Each removes the same safeguard, and is still detected, within 11 and 209 seeds. The other mutants were not run |
| `RolloutPlanningTest` expects the earlier release to be current after a reversal | An exact match instead of a prefix. The old expectation, a start on the reverted release's version, was the bug |
| The Debezium logs were captured again, and the tests exempt columns without a checksum | The same rows and operations. The exemption is the documented edit; without it the cutover must be unverified |
| `ChangeLogIdentityTest` and `ChangeLogImportTest` append a marker after a resynchronization | That command now voids the old one. The assertions are the same |
| `PostgresDataTest` serializes its updates | Every chunk's commands still follow an update of all rows |
| `BackupFailureTest` refuses manifest version 3 | Version 2 now exists. It also requires the refusal of a later feature level |
| `HttpApiTest` posts one cursor; `DeterminismScanTest` has a byte order mark | `GET` with a cursor, and blank lines, are still covered |
| `StoredDataTest`, `NodeRemovalTest`, `FailoverBacklogTest`, `EnvelopeAuthorizationTest`, fixtures and signatures | Every old assertion remains |
| The script `deploys/10` | Stricter: a warning no longer passes |
| The scripts `k8` and `k51` default to their open modes | The checks are the same. `ProjectionExactnessTest` and `DeletionBackupTest` cover the fixed modes |
| `DeliveryTest` replaces `k4`, whose refusal handler level 1 now refuses | It requires the refused deletion and the recorded delivery. It uses no node of release 0.1.0 |
| `ResetPlannerTest` replaces `reset-reorders-signals` | The script required a successful reset, which is now a `CONFLICT`. The test requires that, and success in order where no signal is overtaken |
| `FenceMarkerTest` replaces `late-insert-is-not-parked` | The script's insert now voids its marker. The test inserts after the cutover and requires `STREAM_PARKED`, at feature level 3 only |

Among the new tests, `ClusterReaderTest` took a poll that timed out for a trimmed deletion. It now also requires the subscription to be caught up.
`ErasureTest` failed in one of seven runs on two cores, because it deleted a stream before its worker's handoff. It now waits for that.

## Later changes

A model that had not written the change read each of these.

| Test | Verdict |
|---|---|
| `FleetScriptTest` | Looser only on time, which benchmarks check |
| `ResetPlannerTest` | Weaker, because its timers always conflicted. A case without state was added |
| `RecordConverterTest`, `SubscriptionReaderTest`, `FenceMarkerTest` | Stricter |
| `MappingVerificationTest`, `ResetPeriodicTimerTest` | As strict |
| `DelayedMarkerTest` | Stricter on safety. A bare marker deliberately no longer survives another import's abort |
| `DebeziumLogTest` | Stricter in two cases. It asserts `verified` only on logs without the columns that lack checksums |
| The audit's marker | No check is weaker, but no marker without an ID is exercised |
| `SupplierSimulation.checkConverter` | As strict. Its oracle mirrors the planner, and skips rollbacks and ramps that already supply |
| `DebeziumLogTest` in 1e920567 | Stricter: three more assertions, and none removed |
| The script `suppliers/patch-misses-*` in 10f8b4ea | The same check of a narrower case, the upgrade during an outage. The former script passes at e9f7c177, but its replacement in `ProjectionExactnessTest` neither restarts a node nor stops the database. The script reads `PREVIOUS_RELEASE`, which the runner sets to 0.1.0; 0.2.0 is in `PREVIOUS_INSTALLATION`. It fails as expected with either |
| `RolloutPropertyTest` | Stricter: two expected failures must now pass |
| The ramp baseline of `SupplierSimulation`, the fixture of `ResetPlannerTest` | As strict |
| `ClusterClockTest` | As strict, except that a tie deliberately stops steps from feature level 3 |
| The cases `migrations/migration-stores-*`, `upgrades/unfinalized-*`, and `retention/late-*`, `tied-*` and `deletion-*` | The same checks, on the variants that remain open |
| The cases `checkpoints/restored-*` and `refused-*` | The same checks, on the variants that remain open. The fixed outage with unchanged code has no test |
| `ProjectionExactnessTest`, in place of two scripts | Weaker: it runs no owner of 0.2.0, and cancels no rebuild by the rollback of a version. Both scripts passed after the fix |

## Tests that feature level 4 replaced

A model that wrote none of these changes compared them with release 0.3.0, by reading.

| Tests | As strict? |
|---|---|
| The importer's deploy during a fence, `DelayedMarkerTest`, `DebeziumLogTest`, `PostgresValueTest`, `StoredDataTest`, `RetentionTest` | Yes |
| `ScrubTest` | The same assertions, with the background replay off, because that repairs a damaged record first |
| `ErasureTest` | Partly. `ArchiveTest` covers a late upload's key, but no test combines it with a deletion |
| The transfer model | Looser in three ways: it omits resets that change no balance and loans that another version decides again, and every deploy passes `--bind all` |

A second model that wrote none of these changes read each diff.

| Test | Verdict |
|---|---|
| `ProjectorHistory` | It follows the binding table, event by event. Stricter: the current projector must apply each event that it reads. Looser: an event that only another release reads may be omitted if the current logic stores it too, and any newer deployed projector may apply it, not only the bound one. 0dbcb064 also counts as newer a JAR that was offered beside another row version |
| `RunTransferTarget` | As strict: it inlines the checks of 0.3.0's `verifyFiles`, which now also decodes entries. No fuzz target covers `IncrementalImport` |
| `IncrementalTransferTest` | Stricter: it no longer accepts a refused transfer, and forbids `staged.tmp`. One test interrupts after 20 chunks instead of 10, with the same bounds on its bytes |
| `SearchTest`, `SearchChecker` | Stricter: the old test asserted the omission. The checker allows incomplete searches, but compares that flag with the workflows that have no result |
| `ClusterClockTest` | As strict. After a step ahead, a node deliberately refuses steps until a peer answers |
| `RolloutPlanningTest`, `RolloutSimulationTest` | Deliberately looser: a shadow ends after the open streams are verified, but must remain a fallback until all are. The model has no query results, and passed with two [wrong answers](promise-audit.md#later-tests-on-real-processes) |
| `ApplicationOperator.repairDeployment` | Only the final repair changes, and no check: each failed finalization must still have a faulty release as its cause |
| `TicketClient` | Slightly looser: a deletion that a consumer group holds is left to the policy. Every other failure still counts |
| `HandlerProcessTest` | The same assertions, after one successful call has started the process |
| `ReplayThrottleTest` | The same exact assertion, of a deliberately shorter interval |

Reviewed by a non-author, as deliberately the opposite on that one input, and as strict on the others: `LeadershipPolicyTest.overloadedNodeShedsNothingToPeersWithoutSpareCpuTime` required a node with a delay of 3 s to keep its partitions although its peers had none, which was [the bug](leadership-standby.md#a-slow-node-among-busy-peers).
Its replacement requires no move at 1.4 s, or while the peers have a delay too. The load simulation's limits are unchanged.

Reviewed by a non-author, with the rules for [slow machines](slow-machines.md). A change to that replacement was weaker, and hid the loss of its rule, so both are restored. These are as strict:

- `saturatedNodeThatWasBusierThanItsPeersRelievesOnlyALeaderWithADelay` raises the load with the peers' CPU use, and delays both peers. Otherwise the new rules make the moves that `SlowMachineTest` requires.
- `OneCoreNodeTest` requires the lower priority of the store's other threads, and the default for its event loop.

The same model, which wrote none of these changes, also reviewed these:

| Test | Verdict |
|---|---|
| `ReplayThrottleTest.latencySpikeDoesNotBecomeTheBaseline` | As strict: the same exact assertion, of a deliberately shorter interval. A baseline that had absorbed the spike would still fail it. Two cases were added later |
| `RowTablesTest.repeatedListingEqualsAScanWhileRowsChange` | Its floor of 50 cached listings only shows that the comparison runs, and 100 was never committed. The four seeds have 64, 77, 151 and 285 of 300. Listings that miss the cache are not compared |
| `SlotCreditTest.unusedCreditIsWithdrawn` | Deliberately looser in time: the idle credit after one tick was [the bug](many-connections.md#a-busy-streams-window). The same exact value after 50, and a new lower bound |
| `JvmCacheTest` | Slightly looser: it omits the collector's threads, which are [pinned](tail-latency.md), and does not assert their affinities |
| `RolloutSimulationTest` | Stricter: it expects exactly the restored shadows among the withdrawn releases, and has two more invariants |
| `ReleaseScrubTest`, in place of `UnusedReleaseIssueTest` | Stricter: the scrub must still fail for a deployed JAR |
| `ClosedResultModelTest` | Stricter. For a while it exempted a history that had diverged before a `rollback --to`, which hid a wrong answer. 5532080d fixed that, and removed the exemption |
| `SlowMachineTest` | Deliberately looser in time: a saturated machine has 50 s instead of 30 to give up its partitions |
| `scripts/bench history` | Stricter: its baseline is the fastest of three intervals, and a catch-up must also have applied the missed entries |
| `EntryCacheTest`, `ReplicaReplayTest` | The same assertions, and one more case each |
| `JvmCacheTest` | As strict for the compilers, which it tests. It omits the collector's threads, which are now pinned on purpose |
| `SlowMachineTest`, with a fourth node | Deliberately narrower: one of three nodes is no longer marked for its delay, and a new case asserts that |

## Tests that feature level 5 changed

Four model testers that wrote none of these changes read the diffs. Tests with only additions or changed signatures are omitted.

| Test | Verdict |
|---|---|
| The transfer model's `BACKLOG_DRAINS` | **Weaker, and replaced below.** 30e68f88 exempted every account whose state a withdrawn release had stored: also if the state was equal, if its writer served again, or if it was stuck for another reason. It took the writers from the code under test |
| `TransferSimulationTest`, `SeedChecks` | Stricter: seed 46 must pass, and no seed can be excluded |
| `ClosedResultModelTest` | As strict without changed fields. The new mode checks only that the expected fields are present, takes a history's first result from the code under test, drops `fee` at each rollback of a diverged history, and stopped before a known failing seed |
| `PartitionFixture`, `MetadataStateMachineTest`, `TestPartition`, the projections' `ModelCluster` | The same assertions, but their default level became 5, so level 4 lost coverage |
| `ChildTest` | Stricter: the old ending waited for a second attempt, which was the bug. The new negative assertion could miss a slow retry |
| `ProjectedStateTest` | As strict for the rule, which moved to the deploy check. It no longer shows that a deploy calls that check |
| `BindingModelTest`, `StandbyTokenTest`, `StoredDataTest` | Stricter: one more assertion, no `@KnownIssue`, and the data of 0.4.0 |
| `PostgresDurabilityTest`, `SourceFailoverTest` | Deliberately changed: `resync` installs a dropped schema instead of failing, and a dropped schema counts as lost fences |
| `LostNodeCheckTest`, `ClusterMembershipTest` | As strict: the old cases accept data loss, and new ones cover the refusal. Concurrent declarations without the flag have no test |
| `StopPermitModelTest` | As strict, but it has no lagging member |
| `BackupFailureTest`, `ClusterReaderTest`, `EngineTest`, `ImportStateMachineTest`, `DataClassCheckTest` | As strict, with the new level, release or engine version |
| `SharedCollectionTest`, `ReplayEquivalenceTest`, `LargeStateTest` | As strict for engine version 1. For version 2, the first omits `subMap` of a nested map, and the second omits sets of collections |

Another model then made these changes, which nobody else has reviewed:

- `StoredStateModel` derives the withdrawn writers from the generation records. An account is exempt from the drain only if it is parked at its reset or migration, no other release has executed a step since, and a serving release computes another state there or in a state that it derives from. After the rollback of a finalized takeover, such a reset must park. Such a migration only may, because its source version can have had several releases.
- In the 60 seeds, random operations left 12 accounts parked, but none that had to continue and had no later step. Each simulation therefore ends with a takeover, a bulk migration and a rollback. The audit has the same check, without that ending.
- `ClosedResultModelTest` expects seed 28,372 to fail.
- `RandomCommandTest`, `ConsumerGroupTest`, `RandomFaultTest` and `MetadataStateMachineTest` run at levels 4 and 5. The other users of `PartitionFixture` and `TestPartition` still default to level 5. `ModelCluster` lost nothing, because its only user sets the level.

## Later changes for 0.5.0

A model reviewer that wrote none of them read these, and ran nothing.

| Test | Verdict |
|---|---|
| `GroupScrubTest` polls until every node has stored progress. Its one poll had reached a leader that then handed over | As strict |
| `GroupConsumerTest` calls the overload that still reports an outage | As strict |
| `RehydrationTest`, `PartitionStandbyTest` | Stricter |
| `JvmCacheTest` | Stricter at the start. It had lost its check of all threads after the load, which is restored |
| The transfer model's `StoredStateModel` | Weaker than the first review asked for, and [replaced](#replaced) |

## The last review for 0.5.0

A model reviewer that wrote none of these changes read their diffs. It ran only the tests that it replaced, and nobody has reviewed those replacements.

### Replaced

| Test | Was | Now |
|---|---|---|
| `StoredStateModel` | A migration never had to park, a return to the shadow allowed a parking, and the parking's code was not checked | A migration must park if its rollback is the latest and one release that cannot diverge computes its source. A reset inherits that requirement from its target. A return to the shadow allows none. The code must be `DIGEST_MISMATCH`, or a shadow's `UNKNOWN_VERSION` |
| The transfer simulation's ending | In 60 seeds, 460 migrated accounts had to continue, and none had to park | From an odd generation it withdraws the source's release too. `MIGRATED_STATE_HAD_TO_PARK` must be reached |
| `ResetTimerPropertyTest` | With a late named timer, about 30% of the seeds checked only that the undone steps were gone | Every seed keeps its other stored steps and follows the timer queue. Only a stored firing may overtake, and only a named timer |

The first check of the parking's code failed at seeds 1, 25 and 59, by its own mistake: it expected the shadow's text at the start of the message.

Still looser:

- A migration whose source may park, or whose source release is faulty or has changed since the rollback, only may park. A wrongly executed step before the final probe hides a required parking.
- `ResetTimerPropertyTest` still skips the comparison with the oracle workflow if the reset reports a late timer. The condition of 0.3.0, that the stored history has each of the oracle's inputs at its time, fails at 13 of 1,000 seeds: 33, 170, 251, 489, 566, 584, 655, 685, 766, 824, 866, 916 and 969. In each, the stored firing belongs to a timer of the undone signal, with the same name and time. A reset deliberately [no longer pairs those](causes/inferred-task-identity.md).

### Changes of 0.4.0

| Change | Verdict |
|---|---|
| The simulator and the audit accept a refusal of any state since the first attempt | Deliberately looser, because a retry gets the stored refusal. The audit widens only final refusals. The simulator also widens the others. Both now require one outcome for each request ID |
| The tests of the attempt fences | Deleted with their code. `RequestOutcomesTest` and `FinalOutcomeTest` cover the replacement |
| `EVENT_DROPPED` | Looser only as a coverage counter: it also counts sales of earlier generations. The comparison of rows is unchanged |
| `BindingModelTest` and the text scenarios replace the supplier tests | Another contract, compared by the tests' names only. Handlers, converters, projectors, ramps, reversals and retirements still have cases |
| `LifecycleTest` replaces projection tests | Compared by names only. Stricter for interleavings and splits. No successor of `everyWriteOfAFormerOwnerIsRetryable` was found |
| The audit serializes rebuilds with rollouts | Narrower: the start of a rebuild never races a rollout, which the product refuses. Builds still overlap rollouts, and every `CONFLICT` fails |
| A fleet creates its streams without HTTP | **Looser.** It avoids a real limit: HTTP callers with a timeout of 1 s got no answer from a saturated cluster |
| A fleet repeats its first deploy; its shards wait 10 minutes | **Looser.** Any failure of that deploy is repeated, and the formation has no useful time limit. The measured phases keep their checks |
| A fleet has fewer applications, and 520 releases | **Looser.** Its results do not apply to the larger load |
| The mutant of the read barrier | Accepted. No seed detected it, and `HeadChecksTest` asserts that the read is not speculative |
| The mutants of suppliers, converters, projections and reset pairing | Removed or renamed in the commits that replaced their code |
| Four mutants of tokens and recovery, and "first refusal holds" | Their code remains, but no seed detected them. [Scripted tests](self-healing.md) and the [test of all orders](request-outcomes.md#checks) cover them |
| `@KnownIssue` tests replace the Python cases | Stricter for those that were converted, since all run with the suite. **Looser** for the rest: most known issues have no expected failure |
| `LargeStateIssueTest` is intermittent | **Looser:** a fix would go unnoticed. It hides no regression, since the symptom already counted as success and any other still fails. Why it sometimes passes is unknown |

### Changes of 0.5.0

Tests with only additions or changed signatures are omitted.

| Test | Verdict |
|---|---|
| `SearchExpressionsTest` | The same comparisons, now at level 5. At level 4 only short offsets and long strings are checked |
| `ApplicationModel`, `TestRollouts` | Stricter: they apply the steps of level 5, and only a rollback may start a check. Level 4 lost the planner tests other than `ClosedResultModelTest` |
| `ClosedResultModelTest` | Stricter: both levels, a clock that jumps, and seed 28,372 must pass at level 5 |
| `StoredStateModel.isLogicStep` | Accepted: an effect's result with decisions has run the logic |
| `BackupFaultTest` | Deliberately narrower: its bounds on bytes now apply to an increment without verification. The default increment no longer meets that split and kill |
| `BackupRestorerTest` | As strict. A promoted unfinished import is deliberately watched, and compared as a whole |
| `BackupFailureTest`, `StoredDataTest`, `PostgresDurabilityTest`, `ConsumerGroupTest`, `DataClassCheckTest`, `FollowedStoreTest` | Stricter: more faults, cases or assertions |
| `ListingExecutorTest`, `RequestAdmissionTest`, `SubscriptionTest`, `IndexBatchesTest`, `CpuSamplerTest` | Stricter: the same assertions with a harder input, or more of them |
| `ImportedStreamTest` | As strict: the old record count was the bug. It also checks the rejecting state |
| `JdbcRestartTest`, `ProjectionExactnessTest` | As strict: a wait on incomplete tables deliberately fails. The first asserts that, and the second keeps its totals |
| `RolloutTest`, `LogEntryTest`, `OperationRulesTest` | As strict: exact comparisons, with the new fields and operations |
| `CollectionSemanticsTest` | As strict: the exact bytes of engine version 2, which is unreleased |
| `Ledgers` | As strict for replays. It adds `ignoresStateChanges` to a frozen source, which the changelog lists as an upgrade step |
| `ChildTest`, `RemoteEffectTestBase`, `FailedRowsTest`, `DeletionConsentTest`, `GroupConsumerTest` | No assertion was removed |
| Two mutants of resets, and one of schedules | Each removes the same safeguard. They were not run |

### Later changes

Models read these. None reviewed its own change, except that of `OperationRulesTest`.

| Test | Verdict |
|---|---|
| `RestoredTokensTest` expects the later token too | As strict: an exact list, whose omission was the bug |
| `RollbackTest` passes `--accept-state-of` | Stricter: it first requires the refusal |
| The transfer model accepts the states of all its releases in a migration | As strict as before that flag, but it never meets the refusal |
| `PatchPreparationTest` | Only additions |
| `OperationRulesTest` has three more operations | The full disk's result of `restart_stream` was taken from a run; it adds data, so the refusal fits the rule |
| `TransferSimulationTest` runs 150 projector seeds instead of 60 | Stricter on the invariants, and looser on coverage: each path needs one hit in 150 seeds. After changes to the schedule, seeds 1 to 60 passed but no longer reached `REBUILD_REFUSED` (10 times before). Seeds 61 to 300 reach it 35 times, against 27 before |
| `StaleMethodTest` | Stricter, with one expectation deliberately reversed: repeating a reverted change needs `--bind` |
| The replacements of `StoredStateModel` and `ResetTimerPropertyTest` | Stricter. Runs with an odd generation no longer have the ending with one takeover |

## Changes between 73c18ab1 and 2337c2d2

A model reviewer that wrote none of these changes read their diffs. It ran nothing, so the proposed edits are untested.

### Looser

| Change | What can now pass | Edit that restores it |
|---|---|---|
| `branching-recursion-outgrows-termination.py` is deleted | The script required a growing tree on two partitions to close within 12 s. `ChildTest` has one chain on one partition, and no bound. No pass of the script is recorded, and the [one measured tree](bugs/branching-recursion-outgrows-termination.md) took 20 s on three shared cores | Restore it as a fixed case, see below. If it misses 12 s, it stays a known issue |
| `schedule-repeats-start-that-restarts-worker.py` is deleted | It [passed once](bugs/schedule-repeats-stuck-call.md). `ScheduleMachineTest` injects the failure and the generation. No test checks that a stuck start's failure reaches the schedule and is stored despite the worker's restart | Restore it as a fixed case |
| `WorkflowSimulationTest` runs 250 seeds instead of 150 | Stricter on the invariants, but each path needs one hit in 250 seeds. The count was raised because the test failed: `MISMATCH_IN_VERIFICATION` fell from one hit to none in seeds 1 to 150. Seeds 151 to 250 had three | Give `assertSeedsPassAndReachEveryPath` a `minHitCount` in place of `isPositive`: 2 here, and 1 elsewhere. If a path misses that, make the workload reach it more often |
| `StarvationTest` replaces two stall tests of `LeadershipPolicyTest` | A starved node that reports no degradation. The old test required `DEGRADATION_SLOW` | In `allPartitionsGoToTheirSuccessorsWithTheSecondSample`, assert that `getDecision(A).report().getDegradation()` is `DEGRADATION_UNSTABLE` |

A fixed case is the unchanged script from 73c18ab1 with a line `# Fixed: `. For such a script, `verification/known-issues/run` must expect exit status 0 in a single run, and require no row in the known issues.

### Deliberately different

| Change | Verdict |
|---|---|
| `SlowMachineTest` | It follows [new thresholds](starved-leaders.md#stolen-time), and checks both sides of each. It no longer requires a handoff at 45 to 54% of stolen time, which is left to the rules for a delay |
| The rules of the deleted stall tests | A stalled node now yields only with a delay of 300 ms, and then also with busy cores. Single pauses and a shortage of all nodes still move nothing |
| `overloaded-leader-reports-no-delay-and-keeps-partition.py` is deleted | It was intermittent, so it could not fail the suite. `AdmissionQueueTest` and `SlowMachineTest` cover both causes, but not its limit of 2 s on real nodes. The [1.8 s after the fix](bugs/overloaded-leader-reports-no-delay.md) were measured with another set-up |
| `deleted-stream-stops-resynchronization.py` is deleted | It expected a completed import. `SourceFailoverTest` requires a refusal that changes nothing, and a verified cutover once the rows are deleted. The same bug remains for a change log, without a test |

### As strict or stricter

| Change | Verdict |
|---|---|
| `ReadChecker.selectFields` clears `generation` | Accepted: only for HTTP, whose records lack that field, so the check failed a correct system. The other routes still compare it |
| `MixChecker`, `QueryLog`, `HistoryAudit` | As strict: every query keeps its record count and the same CRC32C, and is compared with the same state. Nothing is sampled, and the index of stream IDs compares the whole ID. `MixAuditTest` injects wrong answers |
| `DiskFaults` skips `.index` files | As strict: those files are new, so the same files are damaged as often. Only `StoredReleasesTest` damages an index |
| `ChangeScan` of the test store stops at `lastLogIndex` | As strict: the real store has that bound, and the test store returned records beyond its own cursor |
| The load simulation and all mutant files | Unchanged, with their limits. A policy that failed `NO_THRASHING` was reverted. The simulation reports no `CpuShortage`, so it does not cover the new rules for one |
| `stale-branch-drops-added-override.py` is deleted | `StaleEditTest` has that edit and many more, with compiled JARs and the same message, but without a cluster |
| `StaleMethodTest` | Stricter, with one expectation deliberately reversed: a raised projection version no longer exempts a revert |
| `BlockedRebuildTest` repairs with another amount | As strict: the exact revert now needs `--bind`, and the total is still exact |
| `RetentionTest` | Stricter: no expected failure, and three more assertions |
| `bench faults`, `bench deploy` | Stricter: the limit of 2 s also applies to the warm-up, the load without faults and the gaps between phases |
| The audit's concurrent final reads, `bench floor`, `--peak-only` with `--rate`, a fleet generator's heap | The same checks, limits and default workloads |
| `CutCollectorTest`, `CpuSamplerTest`, `IndexBatchesTest`, `ScheduleMachineTest`, `ReplicaReplayTest`, `OperationRulesTest`, the simulator's `Network` | As strict: new signatures, operations or fixture fields, and no assertion was removed |

The last two edits under "Looser" are made. Both deleted scripts then passed unchanged, once, but CI does not run them.
Three later changes have had no review: the backoff in `ScheduleMachineTest`, the flag for hidden fields in `RolloutResultTest`, and the same flag in the transfer simulation, which therefore never meets that refusal.
