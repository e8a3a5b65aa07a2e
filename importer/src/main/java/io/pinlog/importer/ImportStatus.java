package io.pinlog.importer;

import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.importer.state.ImportRegistry;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What {@code pinlog import status} reports.
 *
 * @param watermark the source offset below which every change is durable in its stream
 * @param retainedSourceBytes the size of the WAL that the replication slot retains
 * @param maxFenceMs the longest time for which any bucket was writable in neither system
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
    long retainedSourceBytes,
    int bucketCount,
    int liveBucketCount,
    int fencedBucketCount,
    long maxFenceMs,
    @Nullable String waitingFor,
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

  public record FailureReport(ErrorCode code, String message) {}

  static ImportStatus create(
      ImportNamespace namespace,
      ImportProgress progress,
      List<BucketState> buckets,
      String watermark) {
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
    boolean reporting = !ImportRegistry.hasEnded(progress) && progress.getReportTimeMs() > 0;
    long reportAgeMs = System.currentTimeMillis() - progress.getReportTimeMs();
    boolean running = reporting && !progress.hasFailure() && reportAgeMs < REPORT_TIMEOUT_MS;
    return new ImportStatus(
        namespace.getImportName(),
        phase,
        running,
        progress.getImporterEpoch(),
        copyPercent,
        progress.hasCopyRemainingMs() ? progress.getCopyRemainingMs() : null,
        current.stream().mapToLong(BucketState::getCopiedRowCount).sum(),
        current.stream().mapToLong(BucketState::getAppendedChangeCount).sum(),
        progress.getSpooledChangeCount(),
        buckets.stream().mapToLong(BucketState::getQuarantinedChangeCount).sum(),
        progress.getLagMs() + (reporting && !running ? reportAgeMs : 0),
        watermark,
        progress.getRetainedSourceBytes(),
        namespace.getBucketCount(),
        (int) buckets.stream().filter(bucket -> Imports.isLive(bucket.getPhase())).count(),
        (int)
            buckets.stream()
                .filter(bucket -> !Imports.isLive(bucket.getPhase()) && Imports.isUnsettled(bucket))
                .count(),
        buckets.stream().mapToLong(BucketState::getMaxFenceMs).max().orElse(0),
        progress.getWaitingFor().isEmpty() ? null : progress.getWaitingFor(),
        progress.hasFailure()
            ? new FailureReport(progress.getFailure().getCode(), progress.getFailure().getMessage())
            : null,
        progress.getActionsList().stream()
            .map(
                action ->
                    new Action(action.getAction(), action.getTimeMs(), action.getRequestedBy()))
            .toList());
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
    if (maxFenceMs > 0) {
      text.append(", longest fence ").append(maxFenceMs).append(" ms");
    }
    if (quarantinedChangeCount > 0) {
      text.append(", ").append(quarantinedChangeCount).append(" changes quarantined");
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
