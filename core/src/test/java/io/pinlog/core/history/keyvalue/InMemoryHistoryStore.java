package io.pinlog.core.history.keyvalue;

import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** A deterministic history store on the heap, for simulations and tests. */
public final class InMemoryHistoryStore extends KeyValueHistoryStore {
  /** Small, so that tests reach eviction. */
  private static final long STREAM_CACHE_BYTES = 8 << 10;

  private final Disk disk;

  public InMemoryHistoryStore() {
    this(new Disk(TreePMap.empty(KeyLayout.KEY_ORDER)));
  }

  private InMemoryHistoryStore(Disk disk) {
    super(new Database(disk, disk.entries), () -> STREAM_CACHE_BYTES);
    this.disk = disk;
  }

  /** Returns an independent store with what would survive a crash: the last flush or import. */
  public InMemoryHistoryStore copyDurableState() {
    return new InMemoryHistoryStore(new Disk(disk.entries));
  }

  private static final class Disk {
    TreePMap<byte[], byte[]> entries;

    Disk(TreePMap<byte[], byte[]> entries) {
      this.entries = entries;
    }
  }

  private static final class Database implements KeyValueDatabase {
    private final Disk disk;
    private TreePMap<byte[], byte[]> entries;
    private boolean rejected;

    Database(Disk disk, TreePMap<byte[], byte[]> entries) {
      this.disk = disk;
      this.entries = entries;
    }

    @Override
    public KeyValueDatabase.Snapshot openSnapshot() {
      return new SortedMapSnapshot(entries);
    }

    @Override
    public void writeBatch(NavigableMap<byte[], byte @Nullable []> writes) {
      writes.forEach(
          (key, value) -> entries = value == null ? entries.minus(key) : entries.plus(key, value));
    }

    @Override
    public byte @Nullable [] getDurableValue(byte[] key) {
      return disk.entries.get(key);
    }

    @Override
    public void requestFlush() {
      disk.entries = rejected ? TreePMap.empty(KeyLayout.KEY_ORDER) : entries;
    }

    @Override
    public KeyValueDatabase createReplacement() {
      return new Database(disk, TreePMap.empty(KeyLayout.KEY_ORDER));
    }

    @Override
    public void activateReplacement() {
      requestFlush();
    }

    @Override
    public void rejectDatabase() {
      rejected = true;
      requestFlush();
    }

    @Override
    public void deleteDatabase() {}

    @Override
    public void close() {}
  }
}
