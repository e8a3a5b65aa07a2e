package io.pinlog.core.history;

import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.SubscriptionCursor;
import java.util.function.Predicate;

/** The immutable state at one commit. One thread at a time may use it. */
public interface HistoryView extends HistoryReader, AutoCloseable {
  long getAppliedIndex();

  /**
   * Offers the records after {@code cursor} to {@code visitor}, each stream's in order, and returns
   * the cursor after the last accepted one. Stops at the applied index, when the visitor returns
   * false (that record is offered again by the next scan), or after a bounded amount of work.
   *
   * @param streamFilter selects stream IDs
   */
  SubscriptionCursor scanChanges(
      SubscriptionCursor cursor, Predicate<String> streamFilter, Predicate<StreamChange> visitor);

  @Override
  void close();
}
