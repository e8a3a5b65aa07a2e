package io.pinlog.core.history.keyvalue;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.core.history.KeyValueReader;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.QueueCache;
import io.pinlog.core.history.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.pcollections.TreePMap;

class QueueCacheTest {
  private static final byte[] START = createKey(0);

  private final Random random = new Random(1);
  private TreePMap<byte[], byte[]> entries = TreePMap.empty(KeyLayout.KEY_ORDER);
  private QueueCache cache = QueueCache.EMPTY;

  @Test
  void servesTheFrontWhileTheQueueGrowsAndDrains() {
    for (int round = 0; round < 20 || !entries.isEmpty(); round++) {
      NavigableMap<byte[], byte[]> writes = new TreeMap<>(KeyLayout.KEY_ORDER);
      entries.keySet().stream()
          .filter(key -> random.nextInt(4) > 0)
          .limit(500)
          .forEach(key -> writes.put(key, null));
      if (round < 20) {
        random
            .ints(1500, 0, 1_000_000)
            .forEach(dueTime -> writes.put(createKey(dueTime), new byte[0]));
      }
      writes.forEach(
          (key, value) -> entries = value == null ? entries.minus(key) : entries.plus(key, value));
      SortedMapSnapshot database = new SortedMapSnapshot(entries);
      cache = cache.applyWrites(writes, database);

      byte[] start = createKey(random.nextInt(1_000_000));
      assertThat(scanKeys(database, start, Integer.MAX_VALUE))
          .isEqualTo(entries.tailMap(start).keySet().stream().map(ByteString::copyFrom).toList());
      // With an empty database, only the cache can supply the front.
      assertThat(scanKeys(new SortedMapSnapshot(TreePMap.empty(KeyLayout.KEY_ORDER)), START, 2000))
          .isEqualTo(entries.keySet().stream().limit(2000).map(ByteString::copyFrom).toList());
    }
  }

  private List<ByteString> scanKeys(KeyValueReader database, byte[] start, int limit) {
    List<ByteString> keys = new ArrayList<>();
    cache.scanRange(
        database,
        start,
        createKey(Long.MAX_VALUE),
        (key, value) -> keys.add(ByteString.copyFrom(key)) && keys.size() < limit);
    return keys;
  }

  private static byte[] createKey(long dueTime) {
    return KeyLayout.createKey(Table.DUE_TASKS.id(), Keys.encodeLong(dueTime));
  }
}
