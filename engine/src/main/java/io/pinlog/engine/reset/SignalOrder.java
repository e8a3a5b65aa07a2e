package io.pinlog.engine.reset;

import io.pinlog.api.Deliveries;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Task;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each receiver's signals in the order of the restored state's decisions. A stored signal
 * keeps its position, and may be applied at any time. A new one follows all of them.
 */
final class SignalOrder {
  private record StoredSignal(String taskId, DeliveryId sentId) {}

  /** By receiver, and then by the restored decision for which a stored signal stands. */
  private final Map<String, NavigableMap<DeliveryId, StoredSignal>> signals = new HashMap<>();

  void addSignal(RestoredTask signal, Task stored) {
    DeliveryId sentId =
        RestoredTask.createDecisionId(
            stored.getPosition(), Tasks.parseDecisionIndex(stored.getTaskId()));
    getSignals(signal).put(signal.decisionId, new StoredSignal(stored.getTaskId(), sentId));
  }

  /** Removes a signal that its receiver never applies. */
  void removeSignal(RestoredTask signal) {
    getSignals(signal).remove(signal.decisionId);
  }

  /** Returns the ID of a stored signal that {@code signal} should precede, but would follow. */
  @Nullable String findStoredSuccessor(RestoredTask signal) {
    Map.Entry<DeliveryId, StoredSignal> next = getSignals(signal).higherEntry(signal.decisionId);
    return next == null ? null : next.getValue().taskId();
  }

  /** Throws {@code CONFLICT} if the restored state reverses two stored signals. */
  void checkStoredOrder(String streamId) {
    signals.forEach(
        (receiverId, storedSignals) -> {
          StoredSignal previous = null;
          for (StoredSignal signal : storedSignals.values()) {
            if (previous != null
                && Deliveries.ORDER.compare(previous.sentId(), signal.sentId()) > 0) {
              throw new PinlogException(
                  ErrorCode.CONFLICT,
                  "Stream %s: expected the restored state's signals to reach %s in order, found that %s follows %s, which may have been applied. Reset to a position before %d with --to, and repeat the later inputs"
                      .formatted(
                          streamId,
                          receiverId,
                          previous.taskId(),
                          signal.taskId(),
                          signal.sentId().getPosition()));
            }
            previous = signal;
          }
        });
  }

  private NavigableMap<DeliveryId, StoredSignal> getSignals(RestoredTask signal) {
    return signals.computeIfAbsent(
        signal.decision.getName(), receiverId -> new TreeMap<>(Deliveries.ORDER));
  }
}
