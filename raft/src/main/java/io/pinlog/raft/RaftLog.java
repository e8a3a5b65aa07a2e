package io.pinlog.raft;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica's log: its metadata, its commit and durable indexes, and a cached suffix.
 *
 * <p>Only durable entries are evicted, so an entry that is not cached can be read from disk.
 */
public final class RaftLog {
  private final LogMetadata metadata;
  private final RaftEnvironment environment;

  /** A ring buffer, addressed by index, of the entries from {@code firstCachedIndex} on. */
  private @Nullable Entry[] cache = new Entry[16];

  private long firstCachedIndex;
  private long cachedBytes;
  private long commitIndex;
  private long durableIndex;

  /** The index that becomes durable when the sync in progress completes. */
  private long syncingIndex;

  RaftLog(LogMetadata metadata, RaftEnvironment environment) {
    this.metadata = metadata;
    this.environment = environment;
    resetIndexes();
  }

  public Checkpoint getCheckpoint() {
    return metadata.getCheckpoint();
  }

  public long getLastIndex() {
    return metadata.getLastIndex();
  }

  public long getCommitIndex() {
    return commitIndex;
  }

  public long getFirstCachedIndex() {
    return firstCachedIndex;
  }

  public long getCachedBytes() {
    return cachedBytes;
  }

  public Configuration getConfiguration() {
    return metadata.getConfiguration();
  }

  /** Returns whether the latest configuration is committed and not joint. */
  public boolean isMembershipChangeComplete() {
    return isConfigurationCommitted() && !getConfiguration().isJoint();
  }

  boolean isConfigurationCommitted() {
    return metadata.getConfigurationIndex() <= commitIndex;
  }

  public Checkpoint createCheckpoint(long index) {
    return metadata.createCheckpoint(index);
  }

  /**
   * Returns whether entries read from disk start at {@code firstIndex} and are still in the log.
   */
  public boolean isCurrentRange(long firstIndex, List<Entry> entries) {
    long expectedIndex = firstIndex;
    for (Entry entry : entries) {
      if (entry.index() != expectedIndex++
          || !metadata.containsEntry(entry.index(), entry.term())) {
        return false;
      }
    }
    return !entries.isEmpty() && firstIndex > getCheckpoint().index();
  }

  /** Returns a prefix of the cached range, ending with the entry that reaches {@code maxBytes}. */
  public List<Entry> getCachedEntries(long firstIndex, long lastIndex, int maxBytes) {
    if (firstIndex < firstCachedIndex || lastIndex > getLastIndex()) {
      throw new IllegalArgumentException(
          "Entries %d to %d are outside the cached range %d to %d"
              .formatted(firstIndex, lastIndex, firstCachedIndex, getLastIndex()));
    }
    List<Entry> entries = new ArrayList<>();
    long bytes = 0;
    for (long index = firstIndex; index <= lastIndex && bytes < maxBytes; index++) {
      Entry entry = requireNonNull(cache[getSlot(index, cache.length)]);
      entries.add(entry);
      bytes += entry.getSizeBytes();
    }
    return entries;
  }

  LogMetadata getMetadata() {
    return metadata;
  }

  long getDurableIndex() {
    return durableIndex;
  }

  void advanceCommitIndex(long index) {
    commitIndex = Math.max(commitIndex, index);
  }

  void appendEntries(List<Entry> entries) {
    long firstIndex = entries.getFirst().index();
    if (firstIndex <= commitIndex) {
      throw new IllegalStateException(
          entries.getFirst() + " conflicts with the log committed up to index " + commitIndex);
    }
    for (long index = Math.max(firstIndex, firstCachedIndex); index <= getLastIndex(); index++) {
      removeCachedEntry(index);
    }
    firstCachedIndex = Math.min(firstCachedIndex, firstIndex);
    durableIndex = Math.min(durableIndex, firstIndex - 1);
    syncingIndex = Math.min(syncingIndex, firstIndex - 1);
    for (Entry entry : entries) {
      metadata.appendEntry(entry);
      addCachedEntry(entry);
    }
    environment.appendEntries(entries);
  }

  /** Discards the entries up to {@code checkpoint}, which must be in the log. */
  void compactLog(Checkpoint checkpoint) {
    while (firstCachedIndex <= checkpoint.index()) {
      removeCachedEntry(firstCachedIndex++);
    }
    metadata.compactLog(checkpoint);
    advanceCommitIndex(checkpoint.index());
    environment.compactLog(checkpoint);
  }

  void resetLog(Checkpoint checkpoint) {
    Arrays.fill(cache, null);
    cachedBytes = 0;
    metadata.resetLog(checkpoint);
    resetIndexes();
    durableIndex = 0;
    environment.resetLog(checkpoint);
  }

  /**
   * Evicts durable entries: all up to {@code unusedIndex}, and more while above {@code maxBytes}.
   */
  void evictEntries(long unusedIndex, long maxBytes) {
    while (firstCachedIndex <= durableIndex
        && (firstCachedIndex <= unusedIndex || cachedBytes > maxBytes)) {
      removeCachedEntry(firstCachedIndex++);
    }
  }

  void beginSync() {
    syncingIndex = getLastIndex();
  }

  void completeSync() {
    durableIndex = Math.max(durableIndex, syncingIndex);
  }

  private void resetIndexes() {
    commitIndex = getCheckpoint().index();
    durableIndex = getLastIndex();
    syncingIndex = 0;
    firstCachedIndex = getLastIndex() + 1;
  }

  private void addCachedEntry(Entry entry) {
    if (entry.index() - firstCachedIndex == cache.length) {
      @Nullable Entry[] larger = new Entry[cache.length * 2];
      for (long index = firstCachedIndex; index < entry.index(); index++) {
        larger[getSlot(index, larger.length)] = cache[getSlot(index, cache.length)];
      }
      cache = larger;
    }
    cache[getSlot(entry.index(), cache.length)] = entry;
    cachedBytes += entry.getSizeBytes();
  }

  private void removeCachedEntry(long index) {
    int slot = getSlot(index, cache.length);
    cachedBytes -= requireNonNull(cache[slot]).getSizeBytes();
    cache[slot] = null;
  }

  private static int getSlot(long index, int capacity) {
    return (int) index & (capacity - 1);
  }
}
