package io.pinlog.importer.cutover;

import static io.pinlog.importer.source.Fence.Automatic.FINAL_ATTEMPT;

import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.BucketPhase;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.ImportPhase;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.api.v1.SourceDescription;
import io.pinlog.importer.connector.ChangeSources;
import io.pinlog.importer.environment.SystemImportEnvironment;
import io.pinlog.importer.source.ChangeSource;
import io.pinlog.importer.source.Fence;
import io.pinlog.importer.source.SourceOwner;
import io.pinlog.importer.state.BucketClient;
import io.pinlog.importer.state.ImportRegistry;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats the closings and the reopenings of fences that a failover or a restore of the source has
 * undone, until the import's source is detached. Any number of processes may do this at once.
 */
final class SourceWatcher {
  private static final Logger LOG = LoggerFactory.getLogger(SourceWatcher.class);

  private final RequestExecutor executor;
  private final ImportRegistry registry;
  private final String importName;

  SourceWatcher(RequestExecutor executor, String importName) {
    this.executor = executor;
    this.registry = new ImportRegistry(executor);
    this.importName = importName;
  }

  /** Blocks. Returns false if the import has ended, and needs no further check. */
  boolean checkSource() {
    ImportProgress progress = registry.getProgress(importName);
    if (!progress.getSourceWatched()) {
      return !Imports.hasEnded(progress);
    }
    // Unlike a partition's copy, this one has the URL of the last import start or resync.
    ImportDefinition definition = registry.getDefinition(importName);
    ImportNamespace namespace = definition.getNamespace();
    BucketClient buckets = new BucketClient(SystemImportEnvironment.INSTANCE, executor, namespace);
    boolean isAbandoned = progress.getPhase() == ImportPhase.IMPORT_PHASE_ABANDONED;
    if (isAbandoned && isAbandonedByCommand(progress)) {
      return false;
    }
    String warning;
    try (ChangeSource source = ChangeSources.createSource(namespace)) {
      Fence.Automatic fence = (Fence.Automatic) source.getFence();
      SourceOwner owner =
          Imports.hasEnded(progress)
              ? buckets.readCompletedOwner(fence)
              : buckets.readSourceOwner();
      if (isAbandoned && !owner.equals(buckets.readSourceOwner())) {
        reopenAbandonedBuckets(buckets, fence, owner);
      }
      if (isAbandoned && countLiveBuckets(buckets) == 0) {
        warning = "";
      } else {
        String fenceWarning = repairFences(buckets, fence, owner, Imports.hasEnded(progress));
        warning =
            checkTriggers(buckets, source, definition.getSource())
                .map(
                    text ->
                        isAbandoned ? text + ", once you have dropped the import's schema" : text)
                .orElse(fenceWarning);
      }
    } catch (PinlogException e) {
      warning = e.getFailure().getMessage();
    }
    if (!warning.equals(progress.getSourceWarning())) {
      String current = warning;
      registry.updateProgress(
          importName,
          builder -> {
            if (builder.getSourceWatched()) {
              builder.setSourceWarning(current);
            }
          });
    }
    return true;
  }

  /**
   * Reopens the fences that the primary had closed for buckets that the promoted cut does not have
   * as live. {@code origin} must not be this cluster, whose resynchronization closes them again.
   */
  private void reopenAbandonedBuckets(
      BucketClient buckets, Fence.Automatic fence, SourceOwner origin) {
    Map<Integer, Long> openFences = fence.readOpenFences(origin).orElse(null);
    if (openFences == null || openFences.size() == origin.bucketCount()) {
      return;
    }
    List<BucketState> closed =
        buckets.listBuckets().stream()
            .filter(state -> state.getPhase() == BucketPhase.BUCKET_ABANDONED)
            .filter(state -> !openFences.containsKey(state.getBucket()))
            .map(state -> state.toBuilder().setAttempt(FINAL_ATTEMPT).build())
            .toList();
    if (!closed.isEmpty()) {
      LOG.warn(
          "Import {}: reopening the fences of {} buckets that were not live in the promoted cut",
          importName,
          closed.size());
      fence.reopenBuckets(origin, closed);
    }
  }

