package io.pinlog.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.SubscriptionCursorOrBuilder;
import java.nio.ByteBuffer;

/** Interprets the cursors that partitions return. */
public final class SubscriptionCursors {
  /** The first byte of a {@code last_key}. */
  private static final byte STREAM_TABLE = 1;

  private SubscriptionCursors() {}

  /** Returns whether no partition has advanced {@code cursor} yet. */
  public static boolean isNew(SubscriptionCursorOrBuilder cursor) {
    return cursor.getLowIndex() == 0
        && cursor.getLastKey().isEmpty()
        && cursor.getDeletionIndex() == 0;
  }

  /**
   * Returns whether the scan of {@code cursor} has passed a record. Its window is ordered by slot,
   * stream ID and position, and {@code last_key} names the next record.
   */
  public static boolean hasPassed(
      SubscriptionCursorOrBuilder cursor, String streamId, long position, long logIndex) {
    if (logIndex <= cursor.getLowIndex()) {
      return true;
    } else if (logIndex > cursor.getHighIndex()) {
      return false;
    }
    byte[] id = streamId.getBytes(UTF_8);
    ByteBuffer key =
        ByteBuffer.allocate(1 + Short.BYTES + id.length + 1 + Long.BYTES)
            .put(STREAM_TABLE)
            .putShort((short) Slots.computeSlot(streamId))
            .put(id)
            .put((byte) 0)
            .putLong(position);
    return ByteString.unsignedLexicographicalComparator()
            .compare(ByteString.copyFrom(key.array()), cursor.getLastKey())
        < 0;
  }
}
