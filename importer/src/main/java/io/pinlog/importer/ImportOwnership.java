package io.pinlog.importer;

import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.ImportPhase;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.importer.state.ImportRegistry;
import java.util.function.Consumer;

/**
 * One importer's access to the import's progress. Every call fails once another importer has taken
 * over, so a stale importer can never move the checkpoint past the one its successor started from.
 */
final class ImportOwnership {
  private final ImportRegistry registry;
  private final String importName;
  private final long epoch;
  private final long ownerEpoch;

  /** Raises the importer epoch. */
  ImportOwnership(ImportRegistry registry, ImportNamespace namespace, long nowMs) {
    this.registry = registry;
    this.importName = namespace.getImportName();
    ImportProgress acquired =
        registry.updateProgress(
            importName,
            progress -> {
              ImportRegistry.requireGeneration(namespace, progress.getGeneration());
              recordTakeover(progress, nowMs);
            });
    this.epoch = acquired.getImporterEpoch();
    this.ownerEpoch = ImporterEpochs.getOwnerEpoch(acquired);
  }

  /** Returns the importer epoch of the takeover. */
  long getEpoch() {
    return epoch;
  }

  ImportProgress readProgress() {
    ImportProgress progress = registry.getProgress(importName);
    requireOwner(progress);
    return progress;
  }

  /**
   * Also throws {@code STALE_EPOCH} if the importer epoch was renewed after {@code sessionEpoch}.
   */
  ImportProgress readProgress(long sessionEpoch) {
    ImportProgress progress = readProgress();
    if (progress.getImporterEpoch() != sessionEpoch) {
      throw new PinlogException(
          ErrorCode.STALE_EPOCH,
          "Import %s had its epoch renewed: expected importer epoch %d, found %d"
              .formatted(importName, sessionEpoch, progress.getImporterEpoch()));
    }
    return progress;
  }

  ImportProgress updateProgress(Consumer<ImportProgress.Builder> update) {
    return registry.updateProgress(
        importName,
        progress -> {
          requireOwner(progress.build());
          update.accept(progress);
        });
  }

  /** Throws if the import was taken over or abandoned, which is then the actual cause. */
  void recordFailure(PinlogException failure) {
    try {
      updateProgress(progress -> progress.setFailure(failure.getFailure()).clearWaitingFor());
    } catch (PinlogException e) {
      if (!e.isRetryable()) {
        throw e;
      }
      failure.addSuppressed(e);
    }
  }

  private static void recordTakeover(ImportProgress.Builder progress, long nowMs) {
    if (progress.getReportTimeMs() > 0 && !Imports.hasEnded(progress.build())) {
      progress.setLagMs(progress.getLagMs() + Math.max(0, nowMs - progress.getReportTimeMs()));
    }
    ImporterEpochs.raiseOwnerEpoch(progress);
    progress.setReportTimeMs(nowMs).clearFailure().clearWaitingFor();
  }

  void requireOwner(ImportProgress progress) {
    if (progress.getPhase() == ImportPhase.IMPORT_PHASE_ABANDONED) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Import " + importName + " was abandoned; pinlog import resync starts it over");
    }
    if (ImporterEpochs.getOwnerEpoch(progress) != ownerEpoch) {
      throw new PinlogException(
          ErrorCode.STALE_EPOCH,
          "Import %s was taken over: expected importer epoch %d, found %d"
              .formatted(importName, epoch, progress.getImporterEpoch()));
    }
  }
}
