# Journal

Each entry records a decision, its options and its failed attempts. Its figures are those of its time;
[Performance](../docs/performance.md) has the current ones. Where entries disagree, the one named in the status holds.

## Replication and storage

| Entry | Status |
|---|---|
| [Our own Raft core](raft-core.md) | Holds |
| [The restart rule](restart-rule.md) | Amended by [self-healing](self-healing.md) |
| [Damaged voters and graceful restarts](self-healing.md) | Holds |
| [Review of two exceptions around empty replicas](restart-rule-review.md) | Review record |
| [Promotion through a joint configuration](joint-configurations.md) | Holds |
| [Epochs in batched log entries](epochs.md) | Holds |
| [The shared write-ahead log](write-ahead-log.md) | Holds |
| [The first history store](history-store.md) | Replaced by [run-store](run-store.md) |
| [The run store](run-store.md) | Holds |
| [Reclaiming and erasing deleted streams](reclamation.md) | Holds |
| [Costs that follow the change, not the history](history-size.md) | Holds |
| [The append path](append-path.md) | Amended by [store-stalls](store-stalls.md) |
| [The store's stalls](store-stalls.md) | Holds |
| [Scrubbing, replica comparison, and full and slow disks](disk-faults.md) | Holds |
| [Replicas compare the hashes of their writes](write-hashes.md) | Holds |
| [A late upload has no key](archive-keys.md) | Holds |
| [Backup and restore](backup.md) | Amended by [backup-layers](backup-layers.md) |
| [Nodes write and restore backups](backup-layers.md) | Holds |
| [A standby region](standby-region.md) | Holds |
| [A build implements two feature levels](feature-levels.md) | Holds |

## Cluster

| Entry | Status |
|---|---|
| [Membership and placement](cluster-membership.md) | Amended by [control-plane](control-plane.md) and [placement](placement.md) |
| [A control plane with a flat cost per node](control-plane.md) | Holds |
| [A wiped member can only join, and a lost node can return](cluster-identity.md) | Holds |
| [The placement controller](placement.md) | Holds for replicas. [leadership-policy](leadership-policy.md) moves leaders |
| [Splitting a partition](splits.md) | Holds |
| [Requests to every partition](fan-out.md) | Holds |
| [One leadership policy](leadership-policy.md) | Amended by [leadership-standby](leadership-standby.md) |
| [A standby before each planned move](leadership-standby.md) | Holds |
| [A successor with 1,040 releases](cold-owner.md) | Holds |
| [Nodes that are alive, but must not lead](gray-failures.md) | Holds |
| [Machines that are slower than their peers](slow-machines.md) | Holds |
| [Warming a node before it leads](warm-up.md) | Holds. [leadership-standby](leadership-standby.md) extends its time limit |
| [Compiling before the backlog arrives](precompilation.md) | Holds |
| [Cold starts on a saturated machine](cold-starts.md) | Partly replaced by [warm-up](warm-up.md) and [precompilation](precompilation.md) |
| [Failover under load](failover.md) | The elections hold. [warm-up](warm-up.md) and [leadership-policy](leadership-policy.md) replace the warming and the returns |
| [The backlog of a failover](failover-backlog.md) | [step-path](step-path.md) replaces its recovery queue and limiter |
| [Client routing and failover](client-routing.md) | Probing holds. [step-path](step-path.md) changes resending and overload |
| [One port for gRPC, HTTP and peers](single-port.md) | Holds |
| [What a request reserves, and what a wait holds](request-admission.md) | Holds |
| [Security](security.md) | Holds |
| [Console and metrics](monitoring.md) | Holds |
| [Upgrading Pinlog itself](upgrades.md) | Holds |
| [Where the time goes in the main job](time-budget.md) | Measured |
| [One-core machines: the linger, the moves, and what broke at each size](fleet.md) | Holds. [rounds](rounds.md) replaces its linger |
| [A thousand connections: the client's pacing](many-connections.md) | Holds |
| [What a restart costs on one core](restart-cost.md) | Holds |
| [Leaders that are starved or badly connected](starved-leaders.md) | Holds |
| [HTTP callers that time out and retry](http-retries.md) | Open; not adopted |
| [A zone stops while another is still cold](restart-overload.md) | Open |
| [Idle indexes and subscriptions](idle-readers.md) | Holds |
| [Counters after 0.4.0](counter-speed.md) | Measured; the goals are missed |
| [The mix: its collector, its projection and the work that it leaves](mix-speed.md) | Measured; the goals are missed |
| [Which conditions on replicas and clocks can be removed](indistinguishable-faults.md) | Holds |

## Workflows

| Entry | Status |
|---|---|
| [The worker's side of a step](worker-step-path.md) | Holds |
| [The store drives the step](step-path.md) | Holds. [rounds](rounds.md) replaces its linger |
| [Paced rounds](rounds.md) | Holds |
| [What the slowest steps wait for](tail-latency.md) | Holds |
| [Signals are routed through the store process](worker-link.md) | Signals still pass through the store. [step-path](step-path.md) replaces the link |
| [The worker runtime](worker-runtime.md) | Partly replaced by [step-path](step-path.md) and [isolation](isolation.md) |
| [The speed of a step](step-speed.md) | Partly replaced by [step-path](step-path.md) |
| [Workflow state: rollback, snapshots and JSON](workflow-state.md) | Holds |
| [Replay speed of the engine](replay-speed.md) | Holds |
| [The determinism scan](determinism-scan.md) | Amended by [runtime-dependence](runtime-dependence.md) |
| [Logic that depends on the JVM, and restores that collide](runtime-dependence.md) | Holds |
| [Deciding a workflow signal in the receiver's log](delivery.md) | Holds |
| [One outcome for each request ID, and revocations](request-outcomes.md) | Holds |
| [Isolation of applications](isolation.md) | Holds |
| [Resetting workflows](reset.md) | Holds |
| [One declaration and one state machine for tasks](task-kinds.md) | Holds |
| [Replies are indexed, and children are deliveries](replies-and-children.md) | Holds |
| [Search indexes follow the change feed](search.md) | Holds |
| [Records store their spans](tracing.md) | Holds |
| [Consumer groups lease one batch for each partition](consumer-groups.md) | Holds |
| [A matcher names partitions, and a lease is a field of the task](remote-effects.md) | Holds |
| [A schedule is one row, and a run is an idempotent signal](schedules.md) | Holds |
| [Fair admission of timers, effects and signals](task-fairness.md) | Holds |
| [Deleting streams: commands, policies and archives](retention.md) | Holds |
| [One owner of a projection's builds](projection-builds.md) | Holds |
| [Where projection rows live](projections.md) | Amended by [projection-consistency](projection-consistency.md) and [projection-rows](projection-rows.md) |
| [Rows through state changes, splits, archives and backups](projection-rows.md) | Holds |
| [Keeping consumers consistent with the logic](projection-consistency.md) | Holds |

## Deploys

| Entry | Status |
|---|---|
| [Why the store keeps the code](stored-releases.md) | Holds |
| [Loading releases](release-loading.md) | Holds |
| [Retiring, collecting and upgrading](release-lifecycle.md) | Holds |
| [Coordinating a takeover](takeover.md) | Amended by [standby](standby.md) and [rollback](rollback.md) |
| [Kubernetes](kubernetes.md) | Holds |
| [Rollbacks and finalizations](rollback-fence.md) | A rollback hands off first, and a finalization continues from snapshots |
| [Results across takeovers and rollbacks](result-invariants.md) | Holds |
| [One route for each schema](conversion-routes.md) | Holds |
| [Engine version 2](engine-version-2.md) | Holds |
| [Background replay and state checksums](background-replay.md) | Holds |
| [Deploys that a pipeline can trust](pipeline-deploys.md) | Holds |
| [Migrations name what they change](named-migrations.md) | Holds |
| [Standby execution for takeovers](standby.md) | Holds |
| [The long tail of a takeover](takeover-tail.md) | Holds |
| [Rollbacks that stay, and checks of the state](rollback.md) | Holds |
| [Schema registry and suppliers](schema-registry.md) | The suppliers are replaced by [bindings](bindings.md) |
| [A table of bindings](bindings.md) | Holds |

## Import

| Entry | Status |
|---|---|
| [The import algorithm](import-algorithm.md) | Amended by [import-postgres](import-postgres.md) and [import-verification](import-verification.md) |
| [Trusting a PostgreSQL source](import-postgres.md) | Holds |
| [Reading a change log](change-log.md) | Holds |
| [Verification before a cutover](import-verification.md) | Holds |
| [What a cutover must know first](import-cutover-rules.md) | Holds |
| [The speed of an import](import-speed.md) | Amended by [import-scale](import-scale.md) |
| [An import on 1,024 partitions](import-scale.md) | Holds |

## Tests and measurements

| Entry | Status |
|---|---|
| [The promise audit](promise-audit.md) | Holds |
| [The reproductions of earlier bugs](regression-scripts.md) | Review record |
| [Review of the changed fault tests](test-review.md) | Review record |
| [What the fixes of 0.3.0 cost](fix-costs.md) | Measurements |
| [Simulating the worker](workflow-simulation.md) | Holds |
| [A model of what applications see](transfer-model.md) | Holds |
| [Fault runs with fresh seeds](fault-runs.md) | Past measurements |
| [The time limits of 0.5.0 on idle cores](limit-runs.md) | Measurements |
| [Superseded figures](superseded-figures.md) | Measurements |
| [Failures of other systems, and the tests of their kinds](peer-failures.md) | Holds |
| [Modules, packages and the suite's duration](structure.md) | Holds |
| [Fuzzing the decoders](fuzzing.md) | Holds |
| [Baseline](baseline.md) | Past measurements |
| [Measuring throughput beside PostgreSQL](throughput-benchmarks.md) | Holds |
| [Appends and steps beside PostgreSQL and the baseline](throughput-results.md) | Past measurements |
| [The speed of each interface](interface-speed.md) | Past measurements |

## Bugs

The [root causes](causes/README.md) group these, and the [leads](leads.md) are unconfirmed.

- [Callers that had timed out kept every client from connecting](bugs/abandoned-connections-fill-the-accept-queue.md)
- [An abandoned import's streams could not be erased](bugs/abandoned-import-not-erasable.md)
- [A deploy was reported as aborted, but was in effect](bugs/aborted-deploy-stays-deployed.md)
- [`fail-delivery` reported an applied signal as refused](bugs/applied-signal-reported-as-refused.md)
- [`retention set` recreated the marker of an unmounted archive](bugs/archive-marker-recreated.md)
- [A workflow was deleted although its archive could not replay it](bugs/archive-that-does-not-replay.md)
- [A power failure lost an archive's JAR](bugs/archived-release-not-synced.md)
- [Archiving starved cuts and backups](bugs/archiving-starves-cuts.md)
- [A growing backlog stayed on a cold node beside voters with spare CPU time](bugs/backlog-stays-on-a-cold-node.md)
- [A backup that ran across `finalize-upgrade` had the old feature level](bugs/backup-across-finalization-has-old-level.md)
- [A backup by the command of 0.1.0 lost workflows and tombstones](bugs/backup-by-old-command.md)
- [A newer backup failed halfway in an older cluster](bugs/backup-newer-than-cluster.md)
- [A backup omitted the refusal of a concurrent `cancel-task`](bugs/backup-omits-cancelled-signal-refusal.md)
- [A backup succeeded on a damaged chain](bugs/backup-on-damaged-chain.md)
- [`backup create` locked other users out of a shared directory](bugs/backup-restricts-shared-directory.md)
- [A failed backup truncated the JAR of an earlier one](bugs/backup-truncates-earlier-jar.md)
- [A slow backup had neither a stream nor its tombstone](bugs/backup-without-stream-and-tombstone.md)
- [A branching recursion outgrew its termination](bugs/branching-recursion-outgrows-termination.md)
- [A brief S3 fault ended a backup, a promotion or the shipper](bugs/brief-s3-fault-ends-command.md)
- [Three builds never ended](bugs/builds-that-never-end.md)
- [`cancel-task` refused its own retry, and an unserved version](bugs/cancel-task-false-refusals.md)
- [`cancel-task` refused a retry that overlapped its first attempt](bugs/cancel-task-refuses-overlapping-retry.md)
- [The request ID of an effect's cancellation was applied again](bugs/cancel-task-request-id-applies-twice.md)
- [A cancelled rebuild reported success](bugs/cancelled-rebuild-reported-success.md)
- [A cancelled signal was reported as applied after a reset](bugs/cancelled-signal-reported-as-applied.md)
- [A cancelled wait for a reply reported CONFLICT](bugs/cancelled-wait-reports-conflict.md)
- [A burst of stream type declarations made replicas diverge](bugs/catalog-overflow-diverges-replicas.md)
- [A burst of stream type declarations stopped every replica](bugs/catalog-writes-stop-replicas.md)
- [A chain skipped a fixed step that needed a downcaster](bugs/chain-skips-fix-before-downcaster.md)
- [`/v1/changes` refused its own cursor](bugs/changes-cursor-exceeds-request-line.md)
- [`/v1/changes` starved later partitions, and hid errors](bugs/changes-starves-partitions-and-hides-errors.md)
- [One bad image could stop every pod of the Helm chart](bugs/chart-stops-all-pods.md)
- [The audit and the transfer model excused any `CONFLICT`](bugs/checks-excuse-conflicts.md)
- [A node at its client limit refused other nodes](bugs/client-limit-refused-nodes.md)
- [The clients retried a body that no node accepts](bugs/client-retried-an-oversized-body.md)
- [One invalid certificate failed every request of the Python and TypeScript clients](bugs/clients-stay-on-node-with-invalid-certificate.md)
- [A clock correction changed the result of a closed workflow](bugs/clock-correction-changes-closed-result.md)
- [One node's clock deleted workflows early and delayed timers](bugs/clock-of-one-node.md)
- [One wrong clock and a rolling restart stop the steps of two nodes](bugs/clock-tie-after-rolling-restart.md)
- [One wrong clock stopped steps during an upgrade](bugs/clock-tie-stops-steps.md)
- [A wrong clock without a majority stored close times and due times](bugs/clock-without-majority.md)
- [The command refused valid text with U+FFFD](bugs/command-refuses-replacement-character.md)
- [A comparison that could not be made counted as passed](bugs/comparison-passes-without-baseline.md)
- [A completed workflow that no release replays never ran its effect](bugs/completed-workflow-holds-effect.md)
- [Two concurrent `cluster remove --lost` took a majority](bugs/concurrent-lost-declarations.md)
- [Concurrent downloads exhausted a restarted worker](bugs/concurrent-release-downloads.md)
- [Confined compiler threads stopped new nodes for seconds](bugs/confined-compilers-stall-nodes.md)
- [A client gave up before it had tried every seed](bugs/connect-timeout-skips-seeds.md)
- [Idle connections stopped every node](bugs/connections-exhaust-descriptors.md)
- [Imports and JDBC projections needed system views that 0.2.0 did not](bugs/connectors-need-system-views.md)
- [The console called a cluster safe that had no worker to spare](bugs/console-calls-unsafe-cluster-safe.md)
- [The console showed wrong states and remedies](bugs/console-wrong-states-and-remedies.md)
- [`run_consumer` acknowledged every batch of an `async def` handler](bugs/consumer-loop-acknowledges-unfinished-handler.md)
- [A rollback timed out after an upgrade with many deploys](bugs/conversion-of-many-deploys-blocks-rollback.md)
- [A copy of a local cluster ran on the original directory](bugs/copied-local-cluster.md)
- [A corrupt recent piece stopped the shipper](bugs/corrupt-piece-stops-shipper.md)
- [A crash after the repair of a corrupt log lost the mark of its damage](bugs/crash-after-log-repair-loses-damage-mark.md)
- [The cursors of a search index and of a retention policy kept a deleted stream's ID](bugs/cursors-keep-a-deleted-stream-id.md)
- [A cut could separate a refused start from the signals behind it](bugs/cut-separated-a-start-from-its-refused-signals.md)
- [The first of two lost nodes was declared, but not removed](bugs/declared-node-is-not-removed.md)
- [A delayed attempt still executed after the refusal of its retry](bugs/delayed-attempt-outlives-refusal.md)
- [A delayed attempt undid a later edit](bugs/delayed-attempt-undid-later-edit.md)
- [Deleting an excluded column's checksum stopped the cutover](bugs/deleted-checksum-stops-cutover.md)
- [A deleted stream's ID stayed in its handoffs](bugs/deleted-id-in-handoffs.md)
- [A worker served the kept state of a deleted workflow](bugs/deleted-state-served-in-parts.md)
- [A deletion did not wait for a reader](bugs/deletion-ignores-a-reader.md)
- [Streams were deleted before a projection had applied them](bugs/deletion-overtakes-projection.md)
- [A deletion overtakes a subscriber](bugs/deletion-overtakes-subscriber.md)
- [Deletions scanned every pending signal of the cluster](bugs/deletion-scans-all-pending-signals.md)
- [A deletion trusted a checkpoint that a failover of the database could lose](bugs/deletion-trusts-unreplicated-checkpoint.md)
- [A pending build blocked deletions of a type that no build read](bugs/deletion-waits-for-unrelated-build.md)
- [A deletion waited for an unrelated partition](bugs/deletion-waits-for-unrelated-partition.md)
- [A deploy before the finalization prevented the return to 0.4.0](bugs/deploy-before-finalization-prevents-return.md)
- [A deploy that passed a ramp dropped the ramp's fix of an upcaster](bugs/deploy-drops-ramped-converter-fix.md)
- [A deploy reported no missing or duplicate class](bugs/deploy-reports-no-missing-class.md)
- [A deploy brought back a faulty effect handler](bugs/deploy-reverts-handler-fix.md)
- [Deterministic logic stored histories that did not replay](bugs/deterministic-logic-does-not-replay.md)
- [`DISK_FULL` misreported the outcome](bugs/disk-full-misreported-outcome.md)
- [A divergent follower of a grown cluster was never rebuilt](bugs/divergent-follower-is-not-rebuilt.md)
- [A divergent replica serves until the daily scrub](bugs/divergent-replica-serves.md)
- [The documented lag query hid a stopped partition](bugs/documented-lag-query-hid-partition.md)
- [A drain and a split ignored their timeout](bugs/drain-and-split-ignored-their-timeout.md)
- [The check of dropped fields missed defaults and stopped a correct projection](bugs/dropped-field-check-by-name.md)
- [The check of dropped fields has no exact rule](bugs/dropped-field-check-has-no-exact-rule.md)
- [A dropped null stops a correct projection](bugs/dropped-null-stops-projection.md)
- [Polls leased effects that no poller got](bugs/dropped-response-loses-leases.md)
- [The Python and TypeScript effect loops lost finished work](bugs/effect-loops-lose-finished-work.md)
- [An effect ran on the handler of another stream type](bugs/effect-runs-on-handler-of-other-type.md)
- [An empty `EnumSet` or `EnumMap` of a state could not be copied](bugs/empty-enum-collection-cannot-be-copied.md)
- [An empty filter selected every workflow](bugs/empty-filter-selects-every-workflow.md)
- [A second takeover revived the check of an old rollback](bugs/ended-stored-state-check-returns.md)
- [A forward change of an enum was refused as a stale branch](bugs/enum-change-refused-as-stale.md)
- [Commands exited with 0 after a failed write of their output](bugs/exit-0-after-failed-output.md)
- [A failed fsync did not stop a standby's node](bugs/failed-fsync-does-not-stop-standby.md)
- [One failed handoff made a worker repeat those of all applications](bugs/failed-handoff-repeats-all-handoffs.md)
- [A start that ended early spent the restart tokens](bugs/failed-start-spends-restart-tokens.md)
- [A failover at 70% of the peak load waits for over 2 s](bugs/failover-at-70-percent.md)
- [A failover into a rebuild omitted a deleted stream without an error](bugs/failover-into-rebuild-omitted-deleted-stream.md)
- [A failover waited for the releases of older logic versions](bugs/failover-loads-older-releases.md)
- [A MySQL failover stored a transaction twice if its first changes cancelled out](bugs/failover-repeats-transaction-with-cancelling-prefix.md)
- [A fallback projector skipped the events that only another one read](bugs/fallback-projector-reads-part-of-a-record.md)
- [A fault run hung before its checks](bugs/fault-run-waits-for-reused-pid.md)
- [Exports, keys and deletions did not survive a power failure](bugs/files-never-synced.md)
- [A final cut waited for requests that it did not need](bugs/final-cut-waits-for-the-bucket.md)
- [The first write after the finalization waited for the conversion of all handoffs](bugs/finalization-converts-all-handoffs.md)
- [`finalize-upgrade` did not end on a fenced primary](bugs/finalization-waits-on-fenced-primary.md)
- [A fix in a method of a handler's request was ignored](bugs/fingerprint-omits-decoded-classes.md)
- [A finished effect was reported as failed, or ran again](bugs/finished-effect-fails-or-runs-again.md)
- [A signal that was applied at feature level 1 was also refunded](bugs/first-level-signal-refused-after-deletion.md)
- [New code did at level 1 what 0.1.0 cannot handle](bugs/first-level-unchecked-requests.md)
- [A deploy discards the only JDBC rebuild that can finish](bugs/fix-discards-complete-rebuild.md)
- [The test of the fleet's schedule failed on a busy machine](bugs/fleet-test-depends-on-time-limit.md)
- [A former archive that was down during a deletion was not searched again](bugs/former-archive-is-not-searched-again.md)
- [A former S3 archive prevented setting a directory archive](bugs/former-s3-archive-needed-variables.md)
- [One full disk blocked drains, joins and deploys](bugs/full-disk-keeps-leading.md)
- [A full disk stalls a pending build, and the deletions that wait for it](bugs/full-disk-stalls-new-version.md)
- [A full disk stored a rebuild that it could not finish](bugs/full-disk-stored-rebuild.md)
- [A restart of all nodes skips the replay check](bugs/full-restart-skips-replay-check.md)
- [A consumer group never delivered a slow page](bugs/group-never-delivers-slow-page.md)
- [A group stayed down in three fault runs](bugs/group-stays-down-in-fault-runs.md)
- [A group whose members had all lost their data started empty](bugs/group-without-logs-starts-empty.md)
- [Two gRPC subscribers with a backlog ended each other's calls](bugs/grpc-subscriptions-end-on-backlog.md)
- [The merge of a hotfix was refused as a revert](bugs/hotfix-merge-refused-as-revert.md)
- [A hotfix missed a ramp whose library was only rebuilt](bugs/hotfix-missed-ramp-with-rebuilt-library.md)
- [A hotfix misses an unchanged handler of a ramp](bugs/hotfix-misses-unchanged-ramped-handler.md)
- [`DELETE` with `{"dryRun": true}` deleted](bugs/http-delete-ignores-body.md)
- [An ID selected another workflow](bugs/id-selects-another-workflow.md)
- [An idle partition deleted and purged at level 2 after the finalization](bugs/idle-partition-erased-at-second-level.md)
- [Idle JDBC projections delayed a rebuild past its timeout](bugs/idle-projections-delay-a-rebuild.md)
- [`import abort --abandon` failed if the importer saved its verification](bugs/import-abandon-races-verification.md)
- [An abandonment after a resynchronization did not reach the partitions](bugs/import-abandonment-after-resync.md)
- [A resynchronization after `ADD COLUMN` reported a false gap](bugs/import-altered-columns.md)
- [A refusal and a cancellation skipped `ImportCompleted`](bugs/import-answer-rests-on-unstored-completion.md)
- [A bare marker leaves the legacy writers stopped](bugs/import-bare-marker-is-skipped.md)
- [Cancelling a workflow ended an import's quarantine](bugs/import-cancel-ends-quarantine.md)
- [A case-insensitive key split an entity over two streams](bugs/import-case-insensitive-key.md)
- [A change behind a waiting marker reached no stream](bugs/import-change-behind-held-marker.md)
- [A change log without a generated column was verified](bugs/import-change-log-generated-column.md)
- [A change log's case-insensitive key split an entity](bugs/import-change-log-key-spellings.md)
- [The mapping check passed steps that then failed](bugs/import-check-differs-from-step.md)
- [A chunk exhausted the importer's heap](bugs/import-chunk-exhausts-heap.md)
- [A completed import voids the marker of another log (necessary)](bugs/import-completed-import-voids-marker.md)
- [Nothing closed the fences that a completed import's source had lost](bugs/import-completed-lost-fences.md)
- [A marker in flight made the buckets live after a rollback](bugs/import-delayed-marker.md)
- [A missing update of a `DOUBLE(M,D)` did not stop the cutover](bugs/import-double-without-checksum.md)
- [A MySQL failover repeated changes in a verified import](bugs/import-failover-repeats-changes.md)
- [A failover undid a successful `import rollback`](bugs/import-failover-undoes-rollback.md)
- [Harmless events were reported as gaps](bugs/import-false-gaps.md)
- [Four ways in which both systems took an entity's writes](bugs/import-fence-lost-unnoticed.md)
- [Without an importer, a fence that a failover had closed stayed closed](bugs/import-fence-stays-closed-without-importer.md)
- [`abort --abandon` removed another cluster's fence](bugs/import-foreign-fence.md)
- [A former primary closed the fences that a promoted cluster had reopened](bugs/import-former-primary-closes-reopened-fences.md)
- [A frozen PostgreSQL standby delayed the reopening of a fence by 21 s](bugs/import-frozen-standby-delays-reopening.md)
- [An import from PostgreSQL omits generated columns](bugs/import-generated-columns.md)
- [A missing update of a small double was verified, and one of a `real` stopped nothing](bugs/import-inexact-float-checksums.md)
- [A GTID whose lines were not consecutive lost its repeated changes](bugs/import-interleaved-gtid-drops-changes.md)
- [One log entry published an entity of any size](bugs/import-large-entity.md)
- [A quarantined first row parked nothing](bugs/import-late-insert.md)
- [Three more ways to cut over at an old marker](bugs/import-late-marker.md)
- [A linked change log hid an aborted import](bugs/import-linked-log-accepts-void-marker.md)
- [A login that sets a role could not take its slot over](bugs/import-login-with-role.md)
- [No command repeated a lost cleanup if every fence was closed](bugs/import-lost-cleanup.md)
- [A cutover went live at a marker that arrived after the last abort](bugs/import-marker-after-last-abort.md)
- [Distinct case-sensitive keys refused a marker](bugs/import-marker-case-sensitive-keys.md)
- [The marker's SQL released the operator's table lock](bugs/import-marker-commits-transaction.md)
- [A cutover was verified although values had moved between an entity's rows](bugs/import-marker-duplicate-row-ids.md)
- [A new import went live at the last marker of an abandoned one](bugs/import-marker-ends-abandoned-log.md)
- [The marker's SQL failed on PostgreSQL 12](bugs/import-marker-fails-on-postgres-12.md)
- [A marker named distinct keys as ambiguous](bugs/import-marker-false-ambiguous-key.md)
- [A marker missed two spellings that reference one row](bugs/import-marker-foreign-key-spellings.md)
- [A change log's marker missed two spellings of a key in a domain](bugs/import-marker-key-domain.md)
- [A marker missed equal keys with trailing spaces, in different collations or behind two foreign keys](bugs/import-marker-key-padding.md)
- [MySQL's marker SQL locked every row](bugs/import-marker-locks-mysql-rows.md)
- [A new import went live at a marker that another marker followed](bugs/import-marker-of-abandoned-import.md)
- [An import went live at the marker of another import's aborted cutover](bugs/import-marker-of-aborted-import.md)
- [A cutover went live at the marker of an aborted one](bugs/import-marker-of-another-cutover.md)
- [The marker's SQL was quadratic in the mapped tables](bugs/import-marker-quadratic-lookup.md)
- [The marker's SQL failed in a read-only PostgreSQL database](bugs/import-marker-read-only-database.md)
- [The marker's SQL failed for table names that the import accepts](bugs/import-marker-table-names.md)
- [A cutover was verified although large doubles were not compared](bugs/import-marker-values-out-of-range.md)
- [MySQL's `DOUBLE(M,D)` gave a false gap](bugs/import-mysql-scaled-double.md)
- [An import stopped after a notice period, or waited silently](bugs/import-never-finishes.md)
- [A NULL that Debezium logged as a default was verified](bugs/import-null-replaced-by-default.md)
- [One row of NULLs disabled a table's checksums](bugs/import-null-row.md)
- [Overlapping transactions stalled a cutover](bugs/import-overlapping-transactions.md)
- [A parked stream of a rolled-back import stopped the sweep](bugs/import-parked-stream-stops-sweep.md)
- [A partial cutover succeeded before its buckets were live](bugs/import-partial-cutover-counts-other-buckets.md)
- [A paused importer blocked `import resync`](bugs/import-paused-reader-blocks-resync.md)
- [A resynchronization retracted every past version of a row](bugs/import-phantom-retraction.md)
- [A promotion ended the checks of an unfinished import](bugs/import-promotion-ends-fence-checks.md)
- [A promotion left buckets writable in neither system](bugs/import-promotion-leaves-fences-closed.md)
- [A quarantine outlived the resynchronization that repaired it](bugs/import-quarantine-after-resync.md)
- [A quarantined stream that did not replay could not be closed](bugs/import-quarantine-without-replay.md)
- [An import could be pinned to a retired version](bugs/import-races-retirement.md)
- [Redelivered lines without a position are stored twice](bugs/import-redelivery-without-position.md)
- [A resynchronization after a renamed enum value reported a false gap](bugs/import-renamed-enum-value.md)
- [An unfinished attempt could reopen another cluster's fence](bugs/import-reopens-foreign-fence.md)
- [`import start` left the fences of a restored dump open](bugs/import-restored-dump-keeps-fences-open.md)
- [One restored line repeated the rows of every stream](bugs/import-restored-line-repeats-other-streams.md)
- [Writes to a restored source were lost, and the import was verified](bugs/import-restored-source.md)
- [An older importer resumed a newer import](bugs/import-resumed-by-older-importer.md)
- [A resynchronization began although it could not finish](bugs/import-resync-accepts-deleted-stream.md)
- [A resynchronization during the cleanup skipped the comparison](bugs/import-resync-during-cleanup.md)
- [No bucket could be rolled back after a promotion](bugs/import-rollback-after-promotion.md)
- [A rollback during a comparison gave a false gap](bugs/import-rollback-gives-false-gap.md)
- [A rolled-back bucket refused signals from a cached state](bugs/import-rollback-keeps-cached-state.md)
- [A change log's rollback raced with its completion, and kept `verified`](bugs/import-rollback-races-completion.md)
- [A write that was routed by NOT_CUT_OVER was applied twice](bugs/import-routed-write-applied-twice.md)
- [The import simulation was not deterministic](bugs/import-simulation-random-ids.md)
- [A cutover went live at the marker of an earlier one](bugs/import-stale-marker.md)
- [A stalled `import start` blocked the legacy tables](bugs/import-stalled-installation-locks-tables.md)
- [A cutover during a standby's outage blocked both systems](bugs/import-standby-outage.md)
- [A cutover starved its own feed](bugs/import-starved-feed.md)
- [A text value stopped the import of a MySQL change log](bugs/import-text-with-overflowing-exponent.md)
- [A cutover was `verified` although columns were not compared](bugs/import-unchecked-columns.md)
- [A cutover was `verified` under an unchecked release](bugs/import-unchecked-release.md)
- [Three harmful sources passed the preconditions](bugs/import-unchecked-sources.md)
- [A cutover went live although its marker could not reveal a missing update](bugs/import-unverifiable-marker.md)
- [An import was verified although a change was quarantined](bugs/import-verified-with-quarantine.md)
- [A rollback voided a later marker, and a resynchronization revived a void one](bugs/import-void-markers.md)
- [An importer that reached a standby stopped, and reopened no fence](bugs/importer-stops-before-promotion.md)
- [The in-flight limit counted finished requests](bugs/in-flight-limit-counts-finished-requests.md)
- [Incomplete rows were reported too early, or not at all](bugs/incomplete-tables-are-misreported.md)
- [An increment continued a history with another deletion](bugs/increment-of-another-deletion.md)
- [An incremental backup merged two histories](bugs/increment-of-another-history.md)
- [An increment continued an empty partition of another history](bugs/increment-of-empty-partition.md)
- [An increment succeeded on a silently corrupt chain](bugs/increment-trusts-corrupt-chain.md)
- [`cluster init` started a second cluster on a wiped seed without replicas](bugs/init-on-seed-without-replicas.md)
- [`cluster init` on a wiped seed started a second cluster](bugs/init-starts-second-cluster.md)
- [`@Internal` on an interface was ignored](bugs/internal-interface-is-ignored.md)
- [An interrupted expiry left its keys out of the archive](bugs/interrupted-expiry-loses-archive-keys.md)
- [An interrupted reset left signals finally refused](bugs/interrupted-reset-refuses-signals.md)
- [An interrupted restore left its own revoked token valid](bugs/interrupted-restore-revived-token.md)
- [An interrupted restore served some partitions](bugs/interrupted-restore-serves-some-partitions.md)
- [The Java client reports a superseded attempt to its caller](bugs/java-client-reports-superseded-attempt.md)
- [`DriverManager` found no driver after the second deploy](bugs/jdbc-driver-missing-after-second-deploy.md)
- [A JDBC projection never applied a backlog of many statements](bugs/jdbc-page-exceeds-message.md)
- [A JDBC projection merged keys with unpaired surrogates](bugs/jdbc-projection-merges-unpaired-surrogates.md)
- [A JDBC projection that missed a deletion blamed a restore](bugs/jdbc-projection-returns-after-notice-period.md)
- [A JDBC reader got a new watermark with an old table](bugs/jdbc-reader-gets-new-watermark-with-old-table.md)
- [A schema that was renamed and put back lost records](bugs/jdbc-renamed-schema-loses-records.md)
- [A JDBC projection does not start again for a user that can read a stale catalog](bugs/jdbc-user-with-stale-catalog.md)
- [A JDBC projection could miss a return to disk snapshots](bugs/jdbc-window-misses-return-to-snapshots.md)
- [A JDBC projection hung in a write, or deadlocked with a healthy database](bugs/jdbc-write-never-times-out.md)
- [A node with a JVM cache exited at every start](bugs/jvm-cache-initializes-native-class.md)
- [An effect ran again although its result should have been kept](bugs/kept-effect-result-is-discarded.md)
- [A kept effect result outlives the fix of its request's `toString`](bugs/kept-result-outlives-request-fix.md)
- [Slow downloads got small batches, listings and searches refused](bugs/large-downloads-refuse-small-requests.md)
- [A new owner lacked a kept effect result above 30 KiB](bugs/large-effect-result-is-not-stored.md)
- [Large reads delayed another application's large signal](bugs/large-reads-fill-the-queue.md)
- [Queries of a recursive view took gigabytes of native memory](bugs/large-stacks-exhaust-memory.md)
- [One large state refused a rollback and every takeover](bugs/large-state-blocks-rollback.md)
- [A large state could not be reset](bugs/large-state-cannot-be-reset.md)
- [One application delays another on few cores](bugs/large-states-pause-other-applications.md)
- [A larger standby could not be promoted during an import](bugs/larger-standby-refused-during-import.md)
- [A paused `import start` left a replication slot](bugs/late-slot-after-completed-import.md)
- [An upload was stored after its stream's deletion](bugs/late-upload-survives-deletion.md)
- [A later converter parked a workflow whose migration had been undone](bugs/later-converter-parks-undone-migration.md)
- [A rollback parked a workflow whose stored state the restored release had already read](bugs/later-steps-hide-restored-reader.md)
- [A leader without a worker kept its partitions](bugs/leader-without-worker-keeps-partitions.md)
- [A change of leader dropped the leases that the former one had granted](bugs/lease-request-follows-new-leader.md)
- [A library's class prevented the return to 0.1.0](bugs/library-data-type-prevented-return.md)
- [Deploys of one branch were refused as stale](bugs/linear-history-refused-as-stale.md)
- [Listings kept a leader from leasing effects](bugs/listings-starve-effect-leases.md)
- [A node's locale changed replicated state](bugs/locale-diverges-metadata.md)
- [The log grew without limit while one group had no quorum](bugs/log-grows-without-quorum.md)
- [An oversized output refused a valid signal](bugs/logic-failure-refuses-delivery.md)
- [The longest stream ID stopped a projection](bugs/longest-stream-id-stops-projection.md)
- [`cluster remove --lost` counted a replaced disk as a voter](bugs/lost-node-beside-replaced-disk.md)
- [`cluster remove --lost` counted a voter without state](bugs/lost-node-beside-voter-without-state.md)
- [`cluster remove --lost` took a moving group's majority](bugs/lost-node-during-move.md)
- [Malformed bytes in a command looked like disk damage](bugs/malformed-values-look-like-corruption.md)
- [One step with many timers stopped every replica](bugs/many-timers-stop-replicas.md)
- [Memory seemed to keep rising under expiry](bugs/memory-under-expiry.md)
- [A fenced primary acknowledged writes to its metadata](bugs/metadata-group-is-not-fenced.md)
- [A migration accepted a kept result that its target could not read](bugs/migration-accepts-unreadable-kept-result.md)
- [A migration that dropped a set of enum constants or a variant passed](bugs/migration-drops-enum-set-or-variant.md)
- [A migration that read a field and discarded it passed](bugs/migration-drops-field-it-reads.md)
- [A migration dropped a field for which no probe was valid](bugs/migration-drops-field-without-probe.md)
- [A migration dropped the refusal of a pending signal](bugs/migration-drops-refusal-of-pending-signal.md)
- [A migration that dropped a date or an enum passed](bugs/migration-drops-typed-field.md)
- [A migration stored a faulty takeover's renamed field](bugs/migration-keeps-renamed-takeover-field.md)
- [A migration stored a faulty takeover's `Optional` or variant](bugs/migration-keeps-takeover-optional.md)
- [A migration stored the wrong state of an unfinalized takeover](bugs/migration-keeps-takeover-state.md)
- [The step after a migration or reset read the whole history](bugs/migration-reads-whole-history.md)
- [A migration that copies only valid values is refused](bugs/migration-refuses-conditional-copy.md)
- [A migration that copied a field through an override was refused](bugs/migration-refuses-field-read-through-override.md)
- [A migration that renamed a set of enum constants was refused](bugs/migration-refuses-renamed-enum-set.md)
- [A migration that gives a validated null field its default is refused](bugs/migration-refuses-validated-default.md)
- [A migration that reset an empty value passed](bugs/migration-resets-empty-value.md)
- [A migration that listed errors reset a null field](bugs/migration-resets-null-with-error-list.md)
- [A migration reset a null field that it only validated](bugs/migration-resets-validated-null.md)
- [A migration ran the code that a finalized hotfix had replaced](bugs/migration-runs-replaced-release.md)
- [A migration under a shadow was not compared](bugs/migration-skips-shadow.md)
- [A migration stored a field that a takeover had renamed and emptied](bugs/migration-stores-emptied-field.md)
- [A running migration continued to a version that a rollback had withdrawn](bugs/migration-to-withdrawn-version.md)
- [`backup create s3:/bucket` wrote to a local directory](bugs/mistyped-url-becomes-directory.md)
- [The transfer model assumed a shadow that had ended](bugs/model-assumed-an-ended-shadow.md)
- [A drain stalled while one link was cut](bugs/move-waits-for-unreachable-learner.md)
- [A moved secure local cluster used the original's keys](bugs/moved-secure-cluster.md)
- [`GET` and `DELETE` refused the body `null`](bugs/null-body-is-refused.md)
- [A null disabled the check of dropped fields](bugs/null-disables-dropped-field-check.md)
- [A coordinator on 0.3.0 ignored `--bind` and `--keep`](bugs/old-coordinator-ignores-options.md)
- [A node of 0.3.0 ignores a reset's `run` and `skip` in gRPC](bugs/old-node-ignores-reset-actions-in-grpc.md)
- [A node of 0.1.0 skipped the checks of migrations and takeovers](bugs/old-node-skips-checks.md)
- [A shipper of 0.4.0 left the metadata group unfenced at level 5](bugs/old-shipper-survives-finalization.md)
- [An older supplier replaced a stream's fixed handler](bugs/older-supplier-replaces-fixed-handler.md)
- [One refusal made a backlog commit one signal per append](bugs/one-append-per-signal.md)
- [A one-core node counted part of its CPU time twice](bugs/one-core-node-counts-cpu-time-twice.md)
- [Exact rows were reported as possibly incomplete](bugs/outage-marks-exact-rows-incomplete.md)
- [Overlapping transactions kept a lost fence open](bugs/overlapping-transactions-keep-lost-fence-open.md)
- [An overloaded leader reported a delay of 0.5 s](bugs/overloaded-leader-reports-no-delay.md)
- [An oversized state did not revert a takeover](bugs/oversized-state-keeps-takeover.md)
- [Consecutive resets of large states stalled a projection](bugs/page-of-replayed-states.md)
- [`rollback --park` suspended the projector of a version that kept running](bugs/park-suspends-code-of-running-version.md)
- [After `rollback --park`, an event of a later projector was skipped](bugs/parked-rollback-skips-event-of-later-projector.md)
- [After `rollback --park`, a projection skipped records](bugs/parked-rollback-skips-events.md)
- [The effect result that parked a stream was discarded](bugs/parking-discards-effect-result.md)
- [Unrelated deploys used up a parked effect's attempts](bugs/parking-uses-up-effect-attempts.md)
- [A reversal left the faulty release current](bugs/partial-reversal.md)
- [A passed ramp supplies a faulty converter](bugs/passed-ramp-revives-faulty-converter.md)
- [A withdrawn version lost its fallback projector once a higher version started](bugs/passed-version-loses-fallback-projector.md)
- [A patch succeeded without the release of a concurrent deploy](bugs/patch-misses-concurrent-deploy.md)
- [`release patch` misses the live JDBC projector during a database outage](bugs/patch-misses-jdbc-projector-during-outage.md)
- [A patch missed the projector of the live rows](bugs/patch-misses-live-projector.md)
- [A patch did not last for live tables whose release was retired](bugs/patch-misses-retired-live-projector.md)
- [A patch of many releases timed out, and committed a minute later](bugs/patch-of-many-releases-times-out.md)
- [`release patch` refused a finding that the original release has too](bugs/patch-refuses-moved-finding.md)
- [After a pause, the Java client failed a valid signal without a retry](bugs/pause-supersedes-new-call.md)
- [A paused ramp ignored a handler's hotfix](bugs/paused-ramp-ignored-hotfix.md)
- [`--ramp 0` moved a version's workflows to an older handler](bugs/paused-ramp-runs-older-handler.md)
- [A peer's restart made a node use its wrong clock](bugs/peer-restart-selects-wrong-clock.md)
- [`Map<Period, V>` failed each step](bugs/period-key-fails-steps.md)
- [An unrelated periodic timer refused a reset, and `--exact` dropped it](bugs/periodic-timer-refuses-reset.md)
- [`permit-stop` gave up after 33 s, whatever its timeout](bugs/permit-stop-ends-before-its-timeout.md)
- [A plus sign in a filter was read as a space](bugs/plus-in-filter.md)
- [A purge by a client of 0.2.0 skipped the preparation](bugs/previous-client-skips-purge-preparation.md)
- [An owner on 0.2.0 replaced kept rows, and no error said so](bugs/previous-owner-replaces-kept-rows.md)
- [A worker of 0.2.0 ran a paused ramp's handler for an older version](bugs/previous-release-ran-limited-handler.md)
- [A JDBC projection trusted its memory after its database went back in time](bugs/projection-database-goes-back-in-time.md)
- [Projection pages were bounded by count, not bytes](bugs/projection-pages-unbounded-in-bytes.md)
- [A projection skipped events that it could not convert](bugs/projection-skips-unconverted-events.md)
- [A change of type mixed two builds, and a move to PostgreSQL went live empty](bugs/projection-type-or-storage-change.md)
- [`projection wait` succeeded for an unapplied record during a change of type](bugs/projection-wait-uses-previous-type.md)
- [A projector got a default in place of a field that a downcaster dropped](bugs/projector-gets-default-of-dropped-field.md)
- [A promoted cluster accepted a token that it did not list](bugs/promotion-accepts-token-of-later-cut.md)
- [A promotion as root left a fence that no node could read](bugs/promotion-by-root.md)
- [A purge hung on a flipped bit or a nearly full disk](bugs/purge-hung.md)
- [A purge hung on a full disk after the removal of a projection](bugs/purge-hung-on-full-disk.md)
- [A purge kept the refusals of feature level 1](bugs/purge-kept-first-level-refusal.md)
- [A purge kept payloads in rollout reports and in a removed projection's rows](bugs/purge-kept-reports-and-removed-rows.md)
- [A purge kept the report of a reversal during a handoff](bugs/purge-kept-reversal-during-handoff.md)
- [A purge kept a deleted row in the status of its abandoned import](bugs/purge-kept-row-in-import-status.md)
- [A purge kept texts of deleted workflows](bugs/purge-kept-texts-of-deleted-workflows.md)
- [A purge missed the runs of a failed copy](bugs/purge-missed-orphan-run.md)
- [A purge missed the stream IDs in a gate's refusal](bugs/purge-misses-unnamed-streams.md)
- [The Python client could not send an exact decimal](bugs/python-client-cannot-send-a-decimal.md)
- [The Python client hid the generated gRPC package](bugs/python-client-hid-the-grpc-package.md)
- [The Python and TypeScript clients hid `NOT_CUT_OVER` for 60 s](bugs/python-client-retries-not-cut-over.md)
- [After `fork()`, the Python client returned another process's response](bugs/python-client-shares-sockets-after-fork.md)
- [The Python client tried each closed idle connection with a backoff](bugs/python-client-tries-closed-idle-connections.md)
- [One deeply nested payload ended every Python consumer of its group](bugs/python-consumer-stops-at-nested-payload.md)
- [A withdrawn projector could not retire beside a running ramp](bugs/ramp-blocks-projector-retirement.md)
- [A ramping JAR's fix of a shared handler did not run for a type that the ramp added](bugs/ramp-ignores-fix-of-shared-handler.md)
- [A handler's fix that was deployed during a ramp never ran](bugs/ramp-ignores-handler-fix.md)
- [A handler's fix never ran for a stream type that a ramp had added](bugs/ramp-ignores-handler-fix-of-added-type.md)
- [A ramp finally refused the starts of children](bugs/ramp-refuses-start-of-child.md)
- [A ramp replaced a converter for the streams outside it](bugs/ramp-replaces-omitted-converter.md)
- [A ramping JAR took over its version beside a node of 0.1.0](bugs/ramp-takeover-skipped-node-check.md)
- [A ramp undid a fix of refusal code without `--takeover`](bugs/ramp-undoes-refusal-fix.md)
- [A read-only backup could be neither verified nor restored](bugs/read-only-backup.md)
- [Reads misreported a concurrent deletion](bugs/reads-misreported-concurrent-deletion.md)
- [An outage of the archive gave a build half of a history, or no lag](bugs/rebuild-applies-half-of-an-archived-history.md)
- [A projection rebuild failed while a leadership moved](bugs/rebuild-failed-during-leadership-transfer.md)
- [A rollback made the withdrawn projector's rows live](bugs/rebuild-keeps-rows-of-withdrawn-release.md)
- [A rebuild after deletions changed totals silently](bugs/rebuild-omits-deleted-streams.md)
- [A finished rebuild is repeated after a change of the secret's URL](bugs/rebuild-repeats-after-change-of-url.md)
- [A finished or withdrawn rebuild was repeated](bugs/rebuild-repeats-for-other-tables.md)
- [A keyed rebuild stalled while clients appended](bugs/rebuild-stalls-under-appends.md)
- [The ramp of a rebuilt JAR undid a converter's hotfix](bugs/rebuilt-ramp-lacks-baseline.md)
- [A stale branch dropped a fix that 0.4.0 had deployed after a return, or in a library's callback](bugs/recall-misses-fixes-of-previous-build.md)
- [Records got the time of the wrong node, or of before a suspend](bugs/record-time-of-receiver-or-suspended-node.md)
- [A redelivered record had `attempt` 1](bugs/redelivered-record-has-attempt-one.md)
- [In a cluster with nodes of 0.3.0, a refused signal was in no list](bugs/refusal-is-unlisted-during-upgrade.md)
- [A refused build blocked deletions and purges](bugs/refused-build-blocks-erasure.md)
- [A deletion that was finally refused deleted the workflow later](bugs/refused-deletion-executes-later.md)
- [The retry of a refused deletion took a stream from its writer](bugs/refused-deletion-fences-writer.md)
- [A deploy that full disks refused stopped every transfer of leadership](bugs/refused-deploy-stopped-transfers.md)
- [A refused expiry erased a quarantined change](bugs/refused-expiry-erased-quarantine.md)
- [A partly refused import rollback did not wait for the standbys](bugs/refused-import-rollback-skips-standby.md)
- [A refused rebuild never ended, and a cancelled one reported success](bugs/refused-rebuild-never-ends.md)
- [A refused nested start left an orphan](bugs/refused-start-left-orphan.md)
- [A rejected signal was applied later, until `finalize-upgrade`](bugs/rejected-signal-applied-at-level-three.md)
- [A delayed attempt was stored after its retry had been rejected](bugs/rejected-signal-is-stored-later.md)
- [A relay waited for the S3 retries](bugs/relay-waits-for-s3-retries.md)
- [The remote effects of one step had no order](bugs/remote-effects-of-one-step-had-no-order.md)
- [A remount of the location broke every later cut](bugs/remount-breaks-cuts.md)
- [`cluster remove` of a dead node waited for a JAR that no node had](bugs/removal-waited-for-lost-jar.md)
- [The removal of a field with its loop was refused as a stale branch](bugs/removed-initializer-loop-refused.md)
- [`release patch` failed after 0.2.0 had removed a projection](bugs/removed-projection-fails-patch.md)
- [After an upgrade, the JAR that was already ramping was refused](bugs/renewed-manifest-refused-ramping-release.md)
- [A reopened workflow never got the refusal of its signal](bugs/reopened-workflow-loses-refusal.md)
- [A workflow that was reopened after two takeovers misread its stored state](bugs/reopened-workflow-misreads-stored-state.md)
- [A repair discarded the result of a finished effect without notice](bugs/repair-discards-kept-result.md)
- [The migration of a diverged workflow read the withdrawn release's state](bugs/repair-migration-reads-withdrawn-state.md)
- [A repair under a used request ID reported success](bugs/repair-request-id-reuse.md)
- [A repeated bulk reset did too much, or too little](bugs/repeated-bulk-reset.md)
- [A repeated ramp dropped a converter's hotfix](bugs/repeated-ramp-drops-converter-hotfix.md)
- [A repeated ramp lost its own converter's fix](bugs/repeated-ramp-loses-own-converter-fix.md)
- [A repeated `cluster remove ADDRESS` failed](bugs/repeated-remove-by-address.md)
- [`--replace-tables` dropped the only rows of deleted streams](bugs/replace-tables-drops-deleted-streams.md)
- [One machine's wrong clock outvoted two correct ones](bugs/replaced-node-outvotes-clocks.md)
- [A replaced projector kept running](bugs/replaced-projector-keeps-running.md)
- [A second ramp dropped the first ramp's fix of a converter](bugs/replaced-ramp-loses-converter-fix.md)
- [A timer that its own step replaced fired](bugs/replaced-timer-fires.md)
- [Replacing the nodes lost the JARs that only a rollback needs](bugs/replacement-loses-rollback-release.md)
- [The replay after a failover was quadratic in the state](bugs/replay-copies-large-state.md)
- [`projection wait` accepted the watermark of other tables during an outage](bugs/reported-watermark-of-other-tables.md)
- [Valid requests exhausted the store's heap](bugs/requests-exhaust-store-heap.md)
- [A resent signal's effect gets another idempotency key after a restore](bugs/resent-signal-changes-idempotency-key.md)
- [A reset that deferred a fired timer changed the later steps](bugs/reset-defers-fired-timers.md)
- [A reset dropped a close policy, a child's start or a child's outcome](bugs/reset-dropped-tasks-of-children.md)
- [A reset dropped a timer that a discarded step had replaced](bugs/reset-drops-replaced-timer.md)
- [A reset paid one invoice twice and another never](bugs/reset-pairs-different-effects.md)
- [A stream's signals wait while a reset reads its history](bugs/reset-reads-whole-history.md)
- [A reset refused its pending deliveries one at a time](bugs/reset-refused-deliveries-one-at-a-time.md)
- [A reset was refused for an effect of the undone signal's timer](bugs/reset-refused-for-discarded-outcome.md)
- [A reset reversed two signals to one receiver](bugs/reset-reorders-signals.md)
- [A reset applied timers with equal due times out of start order](bugs/reset-reorders-tied-timers.md)
- [A reset fired timers out of due order](bugs/reset-reorders-timers.md)
- [A reset fired a restarted timer again, and paid twice](bugs/reset-repeats-fired-timer.md)
- [A reset repeated an effect that moved to another step](bugs/reset-repeats-moved-effect.md)
- [A reset fires a timer whose replacement had another event](bugs/reset-repeats-timer-with-changed-event.md)
- [The summary of a reset was incomplete](bugs/reset-summary-is-incomplete.md)
- [After a restart, `projection wait` confirmed a record that the tables lacked](bugs/restart-forgets-refused-schema.md)
- [A restore dropped its target's consumer group](bugs/restore-drops-consumer-group.md)
- [A cutover hung after a restore, and a divided bucket blocked deletions](bugs/restore-from-cutover.md)
- [A JDBC projection refused its own tables after an upgrade](bugs/restore-id-at-first-level.md)
- [A restore into more partitions lost `ImportCompleted`](bugs/restore-loses-import-completion.md)
- [A restore lost effect attempts and level 1 refusals](bugs/restore-loses-worker-state.md)
- [`token list` omitted working tokens after a restore](bugs/restore-omits-valid-tokens.md)
- [A restored cluster kept contacting the source of an import](bugs/restore-probes-import-source.md)
- [After a restore, the newest rollout outcomes could be deleted](bugs/restore-reorders-rollout-outcomes.md)
- [A restore reported success on a cluster in use](bugs/restore-reported-success-on-used-cluster.md)
- [A restore revived revoked tokens](bugs/restore-revives-tokens.md)
- [A restore revoked tokens of another key](bugs/restore-revoked-tokens-of-another-key.md)
- [A restore of an earlier backup left no valid admin token](bugs/restore-revokes-every-admin.md)
- [A restore revoked its own token](bugs/restore-revokes-own-token.md)
- [A restored cluster's deletion left the original's archived copy](bugs/restored-cluster-misses-later-archive.md)
- [A refusal stays after the live rows' code returns](bugs/restored-code-keeps-refused-build.md)
- [A purge kept a deleted row in the status of a restored import](bugs/restored-import-kept-deleted-row.md)
- [A restored rollout waited a minute for its driver](bugs/restored-rollout-waits-for-its-driver.md)
- [The rows of a restored version ignored every later fix](bugs/restored-version-ignores-projector-fix.md)
- [A result hid a failing view, and a parking hid a completion](bugs/result-hid-failure-or-completion.md)
- [A retirement removed the only fallback projector](bugs/retirement-drops-fallback-projector.md)
- [A retirement dropped a handler's hotfix](bugs/retirement-drops-handler-hotfix.md)
- [`release retire` reported other code for an identical upcaster](bugs/retirement-refuses-identical-converter.md)
- [A retirement is refused for an identical projector](bugs/retirement-refuses-identical-projector.md)
- [A retirement revives a faulty library](bugs/retirement-revives-faulty-library.md)
- [`release retire` replaced a fixed fallback projector with its faulty predecessor](bugs/retirement-revives-faulty-projector.md)
- [A retirement revived the faulty projector of a whole projection](bugs/retirement-revives-faulty-whole-projector.md)
- [`retry-task` on a deleted workflow got `NOT_FOUND`](bugs/retry-task-ignores-deletion.md)
- [A JDBC projection that returned lacked the streams deleted meanwhile](bugs/returning-tables-omit-deleted-streams.md)
- [A new class with the name of a renamed one was refused as a stale branch](bugs/reused-class-name-is-refused-as-stale.md)
- [A fix under a withdrawn version number kept the faulty rows](bugs/reused-projection-version-keeps-withdrawn-rows.md)
- [A reversal dropped the handler of a patched ramp](bugs/reversal-drops-handler-of-patched-ramp.md)
- [A reversal gave every new stream to a release that had a ramp](bugs/reversal-ends-ramp.md)
- [A reverted takeover stayed current after a retirement and a rollback](bugs/reversal-needs-retired-release.md)
- [A reversal replaced the handler of a later ramp](bugs/reversal-replaces-handler-of-later-ramp.md)
- [A reversal put a withdrawn release back in service](bugs/reversal-resumes-withdrawn-release.md)
- [A reversal started streams on a version that was rolled back](bugs/reversal-starts-rolled-back-version.md)
- [A reverted takeover's handler kept running](bugs/reverted-handler-keeps-running.md)
- [A node that had missed a revocation accepted the token for `remove --lost`](bugs/revoked-token-declares-node-lost.md)
- [A revoked token finished its waits, and made backup requests](bugs/revoked-token-finished-waits-and-backups.md)
- [A node without revocations served revoked tokens](bugs/revoked-token-without-revocations.md)
- [A rollback to keyed rows returned partial totals](bugs/rollback-across-storage-change.md)
- [A rollback did not restore the result of a diverged workflow](bugs/rollback-compares-with-later-release.md)
- [Aborting a retirement undid a deploy](bugs/rollback-during-retirement.md)
- [A rollback hid that JDBC tables were incomplete](bugs/rollback-hides-incomplete-tables.md)
- [A rollback in an outage hides incomplete tables](bugs/rollback-in-outage-hides-incomplete-tables.md)
- [A rollback keeps a faulty projector's rebuilt rows in some partitions](bugs/rollback-keeps-switched-partitions.md)
- [A rollback kept the takeover of a parked version](bugs/rollback-keeps-takeover-of-parked-version.md)
- [A rollback kept the takeover of a reused version number](bugs/rollback-keeps-takeover-of-reused-version.md)
- [`rollback --to` kept the withdrawn release as a shadow](bugs/rollback-keeps-withdrawn-shadow.md)
- [`rollback --to` kept the faulty takeover that it withdrew](bugs/rollback-kept-withdrawn-takeover.md)
- [A rollback named a retired release as a supplier](bugs/rollback-names-retired-supplier.md)
- [The rollback of a hotfix reopened a withdrawn version](bugs/rollback-of-fix-reopens-withdrawn-version.md)
- [A harmless rollback parked a workflow that was reset under load](bugs/rollback-parks-after-concurrent-reset.md)
- [After a rollback, old code continued from a state that new code had stored](bugs/rollback-reads-state-of-withdrawn-release.md)
- [A step waited 8 s after a plain rollback](bugs/rollback-replays-unbounded-tail.md)
- [After a rollback, background replay called the correct release nondeterministic](bugs/rollback-reports-release-as-nondeterministic.md)
- [`rollback --to` restored a release of a retired version](bugs/rollback-restores-release-of-retired-version.md)
- [`rollback --to` resumed a release that `--park` had withdrawn](bugs/rollback-resumes-parked-release.md)
- [`rollback --to` gives a fixed version back to its faulty release](bugs/rollback-returns-version-to-withdrawn-release.md)
- [A rollback revived a shadow that 0.3.0 had finalized](bugs/rollback-revives-finalized-shadow.md)
- [A plain rollback brought back a reverted patch](bugs/rollback-revives-reverted-patch.md)
- [A rollback to a release that was never finalized changed the results of closed workflows](bugs/rollback-to-unverified-release.md)
- [A rollback unbound a converter that a running version needed](bugs/rollback-unbinds-converter-of-running-version.md)
- [With one link cut, a rollback stayed half applied](bugs/rollback-waits-for-cut-link.md)
- [A rolled-back upcaster still changed what a projection counted](bugs/rolled-back-upcaster-changes-projection.md)
- [A rollout stored a report of a deleted stream after a purge](bugs/rollout-outlasts-purge.md)
- [Paging through rows repeated a page](bugs/row-paging-misreads-after-key.md)
- [A deletion left versions in an S3 archive](bugs/s3-deletion-stops-at-delete-markers.md)
- [The scan accepted every `==` in `equals` and between a comparator's parameters](bugs/scan-accepts-identity-comparisons.md)
- [The scan accepted a stored text if it was logged, and `==` on records with an enum](bugs/scan-accepts-logged-text.md)
- [The scan accepted a `return` in `finally`](bugs/scan-accepts-return-in-finally.md)
- [The scan missed two documented cases](bugs/scan-misses-accessors-and-reductions.md)
- [The scan missed identities behind `toList` and sealed types](bugs/scan-misses-collected-and-sealed-values.md)
- [The scan missed the default `toString` of elements and components](bugs/scan-misses-printed-elements.md)
- [The scan missed `==` between parts of a state](bugs/scan-misses-reference-comparisons.md)
- [The scan missed a static list behind a field, and three uses of hash order](bugs/scan-misses-stored-static-objects.md)
- [The scan omitted the classes of refused signals](bugs/scan-omits-refused-signals.md)
- [The scan refused an `EnumMap` in a state that completes](bugs/scan-refuses-enum-map-of-completing-workflow.md)
- [The scan refuses a deterministic `equals`](bugs/scan-refuses-equals-shortcut.md)
- [New rules of the scan refused deterministic code](bugs/scan-refuses-ordinary-code.md)
- [A pause or a replacement dropped the times that were due](bugs/schedule-edit-drops-due-times.md)
- [A schedule repeated a start that restarts the worker](bugs/schedule-repeats-stuck-call.md)
- [Schedules stalled, looped, starved each other, or left runs open](bugs/schedules-stalled-or-left-runs-open.md)
- [A corrupt JAR that nothing used failed every scrub](bugs/scrub-fails-on-unused-release.md)
- [A scrub printed "0 repaired" after a rebuild](bugs/scrub-omitted-a-repair.md)
- [A scrub missed damage under cached blocks](bugs/scrub-reads-page-cache.md)
- [A scrub exited with 0 without having read everything](bugs/scrub-skips-child-and-cluster-id.md)
- [A search compared `+09` as text, and took a long value for none](bugs/search-compares-short-offsets-as-text.md)
- [A search was ordered by its wider condition](bugs/search-is-ordered-by-wider-field.md)
- [One search counted a workflow twice or never](bugs/search-joins-several-snapshots.md)
- [A search omitted workflows that could not be indexed](bugs/search-omitted-failed-rows.md)
- [A second cancellation request used up a refund's attempts](bugs/second-cancellation-exhausts-compensation.md)
- [A second database user could not run a projection](bugs/second-database-user.md)
- [A second patch skipped the releases that the first had patched](bugs/second-patch-skips-releases.md)
- [A second ramp made a projection skip emitted events](bugs/second-ramp-skips-emitted-events.md)
- [A second standby overwrote a fence that it had read](bugs/second-standby-overwrites-fence.md)
- [A second takeover changed the results of closed workflows](bugs/second-takeover-changes-closed-result.md)
- [A shadow continued from a migrated state that it had never compared](bugs/shadow-reads-uncompared-migration.md)
- [The shipper never reported refused deletions](bugs/shipper-hides-refused-deletions.md)
- [A shipper obeyed the fence of another cluster](bugs/shipper-obeys-foreign-fence.md)
- [A running shipper replaced the standby's data with an older history](bugs/shipper-replaces-later-history.md)
- [The request ID of a signal's cancellation was applied again](bugs/signal-cancellation-ignores-request-id.md)
- [Concurrent simulations deadlocked in class loading](bugs/simulations-deadlock-in-class-loading.md)
- [A single node was reported as under-replicated](bugs/single-node-lacks-replicas.md)
- [Skipped effects used up a handler's rate limit](bugs/skipped-effects-use-rate-limit.md)
- [Groups whose disks were all slow elected no leader](bugs/slow-disks-prevent-elections.md)
- [A hung database hid the watermarks, and slow statements never committed](bugs/slow-projection-database.md)
- [A slow shadow delayed the first step after a failover](bugs/slow-shadow-delays-first-step.md)
- [The Java client took a slow transfer for silence](bugs/slow-transfer-counts-as-silence.md)
- [A looping view stopped the indexes of every application](bugs/slow-view-stops-other-indexes.md)
- [A split during a refused change of version discarded the live rows](bugs/split-during-refused-version-change.md)
- [A split before an outage of the location ended the shipping for good](bugs/split-evicts-marker-of-shipper.md)
- [A split lowered a JDBC projection's watermark to 0](bugs/split-lowers-jdbc-watermark.md)
- [A split dropped a deleted stream from the live version](bugs/split-omits-deleted-stream-from-live-version.md)
- [A split makes row reads fail if the live version has stopped at a record](bugs/split-with-stopped-live-version.md)
- [A stale branch dropped a fix that 0.4.0 had deployed](bugs/stale-branch-drops-fix-of-previous-build.md)
- [A stale branch dropped a fix whose member had another name, or a revert from before the upgrade](bugs/stale-branch-drops-fix-of-unmatched-member.md)
- [A stale branch dropped a fix that changed no existing method](bugs/stale-branch-drops-fix-outside-methods.md)
- [A stale branch dropped a fix that had renamed its method, or added a field](bugs/stale-branch-drops-fix-without-common-member.md)
- [A stale branch dropped a revert that an earlier release had deployed as a hotfix](bugs/stale-branch-drops-hotfix-revert-of-previous-build.md)
- [A stale branch reverted a patched library without a flag](bugs/stale-branch-reverts-patched-library.md)
- [A stale branch with another change dropped a fix](bugs/stale-branch-with-another-change.md)
- [A stale catalog made a JDBC projection apply records twice](bugs/stale-catalog-applies-records-twice.md)
- [A stale method dropped a fix after a rollback, a hotfix or a new projection version](bugs/stale-method-after-rollback-or-hotfix.md)
- [Connected nodes with old maps never asked their seeds](bugs/stale-nodes-never-asked-seeds.md)
- [A prepared statement outlived its build, and rounded values](bugs/stale-prepared-statement-rounds-values.md)
- [A client waited for a connection attempt from an outage](bugs/stale-probe-connection.md)
- [A stalled JDBC session was not ended under `SET role` or after a rotation](bugs/stalled-jdbc-session-of-another-role.md)
- [A leader that stalled in a split kept its leadership](bugs/stalled-split-keeps-leadership.md)
- [A stalled upload stopped all expiry in a partition](bugs/stalled-upload-stopped-expiry.md)
- [A standby accepted tokens that the primary had revoked](bugs/standby-accepts-revoked-token.md)
- [A standby accepted a token that its restored primary refuses](bugs/standby-accepts-unlisted-token.md)
- [Finalizing the primary made its standby unpromotable without a sign](bugs/standby-below-level-of-primary.md)
- [A standby was promoted with a corrupt store](bugs/standby-store-is-not-scrubbed.md)
- [Requests got another client's mismatch](bugs/start-mismatch-fails-other-requests.md)
- [The starter packed other libraries than its POM listed](bugs/starter-packs-wrong-libraries.md)
- [A call that lacked CPU time stopped a schedule](bugs/starved-call-stopped-schedule.md)
- [An accepted state could not be queried](bugs/state-exceeds-response.md)
- [The status advised declaring the healthy target of a move lost](bugs/status-blames-target-of-move.md)
- [A backlog of steps starved a worker's other virtual threads](bugs/step-backlog-starved-virtual-threads.md)
- [Stop permits did not always keep a majority](bugs/stop-permits-lost-a-majority.md)
- [A stopped node's wrong clock formed a majority with the next wrong one](bugs/stopped-node-keeps-wrong-clock-vote.md)
- [A stored set ignored `equals`](bugs/stored-set-ignores-equals.md)
- [Later rollouts changed the check of a withdrawn release's states](bugs/stored-state-check-depends-on-later-rollouts.md)
- [Eight stuck upcaster calls stopped all upcast reads of a worker](bugs/stuck-converters-keep-page-permits.md)
- [Stuck converters took a thread for each partition](bugs/stuck-converters-take-all-threads.md)
- [Stuck logic restarted all workers at once](bugs/stuck-logic-restarts-all-workers.md)
- [Stuck projectors stopped every application](bugs/stuck-projectors-take-all-threads.md)
- [Reads of one stuck record blocked the upcast reads of other applications](bugs/stuck-record-blocks-other-applications.md)
- [Reads of one stuck record stopped the upcast reads of its stream type](bugs/stuck-record-takes-all-converter-threads.md)
- [Subscribers that connected at once exhausted the store's heap](bugs/subscriber-burst-exhausts-heap.md)
- [Subscribers got neither a record nor an error](bugs/subscriber-stays-on-unavailable-node.md)
- [A new leader replayed from an outdated state instead of the snapshot](bugs/successor-replays-from-outdated-state.md)
- [A supplied upcaster refuses batches](bugs/supplied-upcaster-refuses-batches.md)
- [A supplier runs its whole chain of upcasters, including one that the current release has fixed](bugs/supplier-runs-own-converter-chain.md)
- [A map key with an unpaired surrogate made a state read as null](bugs/surrogate-map-key.md)
- [Takeovers mishandled failing views and states without a round trip](bugs/takeover-and-failing-views.md)
- [A takeover could not fix a rejected timer or an oversized event](bugs/takeover-cannot-fix-parked-workflow.md)
- [A takeover never ended if a follower that led no partition got a reset or migrated stream](bugs/takeover-hangs-on-follower-without-leadership.md)
- [A takeover that added an optional field misread a reset's state](bugs/takeover-misreads-added-field-of-reset.md)
- [A takeover misread a field that a migration had stored](bugs/takeover-misreads-hidden-field-of-migration.md)
- [A takeover misread a field that a reset had stored](bugs/takeover-misreads-hidden-field-of-reset.md)
- [A takeover was quadratic in a stream's resets](bugs/takeover-of-many-resets-is-quadratic.md)
- [A takeover got the result of a dry run](bugs/takeover-reuses-dry-run.md)
- [A termination waited behind a failing signal, and could not stop a growing chain](bugs/termination-did-not-stop-children.md)
- [A termination overtook a signal that the child could apply](bugs/termination-overtook-repairable-signal.md)
- [The test kit lost tasks and accepted lossy migrations](bugs/test-kit-differs-from-cluster.md)
- [The test kit allowed what a cluster refuses](bugs/test-kit-differs-from-the-cluster.md)
- [The test kit discarded the outcome that parked a stream](bugs/test-kit-discards-outcomes.md)
- [The test kit's reset omitted a finished effect](bugs/test-kit-reset-omits-kept-result.md)
- [A tie of two clocks stored wrong times](bugs/tied-clock-stores-wrong-time.md)
- [A timeout blamed a node that had answered](bugs/timeout-blamed-a-reachable-node.md)
- [A witness that stepped down voided a restart token](bugs/timeout-now-voids-restart-token.md)
- [A timer fired before its due instant](bugs/timer-fires-before-its-due-instant.md)
- [A token could append a delivery ID or snapshots to a plain stream](bugs/token-appends-worker-fields.md)
- [A trailing slash turned a lookup into a listing](bugs/trailing-slash-changes-the-route.md)
- [The shape of a tree decided differently live and on replay](bugs/tree-shape-decides-replay.md)
- [64 unavailable partitions stopped a subscription to the others](bugs/unavailable-partitions-stop-subscription.md)
- [A projector that blocks cancellations deployed without a warning](bugs/undeclared-projector-deployed-silently.md)
- [A deleted sender's ID stayed in a refusal that nothing could delete](bugs/undeletable-refusals.md)
- [A host name with an underscore hung the client](bugs/underscore-host-hangs-client.md)
- [An undo upcast a signal that had been downcast](bugs/undo-migration-upcasts-downcast-signal.md)
- [Undoing a reset dropped effects and signals](bugs/undone-reset-drops-tasks.md)
- [A handler's hotfix from before feature level 3 never reached a ramp](bugs/unfinalized-hotfix-misses-ramp.md)
- [An archive or a reset stored the state of a takeover that was not finalized](bugs/unfinalized-takeover-changes-stored-result.md)
- [An unlogged table lost its rows without an error](bugs/unlogged-table-lost-rows.md)
- [`unpark` did not run a step that had timed out](bugs/unpark-keeps-cached-timeout.md)
- [One unreadable sector kept a node from starting](bugs/unreadable-sector-stops-node.md)
- [An unrelated dropped field stopped a projection](bugs/unrelated-dropped-field-stops-projection.md)
- [An unrelated hotfix undid a ramp's fix of a handler](bugs/unrelated-hotfix-undid-ramped-handler.md)
- [An unrelated abandoned import voided a later import's first marker](bugs/unrelated-import-voids-marker.md)
- [A retry skipped the sync of a new group's directory](bugs/unsynced-group-directory.md)
- [The upgrade from 0.3.0 forgot all but eight deploys](bugs/upgrade-forgets-replaced-handlers.md)
- [After an upgrade, a plan misreported the code of projectors](bugs/upgrade-keeps-stale-fingerprints.md)
- [An upgrade refused signals between workflows](bugs/upgrade-refuses-internal-deliveries.md)
- [An upgraded node could not load a release that 0.3.0 ran](bugs/upgraded-node-cannot-load-release.md)
- [An archived copy outlived its deletion](bugs/upload-outlived-deletion.md)
- [`VACUUM FULL` after a harmless change of a column gives a false gap](bugs/vacuum-full-after-column-change-gives-false-gap.md)
- [A version without a handler of its own got that of another stream type](bugs/version-without-handler-gets-other-type.md)
- [`cluster remove --lost` and `permit-stop` counted voters without evidence](bugs/voters-counted-without-evidence.md)
- [`projection wait` confirmed a record that a refused schema lacked](bugs/wait-confirms-record-of-refused-schema.md)
- [`projection wait` trusted a checkpoint that it had read before a failover](bugs/wait-trusts-a-hung-database.md)
- [Waiting searches got other applications' requests refused](bugs/waiting-listings-hold-reservations.md)
- [Waiting remote effects lost their order, a cancellation request or a retry](bugs/waiting-remote-effects-lost-order-or-request.md)
- [Waiting subscribers exhausted the store's heap](bugs/waiting-subscribers-exhaust-heap.md)
- [The audit and the fault benchmark wait for over 2 s](bugs/waits-after-faults-on-saturated-cores.md)
- [Slowed takeovers, cutovers and cold nodes wait for over 2 s](bugs/waits-in-takeovers-cutovers-and-cold-nodes.md)
- [Waits stopped an idle node](bugs/waits-stop-idle-node.md)
- [Text files from Windows failed without a cause](bugs/windows-text-files.md)
- [A withdrawn converter precedes its paused fix](bugs/withdrawn-converter-precedes-paused-fix.md)
- [A faulty upcaster ran again after it was rolled back or fixed](bugs/withdrawn-converter-supplies-again.md)
- [An attempt made a withdrawn refusal final](bugs/withdrawn-refusal-became-final.md)
- [Reads merged withdrawn rows with those of the fix](bugs/withdrawn-rows-mixed-with-fix.md)
- [The workflow simulation rarely failed a finalization](bugs/workflow-simulation-rarely-failed-a-finalization.md)
