package io.pinlog.worker.stream;

import io.pinlog.api.PinlogException;
import io.pinlog.worker.ownership.OwnedPartition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Lets any number of streams wait for a partition's handoff on one thread. Thread-safe. */
final class HandoffWaiters {
  /** Gets the reason why the handoff has not completed, or null. It must not block. */
  interface Waiter {
    void onHandoffEnded(@Nullable PinlogException failure);
  }

  // At most one waiter per stream queue.
  private final Map<OwnedPartition, List<Waiter>> waitersByPartition = new HashMap<>();

  /** Waiters are called in the order in which they were added. */
  synchronized void addWaiter(OwnedPartition partition, Waiter waiter) {
    waitersByPartition
        .computeIfAbsent(
            partition,
            _ -> {
              Thread.startVirtualThread(() -> notifyWaiters(partition));
              return new ArrayList<>();
            })
        .add(waiter);
  }

  private void notifyWaiters(OwnedPartition partition) {
    PinlogException failure = null;
    try {
      partition.awaitHandoff();
    } catch (PinlogException | OutOfMemoryError e) {
      failure = PinlogException.from(e);
    }
    for (Waiter waiter : takeWaiters(partition)) {
      waiter.onHandoffEnded(failure);
    }
  }

  private synchronized List<Waiter> takeWaiters(OwnedPartition partition) {
    return Objects.requireNonNullElse(waitersByPartition.remove(partition), List.of());
  }
}
