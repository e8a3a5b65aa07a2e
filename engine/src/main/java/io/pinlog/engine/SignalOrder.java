package io.pinlog.engine;

import io.pinlog.api.Deliveries;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Task;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks that each receiver gets a restored state's signals in the order of that state's decisions.
 * A stored signal keeps its position, and a new one gets that of the {@code RESET} record.
 */
final class SignalOrder {
  private static final DeliveryId NEW_SIGNAL_ID = createId(Long.MAX_VALUE, 0);

  /** The restored logic decides a signal at {@code restoredId}, and sends it at {@code sentId}. */
  private record Signal(String receiverId, DeliveryId restoredId, DeliveryId sentId) {}

  private final Map<String, Signal> storedSignalsByTaskId = new HashMap<>();

  static DeliveryId createId(long position, int decisionIndex) {
    return DeliveryId.newBuilder().setPosition(position).setDecisionIndex(decisionIndex).build();
  }

  /** Adds a stored task, if it is a signal, that keeps the index of its decision. */
  void addTask(Task task) {
    if (task.getDecision().getKind() == DecisionKind.SEND_SIGNAL) {
      addTask(task, getStoredId(task));
    }
  }

  /** Adds a stored task, if it is a signal, that stands for the decision at {@code restoredId}. */
  void addTask(Task task, DeliveryId restoredId) {
    if (task.getDecision().getKind() == DecisionKind.SEND_SIGNAL) {
      storedSignalsByTaskId.put(
          task.getTaskId(),
          new Signal(task.getDecision().getName(), restoredId, getStoredId(task)));
    }
  }

  /** Removes a refused signal, and returns the ID with which it was added, if any. */
  @Nullable DeliveryId removeTask(String taskId) {
    Signal signal = storedSignalsByTaskId.remove(taskId);
    return signal == null ? null : signal.restoredId();
  }

  /** Throws {@code CONFLICT}, because a stored signal may be applied at any time. */
  void checkOrder(String streamId, Map<DeliveryId, Decision> newDecisions) {
    Map<DeliveryId, Signal> signals = new TreeMap<>(Deliveries.ORDER);
    storedSignalsByTaskId.values().forEach(signal -> signals.put(signal.restoredId(), signal));
    newDecisions.forEach(
        (id, decision) -> {
          if (decision.getKind() == DecisionKind.SEND_SIGNAL) {
            signals.put(id, new Signal(decision.getName(), id, NEW_SIGNAL_ID));
          }
        });
    Map<String, Signal> previousByReceiverId = new HashMap<>();
    for (Signal signal : signals.values()) {
      Signal previous = previousByReceiverId.put(signal.receiverId(), signal);
      if (previous != null && Deliveries.ORDER.compare(previous.sentId(), signal.sentId()) > 0) {
        throw new PinlogException(
            ErrorCode.CONFLICT,
            "Stream %s: expected the restored state's signals to reach %s in order, found that the one of position %d would follow %s%s, which may have been applied. Reset to a position before %3$d with --to, and repeat the later inputs"
                .formatted(
                    streamId,
                    signal.receiverId(),
                    previous.restoredId().getPosition(),
                    Tasks.SIGNAL_ID_PREFIX,
                    Deliveries.formatId(signal.sentId())));
      }
    }
  }

  private static DeliveryId getStoredId(Task task) {
    return createId(task.getPosition(), Tasks.parseDecisionIndex(task.getTaskId()));
  }
}
