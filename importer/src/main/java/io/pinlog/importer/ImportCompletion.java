package io.pinlog.importer;

import io.pinlog.api.v1.BucketPhase;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ImportPhase;
import io.pinlog.importer.state.BucketClient;
import io.pinlog.importer.state.VerificationStore;
import java.util.List;

/** The cluster's part of the cleanup after a cutover. */
final class ImportCompletion {
  private ImportCompletion() {}

  /** Returns whether only the cleanup remains, so that no session compares rows again. */
  static boolean areBucketsCompleted(List<BucketState> states) {
    return !states.isEmpty()
        && states.stream().allMatch(state -> state.getPhase() == BucketPhase.BUCKET_COMPLETED);
  }

  static void completeImport(BucketClient buckets, ImportOwnership ownership) {
    buckets.deleteFingerprints();
    new VerificationStore(buckets).deleteState();
    ownership.updateProgress(
        progress ->
            progress
                .setPhase(ImportPhase.IMPORT_PHASE_COMPLETED)
                .clearLagMs()
                .clearSpooledChangeCount()
                .clearRetainedSourceBytes()
                .clearWaitingFor());
  }
}
