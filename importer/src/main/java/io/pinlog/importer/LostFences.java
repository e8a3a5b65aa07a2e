package io.pinlog.importer;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.importer.config.ImportConfiguration;
import io.pinlog.importer.source.ChangeSource;
import io.pinlog.importer.source.Fence;
import io.pinlog.importer.source.SourceOwner;
import io.pinlog.importer.state.BucketClient;
import io.pinlog.importer.state.ImportRegistry;
import io.pinlog.importer.verify.ImportVerifier;
import io.pinlog.importer.verify.VerificationReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The fences and the cleanup of a completed import that a failover or a restore has undone. */
final class LostFences {
  private static final Logger LOG = LoggerFactory.getLogger(LostFences.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private final BucketClient buckets;
  private final ChangeSource source;
  private final Fence.Automatic fence;
  private final SourceOwner owner;
  private final ImportRegistry registry;
  private final String importName;
  private final Set<Integer> openBuckets;

  private LostFences(
      BucketClient buckets,
      ChangeSource source,
      Fence.Automatic fence,
      SourceOwner owner,
      Set<Integer> openBuckets) {
    this.buckets = buckets;
    this.source = source;
    this.fence = fence;
    this.owner = owner;
    this.registry = new ImportRegistry(buckets.getExecutor());
    this.importName = buckets.getNamespace().getImportName();
    this.openBuckets = openBuckets;
  }

  /**
   * Returns empty unless {@code source} has an open fence or the feed of the completed import, or
   * had a fence that a node has closed since.
   */
  static Optional<LostFences> findFences(BucketClient buckets, ChangeSource source) {
    if (!(source.getFence() instanceof Fence.Automatic fence)) {
      return Optional.empty();
    }
    SourceOwner owner = buckets.readSourceOwner();
    return fence
        .readOpenFences(owner)
        .map(attempts -> new LostFences(buckets, source, fence, owner, attempts.keySet()))
        .filter(
            lost ->
                !lost.openBuckets.isEmpty() || lost.readLostCount() > 0 || source.hasFeed(owner));
  }

  /** Blocks until every fence is closed, and repeats the cleanup that the source has also lost. */
  void closeFences() throws InterruptedException {
    if (!openBuckets.isEmpty()) {
      registry.recordLostFences(importName, openBuckets.size());
      LOG.warn(
          "The source has lost the fences of {} buckets. Closing them; pinlog import verify lists the streams that it has changed meanwhile",
          openBuckets.size());
    }
    List<BucketState> pending =
        buckets.listBuckets().stream()
            .filter(state -> openBuckets.contains(state.getBucket()))
            .toList();
    while (!pending.isEmpty()) {
      pending = fence.closeEachBucket(owner, pending);
      if (!pending.isEmpty()) {
        LOG.warn("Waiting for the legacy transactions that write {} buckets", pending.size());
        buckets.getEnvironment().sleepFor(RETRY_DELAY);
      }
    }
    source.removeFeed(owner);
    if (!source.restoreTables(owner)) {
      LOG.warn("The tables may still have REPLICA IDENTITY FULL; pinlog import start restores it");
    }
  }

  /**
   * Throws {@code IMPORT_GAP} if a fence was open, and the enabled verification finds a mismatch.
   */
  void requireEqualRows(ImportConfiguration configuration)
      throws IOException, InterruptedException {
    int lostCount = readLostCount();
    if (lostCount == 0 || !configuration.verification().enabled()) {
      return;
    }

    VerificationReport report =
        ImportVerifier.verifyImport(buckets.getExecutor(), importName, _ -> {});
    if (report.mismatchCount() > 0) {
      throw new PinlogException(
          ErrorCode.IMPORT_GAP,
          "Import %s: the source had lost the fences of %d buckets. They are closed again, but pinlog import verify finds %d mismatches, such as: %s"
              .formatted(
                  importName, lostCount, report.mismatchCount(), report.mismatches().getFirst()));
    }
    registry.updateProgress(importName, ImportProgress.Builder::clearLostFenceCount);
  }

  private int readLostCount() {
    return registry.getProgress(importName).getLostFenceCount();
  }
}
