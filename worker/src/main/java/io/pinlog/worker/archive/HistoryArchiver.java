package io.pinlog.worker.archive;

import static io.pinlog.client.Futures.await;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RetentionPolicies;
import io.pinlog.api.v1.ArchivePart;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HistoryStart;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.logic.FirstPage;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Copies histories, and the releases that replay them, to one archive. Thread-safe; blocks. */
public final class HistoryArchiver {
  private static final int MAX_PART_BYTES = 1 << 20;
  private static final int THREAD_COUNT = 8;

  private final WorkerContext context;
  private final Archive archive;
  private final Set<ByteString> archivedReleases = new HashSet<>();

  public HistoryArchiver(WorkerContext context, Archive archive) {
    this.context = context;
    this.archive = archive;
  }

  /**
   * Returns the key of each history's last part, by stream ID, when all are durable and verified.
   *
   * @param unreplayable gets, from any thread, the ID and the problem of each history that no
   *     release replays, and that is therefore omitted
   */
  public Map<String, ByteString> archiveHistories(
      List<StreamHead> heads, Deployment deployment, BiConsumer<String, String> unreplayable) {
    archive.checkMarker();
    Map<String, ByteString> keys = new ConcurrentHashMap<>();
    Queue<StreamHead> queue = new ConcurrentLinkedQueue<>(heads);
    Runnable drainQueue =
        () -> {
          for (StreamHead head = queue.poll(); head != null; head = queue.poll()) {
            try {
              try {
                keys.put(head.getStreamId(), archiveHistory(head, deployment));
              } finally {
                // A later leader that deleted the stream during the upload has missed its parts,
                // and a failed upload can have written some.
                await(new StoreClient(context.getExecutor()).loadHead(head.getStreamId()));
              }
            } catch (PinlogException e) {
              if (e.getCode() == ErrorCode.DIGEST_MISMATCH) {
                unreplayable.accept(head.getStreamId(), e.getFailure().getMessage());
              } else if (e.getCode() != ErrorCode.STREAM_DELETED) {
                throw e;
              } else if (!e.getFailure().getReason().equals(RetentionPolicies.ARCHIVED)) {
                archive.deleteHistory(head.getStreamId());
              }
            }
          }
        };
    // Compression and fsync would occupy the carriers of the virtual threads.
    Executor threads = task -> context.getEnvironment().startPlatformThread("archiver", task);
    await(
        CompletableFuture.allOf(
                IntStream.range(0, Math.min(THREAD_COUNT, heads.size()))
                    .mapToObj(_ -> CompletableFuture.runAsync(drainQueue, threads))
                    .toArray(CompletableFuture<?>[]::new))
            .thenApply(_ -> true));
    return keys;
  }

  /** See {@link Archive#writeKeys}. */
  public void publishKeys(Map<String, ByteString> committedKeys) {
    archive.checkMarker();
    archive.writeKeys(committedKeys);
  }

  private ByteString archiveHistory(StreamHead head, Deployment deployment) {
    ArchivePart.Builder part =
        ArchivePart.newBuilder().setFormatVersion(Archive.FORMAT_VERSION).setHead(head);
    ArchivePart.Builder index =
        ArchivePart.newBuilder()
            .addAllSegments(SegmentReleases.findReleases(context, head.getStreamId(), deployment));
    long partBytes = 0;
    for (Iterator<ByteString> records =
            scanRecordBytes(new StoreClient(context.getExecutor()), head, 0);
        records.hasNext(); ) {
      ByteString bytes = records.next();
      StreamRecord record = FirstPage.parseRecords(List.of(bytes)).getFirst();
      if (partBytes > 0 && partBytes + bytes.size() > MAX_PART_BYTES) {
        index
            .addEarlierPartsBuilder()
            .setFirstPosition(part.getFirstPosition())
            .setHash(archive.writePart(part.build()));
        part.clearRecords().setFirstPosition(record.getPosition());
        partBytes = 0;
      }
      part.addRecords(bytes);
      partBytes += bytes.size();
    }
    index.getSegmentsList().forEach(segment -> archiveRelease(segment.getHash()));
    return archive.writePart(part.mergeFrom(index.build()).build());
  }

  private synchronized void archiveRelease(ByteString release) {
    if (!release.isEmpty() && !archivedReleases.contains(release)) {
      archive.writeRelease(release, () -> context.downloadRelease(release));
      archivedReleases.add(release);
    }
  }

  /** Returns the serialized records up to {@code head}, and reads them a page at a time. */
  public static Iterator<ByteString> scanRecordBytes(
      StoreClient store, StreamHead head, long fromPosition) {
    return Iterators.concat(
        new AbstractIterator<Iterator<ByteString>>() {
          private long position = fromPosition;

          @Override
          protected @Nullable Iterator<ByteString> computeNext() {
            if (position == head.getNextPosition()) {
              return endOfData();
            }
            HistoryStart start =
                HistoryStart.newBuilder()
                    .setStreamId(head.getStreamId())
                    .setFromPosition(position)
                    .build();
            List<ByteString> page =
                await(store.readHistories(List.of(start))).getFirst().getRecordsList().stream()
                    .limit(head.getNextPosition() - position)
                    .toList();
            position += page.size();
            return page.iterator();
          }
        });
  }
}
