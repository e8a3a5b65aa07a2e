package io.pinlog.importer.verify;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BucketPhase;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.RowChecksum;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.TransactionSnapshot;
import io.pinlog.importer.config.ImportConfiguration;
import io.pinlog.importer.environment.ImportEnvironment;
import io.pinlog.importer.environment.ParallelTasks;
import io.pinlog.importer.feed.RateLimiter;
import io.pinlog.importer.source.ChangeSource;
import io.pinlog.importer.source.ChunkReader;
import io.pinlog.importer.state.BucketClient;
import io.pinlog.importer.state.BucketPlacement;
import io.pinlog.importer.state.VerificationStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares buckets with a source that keeps changing, and reads each row of either side once.
 *
 * <p>The source is read by key range and the streams by slot. A sum of row hashes does not depend
 * on that order, so the scan of the source leaves only one checksum per bucket and one snapshot per
 * chunk. A stream contributes the rows that it held as of its chunk's snapshot.
 */
public final class ChecksumComparison {

  private static final int MAX_REPORTED_STREAM_COUNT = 5;

  private final ImportEnvironment environment;
  private final ChangeSource source;
  private final ImportDefinition definition;
  private final ImportNamespace namespace;
  private final BucketClient buckets;
  private final BucketStreams streams;
  private final VerificationStore store;
  private final RateLimiter rateLimiter;
  private final int connectionCount;
  private final AlteredColumns alteredColumns;

  public ChecksumComparison(
      ImportConfiguration configuration,
      ImportDefinition definition,
      ChangeSource source,
      BucketClient buckets,
      VerificationStore store) {
    this.environment = buckets.getEnvironment();
    this.source = source;
    this.definition = definition;
    this.namespace = definition.getNamespace();
    this.buckets = buckets;
    this.streams = new BucketStreams(buckets);
    this.store = store;
    this.alteredColumns = new AlteredColumns(definition);
    this.rateLimiter =
        new RateLimiter(environment, configuration.verification().maxRowsPerSecond());
    this.connectionCount = configuration.copy().connectionCount();
  }

  /** Throws {@code IMPORT_GAP} if a rollback has returned a bucket whose rows predate DDL. */
  public void requireCurrentColumns(List<BucketState> importing) {
    for (BucketState state : importing) {
      if (alteredColumns.affectsBucket(state.getBucket())) {
        throw createMismatchError(
            state,
            "bucket %d was rolled back, and its rows were copied before the source's columns changed"
                .formatted(state.getBucket()));
      }
    }
  }

  /** Reads the chunks that are not scanned yet. The copy must be complete. */
  public void scanSource() {
    Queue<ChunkReader> idleReaders = new ConcurrentLinkedQueue<>();
    try {
      for (int index = 0; index < connectionCount; index++) {
        idleReaders.add(source.openChunkReader(definition));
      }
      while (store.getScannedChunkCount() < namespace.getChunkCount()) {
        scanPage(store.getScannedChunkCount(), idleReaders);
        store.saveState();
      }
    } finally {
      idleReaders.forEach(ChunkReader::close);
    }
  }

  /**
   * Throws {@code IMPORT_GAP} at a difference. The buckets must have applied every change that
   * committed before the end of the scan.
   */
  public void compareBuckets(List<BucketState> states) throws InterruptedException {
    Map<Integer, BucketState> statesByBucket = Maps.uniqueIndex(states, BucketState::getBucket);
    AtomicReference<@Nullable BucketRows> mismatch = new AtomicReference<>();
    try (ChunkReader reader = source.openChunkReader(definition)) {
      List<TransactionSnapshot> snapshots = store.listSnapshots();
      BucketPlacement placement = buckets.readPlacement();
      ParallelTasks.processItems(
          environment,
          placement.listBuckets(statesByBucket::containsKey),
          placement.computeThreadCount(),
          bucket -> {
            BucketRows rows =
                new BucketRows(
                    Objects.requireNonNull(statesByBucket.get(bucket)),
                    key -> snapshots.get(reader.findChunk(key)));
            if (mismatch.get() == null && !compareBucket(bucket, rows)) {
              mismatch.set(rows);
            }
          });
    }
    BucketRows differing = mismatch.get();
    if (differing != null) {
      requireNoRollback(differing.state);
      throw createMismatchError(differing.state, describeMismatch(differing));
    }
  }