  /**
   * Counts every live bucket as lost if a table lacks its trigger, and returns the warning. The
   * installation locks the tables, so it is left to the operator.
   */
  private Optional<String> checkTriggers(
      BucketClient buckets, ChangeSource source, SourceDescription description) {
    if (source.listUnfencedTables(description).isEmpty()) {
      return Optional.empty();
    }
    int liveCount = countLiveBuckets(buckets);
    // The triggers precede every live bucket, so only a read that follows the buckets' is a loss.
    List<String> tables = source.listUnfencedTables(description);
    if (liveCount == 0 || tables.isEmpty()) {
      return Optional.empty();
    }
    if (registry.getProgress(importName).getLostFenceCount() < liveCount) {
      registry.recordLostFences(importName, liveCount);
    }
    return Optional.of(
        "table %s lacks the fence's trigger, so it accepts legacy writes; pinlog import resync installs it again"
            .formatted(tables.getFirst()));
  }

  /** That command removes the fence. A promotion abandons an import without an action. */
  private static boolean isAbandonedByCommand(ImportProgress progress) {
    return progress.getActionsCount() > 0
        && progress.getActionsList().getLast().getAction().equals("abandon");
  }

  private static int countLiveBuckets(BucketClient buckets) {
    return (int)
        buckets.listBuckets().stream().filter(state -> Imports.isLive(state.getPhase())).count();
  }

  /** Returns why some fence may be open, or an empty text. */
  private String repairFences(
      BucketClient buckets, Fence.Automatic fence, SourceOwner owner, boolean hasEnded) {
    Optional<Map<Integer, Long>> openFences = fence.readOpenFences(owner);
    if (openFences.isEmpty()) {
      return "the source lacks the import's schema, so it accepts legacy writes";
    }
    if (hasEnded && openFences.get().isEmpty()) {
      return "";
    }
    List<BucketState> states = buckets.listBuckets();
    // The source ignores this for a bucket that a later attempt has closed since.
    List<BucketState> reopened =
        states.stream()
            .filter(state -> state.getPhase() == BucketPhase.BUCKET_IMPORTING)
            .filter(state -> state.getAttempt() > 0 && !Imports.hasUnresolvedAttempt(state))
            .filter(state -> !openFences.get().containsKey(state.getBucket()))
            .toList();
    String warning =
        closeLostFences(
            fence,
            owner,
            states.stream()
                .filter(state -> Imports.isLive(state.getPhase()))
                .filter(state -> openFences.get().containsKey(state.getBucket()))
                .toList());
    if (!reopened.isEmpty()) {
      fence.reopenBuckets(owner, reopened);
    }
    return warning;
  }

  private String closeLostFences(Fence.Automatic fence, SourceOwner owner, List<BucketState> live) {
    // The source stores an attempt before its bucket is live, and keeps it at a rollback. So only
    // a loss leaves a lower one in a read that follows the buckets'. A completed bucket is never
    // rolled back, except by the primary after the cut that a promotion has adopted.
    Map<Integer, Long> attempts =
        live.isEmpty() ? Map.of() : fence.readOpenFences(owner).orElse(Map.of());
    long finalCount =
        live.stream()
            .filter(state -> attempts.getOrDefault(state.getBucket(), 0L) == FINAL_ATTEMPT)
            .count();
    String warning = finalCount == 0 ? "" : Fence.Automatic.describeFinalAttempts(finalCount);
    List<BucketState> lost =
        live.stream()
            .filter(
                state -> attempts.getOrDefault(state.getBucket(), FINAL_ATTEMPT) != FINAL_ATTEMPT)
            .map(
                state -> raiseCompletedAttempt(state, attempts.getOrDefault(state.getBucket(), 0L)))
            .filter(state -> attempts.getOrDefault(state.getBucket(), 0L) < state.getAttempt())
            .toList();
    if (lost.isEmpty()) {
      return warning;
    }
    // Once they are closed, nothing else shows that they were open.
    registry.recordLostFences(importName, lost.size());
    LOG.error(
        "Import {}: the source has lost the fences of {} live buckets. Closing them; run pinlog import resync",
        importName,
        lost.size());
    int openCount = fence.closeEachBucket(owner, lost).size();
    return openCount == 0 ? warning : "legacy transactions keep " + openCount + " lost fences open";
  }

  /** The source closes a fence only for an attempt above {@code sourceAttempt}. */
  private static BucketState raiseCompletedAttempt(BucketState state, long sourceAttempt) {
    return state.getPhase() == BucketPhase.BUCKET_COMPLETED
        ? state.toBuilder().setAttempt(Math.max(state.getAttempt(), sourceAttempt + 1)).build()
        : state;
  }
}
