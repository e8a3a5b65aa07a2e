package io.pinlog.worker.link;

import io.pinlog.api.Slots;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.SlotRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Keeps this worker's committed appends for the projections of their partitions, which then need
 * not read them back. A feed lacks the records of other writers, and drops what exceeds its memory,
 * so its reader must verify it. Thread-safe, and no method blocks.
 */
public final class CommitFeeds {
  /** The heap use of a record's objects, beyond its bytes. */
  private static final int RECORD_OVERHEAD_BYTES = 600;

  /** A feed with this much wakes its reader, because the collector copies what it holds. */
  private static final long WAKEUP_BYTES = 768 << 10;

  private static final long MAX_FEED_BYTES = 8 << 20;

  /** An append that is stored in the log entry {@code logIndex}. */
  public record Commit(int slot, long logIndex, AppendRequest append) {
    private long getWeight() {
      return append.getSerializedSize() + (long) RECORD_OVERHEAD_BYTES * append.getRecordsCount();
    }
  }

  private final long maxBytes;

  // Guarded by this, like the state of each feed.
  private final Map<String, List<Feed>> feedsByType = new HashMap<>();
  private long totalBytes;

  public CommitFeeds(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** {@code backlogListener} runs when the feed should be read, and must not block. */
  public synchronized Feed openFeed(String streamType, SlotRange slots, Runnable backlogListener) {
    Feed feed = new Feed(streamType, slots, backlogListener);
    feedsByType.computeIfAbsent(streamType, _ -> new ArrayList<>()).add(feed);
    return feed;
  }

  /** The store may report the entries of a partition in any order, and need not report all. */
  public synchronized void publishCommits(List<Commit> commits) {
    if (feedsByType.isEmpty()) {
      return;
    }
    for (Commit commit : commits) {
      String streamType = StreamIds.getType(commit.append().getStreamId());
      for (Feed feed : feedsByType.getOrDefault(streamType, List.of())) {
        if (Slots.containsSlot(feed.slots, commit.slot())) {
          feed.addCommit(commit);
        }
      }
    }
  }

  /** The commits of one stream type in one partition. */
  public final class Feed implements AutoCloseable {
    private final String streamType;
    private final SlotRange slots;
    private final Runnable backlogListener;
    private final NavigableMap<Long, List<Commit>> commitsByIndex = new TreeMap<>();
    private long byteCount;
    private long lastDroppedIndex;

    private Feed(String streamType, SlotRange slots, Runnable backlogListener) {
      this.streamType = streamType;
      this.slots = slots;
      this.backlogListener = backlogListener;
    }

    private void addCommit(Commit commit) {
      long weight = commit.getWeight();
      commitsByIndex.computeIfAbsent(commit.logIndex(), _ -> new ArrayList<>()).add(commit);
      byteCount += weight;
      totalBytes += weight;
      if (byteCount >= WAKEUP_BYTES && byteCount - weight < WAKEUP_BYTES) {
        backlogListener.run();
      }
      if (byteCount > MAX_FEED_BYTES || totalBytes > maxBytes) {
        dropCommits(commitsByIndex.lastKey());
      }
    }

    /**
     * Returns, in log order, the commits of the first entries after {@code logIndex} that have at
     * most {@code maxRecordCount} records in all; none if the feed has dropped a later one.
     */
    public List<Commit> listCommits(long logIndex, int maxRecordCount) {
      synchronized (CommitFeeds.this) {
        dropCommits(logIndex);
        List<Commit> page = new ArrayList<>();
        int recordCount = 0;
        for (List<Commit> entry : commitsByIndex.values()) {
          for (Commit commit : entry) {
            recordCount += commit.append().getRecordsCount();
          }
          if (recordCount > maxRecordCount || lastDroppedIndex > logIndex) {
            break;
          }
          page.addAll(entry);
        }
        return page;
      }
    }

    /** Drops the commits up to {@code logIndex}, and returns whether many remain. */
    public boolean dropCommits(long logIndex) {
      synchronized (CommitFeeds.this) {
        while (!commitsByIndex.isEmpty() && commitsByIndex.firstKey() <= logIndex) {
          for (Commit dropped : commitsByIndex.pollFirstEntry().getValue()) {
            lastDroppedIndex = Math.max(lastDroppedIndex, dropped.logIndex());
            byteCount -= dropped.getWeight();
            totalBytes -= dropped.getWeight();
          }
        }
        return byteCount >= WAKEUP_BYTES;
      }
    }

    @Override
    public void close() {
      synchronized (CommitFeeds.this) {
        dropCommits(Long.MAX_VALUE);
        feedsByType.computeIfPresent(
            streamType, (_, feeds) -> feeds.remove(this) && feeds.isEmpty() ? null : feeds);
      }
    }
  }
}
