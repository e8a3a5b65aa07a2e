package io.pinlog.importer;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.api.v1.ImportProgressOrBuilder;
import io.pinlog.api.v1.SourceDescription;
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
import java.util.Collections;
import java.util.List;
import java.util.Map;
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
  private final SourceDescription description;

  private LostFences(
      BucketClient buckets,
      ChangeSource source,
      Fence.Automatic fence,
      SourceOwner owner,
      SourceDescription description) {
    this.buckets = buckets;
    this.source = source;
    this.fence = fence;
    this.owner = owner;
    this.registry = new ImportRegistry(buckets.getExecutor());
    this.importName = buckets.getNamespace().getImportName();
    this.description = description;
  }

  /**
   * Returns empty unless {@code source} has an open fence, an unfenced table or the feed of the
   * completed import, had a fence that a node has closed since, or is unwatched after a restore.
   *
   * @param installsSchema whether a source without the import's schema counts. Its operator may
   *     have dropped that on purpose
   */
  static Optional<LostFences> findFences(
      BucketClient buckets,
      ChangeSource source,
      SourceDescription description,
      boolean installsSchema) {
    if (!(source.getFence() instanceof Fence.Automatic fence)) {
      return Optional.empty();
    }
    SourceOwner owner = buckets.readCompletedOwner(fence);
    LostFences lost = new LostFences(buckets, source, fence, owner, description);
    Optional<Map<Integer, Long>> openFences = fence.readOpenFences(owner);
    boolean needsRepair =
        openFences.isEmpty()
            ? installsSchema && lost.hasUnfencedTable()
            : !openFences.get().isEmpty()
                || lost.hasUnfencedTable()
                || lost.readLostCount() > 0
                || awaitsWatch(lost.registry.getProgress(lost.importName))
                || source.hasFeed(owner);
    return needsRepair ? Optional.of(lost) : Optional.empty();
  }

  /** A restore of the cluster ends the checks with a warning, and a detachment without one. */
  private static boolean awaitsWatch(ImportProgressOrBuilder progress) {
    return !progress.getSourceWatched() && !progress.getSourceWarning().isEmpty();
  }

  private boolean hasUnfencedTable() {
    return !source.listUnfencedTables(description).isEmpty();
  }

  /** Blocks until every fence is closed, and repeats the cleanup that the source has also lost. */
  void closeFences() throws InterruptedException {
    if (hasUnfencedTable()) {
      source.requireOwner(owner);
      registry.recordLostFences(importName, owner.bucketCount());
      LOG.warn("The source has lost the fence's triggers. Installing them again");
      // A restored event trigger would refuse the installation.
      source.removeFeed(owner);
      source.reinstallFence(owner, description);
    }
    Map<Integer, Long> attempts = fence.readOpenFences(owner).orElse(Map.of());
    int finalCount = Collections.frequency(attempts.values(), Fence.Automatic.FINAL_ATTEMPT);
    if (finalCount > 0) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Import %s: %s".formatted(importName, Fence.Automatic.describeFinalAttempts(finalCount)));
    }
    Set<Integer> openBuckets = attempts.keySet();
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
    registry.updateProgress(
        importName,
        progress ->
            progress
                .setSourceWatched(progress.getSourceWatched() || awaitsWatch(progress))
                .clearSourceWarning());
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
