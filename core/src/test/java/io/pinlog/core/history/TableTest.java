package io.pinlog.core.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TableTest {
  @Test
  void idsAreDistinctAndAscending() {
    assertThat(Arrays.stream(Table.values()).map(Table::id).toList())
        .doesNotHaveDuplicates()
        .isSorted()
        .allMatch(id -> id >= 15 && id <= Byte.MAX_VALUE);
  }

  @Test
  void releasedTablesKeepTheOffsetsOfTheirSlots() {
    // A string of three bytes, after which the slot at each even offset equals that offset.
    ByteBuffer bytes = ByteBuffer.allocate(16).put(new byte[] {1, 2, 3, 0});
    IntStream.iterate(4, offset -> offset < 16, offset -> offset + 2)
        .forEach(offset -> bytes.putShort((short) offset));
    ByteString key = ByteString.copyFrom(bytes.array());

    for (int tableId = 1; tableId < 64; tableId++) {
      int expectedSlot =
          switch (tableId) {
            case 16 -> 8;
            case 19 -> 4;
            case 28, 29 -> 12;
            default -> tableId < 40 ? 0x0102 : Table.NO_SLOT;
          };
      assertThat(Table.getSlot(tableId, key)).as("table %d", tableId).isEqualTo(expectedSlot);
    }
  }
}
