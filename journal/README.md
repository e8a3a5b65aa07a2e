# Journal

Each entry records a decision, its options and its failed attempts. Its figures are those of its time;
[Performance](../docs/performance.md) has the current ones. Where entries disagree, the one named in the status holds.

## Replication and storage

| Entry | Status |
|---|---|
| [Our own Raft core](raft-core.md) | Holds |
| [The restart rule](restart-rule.md) | Holds |
| [Review of two exceptions around empty replicas](restart-rule-review.md) | Review record |
| [Promotion through a joint configuration](joint-configurations.md) | Holds |
| [Epochs in batched log entries](epochs.md) | Holds |
| [The shared write-ahead log](write-ahead-log.md) | Holds |
| [The first history store](history-store.md) | Replaced by [run-store](run-store.md) |
| [The run store](run-store.md) | Holds |
| [Reclaiming and erasing deleted streams](reclamation.md) | Holds |
| [The append path](append-path.md) | Amended by [store-stalls](store-stalls.md) |
| [The store's stalls](store-stalls.md) | Holds |
| [Scrubbing, replica comparison, and full and slow disks](disk-faults.md) | Holds |
| [Backup and restore](backup.md) | Holds |

## Cluster

| Entry | Status |
|---|---|
| [Membership and placement](cluster-membership.md) | Amended by [control-plane](control-plane.md) and [placement](placement.md) |
| [A control plane with a flat cost per node](control-plane.md) | Holds |
| [The placement controller](placement.md) | Holds for replicas. [leadership-policy](leadership-policy.md) moves leaders |
| [Splitting a partition](splits.md) | Holds |
| [Requests to every partition](fan-out.md) | Holds |
| [One leadership policy](leadership-policy.md) | Amended by [leadership-standby](leadership-standby.md) |
| [A standby before each planned move](leadership-standby.md) | Holds |
| [Warming a node before it leads](warm-up.md) | Holds. [leadership-standby](leadership-standby.md) extends its time limit |
| [Compiling before the backlog arrives](precompilation.md) | Holds |
| [Cold starts on a saturated machine](cold-starts.md) | Partly replaced by [warm-up](warm-up.md) and [precompilation](precompilation.md) |
| [Failover under load](failover.md) | The elections hold. [warm-up](warm-up.md) and [leadership-policy](leadership-policy.md) replace the warming and the returns |
| [The backlog of a failover](failover-backlog.md) | [step-path](step-path.md) replaces its recovery queue and limiter |
| [Client routing and failover](client-routing.md) | Probing holds. [step-path](step-path.md) changes resending and overload |
| [One port for gRPC, HTTP and peers](single-port.md) | Holds |
| [Security](security.md) | Holds |
| [Console and metrics](monitoring.md) | Holds |
| [Upgrading Pinlog itself](upgrades.md) | Holds |
| [One-core machines: the linger, the moves, and what broke at each size](fleet.md) | Holds |

## Workflows

| Entry | Status |
|---|---|
| [The store drives the step](step-path.md) | Holds |
| [Signals are routed through the store process](worker-link.md) | Signals still pass through the store. [step-path](step-path.md) replaces the link |
| [The worker runtime](worker-runtime.md) | Partly replaced by [step-path](step-path.md) and [isolation](isolation.md) |
| [The speed of a step](step-speed.md) | Partly replaced by [step-path](step-path.md) |
| [Workflow state: rollback, snapshots and JSON](workflow-state.md) | Holds |
| [Replay speed of the engine](replay-speed.md) | Holds |
| [The determinism scan](determinism-scan.md) | Amended by [runtime-dependence](runtime-dependence.md) |
| [Logic that depends on the JVM, and restores that collide](runtime-dependence.md) | Holds |
| [Deciding a workflow signal in the receiver's log](delivery.md) | Holds |
| [Isolation of applications](isolation.md) | Holds |
| [Resetting workflows](reset.md) | Holds |
| [Deleting streams: commands, policies and archives](retention.md) | Holds |
| [Where projection rows live](projections.md) | Amended by [projection-consistency](projection-consistency.md) |
| [Keeping consumers consistent with the logic](projection-consistency.md) | Holds |

## Deploys

| Entry | Status |
|---|---|
| [Why the store keeps the code](stored-releases.md) | Holds |
| [Loading releases](release-loading.md) | Holds |
| [Retiring, collecting and upgrading](release-lifecycle.md) | Holds |
| [Coordinating a takeover](takeover.md) | Amended by [standby](standby.md) and [rollback](rollback.md) |
| [Standby execution for takeovers](standby.md) | Holds |
| [Rollbacks that stay, and checks of the state](rollback.md) | Holds |
| [Schema registry and suppliers](schema-registry.md) | Holds |

## Import

| Entry | Status |
|---|---|
| [The import algorithm](import-algorithm.md) | Amended by [import-postgres](import-postgres.md) and [import-verification](import-verification.md) |
| [Trusting a PostgreSQL source](import-postgres.md) | Holds |
| [Reading a change log](change-log.md) | Holds |
| [Verification before a cutover](import-verification.md) | Holds |
| [The speed of an import](import-speed.md) | Amended by [import-scale](import-scale.md) |
| [An import on 1,024 partitions](import-scale.md) | Holds |

## Tests and measurements

| Entry | Status |
|---|---|
| [The promise audit](promise-audit.md) | Holds |
| [Review of the changed fault tests](test-review.md) | Review record |
| [What the fixes of 0.3.0 cost](fix-costs.md) | Measurements |
| [Simulating the worker](workflow-simulation.md) | Holds |
| [A model of what applications see](transfer-model.md) | Holds |
| [Fault runs with fresh seeds](fault-runs.md) | Past measurements |
| [Failures of other systems, and the tests of their kinds](peer-failures.md) | Holds |
| [Modules, packages and the suite's duration](structure.md) | Holds |
| [Fuzzing the decoders](fuzzing.md) | Holds |
| [Baseline](baseline.md) | Past measurements |
| [Measuring throughput beside PostgreSQL](throughput-benchmarks.md) | Holds |
| [Appends and steps beside PostgreSQL and the baseline](throughput-results.md) | Past measurements |
| [The speed of each interface](interface-speed.md) | Past measurements |

## Bugs

- [`fail-delivery` reported an applied signal as refused](bugs/applied-signal-reported-as-refused.md)
- [`retention set` recreated the marker of an unmounted archive](bugs/archive-marker-recreated.md)
- [A workflow was deleted although its archive could not replay it](bugs/archive-that-does-not-replay.md)
- [A backup by the command of 0.1.0 lost workflows and tombstones](bugs/backup-by-old-command.md)
- [A failed backup truncated the JAR of an earlier one](bugs/backup-truncates-earlier-jar.md)
- [A slow backup had neither a stream nor its tombstone](bugs/backup-without-stream-and-tombstone.md)
- [`cancel-task` refused its own retry, and an unserved version](bugs/cancel-task-false-refusals.md)
- [A burst of stream type declarations made replicas diverge](bugs/catalog-overflow-diverges-replicas.md)
- [A burst of stream type declarations stopped every replica](bugs/catalog-writes-stop-replicas.md)
- [`/v1/changes` starved later partitions, and hid errors](bugs/changes-starves-partitions-and-hides-errors.md)
- [One node's clock deleted workflows early and delayed timers](bugs/clock-of-one-node.md)
- [A completed workflow that no release replays never ran its effect](bugs/completed-workflow-holds-effect.md)
- [A copy of a local cluster ran on the original directory](bugs/copied-local-cluster.md)
- [Streams were deleted before a projection had applied them](bugs/deletion-overtakes-projection.md)
- [Deterministic logic stored histories that did not replay](bugs/deterministic-logic-does-not-replay.md)
- [`DELETE` with `{"dryRun": true}` deleted](bugs/http-delete-ignores-body.md)
- [An ID selected another workflow](bugs/id-selects-another-workflow.md)
- [Cancelling a workflow ended an import's quarantine](bugs/import-cancel-ends-quarantine.md)
- [A case-insensitive key split an entity over two streams](bugs/import-case-insensitive-key.md)
- [Harmless events were reported as gaps](bugs/import-false-gaps.md)
- [`abort --abandon` removed another cluster's fence](bugs/import-foreign-fence.md)
- [An import stopped after a notice period, or waited silently](bugs/import-never-finishes.md)
- [A NULL that Debezium logged as a default was verified](bugs/import-null-replaced-by-default.md)
- [One row of NULLs disabled a table's checksums](bugs/import-null-row.md)
- [A resynchronization retracted every past version of a row](bugs/import-phantom-retraction.md)
- [Writes to a restored source were lost, and the import was verified](bugs/import-restored-source.md)
- [A cutover went live at the marker of an earlier one](bugs/import-stale-marker.md)
- [A cutover during a standby's outage blocked both systems](bugs/import-standby-outage.md)
- [A cutover starved its own feed](bugs/import-starved-feed.md)
- [An incremental backup merged two histories](bugs/increment-of-another-history.md)
- [`@Internal` on an interface was ignored](bugs/internal-interface-is-ignored.md)
- [One large state refused a rollback and every takeover](bugs/large-state-blocks-rollback.md)
- [A large state could not be reset](bugs/large-state-cannot-be-reset.md)
- [A node's locale changed replicated state](bugs/locale-diverges-metadata.md)
- [The longest stream ID stopped a projection](bugs/longest-stream-id-stops-projection.md)
- [One step with many timers stopped every replica](bugs/many-timers-stop-replicas.md)
- [A migration that read a field and discarded it passed](bugs/migration-drops-field-it-reads.md)
- [A migration under a shadow was not compared](bugs/migration-skips-shadow.md)
- [A node of 0.1.0 skipped the checks of migrations and takeovers](bugs/old-node-skips-checks.md)
- [After `rollback --park`, a projection skipped records](bugs/parked-rollback-skips-events.md)
- [`Map<Period, V>` failed each step](bugs/period-key-fails-steps.md)
- [A JDBC projection trusted its memory after its database went back in time](bugs/projection-database-goes-back-in-time.md)
- [Projection pages were bounded by count, not bytes](bugs/projection-pages-unbounded-in-bytes.md)
- [A change of type mixed two builds, and a move to PostgreSQL went live empty](bugs/projection-type-or-storage-change.md)
- [A read-only backup could be neither verified nor restored](bugs/read-only-backup.md)
- [A rebuild after deletions changed totals silently](bugs/rebuild-omits-deleted-streams.md)
- [A deletion that was finally refused deleted the workflow later](bugs/refused-deletion-executes-later.md)
- [A reopened workflow never got the refusal of its signal](bugs/reopened-workflow-loses-refusal.md)
- [A repair under a used request ID reported success](bugs/repair-request-id-reuse.md)
- [A repeated bulk reset did too much, or too little](bugs/repeated-bulk-reset.md)
- [A replaced projector kept running](bugs/replaced-projector-keeps-running.md)
- [A timer that its own step replaced fired](bugs/replaced-timer-fires.md)
- [A reset dropped a timer that a discarded step had replaced](bugs/reset-drops-replaced-timer.md)
- [A reset paid one invoice twice and another never](bugs/reset-pairs-different-effects.md)
- [The summary of a reset was incomplete](bugs/reset-summary-is-incomplete.md)
- [A restore revived revoked tokens](bugs/restore-revives-tokens.md)
- [A fix under a withdrawn version number kept the faulty rows](bugs/reused-projection-version-keeps-withdrawn-rows.md)
- [A reversal put a withdrawn release back in service](bugs/reversal-resumes-withdrawn-release.md)
- [`rollback --to` kept the withdrawn release as a shadow](bugs/rollback-keeps-withdrawn-shadow.md)
- [A rollback named a retired release as a supplier](bugs/rollback-names-retired-supplier.md)
- [The scan missed two documented cases](bugs/scan-misses-accessors-and-reductions.md)
- [A second patch skipped the releases that the first had patched](bugs/second-patch-skips-releases.md)
- [A second ramp made a projection skip emitted events](bugs/second-ramp-skips-emitted-events.md)
- [A hung database hid the watermarks, and slow statements never committed](bugs/slow-projection-database.md)
- [A split lowered a JDBC projection's watermark to 0](bugs/split-lowers-jdbc-watermark.md)
- [A prepared statement outlived its build, and rounded values](bugs/stale-prepared-statement-rounds-values.md)
- [Requests got another client's mismatch](bugs/start-mismatch-fails-other-requests.md)
- [The starter packed other libraries than its POM listed](bugs/starter-packs-wrong-libraries.md)
- [Takeovers mishandled failing views and states without a round trip](bugs/takeover-and-failing-views.md)
- [The test kit lost tasks and accepted lossy migrations](bugs/test-kit-differs-from-cluster.md)
- [Undoing a reset dropped effects and signals](bugs/undone-reset-drops-tasks.md)
- [A retry skipped the sync of a new group's directory](bugs/unsynced-group-directory.md)
