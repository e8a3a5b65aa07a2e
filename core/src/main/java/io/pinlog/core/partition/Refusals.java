package io.pinlog.core.partition;

import com.google.errorprone.annotations.FormatMethod;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.history.StreamKey;
import java.util.Locale;

/** Creates the exceptions that refuse a command or a query. */
final class Refusals {
  private Refusals() {}

  @FormatMethod
  static PinlogException createRefusal(ErrorCode code, String format, Object... arguments) {
    return new PinlogException(code, String.format(Locale.ROOT, format, arguments));
  }

  /** Refuses {@code stream} unless it lies in {@code partitionSlots}. */
  static void checkStream(SlotRange partitionSlots, StreamKey stream) {
    if (!Slots.containsSlot(partitionSlots, stream.getSlot())) {
      throw createRefusal(
          ErrorCode.WRONG_PARTITION,
          "Stream %s: expected a slot in the partition's range [%d, %d), found %d",
          stream,
          partitionSlots.getStart(),
          partitionSlots.getEnd(),
          stream.getSlot());
    }
  }
}
