package io.pinlog.worker.deploy.job;

import io.pinlog.api.Failures;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.StreamFailure;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.worker.stream.Standby;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Measures, from stored heads and snapshots, the replay that each stream would need after a handoff
 * to a standby's releases. A stream fails if that stays above the bound.
 */
final class HandoffGate implements StreamTask {
  private final Standby standby;

  private HandoffGate(Standby standby) {
    this.standby = standby;
  }

  /** Blocks until the partition has been measured. The result names the streams that failed. */
  static Optional<StreamFailure> measurePartition(Standby standby, StreamScan scan) {
    if (standby.hasPassedGate()) {
      return Optional.empty();
    }
    scan.processStreams(
        standby
            .getTargets()
            .createFilter()
            .addStatuses(StreamStatus.STREAM_OPEN)
            .setMinRecordCount(Standby.TARGET_LAG_RECORD_COUNT)
            .build(),
        new HandoffGate(standby));
    if (!standby.isRunning()) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE, "The standby stopped before its gate had passed");
    }
    if (scan.getProgress().getFailureCount() > 0) {
      return Optional.of(summarizeFailures(scan.getProgress()));
    }
    standby.markGatePassed();
    return Optional.empty();
  }

  @Override
  public boolean selectsStream(StreamHead head) {
    return head.getNextPosition() > Standby.TARGET_LAG_RECORD_COUNT && standby.followsStream(head);
  }

  @Override
  public long getMaxBatchRecordCount() {
    return Long.MAX_VALUE;
  }

  @Override
  public StreamResult processStream(StreamHead head) {
    return processStreams(List.of(head)).getFirst();
  }

  @Override
  public List<StreamResult> processStreams(List<StreamHead> heads) {
    try {
      Map<String, Long> lags = standby.findLaggingStreams(heads);
      return heads.stream()
          .map(head -> createResult(head, lags.getOrDefault(head.getStreamId(), 0L)))
          .toList();
    } catch (InterruptedException e) {
      throw Waits.translateInterrupt(e);
    }
  }

  private static StreamResult createResult(StreamHead head, long excessiveLag) {
    return excessiveLag == 0
        ? StreamResult.createSuccess(0)
        : StreamResult.createFailure(
            Failures.createFailure(
                ErrorCode.RELEASE_REFUSED,
                "%s is %d records behind".formatted(head.getStreamId(), excessiveLag)));
  }

  /** Returns one failure that names the streams of {@code outcome}, which has at least one. */
  private static StreamFailure summarizeFailures(JobProgress outcome) {
    String message =
        """
        The release does not catch up with %d of a partition's streams, whose signals would wait \
        after the handoff. Expected at most %d records to replay, but %s. \
        Make its logic faster, or deploy when these streams get fewer signals."""
            .formatted(
                outcome.getFailureCount(),
                Standby.MAX_LAG_RECORD_COUNT,
                outcome.getFailuresList().stream()
                    .map(failure -> failure.getFailure().getMessage())
                    .collect(Collectors.joining(", ")));
    return outcome.getFailures(0).toBuilder()
        .setFailure(Failures.createFailure(ErrorCode.RELEASE_REFUSED, message))
        .build();
  }
}
