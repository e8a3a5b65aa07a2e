package io.pinlog.transfers;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Splits;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.internal.Partitions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** The cursors of one subscription, which follow splits. Not thread-safe. */
final class PartitionCursors {
  private final RequestExecutor executor;
  private final List<SubscriptionCursor> cursors = new ArrayList<>();

  PartitionCursors(RequestExecutor executor) {
    this.executor = executor;
  }

  /** Replaces each cursor with the one that {@code readPage} returns for it. */
  void advanceCursors(UnaryOperator<SubscriptionCursor> readPage) {
    if (cursors.isEmpty()) {
      await(new ClusterClient(executor).listPartitions())
          .forEach(
              partition ->
                  cursors.add(
                      SubscriptionCursor.newBuilder().setSlots(partition.getSlots()).build()));
    }
    for (int index = 0; index < cursors.size(); index++) {
      SubscriptionCursor cursor = cursors.get(index);
      try {
        cursors.set(index, readPage.apply(cursor));
      } catch (PinlogException e) {
        if (!Partitions.hasSplit(e, cursor.getSlots())) {
          throw e;
        }
        cursors.set(
            index, cursor.toBuilder().setSlots(Splits.getLowerHalf(cursor.getSlots())).build());
        cursors.add(cursor.toBuilder().setSlots(Splits.getUpperHalf(cursor.getSlots())).build());
      }
    }
  }
}
