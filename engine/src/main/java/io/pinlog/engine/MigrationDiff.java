package io.pinlog.engine;

import static io.pinlog.engine.json.JsonValueCodec.parseJson;

import com.google.protobuf.ByteString;
import io.pinlog.api.FieldChanges;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.FieldChange;
import io.pinlog.api.v1.FieldChangeKind;
import io.pinlog.api.v1.PendingTask;
import io.pinlog.engine.json.Codec;
import io.pinlog.engine.json.JsonField;
import io.pinlog.engine.loading.UserCode;
import io.pinlog.engine.task.TaskSet;
import io.pinlog.sdk.JsonValue;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The states of one stream before and after a migration. No execution can tell a dropped field from
 * a converted one, so the operator names every path that is removed or changed.
 */
public final class MigrationDiff {
  private record State(JsonField root, JsonValue json) {
    static State encodeState(WorkflowInstance instance) {
      Codec codec = instance.getDefinition().getStateCodec();
      return new State(
          JsonField.createRoot(codec),
          UserCode.callLogic(() -> parseJson(codec.encodeJson(instance.getState()))));
    }
  }

  private final String streamId;
  private final State oldState;
  private final State newState;
  private final TaskSet oldTasks;
  private final TaskSet newTasks;
  private final ByteString withdrawnRelease;
  private final String withdrawnState;

  public MigrationDiff(WorkflowInstance source, WorkflowInstance migrated) {
    this(source, migrated, ByteString.EMPTY);
  }

  public MigrationDiff(
      WorkflowInstance source, WorkflowInstance migrated, ByteString withdrawnRelease) {
    this.withdrawnRelease = withdrawnRelease;
    withdrawnState =
        withdrawnRelease.isEmpty() ? "" : source.encodeState().getData().toStringUtf8();
    streamId = source.getStreamId();
    oldState = State.encodeState(source);
    newState = State.encodeState(migrated);
    oldTasks = source.getTasks();
    newTasks = migrated.getTasks();
  }

  /** Returns the release that has computed the old state of a diverged stream, or empty. */
  public ByteString getWithdrawnRelease() {
    return withdrawnRelease;
  }

  /** Returns the JSON of the old state of a diverged stream, or empty. */
  public String getWithdrawnState() {
    return withdrawnState;
  }

  /** Describes the timers that the migration starts or ends. They need no flag. */
  public List<FieldChange> listTimerChanges(long timeMs) {
    Set<String> taskIds = new TreeSet<>();
    oldTasks.listTasks().forEach(task -> taskIds.add(task.getTaskId()));
    newTasks.listTasks().forEach(task -> taskIds.add(task.getTaskId()));
    List<FieldChange> changes = new ArrayList<>();
    for (String taskId : taskIds) {
      PendingTask oldTimer = oldTasks.findTask(taskId);
      PendingTask newTimer = newTasks.findTask(taskId);
      if (Objects.equals(oldTimer, newTimer)) {
        continue;
      }
      FieldChange.Builder change =
          FieldChange.newBuilder()
              .setPath(taskId.substring(Tasks.TIMER_ID_PREFIX.length()))
              .setStreamId(streamId)
              .setStreamCount(1)
              .setOldValue(formatDueTime(oldTimer))
              .setNewValue(formatDueTime(newTimer));
      if (newTimer == null) {
        changes.add(change.setKind(FieldChangeKind.TIMER_CANCELLED).build());
        continue;
      }
      change.setKind(
          oldTimer == null ? FieldChangeKind.TIMER_STARTED : FieldChangeKind.TIMER_REPLACED);
      changes.add(change.build());
      if (newTimer.getDueTimeMs() <= timeMs) {
        changes.add(change.setKind(FieldChangeKind.TIMER_OVERDUE).build());
      }
    }
    return changes;
  }

  private static String formatDueTime(@Nullable PendingTask timer) {
    return timer == null ? "" : Instant.ofEpochMilli(timer.getDueTimeMs()).toString();
  }

