package io.pinlog.simulator.imports;

import io.pinlog.api.Digests;
import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FindRequestsRequest;
import io.pinlog.api.v1.FindRequestsResponse;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.LoadStreamResponse;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.importer.ImportAdministrator;
import io.pinlog.importer.ImportPlanner;
import io.pinlog.importer.Importer;
import io.pinlog.importer.config.ConfigurationParser;
import io.pinlog.importer.config.Exemptions;
import io.pinlog.importer.config.ImportConfiguration;
import io.pinlog.importer.config.ImportMapping;
import io.pinlog.importer.cutover.AttemptResolver;
import io.pinlog.importer.source.ChangeSource;
import io.pinlog.importer.source.SourceSetup;
import io.pinlog.importer.state.BucketClient;
import io.pinlog.importer.state.ImportRegistry;
import io.pinlog.simulator.kernel.Scheduler;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the simulated processes run. Importers and operators use only production entry points. */
final class ImportPrograms {
  private static final String IMPORT_NAME = "simulated";
  private static final ImportMapping MAPPING =
      new ImportMapping(
          IMPORT_NAME,
          ImportSimulation.STREAM_PREFIX,
          new ImportMapping.Postgres("jdbc:postgresql:simulated", "importer", null, false),
          List.of(new ImportMapping.Table("claims", List.of("id"))));

  static {
    // Jackson fills its caches under a lock, through which one simulation would wake another.
    ConfigurationParser.parseMapping(ConfigurationParser.formatMapping(MAPPING));
  }

  private final ImportSimulation simulation;
  private final Scheduler scheduler;
  boolean created;
  boolean completed;
  private boolean resynchronizationDue;

  ImportPrograms(ImportSimulation simulation, Scheduler scheduler) {
    this.simulation = simulation;
    this.scheduler = scheduler;
  }

  void runImporter(ImportProcess process) throws IOException, InterruptedException {
    try {
      new Importer(process, process, drawConfiguration()).runImport();
      completed = true;
    } catch (PinlogException e) {
      if (e.getCode() == ErrorCode.STALE_EPOCH) {
        simulation.coverage.incrementCount(ImportPath.STALE_IMPORTER_STOPPED);
      } else if (e.getFailure().getMessage().equals(SourceConnection.SLOT_DROPPED)) {
        resynchronizationDue = true;
      } else if (!e.isRetryable()) {
        throw e;
      }
    }
  }

  /** Issues random commands during the faults, and afterwards only asks for the cutover. */
  void runOperator(ImportProcess process) throws IOException, InterruptedException {
    repeatStep(
        process,
        4_000,
        _ -> {
          if (!created) {
            createImport(process);
          }
          ImportAdministrator administrator =
              new ImportAdministrator(process, process, IMPORT_NAME);
          boolean faults = simulation.isInFaultPhase();
          if (resynchronizationDue || (faults && scheduler.drawBoolean(0.04))) {
            new ImportPlanner(process, process, drawConfiguration()).resynchronizeImport();
            resynchronizationDue = false;
            simulation.coverage.incrementCount(ImportPath.RESYNCHRONIZED);
          } else if (faults && scheduler.drawBoolean(0.25)) {
            administrator.rollBackCutover();
          } else if (faults && scheduler.drawBoolean(0.1)) {
            administrator.abortCutover();
          } else {
            administrator.requestCutover(
                faults
                    ? 1 + scheduler.random.nextInt(ImportSimulation.BUCKET_COUNT)
                    : ImportSimulation.BUCKET_COUNT);
          }
        });
  }

  /** In some runs, a resynchronization pauses while another one replaces its generation. */
  void runPausedOperator(ImportProcess process) throws IOException, InterruptedException {
    if (scheduler.drawBoolean(0.3)) {
      repeatStep(
          process,
          10_000,
          _ -> {
            if (created && simulation.isInFaultPhase()) {
              process.requestPause(scheduler.random.nextInt(10_000));
              resynchronizationDue = true;
              new ImportPlanner(process, process, drawConfiguration()).resynchronizeImport();
            }
          });
    }
  }

  /** Caches the head of a live claim, and confirms it by a lookup, as a worker's refusal does. */
  void runCache(ImportProcess process) throws IOException, InterruptedException {
    record CachedHead(LoadStreamResponse stream, int rollbackCount) {}
    StoreClient store = new StoreClient(process);
    Map<Integer, CachedHead> headsByClaim = new HashMap<>();
    repeatStep(
        process,
        100,
        _ -> {
          int claim = scheduler.random.nextInt(SourceModel.CLAIM_COUNT);
          int bucket = ImportSimulation.computeBucket(claim);
          String streamId = ImportSimulation.STREAM_PREFIX + claim;
          CachedHead cached = headsByClaim.get(claim);
          if (cached == null && simulation.liveBuckets.get(bucket)) {
            LoadStreamResponse stream = Futures.await(store.loadHead(streamId));
            if (!stream.getImporting()) {
              headsByClaim.put(claim, new CachedHead(stream, simulation.rollbackCounts[bucket]));
            }
          } else if (cached != null && cached.rollbackCount() < simulation.rollbackCounts[bucket]) {
            FindRequestsResponse found =
                Futures.await(
                    store.findRequests(
                        FindRequestsRequest.newBuilder()
                            .setStreamId(streamId)
                            .addRequestIds("refused")
                            .build()));
            simulation.coverage.incrementCount(ImportPath.CACHE_CHECKED_AFTER_ROLLBACK);
            ImportInvariant.ROLLBACK_INVALIDATES_CACHE.checkCondition(
                found.getOwnership().getEpoch() != cached.stream().getOwnership().getEpoch(),
                "claim %d keeps its epoch after a rollback".formatted(claim));
            headsByClaim.remove(claim);
          }
        });
  }

