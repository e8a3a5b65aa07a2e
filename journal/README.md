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