  /**
   * Returns the differences that remain after {@code moves}, and marks those as unnamed that need
   * an entry in {@code acceptedPaths}. The innermost move that covers a path decides where its
   * value must be, and an accepted path around that move does not disable it.
   *
   * @param moves the path in the new state for a path in the old one
   */
  public List<FieldChange> listChanges(List<String> acceptedPaths, Map<String, String> moves) {
    Map<String, String> newPaths = new TreeMap<>(moves);
    newPaths.putIfAbsent(FieldChanges.ROOT_PATH, FieldChanges.ROOT_PATH);
    List<FieldChange> changes = new ArrayList<>();
    newPaths.forEach(
        (oldPath, newPath) -> {
          List<String> innerPaths = listInnerPaths(oldPath, newPaths.keySet());
          List<String> innerAcceptedPaths =
              acceptedPaths.stream()
                  .filter(path -> FieldChanges.coversPath(oldPath, path.strip()))
                  .toList();
          JsonValue newValue = newState.root().selectPath(newState.json(), newPath);
          for (FieldChange change :
              oldState.root().comparePath(oldState.json(), oldPath, newValue, innerPaths)) {
            boolean isMoved = !oldPath.equals(newPath);
            // The comparison of the whole states has the new path of an added field.
            if (!isMoved || change.getKind() != FieldChangeKind.FIELD_ADDED) {
              changes.add(
                  change.toBuilder()
                      .setStreamId(streamId)
                      .setStreamCount(1)
                      .setMove(isMoved ? oldPath + "=" + newPath : "")
                      .setUnnamed(!FieldChanges.isAccepted(change, innerAcceptedPaths))
                      .build());
            }
          }
        });
    for (FieldChange change : listRetainedChanges(newPaths)) {
      if (changes.stream().noneMatch(known -> known.getPath().equals(change.getPath()))) {
        changes.add(
            change.toBuilder()
                .setStreamId(streamId)
                .setStreamCount(1)
                .setUnnamed(!FieldChanges.isAccepted(change, acceptedPaths))
                .build());
      }
    }
    return changes;
  }

  /**
   * Returns the changes of moved fields that the new state still has at their old path, or where an
   * enclosing move puts them. A path that another move fills is checked by that move.
   */
  private List<FieldChange> listRetainedChanges(Map<String, String> newPaths) {
    List<Map.Entry<String, String>> outerMoves = new ArrayList<>(newPaths.entrySet());
    outerMoves.add(Map.entry(FieldChanges.ROOT_PATH, FieldChanges.ROOT_PATH));
    List<FieldChange> changes = new ArrayList<>();
    for (Map.Entry<String, String> outer : outerMoves.stream().distinct().toList()) {
      Map<String, String> innerMoves = new TreeMap<>(newPaths);
      innerMoves.entrySet().remove(outer);
      innerMoves.keySet().removeIf(path -> !FieldChanges.coversPath(outer.getKey(), path));
      if (innerMoves.isEmpty()) {
        continue;
      }
      JsonValue newValue = newState.root().selectPath(newState.json(), outer.getValue());
      for (FieldChange change :
          oldState.root().comparePath(oldState.json(), outer.getKey(), newValue, List.of())) {
        String newPath = movePath(change.getPath(), outer);
        boolean isRetained =
            change.getKind() == FieldChangeKind.FIELD_CHANGED
                || (change.getKind() == FieldChangeKind.FIELD_REMOVED
                    && newState.root().declaresPath(newPath));
        if (isRetained
            && innerMoves.keySet().stream()
                .anyMatch(path -> FieldChanges.coversPath(path, change.getPath()))
            && newPaths.values().stream().noneMatch(path -> fillsPath(path, newPath, outer))) {
          changes.add(change);
        }
      }
    }
    return changes;
  }

  /** Returns whether a move to {@code target}, other than one around {@code outer}, overlaps. */
  private static boolean fillsPath(String target, String path, Map.Entry<String, String> outer) {
    return !FieldChanges.coversPath(target, outer.getValue())
        && (FieldChanges.coversPath(target, path) || FieldChanges.coversPath(path, target));
  }

  /** Requires that the old path of {@code move} covers {@code path}. */
  private static String movePath(String path, Map.Entry<String, String> move) {
    if (path.equals(move.getKey())) {
      return move.getValue();
    }
    String suffix =
        move.getKey().equals(FieldChanges.ROOT_PATH)
            ? path
            : path.substring(move.getKey().length() + 1);
    return move.getValue().equals(FieldChanges.ROOT_PATH) ? suffix : move.getValue() + "." + suffix;
  }

  private static List<String> listInnerPaths(String outerPath, Set<String> paths) {
    return paths.stream()
        .filter(path -> !path.equals(outerPath) && FieldChanges.coversPath(outerPath, path))
        .toList();
  }
}
