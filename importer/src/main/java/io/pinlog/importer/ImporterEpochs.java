package io.pinlog.importer;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.AcquireBucketRequest;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.api.v1.ImportProgressOrBuilder;
import io.pinlog.importer.state.BucketClient;
import io.pinlog.importer.state.ImportRegistry;
import java.util.List;

/**
 * Fences the markers of a change log that are in flight. Such a marker has no armed attempt to
 * abort, so the buckets refuse it by its importer epoch: whatever can void an accepted marker first
 * raises that epoch. A renewal does so without a takeover, and the importer starts a new session.
 */
final class ImporterEpochs {
  private ImporterEpochs() {}

  /** Identifies the importer. It rises with every takeover, and no renewal changes it. */
  static long getOwnerEpoch(ImportProgressOrBuilder progress) {
    return progress.getImporterEpoch() - progress.getEpochRenewalCount();
  }

  /** Raises the epoch for a takeover or a resynchronization. */
  static void raiseOwnerEpoch(ImportProgress.Builder progress) {
    progress.setImporterEpoch(progress.getImporterEpoch() + 1);
    progress.setTrialOwnerEpoch(getOwnerEpoch(progress));
  }

  static void renewEpoch(ImportProgress.Builder progress) {
    progress
        .setImporterEpoch(progress.getImporterEpoch() + 1)
        .setEpochRenewalCount(progress.getEpochRenewalCount() + 1);
  }

  /** Returns when no bucket accepts a marker from below the importer epoch of {@code progress}. */
  static void fenceBuckets(BucketClient client, ImportProgress progress) {
    // The command declares this namespace, which therefore must not be older than the epoch.
    ImportNamespace namespace =
        new ImportRegistry(client.getExecutor())
            .getDefinition(client.getNamespace().getImportName())
            .getNamespace();
    ImportRegistry.requireGeneration(namespace, progress.getGeneration());
    BucketClient buckets =
        new BucketClient(
            client.getEnvironment(), client.getExecutor(), namespace, progress.getImporterEpoch());
    List<BucketState> states =
        buckets.listBuckets().stream()
            .filter(state -> state.getGeneration() == namespace.getGeneration())
            .toList();
    // A session acquires every bucket, and then checks its epoch, before it accepts a marker.
    if (states.size() < namespace.getBucketCount()) {
      return;
    }
    ImportCommand.Builder command =
        ImportCommand.newBuilder()
            .setAcquire(AcquireBucketRequest.newBuilder().setNamespace(namespace));
    BucketClient.awaitAll(
        states.stream()
            .map(
                state ->
                    buckets
                        .updateBucket(state.getBucket(), command)
                        .exceptionally(
                            error -> {
                              PinlogException failure = PinlogException.from(error);
                              // A higher epoch fences the bucket too.
                              if (failure.getCode() != ErrorCode.STALE_EPOCH) {
                                throw failure;
                              }
                              return state;
                            })));
  }
}
