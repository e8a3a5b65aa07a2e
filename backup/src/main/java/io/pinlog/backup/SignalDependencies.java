package io.pinlog.backup;

import io.pinlog.api.Deliveries;
import io.pinlog.api.TaskKind;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds a cut, one log index for each partition, that is consistent for signals between workflows.
 * Such a signal leaves three records, each of which depends on the one before: the sender's
 * decision, the receiver's step, and the sender's confirmation.
 */
final class SignalDependencies {
  private record Location(int groupId, long logIndex) {
    boolean isIncluded(Map<Integer, Long> cut) {
      return logIndex <= cut.getOrDefault(groupId, 0L);
    }
  }

  // Keyed by the request ID with which the signal is delivered.
  private final Map<String, Location> decisions = new HashMap<>();
  private final Map<String, Location> deliveries = new HashMap<>();
  private final Map<String, Location> confirmations = new HashMap<>();

  synchronized void addChange(int groupId, StreamChange change) {
    StreamRecord record = change.getRecord();
    Location location = new Location(groupId, record.getLogIndex());
    if (record.getKind() == RecordKind.SIGNAL || record.hasDeliveryId()) {
      deliveries.put(record.getRequestId(), location);
    } else if (isMatchedWithReceiver(TaskKind.findByOutcome(record.getKind()))) {
      confirmations.put(
          Tasks.createIdempotencyKey(change.getStreamId(), record.getRequestId()), location);
    } else if (record.getKind() == RecordKind.RESET) {
      Deliveries.listCancelledIds(change.getStreamId(), record)
          .forEach(id -> confirmations.put(Deliveries.createRequestId(id), location));
    }
    Tasks.deriveChanges(
        change.getStreamId(),
        record,
        new Tasks.Listener() {
          @Override
          public void putTask(Task task) {
            if (isMatchedWithReceiver(TaskKind.getKind(task))) {
              decisions.put(Tasks.createIdempotencyKey(task), location);
            }
          }

          @Override
          public void deleteTask(String taskId) {}

          @Override
          public void deleteTasks(TaskKind kind) {}
        });
  }

  /**
   * Returns the highest consistent cut that does not exceed {@code maximum}, by group ID. A
   * dependency that was not added counts as included.
   */
  synchronized Map<Integer, Long> findConsistentCut(Map<Integer, Long> maximum) {
    Map<Integer, Long> cut = new HashMap<>(maximum);
    Map<Integer, Long> previous;
    do {
      previous = Map.copyOf(cut);
      excludeDependents(cut, deliveries, decisions);
      excludeDependents(cut, confirmations, deliveries);
    } while (!cut.equals(previous));
    return cut;
  }

  private static void excludeDependents(
      Map<Integer, Long> cut,
      Map<String, Location> dependents,
      Map<String, Location> dependencies) {
    dependencies.forEach(
        (requestId, dependency) -> {
          Location dependent = dependents.get(requestId);
          if (dependent != null && dependent.isIncluded(cut) && !dependency.isIncluded(cut)) {
            cut.put(dependent.groupId(), dependent.logIndex() - 1);
          }
        });
  }

  private static boolean isMatchedWithReceiver(@Nullable TaskKind kind) {
    return kind != null && kind.getOnRestore() == TaskKind.OnRestore.MATCH_RECEIVER;
  }
}
