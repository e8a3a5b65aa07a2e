# Retiring, collecting and upgrading

## Retiring a release

"Count the streams, then remove the version" races with a migration to that version, and would leave a history without code.

| Option | Why not |
|---|---|
| A lock in the metadata group that migrations take | Migrations run in partitions, and a paused one outlives any lock |
| Suspend the version, count, remove | A stream that migrated in between would park |
| Mark it `retiring` in one generation, count, remove it in the next | Chosen. The handoff fences migrations in flight, the store refuses later ones, and existing streams keep running. |

A rollback or deploy between the two steps clears the mark, and the removal is a compare-and-set that requires it. Earlier segments of migrated streams also need their version. Finding them by scan would read every migrated history, so partitions count migrations from each version. An import [confirms its version](bugs/import-races-retirement.md) after it has registered.

## Collecting

Retention is by count, not by age, wherever deletion affects deduplication, so that no clock decides it. A JAR is deleted by its node after 24 consecutive hourly passes in which the metadata did not list it and no request named it. A pass deletes nothing if the metadata lacks a release that a local replica uses. Deleting snapshots inside the handoff was rejected: it would put a scan of the partition into one log entry.

## Histories that nothing replays

A `--force` flag or a list of excluded streams would let an operator discard the only release that can replay a history. The chosen flag skips a stream only if it is closed and the previous release fails on it too, so P3 loses nothing that it had. It is not automatic, because two deadline failures on an overloaded worker look the same.

## Counting migrations

A job resumed from its checkpoint no longer listed the streams that it had migrated after that checkpoint. The migration's request ID is now derived from the job ID, and the job looks it up in streams that are already on the target version. That costs one read for each such stream. A difference of version counters would be free, but would include concurrent jobs.

## A new build or JDK

A worker needs to know that its runtime is new without the metadata group, which is off the failover path, and without sampling 1,040 releases at every restart. So owner names end with a hash of the runtime, and the worker compares its own with those of one partition. A failed sample does not prove that the runtime is at fault, since one unreplayable history would then block every upgrade; the current owner replays the same stream as a control. A restart of all nodes at once has no control and is not gated.

## Upcasting reads

Using each stream's own release would give a subscriber up to 1,040 sets of shapes. Reads use the version that gets new streams, through the same `PayloadReader` as replay. The results are a separate field, so that a record's digest can still be checked.

## Other systems' bug reports

| Report | Kind | Tests |
|---|---|---|
| temporalio/sdk-typescript 1582 | An upgrade changes generated IDs | `GoldenCorpusTest`, `StepRandomTest`, `RuntimeCheckTest` |
| temporalio/sdk-java 2796 | An interleaving does not replay | `EngineTest.everyPrefixSnapshotAndReadPathAgreesWithLiveExecution` |
| camunda/camunda-modeler 3054 | Old runs use a new dependency | `ReleaseVariantsTest`, `FingerprintsTest`, `RolloutTest.patchReplacesLibraryInEveryRelease` |
| temporalio/temporal 10737 | Deploys stop at a version limit | `RolloutPlanningTest.retiresOnlyTheUnusedOfTwoThousandVersions`, `ReleaseLifecycleTest`, `ReleaseCacheTest`, `scripts/bench versions` |
| temporalio/temporal 5439 | A lost cache slows everything | `UnplannedRehydrationTest`, `scripts/bench deploy --skip-preparation` |
| AxonFramework 4644 | A snapshot of another revision is used | `ReleaseVariantsTest`, `QueryTest.returnsSnapshotOnlyToItsRelease`, `RehydrationTest` |
| AxonFramework 1320 | A dropped event's position is reused | The same `EngineTest` method, which restores a snapshot at every position; `WorkflowEvolutionTest` |
| AxonFramework 1263 | One read path keeps only an upcaster's first result | `WorkflowEvolutionTest`: replay, query, read, subscription and export |

The first changed upcaster in `ReleaseVariantsTest` doubled an amount, and replay accepted it: the amount reached the state but no decision. Only the fingerprint detects that kind of change.

`GoldenCorpusGenerator` writes a new corpus directory, for example for a new engine version. `engine-1` predates it and stays as it is.

## First measurements

One run each, before any tuning: 3 nodes on 32 virtual cores that other jobs kept saturated, `--seed 1`, no violations.

| `scripts/bench` | Load average | p99 | Maximum | Other results |
|---|---|---|---|---|
| `versions`, just before 20c7b3a | 92 | 49 ms | 112 ms | 1,040 live versions at 10,000 steps/s; worker RSS 687 MiB; slowest of 15 deploys 0.26 s |
| `deploy --streams 100000 --rate 10000`, 20c7b3a | 35 | 101 ms | 211 ms | Takeover 16.9 s, rollback 0.14 s; p99 51 ms before the takeover |
| The same with `--skip-preparation` | 84 | 313 ms | 993 ms | Takeover 0.84 s, rollback 0.23 s; p99 38 ms before the takeover |

The releases of `versions` have four classes and no library. The second run, with `--plot`:

![Step latency through a takeover and its rollback](takeover-latency.svg)

## After the worker's rewrite

One run of `scripts/bench versions --deploys 8`, on 14 cores shared with builds and tests (load average 50-67), had no violation: 1,040 live versions, worker RSS 601 MiB,
slowest deploy 0.64 s, p99 119 ms and a maximum of 264 ms. Its latency says little about an idle machine. Deploying the first 1,040 releases took 3.5 minutes.
