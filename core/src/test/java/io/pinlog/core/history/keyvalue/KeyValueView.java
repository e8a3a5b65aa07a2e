package io.pinlog.core.history.keyvalue;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.core.history.HistoryView;
import java.security.MessageDigest;
import java.util.function.BiPredicate;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** A view that holds one reference to its committed state. */
final class KeyValueView extends KeyValueHistoryReader implements HistoryView {
  private final CommittedState state;
  private boolean closed;

  KeyValueView(CommittedState state) {
    super(state, state.slots);
    this.state = state;
  }

  @Override
  public long getAppliedIndex() {
    return state.appliedIndex;
  }

  @Override
  public SubscriptionCursor scanChangeBytes(
      SubscriptionCursor cursor,
      long lastLogIndex,
      Predicate<String> streamFilter,
      BiPredicate<String, ByteString> visitor) {
    return new ChangeScan(this, cursor, lastLogIndex, streamFilter, visitor).scanEntries();
  }

  @Override
  public void verifyFiles(LongConsumer throttle) {
    state.snapshot.verifyFiles(throttle);
  }

  @Override
  public ByteString computeHash(LongConsumer throttle) {
    MessageDigest digest = Hashes.createSha256();
    StateChunks chunks = new StateChunks(this);
    for (byte[] chunk = chunks.readChunk(); chunk != null; chunk = chunks.readChunk()) {
      // Without the version byte, the hash does not depend on the chunk boundaries.
      digest.update(chunk, 1, chunk.length - 1);
      throttle.accept(chunk.length);
    }
    return ByteString.copyFrom(digest.digest());
  }

  KeyValueDatabase.Snapshot getSnapshot() {
    return state.snapshot;
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      state.references.release();
    }
  }
}
