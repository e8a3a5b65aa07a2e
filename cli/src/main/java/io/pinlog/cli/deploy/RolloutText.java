package io.pinlog.cli.deploy;

import com.google.protobuf.ByteString;
import io.pinlog.api.FieldChanges;
import io.pinlog.api.Hashes;
import io.pinlog.api.v1.FieldChange;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.VersionChange;
import io.pinlog.api.v1.VersionChangeKind;
import java.util.List;
import java.util.Optional;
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
      lines.add("Prepared " + formatReplay(rollout.getPreparation()));
    }
    if (rollout.getFencesFirst()) {
      lines.add("After the handoff, replayed " + formatReplay(rollout.getParking()));
    }
    if (rollout.hasVerification()) {
      lines.add("Verified " + formatReplay(rollout.getVerification()));
    }
    (rollout.hasPreparation()
            ? rollout.getPreparation()
            : rollout.getFencesFirst() ? rollout.getParking() : rollout.getVerification())
        .getFieldChangesList()
        .forEach(change -> lines.add(formatFieldChange("Query", change)));
    if (rollout.getParking().getDivergedCount() > 0) {
      lines.add(
          "Parked %s that the restored release cannot replay, among them: %s. List them with `pinlog workflow list --status parked`, then migrate or cancel them."
              .formatted(
                  formatCount(rollout.getParking().getDivergedCount(), "open stream"),
                  String.join(", ", rollout.getParking().getDivergedStreamIdsList())));
    }
    for (JobProgress progress : List.of(rollout.getPreparation(), rollout.getVerification())) {
      if (progress.getUnreplayableCount() > 0) {
        lines.add(
            "Skipped %s that the previous release cannot replay, among them: %s"
                .formatted(
                    formatCount(progress.getUnreplayableCount(), "stream"),
                    String.join(", ", progress.getUnreplayableStreamIdsList())));
      }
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
    List<BindingRow> bindings =
        BindingRow.listRows(request.getApplication(), rollout.getBindingTable().getBindingsList());
    return lines + BindingRow.formatTable(bindings);
  }

  private static String formatReplay(JobProgress progress) {
    return formatCounts(progress)
        + formatDivergedHistories(progress)
            .map(text -> ". " + text)
            .orElse("; every digest matches.");
  }

  static Optional<String> formatDivergedHistories(JobProgress progress) {
    return progress.getDivergedCount() == 0
        ? Optional.empty()
        : Optional.of(
            "Only a withdrawn release can replay %s, among them: %s."
                .formatted(
                    formatCount(progress.getDivergedCount(), "stream"),
                    String.join(", ", progress.getDivergedStreamIdsList())));
  }

  static String formatFieldChange(String subject, FieldChange change) {
    String verb =
        switch (change.getKind()) {
          case FIELD_ADDED -> "added";
          case FIELD_REMOVED -> "removed";
          case FIELD_DROPPED -> "dropped";
          case FIELD_CHANGED, UNRECOGNIZED -> "changed";
          case TIMER_STARTED -> "started";
          case TIMER_REPLACED -> "replaced";
          case TIMER_CANCELLED -> "cancelled";
          case TIMER_OVERDUE -> "fires at once";
        };
    return "%s %s: %s in %s, such as %s (%s)"
        .formatted(
            FieldChanges.isTimer(change) ? "Timer" : subject + " field",
            change.getPath(),
            verb,
            formatCount(change.getStreamCount(), "stream"),
            change.getStreamId(),
            FieldChanges.describeValues(change));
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
          case VERSION_REVERTED, VERSION_RESTORED ->
              "handed back to release %s (%s)".formatted(release, openStreams);
          case VERSION_FINALIZED -> "finalized on release " + release;
          case VERSION_FINALIZATION_DEFERRED ->
              "release %s loses its shadow; the next finalization verifies the closed streams"
                  .formatted(release);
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
