package io.pinlog.cli.deploy;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.VersionChange;
import io.pinlog.api.v1.VersionChangeKind;
import java.util.StringJoiner;

/** The text form of rollouts and releases. */
public final class RolloutText {
  private static final int SHORT_RELEASE_BYTES = 6;

  private RolloutText() {}

  /** Describes a completed rollout. */
  public static String formatRollout(Rollout rollout) {
    RolloutRequest request = rollout.getRequest();
    String verb =
        rollout.getUnchanged()
            ? "is unchanged at"
            : request.getDryRun() ? "would move to" : "is now at";
    StringJoiner lines = new StringJoiner("\n  ");
    lines.add(
        "Application %s %s generation %d."
            .formatted(request.getApplication(), verb, rollout.getGeneration()));
    rollout.getChangesList().forEach(change -> lines.add(formatChange(change)));
    if (rollout.hasPreparation()) {
      lines.add("Prepared " + formatCounts(rollout.getPreparation()) + "; every digest matches.");
    }
    if (rollout.hasVerification()) {
      lines.add("Verified " + formatCounts(rollout.getVerification()) + "; every digest matches.");
    }
    if (rollout.getVerification().getUnreplayableCount() > 0) {
      lines.add(
          "Skipped %s that neither release can replay, among them: %s"
              .formatted(
                  formatCount(rollout.getVerification().getUnreplayableCount(), "closed stream"),
                  String.join(", ", rollout.getVerification().getUnreplayableStreamIdsList())));
    }
    rollout.getNotesList().forEach(lines::add);
    boolean takeover =
        rollout.getChangesList().stream()
            .anyMatch(change -> change.getKind() == VersionChangeKind.VERSION_TAKEN_OVER);
    if (takeover && !request.getDryRun() && !request.getDeploy().getSkipShadow()) {
      lines.add(
          "The previous release checks every step until `pinlog finalize %s`, or for 24 hours."
              .formatted(request.getApplication()));
    }
    return lines.toString();
  }

  static String formatCounts(JobProgress progress) {
    return formatCount(progress.getStreamCount(), "stream")
        + " with "
        + formatCount(progress.getRecordCount(), "record");
  }

  private static String formatCount(long count, String noun) {
    return "%,d %s%s".formatted(count, noun, count == 1 ? "" : "s");
  }

  static String formatRelease(ByteString release) {
    return release.isEmpty() ? "-" : Hashes.formatHex(release.substring(0, SHORT_RELEASE_BYTES));
  }

  private static String formatChange(VersionChange change) {
    String release = formatRelease(change.getRelease());
    String openStreams = formatCount(change.getOpenStreamCount(), "open stream");
    String description =
        switch (change.getKind()) {
          case VERSION_ADDED -> "added on release " + release;
          case VERSION_TAKEN_OVER ->
              "taken over by release %s (%s)".formatted(release, openStreams);
          case VERSION_REVERTED -> "handed back to release %s (%s)".formatted(release, openStreams);
          case VERSION_FINALIZED -> "finalized on release " + release;
          case VERSION_WITHDRAWN ->
              "withdrawn; %s left running on release %s".formatted(openStreams, release);
          case VERSION_SUSPENDED -> "withdrawn; %s parked".formatted(openStreams);
          case VERSION_RESUMED -> "resumed on release %s (%s)".formatted(release, openStreams);
          case VERSION_RETIRING -> "unused, and can be retired";
          case VERSION_RETIRED -> "retired";
          case UNRECOGNIZED -> "change of unknown kind " + change.getKindValue();
        };
    return "%s version %d: %s"
        .formatted(change.getStreamType(), change.getLogicVersion(), description);
  }
}
