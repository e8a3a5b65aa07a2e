package io.pinlog.api;

import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FieldChange;
import io.pinlog.api.v1.FieldChangeKind;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.StreamHead;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Filters, sums and describes {@link FieldChange} messages. */
public final class FieldChanges {
  /** The path of a whole value. */
  public static final String ROOT_PATH = ".";

  private static final int MAX_REPORTED_COUNT = 100;

  private static final Pattern PATH_PATTERN = Pattern.compile("\\.|[^.]++(?:\\.[^.]++){0,999}+");

  private FieldChanges() {}

  /** Returns whether {@code path} is {@code ancestorPath} or a field inside it. */
  public static boolean coversPath(String ancestorPath, String path) {
    return ancestorPath.equals(ROOT_PATH)
        || path.equals(ancestorPath)
        || (!ancestorPath.isEmpty() && path.startsWith(ancestorPath + "."));
  }

  /** Returns the changes, other than added fields, that none of {@code acceptedPaths} covers. */
  public static List<FieldChange> listUnaccepted(
      List<FieldChange> changes, List<String> acceptedPaths) {
    return changes.stream().filter(change -> !isAccepted(change, acceptedPaths)).toList();
  }

  /** Returns whether {@code change} adds a field, or one of {@code acceptedPaths} covers it. */
  public static boolean isAccepted(FieldChange change, List<String> acceptedPaths) {
    return change.getKind() == FieldChangeKind.FIELD_ADDED
        || acceptedPaths.stream().anyMatch(path -> coversPath(path.strip(), change.getPath()));
  }

  /** Returns the changes of a migration that its operator has not named. */
  public static List<FieldChange> listUnnamed(List<FieldChange> changes) {
    return changes.stream().filter(FieldChange::getUnnamed).toList();
  }

  /** Throws {@code INVALID_ARGUMENT} unless the keys and values of {@code moves} are paths. */
  public static void validateMoves(Map<String, String> moves) {
    moves.forEach(
        (oldPath, newPath) -> {
          if (!PATH_PATTERN.matcher(oldPath).matches()
              || !PATH_PATTERN.matcher(newPath).matches()) {
            throw new PinlogException(
                ErrorCode.INVALID_ARGUMENT,
                "--move: expected two field paths, such as items.price=lines.cents, found \"%.200s=%.200s\""
                    .formatted(oldPath, newPath));
          }
        });
  }

  /** Adds {@code change} to the entry of {@code progress} that has the same path and kind. */
  public static void addChange(JobProgress.Builder progress, FieldChange change) {
    for (FieldChange.Builder known : progress.getFieldChangesBuilderList()) {
      if (known.getKind() == change.getKind() && known.getPath().equals(change.getPath())) {
        known.setStreamCount(known.getStreamCount() + change.getStreamCount());
        return;
      }
    }
    // Timers may have any number of names, which must not displace the fields.
    if (progress.getFieldChangesList().stream()
            .filter(known -> isTimer(known) == isTimer(change))
            .count()
        < MAX_REPORTED_COUNT) {
      progress.addFieldChanges(change);
    }
  }

  public static boolean isTimer(FieldChange change) {
    return switch (change.getKind()) {
      case TIMER_STARTED, TIMER_REPLACED, TIMER_CANCELLED, TIMER_OVERDUE -> true;
      case FIELD_ADDED, FIELD_REMOVED, FIELD_DROPPED, FIELD_CHANGED, UNRECOGNIZED -> false;
    };
  }

  /** Describes the changes of one stream. */
  public static String describeChanges(List<FieldChange> changes) {
    return changes.stream()
        .limit(MAX_REPORTED_COUNT)
        .map(change -> "field %s (%s)".formatted(change.getPath(), describeValues(change)))
        .collect(Collectors.joining(", "));
  }

  /** Describes the unaccepted changes that a takeover makes to the query result at {@code head}. */
  public static String describeQueryMismatch(StreamHead head, List<FieldChange> changes) {
    return "Stream %s at position %d: the new release changes the query result in %s. If that is intended, pass --accept-change %s"
        .formatted(
            head.getStreamId(),
            head.getNextPosition() - 1,
            describeChanges(changes),
            joinPaths(changes));
  }

  /** Returns the paths of {@code changes} as the value of a command line option. */
  public static String joinPaths(List<FieldChange> changes) {
    return changes.stream()
        .limit(MAX_REPORTED_COUNT)
        .map(FieldChange::getPath)
        .distinct()
        .collect(Collectors.joining(","));
  }

  public static String describeValues(FieldChange change) {
    String values =
        Stream.of(change.getOldValue(), change.getNewValue())
            .map(value -> value.isEmpty() ? "absent" : value)
            .collect(Collectors.joining(" -> "));
    return change.getMove().isEmpty() ? values : values + " under the move " + change.getMove();
  }
}