  /** A live bucket's sum has all of its records, which a rollback lets follow the scan. */
  private void requireNoRollback(BucketState compared) {
    if (Imports.isLive(compared.getPhase())
        && buckets.listBuckets().stream()
            .anyMatch(
                state ->
                    state.getBucket() == compared.getBucket()
                        && !Imports.isLive(state.getPhase()))) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "Bucket %d was rolled back during its comparison".formatted(compared.getBucket()));
    }
  }

  private void scanPage(int firstChunk, Queue<ChunkReader> idleReaders) {
    int chunkCount =
        Math.min(VerificationStore.PAGE_CHUNK_COUNT, namespace.getChunkCount() - firstChunk);
    TransactionSnapshot[] snapshots = new TransactionSnapshot[chunkCount];
    AtomicLongArray rowCounts = new AtomicLongArray(namespace.getBucketCount());
    AtomicLongArray hashSums = new AtomicLongArray(namespace.getBucketCount());
    ParallelTasks.processItems(
        environment,
        IntStream.range(0, chunkCount).boxed().toList(),
        connectionCount,
        index -> {
          LongAdder rowCount = new LongAdder();
          ChunkReader.Chunk chunk =
              readChunk(
                  firstChunk + index,
                  idleReaders,
                  (key, row) -> {
                    int bucket = Imports.computeBucket(namespace, key);
                    rowCount.increment();
                    rowCounts.incrementAndGet(bucket);
                    hashSums.addAndGet(bucket, hashRow(key, row));
                  });
          snapshots[index] = chunk.snapshot();
          rateLimiter.acquireUnits(rowCount.sum());
        });
    store.addScannedPage(
        List.of(snapshots), bucket -> createChecksum(rowCounts.get(bucket), hashSums.get(bucket)));
  }

  private static ChunkReader.Chunk readChunk(
      int chunk, Queue<ChunkReader> idleReaders, BiConsumer<String, ChunkReader.Row> rowConsumer) {
    ChunkReader reader = idleReaders.remove();
    try {
      return reader.readChunk(chunk, /* floor= */ 0, rowConsumer).orElseThrow();
    } finally {
      idleReaders.add(reader);
    }
  }

  private long hashRow(String key, ChunkReader.Row row) {
    byte[] image = row.image().toByteArray();
    return RowHashes.computeHash(alteredColumns, key, row.table(), image, 0, image.length);
  }

  private static RowChecksum createChecksum(long rowCount, long hashSum) {
    return RowChecksum.newBuilder().setRowCount(rowCount).setHashSum(hashSum).build();
  }

  private boolean compareBucket(int bucket, BucketRows rows) throws InterruptedException {
    streams.scanHeads(bucket, heads -> streams.scanHistories(heads, rows::addRecords));
    rows.chargeRateLimit();
    if (!createChecksum(rows.rowCount, rows.hashSum).equals(store.getSourceChecksum(bucket))) {
      return false;
    }
    store.markCompared(bucket);
    store.saveStateIfDue();
    return true;
  }

  /** A checksum does not tell which streams differ, so this reads the source once more. */
  private String describeMismatch(BucketRows rows) throws InterruptedException {
    int bucket = rows.state.getBucket();
    String summary =
        "the checksums of the source's %d rows and the streams' %d rows in bucket %d differ"
            .formatted(store.getSourceChecksum(bucket).getRowCount(), rows.rowCount, bucket);
    try {
      return Stream.concat(
              Stream.of(summary),
              ImportVerifier.verifyBucket(buckets, bucket).mismatches().stream()
                  .limit(MAX_REPORTED_STREAM_COUNT))
          .collect(Collectors.joining(". "));
    } catch (IOException | UncheckedIOException | PinlogException e) {
      return summary + ". Cannot determine which streams differ: " + e.getMessage();
    }
  }

  private PinlogException createMismatchError(BucketState state, String detail) {
    // A restore or a promotion has completed such a bucket, and no rollback returns it.
    String adoption =
        state.getPhase() == BucketPhase.BUCKET_COMPLETED
            ? ""
            : "To adopt the source's rows, run pinlog import rollback and pinlog import resync. ";
    String remedy =
        Imports.isLive(state.getPhase())
            ? "The bucket is live, so the source has lost changes, has taken writes without its fence, or has had values rewritten by DDL. "
                + adoption
                + "If DDL has rewritten a column, name it in verification.excludeColumns and run pinlog import resync. Otherwise, to keep the streams, correct those that pinlog import verify lists, and complete the import with verification.enabled set to false"
            : "To copy the rows again, run pinlog import resync";
    return new PinlogException(
        ErrorCode.IMPORT_GAP,
        "Import %s failed its verification: %s. %s"
            .formatted(namespace.getImportName(), detail, remedy));
  }

  /** Sums one bucket's streams, whose records arrive stream by stream and in order. */
  private final class BucketRows {
    private static final int RATE_LIMIT_BATCH_ROW_COUNT = 1_000;

    private final BucketState state;
    private final Function<String, TransactionSnapshot> snapshotByKey;
    private Multiset<Long> streamRows = HashMultiset.create();
    private long rowCount;
    private long hashSum;
    private long unchargedRowCount;

    BucketRows(BucketState state, Function<String, TransactionSnapshot> snapshotByKey) {
      this.state = state;
      this.snapshotByKey = snapshotByKey;
    }

    void addRecords(StreamHead head, List<StreamRecord> records) throws InterruptedException {
      String key = head.getStreamId().substring(namespace.getStreamPrefix().length());
      TransactionSnapshot snapshot = snapshotByKey.apply(key);
      if (records.getFirst().getPosition() == 0) {
        streamRows = HashMultiset.create();
      }
      for (StreamRecord record : records) {
        // A resynchronization has retracted the rows of the earlier records.
        if (record.getKind() == RecordKind.IMPORTED
            && record.getLogIndex() > state.getRetractionLogIndex()) {
          RowHashes event =
              RowHashes.parseEvent(alteredColumns, key, record.getPayload().getData());
          checkBeforeImages(head, record.getPosition(), event);
          // The scan follows a live bucket's last change, whose ID may be another server's.
          if (Imports.isLive(state.getPhase())
              || Imports.containsTransaction(snapshot, event.transactionId())) {
            rowCount += event.added().size() - event.removed().size();
            event.added().forEach(hash -> hashSum += hash);
            event.removed().forEach(hash -> hashSum -= hash);
          }
          unchargedRowCount += Math.max(1, event.added().size());
        }
      }
      if (unchargedRowCount >= RATE_LIMIT_BATCH_ROW_COUNT) {
        chargeRateLimit();
      }
    }

    void chargeRateLimit() throws InterruptedException {
      rateLimiter.acquireUnits(unchargedRowCount);
      unchargedRowCount = 0;
    }

    /** Finds reordered changes, which leave a sum as it is. */
    private void checkBeforeImages(StreamHead head, long position, RowHashes event) {
      for (Long hash : event.removed()) {
        if (!streamRows.remove(hash)) {
          throw createMismatchError(
              state,
              "the before-image at position %d of stream %s is not a row that the earlier events produce"
                  .formatted(position, head.getStreamId()));
        }
      }
      if (position + 1 < head.getNextPosition()) {
        streamRows.addAll(event.added());
      }
    }
  }
}
