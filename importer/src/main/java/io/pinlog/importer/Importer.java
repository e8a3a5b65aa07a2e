package io.pinlog.importer;

import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.AcquireBucketRequest;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.ImportPhase;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.importer.config.ImportConfiguration;
import io.pinlog.importer.config.ImportMapping;
import io.pinlog.importer.cutover.AttemptResolver;
import io.pinlog.importer.environment.ImportEnvironment;
import io.pinlog.importer.environment.SystemImportEnvironment;
import io.pinlog.importer.source.ChangeSource;
import io.pinlog.importer.source.SourceOwner;
import io.pinlog.importer.state.BucketClient;
import io.pinlog.importer.state.ImportRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs an import to its end. Starting another importer takes the import over from this one. */
public final class Importer {
  private static final Logger LOG = LoggerFactory.getLogger(Importer.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final ImportEnvironment environment;
  private final RequestExecutor executor;
  private final ImportConfiguration configuration;
  private final ImportDefinition definition;
  private final ImportOwnership ownership;
  private boolean tablesRestored;
  private long sessionEpoch;

  /** Is {@link #acquireImport} in a given environment. */
  public Importer(
      ImportEnvironment environment, RequestExecutor executor, ImportConfiguration configuration) {
    this.environment = environment;
    this.executor = executor;
    this.configuration = configuration;
    this.definition =
        new LogRecovery(environment, executor, configuration)
            .recoverImport(
                new ImportPlanner(environment, executor, configuration).getOrCreateImport());
    this.ownership =
        new ImportOwnership(
            new ImportRegistry(executor), definition.getNamespace(), environment.getTimeMs());
  }

  /** Creates the import if it does not exist, and takes it over under a new epoch. Blocks. */
  public static Importer acquireImport(
      RequestExecutor executor, ImportConfiguration configuration) {
    return new Importer(SystemImportEnvironment.INSTANCE, executor, configuration);
  }

  /**
   * Blocks until every bucket is live and the source's feed is removed. After a transient failure
   * it resumes from the checkpoint, as a new importer would.
   */
  public void runImport() throws IOException, InterruptedException {
    runImport(/* stopsOnRefusal= */ false);
  }

  /**
   * Like {@link #runImport()}.
   *
   * @param stopsOnRefusal throw, instead of following the feed, if the mapping refuses a cutover
   */
  public void runImport(boolean stopsOnRefusal) throws IOException, InterruptedException {
    try (LivenessReporter liveness = new LivenessReporter(environment, ownership)) {
      runWithRetries(stopsOnRefusal, liveness);
      closeLostFences();
      awaitRestoredTables();
    }
  }

  private void runWithRetries(boolean stopsOnRefusal, LivenessReporter liveness)
      throws IOException, InterruptedException {
    while (true) {
      try {
        runWithEpochRenewals(stopsOnRefusal, liveness);
        return;
      } catch (PinlogException e) {
        if (Thread.interrupted()) {
          throw new InterruptedException("The importer was interrupted");
        }
        if (!e.isRetryable()) {
          ownership.recordFailure(e);
          if (e.getCode() == ErrorCode.IMPORT_GAP) {
            repeatReopenings();
          }
          throw e;
        }
        LOG.warn("Resuming the import from its checkpoint: {}", e.getMessage());
        liveness.setWaitDescription("a retry after " + e.getMessage());
        environment.sleepFor(RETRY_DELAY);
      }
    }
  }

  private void runWithEpochRenewals(boolean stopsOnRefusal, LivenessReporter liveness)
      throws IOException, InterruptedException {
    while (true) {
      try {
        runOnce(stopsOnRefusal, liveness);
        return;
      } catch (PinlogException e) {
        // After a takeover, readProgress throws.
        if (e.getCode() != ErrorCode.STALE_EPOCH
            || ownership.readProgress().getImporterEpoch() == sessionEpoch) {
          throw e;
        }
        LOG.info("Resuming the import from its checkpoint after an abort or a rollback");
      }
    }
  }

  /** A restored or promoted source may have fences that were reopened since. */
  private void repeatReopenings() {
    BucketClient buckets = new BucketClient(environment, executor, definition.getNamespace());
    try (ChangeSource source = environment.createSource(configuration.mapping())) {
      new AttemptResolver(buckets, source.getFence(), buckets.readSourceOwner()).repeatReopenings();
    } catch (PinlogException e) {
      LOG.warn(
          "Cannot check the source's fences; pinlog import resync restores them: {}",
          e.getMessage());
    }
  }

  /** An unreachable source is no error, because it may have been decommissioned. */
  private void closeLostFences() throws IOException, InterruptedException {
    BucketClient buckets = new BucketClient(environment, executor, definition.getNamespace());
    try (ChangeSource source = environment.createSource(configuration.mapping())) {
      Optional<LostFences> lostFences;
      try {
        lostFences =
            LostFences.findFences(
                buckets, source, definition.getSource(), /* installsSchema= */ false);
      } catch (PinlogException e) {
        if (e.getCode() == ErrorCode.CONFLICT) {
          throw e;
        }
        LOG.warn(
            "The import is complete, but the source's fences cannot be checked; after a failover or a restore, pinlog import resync closes them: {}",
            e.getMessage());
        return;
      }
      if (lostFences.isPresent()) {
        lostFences.get().closeFences();
        lostFences.get().requireEqualRows(configuration);
      }
    }
  }

  /** A long query in the source delays only this step, and not the import's completion. */
  private void awaitRestoredTables() throws InterruptedException {
    try (ChangeSource source = environment.createSource(configuration.mapping())) {
      while (!tablesRestored
          && !source.restoreTables(
              new BucketClient(environment, executor, definition.getNamespace())
                  .readCompletedOwner(source.getFence()))) {
        LOG.warn(
            "The import is complete. Waiting for the transactions that use the mapped tables to end, to restore their replica identity");
        environment.sleepFor(RETRY_DELAY);
      }
    } catch (PinlogException e) {
      LOG.warn(
          "The import is complete, but its tables may still have REPLICA IDENTITY FULL; run pinlog import start again to restore them: {}",
          e.getMessage());
    }
  }

  private void runOnce(boolean stopsOnRefusal, LivenessReporter liveness)
      throws IOException, InterruptedException {
    ImportProgress progress = ownership.readProgress();
    if (progress.getPhase() == ImportPhase.IMPORT_PHASE_COMPLETED) {
      return;
    }
    if (configuration.mapping().source() instanceof ImportMapping.ChangeLog) {
      progress = ownership.updateProgress(this::prepareMarkerSession);
    }
    sessionEpoch = progress.getImporterEpoch();
    BucketClient buckets =
        new BucketClient(environment, executor, definition.getNamespace(), sessionEpoch);
    List<BucketState> states =
        buckets
            .broadcastCommand(
                ImportCommand.newBuilder()
                    .setAcquire(
                        AcquireBucketRequest.newBuilder().setNamespace(definition.getNamespace())))
            .stream()
            .map(response -> response.getBuckets(0))
            .toList();
    // After an abort or a rollback, changes can follow the marker that was verified.
    if (progress.getMarkerVerified()
        && states.stream().noneMatch(state -> Imports.isLive(state.getPhase()))) {
      ownership.updateProgress(ImportProgress.Builder::clearMarkerVerified);
    }
    if (!ImportCompletion.areBucketsCompleted(states)) {
      try (ImportSession session =
          new ImportSession(
              configuration, definition, ownership, buckets, states, progress, stopsOnRefusal)) {
        session.runUntilCompleted();
        liveness.setWaitDescription("the cleanup after the cutover");
      }
    } else if (progress.getCopiedChunkCount() < definition.getNamespace().getChunkCount()) {
      // The completion overtook a resynchronization, which cleared the progress for a comparison.
      ownership.updateProgress(builder -> builder.setLostFenceCount(states.size()));
    }
    try (ChangeSource source = environment.createSource(configuration.mapping())) {
      SourceOwner owner = buckets.readSourceOwner();
      source.removeFeed(owner);
      tablesRestored = source.restoreTables(owner);
    }
    ImportCompletion.completeImport(buckets, ownership);
  }

  private void prepareMarkerSession(ImportProgress.Builder progress) {
    // Release 0.3.0 requests a first cutover without an ID.
    if (progress.getPhase() == ImportPhase.IMPORT_PHASE_CUTTING_OVER) {
      CutoverIds.assignId(progress);
    }
    // The previous session may have a marker in flight, which this one can void.
    if (progress.getImporterEpoch() == sessionEpoch) {
      ImporterEpochs.renewEpoch(progress);
    }
  }
}
