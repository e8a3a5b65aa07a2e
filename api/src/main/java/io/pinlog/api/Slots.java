package io.pinlog.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.SlotRange;
import java.util.Locale;

/** Maps streams to slots, the unit of placement and ownership. */
public final class Slots {
  public static final int COUNT = 1 << 14;
  public static final SlotRange ALL = createRange(0, COUNT);

  private Slots() {}

  /** Returns the first 14 bits of the SHA-256 of the UTF-8 stream ID. */
  public static int computeSlot(String streamId) {
    return computeSlot(streamId.getBytes(UTF_8));
  }

  public static int computeSlot(byte[] utf8StreamId) {
    ByteString hash = Hashes.computeSha256(utf8StreamId);
    return ((hash.byteAt(0) & 0xff) << 6) | ((hash.byteAt(1) & 0xff) >>> 2);
  }

  public static SlotRange createRange(int start, int end) {
    return SlotRange.newBuilder().setStart(start).setEnd(end).build();
  }

  public static boolean containsSlot(SlotRange range, int slot) {
    return range.getStart() <= slot && slot < range.getEnd();
  }

  public static boolean containsRange(SlotRange outer, SlotRange inner) {
    return outer.getStart() <= inner.getStart() && inner.getEnd() <= outer.getEnd();
  }

  public static boolean overlapsRange(SlotRange left, SlotRange right) {
    return left.getStart() < right.getEnd() && right.getStart() < left.getEnd();
  }

  /** The ranges must overlap. */
  public static SlotRange intersectRanges(SlotRange left, SlotRange right) {
    return createRange(
        Math.max(left.getStart(), right.getStart()), Math.min(left.getEnd(), right.getEnd()));
  }

  public static int countSlots(SlotRange range) {
    return range.getEnd() - range.getStart();
  }

  /** Throws {@code WRONG_PARTITION} unless {@code slots} lie in {@code partitionSlots}. */
  public static void checkPartitionSlots(SlotRange partitionSlots, SlotRange slots) {
    if (!containsRange(partitionSlots, slots)) {
      throw new PinlogException(
          ErrorCode.WRONG_PARTITION,
          String.format(
              Locale.ROOT,
              "Expected slots within the partition's range [%d, %d), found [%d, %d)",
              partitionSlots.getStart(),
              partitionSlots.getEnd(),
              slots.getStart(),
              slots.getEnd()));
    }
  }
}
