package io.pinlog.importer.copy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.importer.source.ChunkReader.Row;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ChunkBufferTest {
  @Test
  void rowsBeyondTheMemoryLimitReturnFromDiskInOrder(@TempDir Path directory) {
    Random random = new Random(1);
    Map<String, List<Row>> expected = new HashMap<>();
    Map<String, List<Row>> found = new HashMap<>();
    try (ChunkBuffer buffer = new ChunkBuffer(directory, 100_000)) {
      for (int index = 0; index < 1_000; index++) {
        int key = random.nextInt(50);
        Row row =
            new Row(
                "table" + index / 400,
                ByteString.copyFromUtf8(index + "é".repeat(random.nextInt(2_000))));
        buffer.addRow(key % 7, "ключ" + key, row);
        expected.computeIfAbsent("ключ" + key, _ -> new ArrayList<>()).add(row);
      }
      for (int bucket = 0; bucket < 8; bucket++) {
        found.putAll(buffer.removeRows(bucket));
      }
    }
    assertThat(found).isEqualTo(expected);

    Set<Row> addedRows = Collections.newSetFromMap(new IdentityHashMap<>());
    expected.values().forEach(addedRows::addAll);
    long retainedBytes =
        found.values().stream()
            .flatMap(List::stream)
            .filter(addedRows::contains)
            .mapToLong(row -> row.image().size())
            .sum();
    assertThat(retainedBytes).isBetween(1L, 100_000L);
  }
}
