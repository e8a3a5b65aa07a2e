package io.pinlog.cli.deploy;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.Rollout;
import io.pinlog.cli.ClientCommand;
import io.pinlog.server.http.ApiJson;
import java.time.Duration;
import java.util.stream.Collectors;

/** A command that follows a rollout or a job, and reports its progress and its result. */
abstract class ProgressCommand extends ClientCommand {
  private static final long PROGRESS_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private long lastProgressNanos = System.nanoTime();

  final void printRolloutProgress(Rollout rollout) {
    switch (rollout.getPhase()) {
      case ROLLOUT_PREPARING -> {
        JobProgress progress = rollout.getPreparation();
        // Only a patch, or a deploy right after an upgrade, is reported before it has a plan.
        if (rollout.getGeneration() == 0) {
          printThrottled(
              "%s: %,d of %,d releases"
                  .formatted(
                      rollout.getRequest().hasPatch()
                          ? "Checking the patch"
                          : "Analyzing earlier deploys",
                      progress.getScannedCount(),
                      progress.getEstimatedScanCount()));
        } else {
          printJobProgress("Preparing", progress);
        }
      }
      case ROLLOUT_VERIFYING -> printJobProgress("Verifying", rollout.getVerification());
      case ROLLOUT_HANDING_OFF -> {
        if (rollout.getParking().getEstimatedScanCount() > 0) {
          printJobProgress("Checking for diverged streams", rollout.getParking());
        } else {
          printThrottled("Handing off to generation " + rollout.getGeneration());
        }
      }
      default -> {}
    }
  }

  final void printJobProgress(String activity, JobProgress progress) {
    if (progress.getEstimatedScanCount() == 0) {
      printThrottled(activity + ": starting");
    } else if (!progress.getFinished()) {
      printThrottled(
          "%s: %,d of %,d streams, %,d records, %,d failures, about %,d s left"
              .formatted(
                  activity,
                  progress.getScannedCount(),
                  progress.getEstimatedScanCount(),
                  progress.getRecordCount(),
                  progress.getFailureCount(),
                  Math.ceilDiv(progress.getEstimatedRemainingMs(), 1000)));
    }
  }

  final void printRollout(Rollout rollout) {
    printResult(
        ApiJson.formatMessage(rollout).put("application", rollout.getRequest().getApplication()),
        RolloutText.formatRollout(rollout));
  }

  /** Throws the first failure's code, with every reported failure's message, if there is one. */
  static void requireNoFailures(JobProgress result) {
    if (result.getFailureCount() > 0) {
      throw new PinlogException(
          result.getFailures(0).getFailure().getCode(),
          "%,d of %,d streams failed, among them:"
                  .formatted(result.getFailureCount(), result.getStreamCount())
              + result.getFailuresList().stream()
                  .map(failure -> "\n" + failure.getFailure().getMessage())
                  .collect(Collectors.joining()));
    }
  }

  private void printThrottled(String message) {
    if (System.nanoTime() - lastProgressNanos >= PROGRESS_INTERVAL_NANOS) {
      lastProgressNanos = System.nanoTime();
      printProgress(message);
    }
  }
}
