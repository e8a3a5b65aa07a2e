package io.pinlog.importer.state;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.BucketVerification;
import io.pinlog.api.v1.ChunkSnapshots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.MappingCheckpoint;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.api.v1.RowChecksum;
import io.pinlog.api.v1.TransactionSnapshot;
import io.pinlog.api.v1.VerificationProgress;
import io.pinlog.api.v1.VerificationState;
import io.pinlog.client.Futures;
import io.pinlog.client.internal.MetadataClient;
import io.pinlog.importer.environment.ImportEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntFunction;

/**
 * What has been verified of an import, with a copy in the metadata group from which any importer
 * resumes. Thread-safe; only loading, saving and deleting block.
 *
 * <p>Each save is a compare-and-set of the whole state, so two importers never mix their scans.
 */
public final class VerificationStore {
  /** The chunks whose snapshots share a metadata entry, and the unit in which a scan resumes. */
  public static final int PAGE_CHUNK_COUNT = 64;

  /** Release 0.3.0 stored this for a bucket that it cut over under an unchecked release. */
  private static final int MIXED_RELEASES_CHECKSUM = -1;

  private static final Duration SAVE_INTERVAL = Duration.ofSeconds(2);

  private final ImportEnvironment environment;
  private final MetadataClient metadata;
  private final ImportNamespace namespace;
  private final String keyPrefix;

  // Guarded by this.
  private final VerificationState.Builder state = VerificationState.newBuilder();
  private final List<ChunkSnapshots> snapshotPages = new ArrayList<>();

  private final ReentrantLock saveLock = new ReentrantLock();
  private final Map<String, MetadataEntry> storedEntries = new TreeMap<>();
  private volatile long nextSaveNanos;

  public VerificationStore(BucketClient buckets) {
    this.environment = buckets.getEnvironment();
    this.metadata = new MetadataClient(buckets.getExecutor());
    this.namespace = buckets.getNamespace();
    this.keyPrefix = Protocol.IMPORT_VERIFICATION_KEY_PREFIX + namespace.getImportName() + "/";
    this.nextSaveNanos = environment.getNanoTime();
  }

  /**
   * Reads the stored state, once and before any other use. A new generation or another {@code
   * sourceIncarnation} starts a new comparison.
   */
  public void loadState(String sourceIncarnation) {
    readEntries();
    synchronized (this) {
      state.mergeFrom(parseEntry(VerificationState.parser(), getStateKey()));
      while (state.getBucketsCount() < namespace.getBucketCount()) {
        state.addBucketsBuilder();
      }
      if (state.getGeneration() != namespace.getGeneration()) {
        // The gap may have included the fences, so even the live buckets are in doubt.
        state.getBucketsBuilderList().forEach(BucketVerification.Builder::clearComparisonNumber);
      }
      if (state.getComparisonNumber() == 0
          || state.getGeneration() != namespace.getGeneration()
          || !state.getSourceIncarnation().equals(sourceIncarnation)) {
        state
            .setComparisonNumber(state.getComparisonNumber() + 1)
            .setGeneration(namespace.getGeneration())
            .setSourceIncarnation(sourceIncarnation);
        clearScan();
      }
      for (int page = 0; page * PAGE_CHUNK_COUNT < state.getScannedChunkCount(); page++) {
        snapshotPages.add(parseEntry(ChunkSnapshots.parser(), getPageKey(page)));
      }
    }
  }

  public synchronized int getScannedChunkCount() {
    return state.getScannedChunkCount();
  }

  /** Adds the next page of chunks, with the checksum of their rows in each bucket. */
  public synchronized void addScannedPage(
      List<TransactionSnapshot> snapshots, IntFunction<RowChecksum> checksumByBucket) {
    snapshotPages.add(ChunkSnapshots.newBuilder().addAllSnapshots(snapshots).build());
    state.setScannedChunkCount(state.getScannedChunkCount() + snapshots.size());
    for (int bucket = 0; bucket < state.getBucketsCount(); bucket++) {
      RowChecksum added = checksumByBucket.apply(bucket);
      RowChecksum.Builder total = state.getBucketsBuilder(bucket).getSourceRowsBuilder();
      total
          .setRowCount(total.getRowCount() + added.getRowCount())
          .setHashSum(total.getHashSum() + added.getHashSum());
    }
  }

  /** Returns the snapshots of the scanned chunks, in chunk order. */
  public synchronized List<TransactionSnapshot> listSnapshots() {
    return snapshotPages.stream().flatMap(page -> page.getSnapshotsList().stream()).toList();
  }

  public synchronized RowChecksum getSourceChecksum(int bucket) {
    return state.getBuckets(bucket).getSourceRows();
  }

  public synchronized void clearScan() {
    snapshotPages.clear();
    state.clearScannedChunkCount();
    state.getBucketsBuilderList().forEach(BucketVerification.Builder::clearSourceRows);
  }

  /** Returns whether the bucket was compared since the source's last start. */
  public synchronized boolean isCompared(int bucket) {
    return namespace.getChunkCount() == 0
        || state.getBuckets(bucket).getComparisonNumber() == state.getComparisonNumber();
  }

  /** Returns whether a live bucket was verified, but only before the last resynchronization. */
  public synchronized boolean needsNewComparison(int liveBucket) {
    BucketVerification verification = state.getBuckets(liveBucket);
    return !isCompared(liveBucket)
        && verification.getComparisonNumber() == 0
        && verification.hasMapping();
  }

