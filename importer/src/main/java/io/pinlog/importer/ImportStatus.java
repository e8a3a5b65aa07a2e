package io.pinlog.importer;

import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BucketPhase;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.ImportPhase;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.api.v1.VerificationProgress;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What {@code pinlog import status} reports.
 *
 * @param watermark the source offset below which every change is durable in its stream
 * @param retainedSourceBytes the size of the WAL that the replication slot retains; null if unknown
 * @param verified every bucket's rows matched the source and its streams folded without error,
 *     before its cutover if it is live, and no change is quarantined
 * @param mappingFailure why a cutover would be refused
 * @param maxFenceMs the longest time for which any bucket was writable in neither system
 * @param cutoverId what the fence marker of the current cutover must contain; null outside a change
 *     log's cutover
 * @param sourceWatched the nodes close the fences that the source loses
 * @param lostFenceCount the fences that were found open since the rows last matched the source
 * @param sourceWarning why the nodes cannot confirm the fences
 * @param failure why the last importer stopped
 * @param actions what operators have requested, oldest first
 */
public record ImportStatus(
    String name,
    Phase phase,
    boolean importerRunning,
    long importerEpoch,
    int copyPercent,
    @Nullable Long copyRemainingMs,
    long copiedRowCount,
    long appliedChangeCount,
    long spooledChangeCount,
    long quarantinedChangeCount,
    long lagMs,
    String watermark,
    @Nullable Long retainedSourceBytes,
    int bucketCount,
    int liveBucketCount,
    int fencedBucketCount,
    long maxFenceMs,
    int verificationPercent,
    boolean verified,
    @Nullable FailureReport mappingFailure,
    @Nullable String waitingFor,
    @Nullable String cutoverId,
    boolean sourceWatched,
    int lostFenceCount,
    @Nullable String sourceWarning,
    @Nullable FailureReport failure,
    List<Action> actions) {
  private static final long REPORT_TIMEOUT_MS = 5_000;

  public enum Phase {
    COPYING,
    /** The copy is complete, and the feed continues until a cutover is requested. */
    STREAMING,
    CUTTING_OVER,
    COMPLETED,
    ABANDONED
  }

  public record Action(String action, long timeMs, String requestedBy) {}

  public record FailureReport(ErrorCode code, String message) {
    FailureReport(Failure failure) {
      this(failure.getCode(), failure.getMessage());
    }
  }

  /**
   * {@code nowMs} is when {@code progress} was read, because listing the buckets can take seconds.
   */
  static ImportStatus create(
      ImportDefinition definition,
      ImportProgress progress,
      long nowMs,
      List<BucketState> buckets,
      String watermark,
      Supplier<Optional<Long>> retainedBytesReader) {
    ImportNamespace namespace = definition.getNamespace();
    // The partitions learn of a resynchronization from the next importer.
    List<BucketState> current =
        buckets.stream()
            .filter(
                bucket ->
                    bucket.getGeneration() == namespace.getGeneration() && !bucket.getRetracting())
            .toList();
    long sliceCount = (long) namespace.getChunkCount() * namespace.getBucketCount();
    int copyPercent =
        sliceCount == 0
            ? 100 * current.size() / namespace.getBucketCount()
            : (int)
                (100
                    * current.stream().mapToLong(BucketState::getLoadedSliceCount).sum()
                    / sliceCount);
    Phase phase =
        switch (progress.getPhase()) {
          case IMPORT_PHASE_IMPORTING -> copyPercent < 100 ? Phase.COPYING : Phase.STREAMING;
          case IMPORT_PHASE_CUTTING_OVER -> Phase.CUTTING_OVER;
          case IMPORT_PHASE_COMPLETED -> Phase.COMPLETED;
          case IMPORT_PHASE_ABANDONED -> Phase.ABANDONED;
          case UNRECOGNIZED ->
              throw new PinlogException(
                  ErrorCode.UNKNOWN_VERSION,
                  "Import %s has the unknown phase %d"
                      .formatted(namespace.getImportName(), progress.getPhaseValue()));
        };
    boolean reporting = !Imports.hasEnded(progress) && progress.getReportTimeMs() > 0;

    long reportAgeMs = nowMs - progress.getReportTimeMs();
    boolean running =
        reporting
            && !progress.hasFailure()
            && Math.min(reportAgeMs, nowMs - progress.getAliveTimeMs()) < REPORT_TIMEOUT_MS;
    boolean measuring = running && reportAgeMs < REPORT_TIMEOUT_MS;
    boolean feedEnded =
        Imports.hasEnded(progress)
            || current.stream()
                    .filter(bucket -> bucket.getPhase() == BucketPhase.BUCKET_COMPLETED)
                    .count()
                == namespace.getBucketCount();
    Optional<Long> retainedBytes =
        measuring || Imports.hasEnded(progress)
            ? Optional.of(progress.getRetainedSourceBytes())
            : retainedBytesReader.get();
    int liveBucketCount =
        (int) buckets.stream().filter(bucket -> Imports.isLive(bucket.getPhase())).count();
    // A promotion abandons an unfinished import, and keeps its live buckets.
    boolean needsFence = phase != Phase.ABANDONED || liveBucketCount > 0;
    VerificationProgress verification = progress.getVerification();
    long quarantinedChangeCount =
        buckets.stream().mapToLong(BucketState::getQuarantinedChangeCount).sum();
    return new ImportStatus(
        namespace.getImportName(),
        phase,
        running,
        progress.getImporterEpoch(),
        copyPercent,
        progress.hasCopyRemainingMs() && (measuring || copyPercent == 100)
            ? progress.getCopyRemainingMs()
            : null,
        current.stream().mapToLong(BucketState::getCopiedRowCount).sum(),
        current.stream().mapToLong(BucketState::getAppendedChangeCount).sum(),
        measuring ? progress.getSpooledChangeCount() : 0,
        quarantinedChangeCount,
        feedEnded ? 0 : progress.getLagMs() + (reporting && !measuring ? reportAgeMs : 0),
        watermark,
        retainedBytes.orElse(null),
        namespace.getBucketCount(),
        liveBucketCount,
        (int)
            buckets.stream()
                .filter(
                    bucket ->
                        !Imports.isLive(bucket.getPhase()) && Imports.hasUnresolvedAttempt(bucket))
                .count(),
        buckets.stream().mapToLong(BucketState::getMaxFenceMs).max().orElse(0),
        verification.getPercent(),
        verification.getVerifiedBucketCount() == namespace.getBucketCount()
            && !progress.hasFailure()
            && progress.getLostFenceCount() == 0
            && quarantinedChangeCount == 0
            && !hasUncomparedColumns(definition)
            // Only its marker can show that a change log has all of the source's rows.
            && (namespace.getChunkCount() > 0 || progress.getMarkerVerified()),
        verification.hasMappingFailure()
            ? new FailureReport(verification.getMappingFailure())
            : null,
        !running || progress.getWaitingFor().isEmpty() ? null : progress.getWaitingFor(),
        findCutoverId(progress).orElse(null),
        progress.getSourceWatched() && needsFence,
        progress.getLostFenceCount(),
        needsFence && !progress.getSourceWarning().isEmpty() ? progress.getSourceWarning() : null,
        progress.hasFailure() ? new FailureReport(progress.getFailure()) : null,
        progress.getActionsList().stream()
            .map(
                action ->
                    new Action(action.getAction(), action.getTimeMs(), action.getRequestedBy()))
            .toList());
  }

  private static boolean hasUncomparedColumns(ImportDefinition definition) {
    return (definition.getInheritedBucketsCount() > 0 && definition.getExcludedColumnsCount() > 0)
        || definition.getSource().getTablesList().stream()
            .anyMatch(table -> table.getGeneratedColumnsCount() > 0);
  }

  /** Returns empty unless a cutover is in progress whose fence marker needs an ID. */
  public static Optional<String> findCutoverId(ImportProgress progress) {
    return Optional.of(progress.getCutoverId())
        .filter(
            id -> !id.isEmpty() && progress.getPhase() == ImportPhase.IMPORT_PHASE_CUTTING_OVER);
  }

  static PinlogException createRefusal(ErrorCode code, String mappingMessage) {
    return new PinlogException(
        code,
        "The cutover was refused, because the workflow's mapping fails: "
            + mappingMessage
            + ". Fix the mapping under the same logic version, run pinlog deploy --takeover and pinlog finalize, and cut over again");
  }

  /** Throws if a legacy change bypassed the fence, and so is in no stream. */
  public ImportStatus requireNoQuarantine() {
    if (quarantinedChangeCount > 0) {
      throw new PinlogException(
          ErrorCode.IMPORT_GAP,
          formatSummary()
              + ". These changes followed the fence, and their streams are parked; pinlog import verify lists them");
    }
    return this;
  }

  /** Returns one line for progress output. */
  public String formatSummary() {
    StringBuilder text =
        new StringBuilder(
            String.format(Locale.ROOT, "%s: %s, %,d rows copied", name, phase, copiedRowCount));
    if (copyPercent < 100) {
      text.append(" (")
          .append(copyPercent)
          .append(
              copyRemainingMs == null
                  ? "%)"
                  : "%, " + Math.ceilDiv(copyRemainingMs, 1000) + " s left)");
    }
    text.append(
        String.format(
            Locale.ROOT,
            ", %,d changes applied, lag %.1f s, %d/%d buckets live",
            appliedChangeCount,
            lagMs / 1000.0,
            liveBucketCount,
            bucketCount));
    if (verified) {
      text.append(", verified");
    } else if (mappingFailure != null && failure == null) {
      text.append(", the mapping fails (").append(mappingFailure.message()).append(')');
    } else if (importerRunning && verificationPercent > 0 && verificationPercent < 100) {
      text.append(", verification at ").append(verificationPercent).append('%');
    } else if (copyPercent == 100) {
      text.append(", unverified");
    }
    if (maxFenceMs > 0) {
      text.append(", longest fence ").append(maxFenceMs).append(" ms");
    }
    if (quarantinedChangeCount > 0) {
      text.append(", ").append(quarantinedChangeCount).append(" changes quarantined");
    }
    if (lostFenceCount > 0) {
      text.append("; the source had lost ")
          .append(lostFenceCount)
          .append(" fences, and may have taken legacy writes (pinlog import resync)");
    }
    if (sourceWarning != null && (phase == Phase.COMPLETED || phase == Phase.ABANDONED)) {
      text.append("; the fence is unconfirmed (pinlog import detach ends the checks): ")
          .append(sourceWarning);
    }
    if (failure != null) {
      text.append("; stopped by ").append(failure.code()).append(": ").append(failure.message());
    } else if (importerRunning && waitingFor != null) {
      text.append("; waiting for ").append(waitingFor);
    } else if (!importerRunning && phase != Phase.COMPLETED && phase != Phase.ABANDONED) {
      text.append("; no importer is running (pinlog import start)");
    }
    return text.toString();
  }
}
