package io.pinlog.core.imports;

import com.google.protobuf.ByteString;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.BucketPhase;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.FeedRecord;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The import state that concerns the deletion of one stream. */
public final class ImportedStreams {
  private ImportedStreams() {}

  /** Returns false while an import may still append to, verify or roll back the stream's bucket. */
  public static boolean isCompleted(HistoryReader reader, StreamKey stream, boolean cutOver) {
    return findNamespace(reader, stream)
        .map(
            namespace -> {
              BucketState bucket = findBucket(reader, namespace, stream);
              // A restore completes a live bucket, and keeps its state only with its first slot.
              return bucket == null ? cutOver : bucket.getPhase() == BucketPhase.BUCKET_COMPLETED;
            })
        .orElse(true);
  }

  /**
   * An importer stores a bucket's state before any record. If a stream has records without that
   * state, a restore into more partitions has divided and ended its bucket. For one that is not
   * {@code cutOver}, that needs feature level 5.
   */
  public static boolean isAbandoned(HistoryReader reader, StreamKey stream, boolean cutOver) {
    return findNamespace(reader, stream)
        .map(namespace -> findBucket(reader, namespace, stream))
        .map(bucket -> bucket.getPhase() == BucketPhase.BUCKET_ABANDONED)
        .orElseGet(
            () ->
                !cutOver
                    && listNamespaces(reader, stream).findAny().isPresent()
                    && reader.getStreamState(stream) != null);
  }

  /** Keeps only the source position and the time of each change, because they are read by index. */
  public static void eraseQuarantinedChanges(HistoryTransaction transaction, StreamKey stream) {
    findNamespace(transaction, stream)
        .ifPresent(
            namespace ->
                transaction.scanPrefix(
                    Table.IMPORT_QUARANTINE,
                    createBucketKey(namespace, stream),
                    (key, value) -> {
                      FeedRecord change = StoredMessages.parseMessage(FeedRecord.parser(), value);
                      if (stream
                          .getStreamId()
                          .equals(namespace.getStreamPrefix() + change.getKey())) {
                        FeedRecord erased =
                            FeedRecord.newBuilder()
                                .setPosition(change.getPosition())
                                .setTimeMs(change.getTimeMs())
                                .build();
                        transaction.putValue(Table.IMPORT_QUARANTINE, key, erased.toByteString());
                      }
                      return true;
                    }));
  }

  /** The state of a divided bucket is only in the partition with its first slot. */
  private static Optional<ImportNamespace> findNamespace(HistoryReader reader, StreamKey stream) {
    return listNamespaces(reader, stream)
        .filter(
            namespace ->
                Slots.containsSlot(
                    reader.getSlots(), Keys.decodeSlot(createBucketKey(namespace, stream), 0)))
        .findAny();
  }

  private static Stream<ImportNamespace> listNamespaces(HistoryReader reader, StreamKey stream) {
    return Namespaces.listNamespaces(reader).stream()
        .filter(namespace -> stream.getStreamId().startsWith(namespace.getStreamPrefix()));
  }

  private static @Nullable BucketState findBucket(
      HistoryReader reader, ImportNamespace namespace, StreamKey stream) {
    return reader.getMessage(
        Table.IMPORT_BUCKETS, createBucketKey(namespace, stream), BucketState.parser());
  }

  private static ByteString createBucketKey(ImportNamespace namespace, StreamKey stream) {
    int bucket = stream.getSlot() / (Slots.COUNT / namespace.getBucketCount());
    return ImportTables.startBucketKey(namespace, bucket).build();
  }
}