  public synchronized void markCompared(int bucket) {
    state.getBucketsBuilder(bucket).setComparisonNumber(state.getComparisonNumber());
  }

  public synchronized Optional<MappingCheckpoint> findMappingCheckpoint(int bucket) {
    return Optional.of(state.getBuckets(bucket))
        .filter(BucketVerification::hasMapping)
        .map(BucketVerification::getMapping);
  }

  public synchronized void setMappingCheckpoint(int bucket, MappingCheckpoint checkpoint) {
    state.getBucketsBuilder(bucket).setMapping(checkpoint);
  }

  public synchronized void clearMappingCheckpoint(int bucket) {
    state.getBucketsBuilder(bucket).clearMapping();
  }

  /** A restart of the source does not undo the verification of one of the {@code liveBuckets}. */
  public synchronized VerificationProgress.Builder computeProgress(BitSet liveBuckets) {
    int comparedCount = 0;
    int foldedCount = 0;
    int verifiedCount = 0;
    for (int bucket = 0; bucket < state.getBucketsCount(); bucket++) {
      BucketVerification verification = state.getBuckets(bucket);
      boolean compared =
          isCompared(bucket) || (liveBuckets.get(bucket) && verification.getComparisonNumber() > 0);
      // A live bucket needs no more work, verified or not.
      comparedCount += compared || liveBuckets.get(bucket) ? 1 : 0;
      foldedCount += verification.hasMapping() || liveBuckets.get(bucket) ? 1 : 0;
      boolean mixed =
          verification.getMapping().getReleaseChecksumsMap().containsValue(MIXED_RELEASES_CHECKSUM);
      verifiedCount += compared && verification.hasMapping() && !mixed ? 1 : 0;
    }
    int percent = 100 * foldedCount / namespace.getBucketCount();
    if (namespace.getChunkCount() > 0) {
      int comparedPercent = 100 * comparedCount / namespace.getBucketCount();
      int scannedPercent = 100 * state.getScannedChunkCount() / namespace.getChunkCount();
      percent = (percent + comparedPercent + Math.max(comparedPercent, scannedPercent)) / 3;
    }
    return VerificationProgress.newBuilder()
        .setPercent(percent)
        .setVerifiedBucketCount(verifiedCount);
  }

  public void saveStateIfDue() {
    if (environment.getNanoTime() - nextSaveNanos >= 0) {
      saveState();
    }
  }

  /** Throws {@code UNAVAILABLE} if another importer has saved since this one's last access. */
  public void saveState() {
    nextSaveNanos = environment.getNanoTime() + SAVE_INTERVAL.toNanos();
    saveLock.lock();
    try {
      if (!tryWriteEntries(encodeEntries())) {
        throw new PinlogException(
            ErrorCode.UNAVAILABLE,
            "Another process has changed the verification state of import "
                + namespace.getImportName());
      }
    } finally {
      saveLock.unlock();
    }
  }

  /** Deletes the stored state of an import that has ended, whose importer may still save it. */
  public void deleteState() {
    do {
      readEntries();
    } while (!tryWriteEntries(Map.of()));
  }

  private void readEntries() {
    storedEntries.clear();
    Futures.await(metadata.listEntries(keyPrefix))
        .forEach(entry -> storedEntries.put(entry.getKey(), entry));
  }

  private synchronized Map<String, ByteString> encodeEntries() {
    Map<String, ByteString> valuesByKey = new TreeMap<>();
    valuesByKey.put(getStateKey(), state.build().toByteString());
    for (int page = 0; page < snapshotPages.size(); page++) {
      valuesByKey.put(getPageKey(page), snapshotPages.get(page).toByteString());
    }
    return valuesByKey;
  }

  /**
   * Writes the values that have changed, and deletes the other keys. Returns false on a conflict.
   */
  private boolean tryWriteEntries(Map<String, ByteString> valuesByKey) {
    List<MetadataEntry> writes = new ArrayList<>();
    for (String key : Sets.union(valuesByKey.keySet(), storedEntries.keySet())) {
      MetadataEntry stored = getStoredEntry(key);
      ByteString value = valuesByKey.get(key);
      if (value == null) {
        writes.add(stored.toBuilder().clearValue().build());
      } else if (!value.equals(stored.getValue())) {
        writes.add(stored.toBuilder().setValue(value).build());
      }
    }
    if (writes.isEmpty()) {
      return true;
    }
    long revision;
    try {
      revision = Futures.await(metadata.writeEntries(writes));
    } catch (PinlogException e) {
      if (e.getCode() == ErrorCode.CONFLICT) {
        return false;
      }
      throw e;
    }
    writes.forEach(
        write ->
            storedEntries.put(write.getKey(), write.toBuilder().setRevision(revision).build()));
    storedEntries.keySet().retainAll(valuesByKey.keySet());
    return true;
  }

  private <T> T parseEntry(Parser<T> parser, String key) {
    return ImportRegistry.parseEntry(parser, getStoredEntry(key));
  }

  /** An absent entry has an empty value and revision 0. */
  private MetadataEntry getStoredEntry(String key) {
    return storedEntries.getOrDefault(key, MetadataEntry.newBuilder().setKey(key).build());
  }

  private String getStateKey() {
    return keyPrefix + "state";
  }

  private String getPageKey(int page) {
    return keyPrefix + "snapshots/" + page;
  }
}
