package io.pinlog.worker.projection;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.ProjectionCheckpoint;
import io.pinlog.api.v1.RowFragment;
import io.pinlog.api.v1.RowSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the fragments of one range of keys that is listed repeatedly, and that many streams share.
 * The runner's commits update them. They are used only while their checkpoint is the stored one, so
 * any other write ends their use. Thread-safe, and no method blocks.
 */
final class ListingCache {
  /** A listing with fewer fragments for each key gains too little. */
  private static final int MIN_FRAGMENTS_PER_KEY = 8;

  /** About a minute of a busy projection. */
  private static final int MAX_UNREAD_COMMIT_COUNT = 300;

  /** The rows from {@code startKey}, as the projector of {@code release} merges them. */
  record Listing(RowSet rows, ByteString release, ByteString startKey) {}

  /** The first rows of a listing, as of {@code checkpoint}. */
  record Page(
      List<Map.Entry<ByteString, MergedRow>> rows,
      boolean hasMore,
      ProjectionCheckpoint checkpoint) {}

  record Commit(
      ProjectionCheckpoint expected,
      ProjectionCheckpoint next,
      RowSet rows,
      Map<RowKey, Optional<ByteString>> changes) {}

  private final long maxWeight;
  private @Nullable Listing lastSharedListing;
  private @Nullable Range range;

  ListingCache(long maxWeight) {
    this.maxWeight = maxWeight;
  }

  synchronized boolean hasListing(Listing listing) {
    return range != null && range.listing.equals(listing) && range.pendingCommits == null;
  }

  /**
   * Returns null unless the cache has {@code rowCount} rows or the last one, and is at least as new
   * as {@code stored}, which the caller has just read.
   */
  synchronized @Nullable Page findPage(Listing listing, int rowCount, ProjectionCheckpoint stored) {
    Range current = range;
    if (current == null
        || !hasListing(listing)
        || !(stored.equals(current.checkpoint) || stored.equals(current.previousCheckpoint))
        || (current.rowsByKey.size() < rowCount && current.endKey != null)) {
      return null;
    }
    current.unreadCommitCount = 0;
    return new Page(
        current.rowsByKey.entrySet().stream().limit(rowCount).map(Map.Entry::copyOf).toList(),
        current.rowsByKey.size() > rowCount || current.endKey != null,
        current.checkpoint);
  }

  /** Precedes the first read of a scan, which must then close the result. */
  synchronized Scan startScan(Listing listing) {
    if (!listing.equals(lastSharedListing) || (range != null && range.pendingCommits != null)) {
      return new Scan(listing, null);
    }
    range = new Range(listing);
    return new Scan(listing, range);
  }

  /** Follows each successful write. */
  synchronized void applyCommit(Commit commit) {
    if (range != null
        && (++range.unreadCommitCount > MAX_UNREAD_COMMIT_COUNT || !range.applyCommit(commit))) {
      range = null;
    }
  }

  /** One read of a listing from the store. It fills the cache if it repeats the last one. */
  final class Scan implements AutoCloseable {
    private final Listing listing;
    private final @Nullable Range target;
    private int fragmentCount;

    private Scan(Listing listing, @Nullable Range target) {
      this.listing = listing;
      this.target = target;
    }

    void addPage(List<RowFragment> fragments, ProjectionCheckpoint checkpoint) {
      if (target != null && target.weight <= maxWeight) {
        if (fragmentCount == 0) {
          // Later pages may be newer. The commits since this one overwrite all that differs.
          target.checkpoint = checkpoint;
        }
        target.lastPageCheckpoint = checkpoint;
        Map<RowKey, Optional<ByteString>> changes = new HashMap<>();
        fragments.forEach(
            fragment ->
                changes.put(RowKey.fromFragment(fragment), Optional.of(fragment.getValue())));
        target.applyChanges(changes);
      }
      fragmentCount += fragments.size();
    }

