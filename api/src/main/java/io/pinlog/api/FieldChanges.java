package io.pinlog.api;

import io.pinlog.api.v1.FieldChange;
import io.pinlog.api.v1.FieldChangeKind;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.StreamHead;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Filters, sums and describes {@link FieldChange} messages. */
public final class FieldChanges {
  /** The path of a whole value. */
  public static final String ROOT_PATH = ".";

  private static final int MAX_REPORTED_COUNT = 100;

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
    return changes.stream()
        .filter(change -> change.getKind() != FieldChangeKind.FIELD_ADDED)
        .filter(
            change ->
                acceptedPaths.stream()
                    .noneMatch(path -> coversPath(path.strip(), change.getPath())))
        .toList();
  }

  /** Returns the fields that a migration drops, and that none of {@code droppedPaths} covers. */
  public static List<FieldChange> listUnacceptedDrops(
      List<FieldChange> changes, List<String> droppedPaths) {
    return listUnaccepted(changes, droppedPaths).stream()
        .filter(change -> change.getKind() == FieldChangeKind.FIELD_DROPPED)
        .toList();
  }

  /** Adds {@code change} to the entry of {@code progress} that has the same path and kind. */
  public static void addChange(JobProgress.Builder progress, FieldChange change) {
    for (FieldChange.Builder known : progress.getFieldChangesBuilderList()) {
      if (known.getKind() == change.getKind() && known.getPath().equals(change.getPath())) {
        known.setStreamCount(known.getStreamCount() + change.getStreamCount());
        return;
      }
    }
    if (progress.getFieldChangesCount() < MAX_REPORTED_COUNT) {
      progress.addFieldChanges(change);
    }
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
        .collect(Collectors.joining(","));
  }

  public static String describeValues(FieldChange change) {
    return Stream.of(change.getOldValue(), change.getNewValue())
        .map(value -> value.isEmpty() ? "absent" : value)
        .collect(Collectors.joining(" -> "));
  }
}
