package io.pinlog.core.partition;

import com.google.protobuf.ByteString;
import io.pinlog.api.RowFragments;
import io.pinlog.api.v1.RowFragment;
import io.pinlog.api.v1.RowSet;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.history.KeyBuilder;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.Table;
import java.io.ByteArrayOutputStream;

/**
 * Encodes the keys of one build's fragments, in the order of their row keys and then their slots. A
 * row key may contain any byte, so a divided build escapes 0 and 1 as 1 1 and 1 2, and ends it with
 * 0.
 */
final class RowLayout {
  private static final int ESCAPE = 1;

  final Table table;

  /** Starts the key of every fragment. */
  final ByteString prefix;

  private final boolean isDivided;
  private final int firstSlot;

  RowLayout(String projection, RowSet rows, SlotRange slots) {
    isDivided = rows.getIsDivided();
    firstSlot = slots.getStart();
    table = isDivided ? Table.PROJECTION_ROWS : Table.VALUES;
    prefix =
        isDivided
            ? new KeyBuilder().addString(projection).addLong(rows.getBuildId()).build()
            : Values.createKey(
                RowFragments.getUndividedTable(projection),
                RowFragments.createUndividedEntry(
                        rows.getBuildId(), RowFragment.newBuilder().setSlot(firstSlot).build())
                    .build());
  }

  ByteString encodeKey(RowFragment fragment) {
    KeyBuilder key = new KeyBuilder().addBytes(prefix);
    if (!isDivided) {
      return key.addBytes(fragment.getKeyBytes()).build();
    }
    ByteArrayOutputStream escaped = new ByteArrayOutputStream();
    for (byte value : fragment.getKeyBytes().toByteArray()) {
      boolean isEscaped = value == 0 || value == ESCAPE;
      if (isEscaped) {
        escaped.write(ESCAPE);
      }
      escaped.write(isEscaped ? value + 1 : value);
    }
    escaped.write(0);
    return key.addBytes(ByteString.copyFrom(escaped.toByteArray()))
        .addSlot(fragment.getSlot())
        .build();
  }

  RowFragment.Builder decodeKey(ByteString key) {
    RowFragment.Builder fragment = RowFragment.newBuilder();
    if (!isDivided) {
      return fragment.setKeyBytes(key.substring(prefix.size())).setSlot(firstSlot);
    }
    int slotOffset = key.size() - Short.BYTES;
    ByteArrayOutputStream rowKey = new ByteArrayOutputStream();
    for (int offset = prefix.size(); offset < slotOffset - 1; offset++) {
      rowKey.write(key.byteAt(offset) == ESCAPE ? key.byteAt(++offset) - 1 : key.byteAt(offset));
    }
    return fragment
        .setKeyBytes(ByteString.copyFrom(rowKey.toByteArray()))
        .setSlot(Keys.decodeSlot(key, slotOffset));
  }
}
