package io.pinlog.core.history;

import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.SubscriptionCursor;
import java.util.function.Predicate;

/** A view that holds one reference to its committed state. */
final class KeyValueView extends KeyValueHistoryReader implements HistoryView {
  private final CommittedState state;
  private boolean closed;

  KeyValueView(CommittedState state) {
    super(state);
    this.state = state;
  }

  @Override
  public long getAppliedIndex() {
    return state.appliedIndex;
  }

  @Override
  public SubscriptionCursor scanChanges(
      SubscriptionCursor cursor, Predicate<String> streamFilter, Predicate<StreamChange> visitor) {
    return new ChangeScan(this, cursor, streamFilter, visitor).scanEntries();
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      state.references.release();
    }
  }
}