  /** Unlike a node's watchdog, ends an attempt of any age, so that aborts race with markers. */
  void runWatchdog(ImportProcess process) throws IOException, InterruptedException {
    repeatStep(
        process,
        3_000,
        _ -> {
          if (created && simulation.isInFaultPhase()) {
            BucketClient buckets =
                new BucketClient(
                    process,
                    process,
                    new ImportRegistry(process).getDefinition(IMPORT_NAME).getNamespace());
            new AttemptResolver(
                    buckets, process.createSource(MAPPING).getFence(), buckets.readSourceOwner())
                .resolveAttempts(
                    buckets.listBuckets().stream().filter(Imports::hasUnresolvedAttempt).toList());
          }
        });
  }

  /** Hands the stream type off, as a deploy does, and appends to a claim, as a worker does. */
  void runWriter(ImportProcess process) throws IOException, InterruptedException {
    StoreClient store = new StoreClient(process);
    repeatStep(
        process,
        scheduler.drawElement(List.of(2_000, 60_000)),
        _ -> {
          // An earlier append would create a stream with the prefix, which refuses the import.
          if (simulation.acquiredBuckets.cardinality() == ImportSimulation.BUCKET_COUNT) {
            String requestId = Long.toHexString(scheduler.random.nextLong());
            String streamId =
                ImportSimulation.STREAM_PREFIX + scheduler.random.nextInt(SourceModel.CLAIM_COUNT);
            Futures.await(store.acquireStreamType("claim", requestId));
            LoadStreamResponse stream = Futures.await(store.loadHead(streamId));
            Futures.await(
                store.appendRecords(
                    AppendRequest.newBuilder()
                        .setStreamId(streamId)
                        .setEpoch(stream.getOwnership().getEpoch())
                        .setExpectedPosition(stream.getHead().getNextPosition())
                        .addRecords(
                            StreamRecord.newBuilder()
                                .setRequestId(requestId)
                                .setPayload(
                                    Payload.newBuilder().setType("Noted").setSchemaVersion(1)))
                        .build()));
          }
        });
  }

  private void repeatStep(ImportProcess process, long maxIntervalMs, ImportProcess.Program step)
      throws IOException, InterruptedException {
    while (!process.isKilled()) {
      process.sleepFor(Duration.ofMillis(100 + scheduler.drawDuration(maxIntervalMs)));
      try {
        step.runProgram(process);
      } catch (PinlogException e) {
        if (!e.isRetryable()
            && !EnumSet.of(
                    ErrorCode.CONFLICT,
                    ErrorCode.STALE_EPOCH,
                    ErrorCode.WRONG_POSITION,
                    ErrorCode.NOT_CUT_OVER)
                .contains(e.getCode())) {
          throw e;
        }
      }
    }
  }

  /** Bypasses the planner, which would choose 256 buckets. */
  private void createImport(ImportProcess process) {
    Futures.await(new StoreClient(process).declareStreamType("claim"));
    ImportRegistry registry = new ImportRegistry(process);
    if (registry.findDefinition(IMPORT_NAME).isEmpty()) {
      ChangeSource source = process.createSource(MAPPING);
      SourceSetup setup =
          new SourceSetup(
              "", ImportSimulation.BUCKET_COUNT, /* generation= */ 0, 1, Exemptions.NONE);
      source.removeFeed(setup.getOwner());
      registry.createImport(
          ImportDefinition.newBuilder()
              .setFormatVersion(ImportRegistry.FORMAT_VERSION)
              .setSource(source.prepareImport(setup))
              .setNamespace(
                  ImportNamespace.newBuilder()
                      .setImportName(IMPORT_NAME)
                      .setStreamPrefix(ImportSimulation.STREAM_PREFIX)
                      .setBucketCount(ImportSimulation.BUCKET_COUNT)
                      .setChunkCount(SourceModel.CHUNK_COUNT)
                      .setPin(
                          Pin.newBuilder()
                              .setLogicVersion(1)
                              .setEngineVersion(Digests.ENGINE_VERSION)
                              .setSchemaVersion(1))
                      .setConfiguration(ConfigurationParser.formatMapping(MAPPING)))
              .build(),
          /* firstCutoverId= */ "");
    }
    created = true;
  }

  /** Each importer gets other limits, and so other batch boundaries. */
  private ImportConfiguration drawConfiguration() {
    return new ImportConfiguration(
        MAPPING,
        new ImportConfiguration.Copy(
            scheduler.random.nextInt(1, 3), 1, scheduler.drawElement(List.of(0, 3, 10))),
        new ImportConfiguration.Feed(
            scheduler.drawElement(List.of(0, 0, 8)),
            Path.of(System.getProperty("java.io.tmpdir")),
            1 << 20),
        new ImportConfiguration.Cutover(
            scheduler.random.nextInt(1, 4), 1_000, /* maxFenceWaitMs= */ 700),
        new ImportConfiguration.Verification(
            simulation.verificationEnabled, scheduler.drawElement(List.of(0, 0, 10))),
        Exemptions.NONE);
  }
}