    /** {@code endKey} is the first key after the {@code rowCount} listed ones, if there is one. */
    void finishScan(int rowCount, @Nullable String endKey) {
      synchronized (ListingCache.this) {
        boolean isShared = fragmentCount > MIN_FRAGMENTS_PER_KEY * (rowCount + 1);
        if (target == null) {
          lastSharedListing = isShared ? listing : lastSharedListing;
        } else if (target.equals(range) && !(isShared && target.finishLoad(endKey))) {
          range = null;
          lastSharedListing = null;
        }
      }
    }

    @Override
    public void close() {
      synchronized (ListingCache.this) {
        if (target != null && target.equals(range) && target.pendingCommits != null) {
          range = null;
        }
      }
    }
  }

  /** Every fragment from a listing's start up to {@link #endKey}. */
  private final class Range {
    final Listing listing;

    // Confined to the scan while there are pending commits.
    final NavigableMap<ByteString, MergedRow> rowsByKey =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    ProjectionCheckpoint checkpoint = ProjectionCheckpoint.getDefaultInstance();
    ProjectionCheckpoint lastPageCheckpoint = checkpoint;
    long weight;

    @Nullable ProjectionCheckpoint previousCheckpoint;

    /** Exclusive, and the key of a stored row. Null if no row follows. */
    @Nullable ByteString endKey;

    /** Those since the scan began; null once it has finished. */
    @Nullable List<Commit> pendingCommits = new ArrayList<>();

    int unreadCommitCount;

    Range(Listing listing) {
      this.listing = listing;
    }

    boolean finishLoad(@Nullable String nextKey) {
      if (weight > maxWeight || pendingCommits == null) {
        return false;
      } else if (nextKey != null) {
        endKey = ByteString.copyFromUtf8(nextKey);
        rowsByKey.tailMap(endKey).clear();
      }
      List<Commit> commits =
          pendingCommits.stream()
              .dropWhile(commit -> !commit.expected().equals(checkpoint))
              .toList();
      pendingCommits = null;
      boolean reachesLastPage =
          checkpoint.equals(lastPageCheckpoint)
              || commits.stream().anyMatch(commit -> commit.next().equals(lastPageCheckpoint));
      return reachesLastPage && commits.stream().allMatch(this::applyCommit);
    }

    /** Returns false if the range can no longer be used. */
    boolean applyCommit(Commit commit) {
      if (pendingCommits != null) {
        pendingCommits.add(commit);
        return true;
      } else if (!commit.expected().equals(checkpoint)) {
        // The scan may have read a commit before its writer learned of it.
        return commit.next().equals(checkpoint);
      }
      previousCheckpoint = checkpoint;
      checkpoint = commit.next();
      return !commit.rows().equals(listing.rows()) || applyChanges(commit.changes());
    }

    boolean applyChanges(Map<RowKey, Optional<ByteString>> changes) {
      Map<String, NavigableMap<Integer, Optional<ByteString>>> changesByKey = new HashMap<>();
      changes.forEach(
          (key, value) ->
              changesByKey.computeIfAbsent(key.key(), _ -> new TreeMap<>()).put(key.slot(), value));
      for (var change : changesByKey.entrySet()) {
        ByteString key = ByteString.copyFromUtf8(change.getKey());
        if (key.equals(endKey) && change.getValue().containsValue(Optional.empty())) {
          return false;
        } else if (containsKey(key)) {
          MergedRow previous = rowsByKey.getOrDefault(key, MergedRow.EMPTY);
          MergedRow next = previous.applyChanges(change.getValue());
          rowsByKey.compute(key, (_, _) -> next.isEmpty() ? null : next);
          weight += computeWeight(key, next) - computeWeight(key, previous);
        }
      }
      return weight <= maxWeight;
    }

    private boolean containsKey(ByteString key) {
      var order = ByteString.unsignedLexicographicalComparator();
      return order.compare(key, listing.startKey()) >= 0
          && (endKey == null || order.compare(key, endKey) < 0);
    }

    private static long computeWeight(ByteString key, MergedRow row) {
      return row.isEmpty() ? 0 : key.size() + row.computeWeight();
    }
  }
}
