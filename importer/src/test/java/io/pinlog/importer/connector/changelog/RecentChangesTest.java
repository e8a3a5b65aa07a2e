package io.pinlog.importer.connector.changelog;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.LoggedTable;
import io.pinlog.importer.source.RowChange;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Transaction 1 inserts the row {@code a}, and that line recurs 40 bytes later in the file. */
final class RecentChangesTest {
  private final RecentChanges changes = new RecentChanges();
  private long offset;

  @Test
  void deletionOfAnotherRowOfTheStreamRestoresNothing() {
    addChange("1", 100, null, "a");
    addChange("1", 200, "b", null);

    assertThatCode(this::repeatInsert).doesNotThrowAnyException();
  }

  @Test
  void deletionOfTheInsertedRowIsAmbiguousAlsoAfterAnUpdate() {
    addChange("1", 100, null, "a");
    addChange("1", 200, "a", "b");
    addChange("1", 300, "b", null);

    assertThatThrownBy(this::repeatInsert).hasMessageContaining("are not consecutive");
  }

  private void repeatInsert() {
    addChange("2", 1_000, null, "z");
    addChange("1", 140, null, "a");
  }

  private void addChange(
      String gtid, long position, @Nullable String before, @Nullable String after) {
    RowChange.Operation operation =
        before == null
            ? RowChange.Operation.INSERT
            : after == null ? RowChange.Operation.DELETE : RowChange.Operation.UPDATE;
    offset += 100;
    changes.addChange(
        offset,
        offset,
        new LogEvent.Change(
            new RowChange("items", operation, createImage(before), createImage(after)),
            List.of(),
            LoggedTable.getDefaultInstance(),
            0,
            "",
            0,
            0,
            gtid + before + after,
            "",
            gtid,
            new LogEvent.BinlogPosition("binlog.1", position, 0)),
        0);
  }

  private static RowChange.@Nullable Image createImage(@Nullable String json) {
    return json == null ? null : new RowChange.Image("claim", ByteString.copyFromUtf8(json));
  }
}
