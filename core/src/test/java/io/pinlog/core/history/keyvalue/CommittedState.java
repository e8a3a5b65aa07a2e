package io.pinlog.core.history.keyvalue;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.history.KeyValueReader;
import io.pinlog.core.history.QueueCache;
import io.pinlog.core.history.ReferenceCount;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The state at one commit, shared by the store and its open views. */
final class CommittedState implements KeyValueReader {
  final long appliedIndex;
  final ByteString descriptor;
  final SlotRange slots;
  final QueueCache queueCache;
  final ReferenceCount references;
  final KeyValueDatabase.Snapshot snapshot;

  CommittedState(
      KeyValueDatabase.Snapshot snapshot,
      QueueCache queueCache,
      SlotRange slots,
      long appliedIndex,
      ByteString descriptor) {
    this.snapshot = snapshot;
    this.queueCache = queueCache;
    this.appliedIndex = appliedIndex;
    this.descriptor = descriptor;
    this.slots = slots;
    this.references = new ReferenceCount(snapshot::close);
  }

  @Override
  public byte @Nullable [] getValue(byte[] key) {
    return snapshot.getValue(key);
  }

  @Override
  public boolean scanRange(byte[] startKey, byte[] endKey, BiPredicate<byte[], byte[]> visitor) {
    return queueCache.scanRange(snapshot, startKey, endKey, visitor);
  }
}
