package io.pinlog.importer;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.AcquireBucketRequest;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.importer.config.ImportConfiguration;
import io.pinlog.importer.config.ImportMapping;
import io.pinlog.importer.connector.changelog.ChangeLogSource;
import io.pinlog.importer.environment.ImportEnvironment;
import io.pinlog.importer.source.LogOffsets;
import io.pinlog.importer.state.BucketClient;
import io.pinlog.importer.state.ImportRegistry;
import io.pinlog.importer.verify.RestoredLogCheck;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resumes an import whose change log has regained missing lines. They have shifted the offsets of
 * the lines that were already applied, so the file is read again from its start.
 */
final class LogRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(LogRecovery.class);

  private final ImportEnvironment environment;
  private final RequestExecutor executor;
  private final ImportConfiguration configuration;
  private final ImportRegistry registry;

  LogRecovery(
      ImportEnvironment environment, RequestExecutor executor, ImportConfiguration configuration) {
    this.environment = environment;
    this.executor = executor;
    this.configuration = configuration;
    this.registry = new ImportRegistry(executor);
  }

  /**
   * Returns the definition to continue with. A log that has lost lines is left to fail the feed.
   */
  ImportDefinition recoverImport(ImportDefinition definition) {
    ImportMapping mapping = configuration.mapping();
    if (!(mapping.source() instanceof ImportMapping.ChangeLog settings)) {
      return definition;
    }
    ImportProgress progress = registry.getProgress(mapping.name());
    List<BucketState> states =
        new BucketClient(environment, executor, definition.getNamespace()).listBuckets();
    try (ChangeLogSource source = new ChangeLogSource(mapping, settings)) {
      if (Imports.hasEnded(progress)) {
        return definition;
      }
      if (definition.getFeatureLevel() < FeatureLevels.THIRD_LEVEL
          && states.stream().noneMatch(state -> Imports.isLive(state.getPhase()))) {
        throw new PinlogException(
            ErrorCode.CONFLICT,
            "Import %s began below feature level 3, so it lacks the totals that a fence marker verifies; run pinlog import resync"
                .formatted(mapping.name()));
      }
      // A second pass would apply the marker of an earlier attempt again.
      if (states.stream().anyMatch(state -> state.getAttempt() > 0)
          || source.isUnchanged(definition, progress, states)) {
        return definition;
      }
      restartFeed(source, definition);
      return new ImportPlanner(environment, executor, configuration).getOrCreateImport();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw PinlogException.from(e);
    }
  }

  private void restartFeed(ChangeLogSource source, ImportDefinition definition)
      throws IOException, InterruptedException {
    ImportNamespace namespace = definition.getNamespace();
    LOG.warn("The change log was edited. Comparing it with the imported streams");
    ImportOwnership ownership = new ImportOwnership(registry, namespace, environment.getTimeMs());
    BucketClient buckets = new BucketClient(environment, executor, namespace, ownership.getEpoch());
    buckets.broadcastCommand(
        ImportCommand.newBuilder()
            .setAcquire(AcquireBucketRequest.newBuilder().setNamespace(namespace)));
    List<RestoredLogCheck.StreamResult> streams =
        RestoredLogCheck.compareLog(source, definition, buckets);
    RestoredLogCheck.Result result = RestoredLogCheck.getWorstResult(streams);
    ImportProgress previous = ownership.readProgress();
    if (result == RestoredLogCheck.Result.REWRITTEN) {
      LOG.warn("The change log lacks changes that were imported from it");
      return;
    }
    Optional<Map<Long, Long>> restartPositions =
        result == RestoredLogCheck.Result.APPENDABLE
                || definition.getFormatVersion() >= ImportRegistry.FORMAT_VERSION
            ? new StreamRestarter(source, definition, buckets).restartStreams(streams)
            : Optional.empty();
    if (restartPositions.isEmpty()) {
      LOG.warn("A restored line precedes changes that its stream already has. Resynchronizing");
      new ImportPlanner(environment, executor, configuration)
          .resynchronizeImport(/* continuesCutover= */ true);
      return;
    }
    if (result == RestoredLogCheck.Result.OUT_OF_ORDER) {
      LOG.warn(
          "Restored lines precede stored changes in {} streams, whose rows were retracted and are imported again",
          streams.stream().filter(stream -> stream.result() == result).count());
    }
    // The partitions drop the changes that they already have as redeliveries.
    long startOffset = LogOffsets.getNextPassStart(previous.getCheckpoint());
    registry.replaceDefinition(
        definition,
        definition.toBuilder()
            .setSource(definition.getSource().toBuilder().setStartOffset(startOffset))
            .putAllRestartPositions(restartPositions.get())
            .build(),
        progress -> {
          ownership.requireOwner(progress.build());
          progress.setCheckpoint(startOffset).clearCheckpointChecksum();
          CutoverIds.discardMarkerOffset(progress);
        });
  }
}
