package io.pinlog.worker.projection;

import static io.pinlog.client.Futures.await;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ArchiveCursor;
import io.pinlog.api.v1.ArchiveLocation;
import io.pinlog.api.v1.ArchivedStream;
import io.pinlog.api.v1.ArchivedStreamPage;
import io.pinlog.api.v1.ListArchivedStreamsQuery;
import io.pinlog.api.v1.ProjectionBuild;
import io.pinlog.api.v1.ProjectionBuildOrBuilder;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.ReadStreamResponse;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.RowsQuery;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.archive.Archive;
import io.pinlog.worker.archive.ArchivedHistory;
import io.pinlog.worker.archive.ArchivedReleases;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Gives a new build the histories of the streams that were archived before it began, each followed
 * by its deletion, and before any record of the partition.
 *
 * <p>The partition's tombstones decide which those are, not the archive's objects: an archive also
 * has copies of streams that a reset has reopened, or that only the original of a restored cluster
 * has deleted. The build skips the notices of the same deletions. Not thread-safe; blocks.
 */
final class ArchiveFeed {
  /** The histories that are downloaded at once. Each holds up to 1 MiB. */
  private static final int CONCURRENT_STREAM_COUNT = 16;

  private static final int PAGE_STREAM_COUNT = 16 * CONCURRENT_STREAM_COUNT;
  private static final int MAX_PAGE_BYTES = 1 << 20;

  private final StoreClient store;
  private final int groupId;
  private final Executor threads;

  /** Empty for an archive that is unreachable, and that the build may do without. */
  private final Map<ArchiveLocation, Optional<Archive>> archives = new HashMap<>();

  /** By stream ID, for the histories of the last page. */
  private final Map<String, ArchivedReleases> releasesByStream = new HashMap<>();

  /** {@code store} must require the slots of the partition. */
  ArchiveFeed(StoreClient store, int groupId, WorkerEnvironment environment) {
    this.store = store;
    this.groupId = groupId;
    threads = task -> environment.startPlatformThread("archive-reader", task);
  }

  static boolean isReading(ProjectionBuildOrBuilder build) {
    return build.hasArchiveCursor() && !build.getArchiveCursor().getIsFinished();
  }

  /** Gives {@code build}, which has read nothing, an archive cursor if any stream is deleted. */
  void startReading(ProjectionBuild.Builder build) {
    long deletionIndex = listStreams(build, 1).getLastDeletionIndex();
    if (deletionIndex > 0) {
      build.setArchiveCursor(ArchiveCursor.getDefaultInstance());
      build.getCursorBuilder().setDeletionIndex(deletionIndex);
    }
  }

  /**
   * Returns the next records, and moves the archive cursor of {@code build} past them. A stream
   * that is deleted meanwhile marks the build when its notice is read. A deletion is in the page of
   * its stream's last record, even if it exceeds {@code maxRecordCount}.
   *
   * @param mayOmitStreams skips an unreadable history, instead of failing, unless the build has
   *     applied a part of it, and therefore needs its deletion
   */
  List<StreamChange> readPage(
      ProjectionBuild.Builder build, int maxRecordCount, boolean mayOmitStreams) {
    ArchivedStreamPage listed = listStreams(build, PAGE_STREAM_COUNT);
    if (listed.getHasUnarchivedStreams()) {
      build.setOmitsDeletedStreams(true);
    }
    releasesByStream.clear();
    ArchiveCursor start = build.getArchiveCursor();
    List<ArchivedStream> streams = listed.getStreamsList();
    List<CompletableFuture<Optional<ArchivedHistory>>> downloads = new ArrayList<>();
    List<StreamChange> changes = new ArrayList<>();
    long pageBytes = 0;
    for (int index = 0; index < streams.size(); index++) {
      while (downloads.size() < Math.min(streams.size(), index + CONCURRENT_STREAM_COUNT)) {
        ArchivedStream next = streams.get(downloads.size());
        downloads.add(startDownload(next, mayOmitStreams && getPosition(start, next) == 0));
      }
      ArchivedStream stream = streams.get(index);
      Optional<ArchivedHistory> history = await(downloads.set(index, new CompletableFuture<>()));
      if (history.isEmpty()) {
        build.setOmitsDeletedStreams(true);
        continue;
      }
      releasesByStream.put(history.get().getStreamId(), history.get().getReleases());
      long position = getPosition(start, stream);
      while (position < stream.getTombstone().getRecordCount()) {
        if (changes.size() >= maxRecordCount || pageBytes >= MAX_PAGE_BYTES) {
          build.setArchiveCursor(createCursor(stream.getKey()).setPosition(position));
          return changes;
        }
        List<StreamChange> part =
            readChanges(history.get(), stream, position, maxRecordCount - changes.size());
        changes.addAll(part);
        pageBytes += part.stream().mapToLong(StreamChange::getSerializedSize).sum();
        position = part.getLast().getRecord().getPosition() + 1;
      }
    }
    build.setArchiveCursor(
        createCursor(listed.getNextKey()).setIsFinished(listed.getNextKey().isEmpty()));
    return changes;
  }

  /** Returns the releases of {@code streamId}, if the last page has read it from an archive. */
  Optional<ArchivedReleases> findReleases(String streamId) {
    return Optional.ofNullable(releasesByStream.get(streamId));
  }

  /** After a split, the first stream may follow the one at which the cursor stopped. */
  private static long getPosition(ArchiveCursor cursor, ArchivedStream stream) {
    return stream.getKey().equals(cursor.getKey()) ? cursor.getPosition() : 0;
  }

  private static ArchiveCursor.Builder createCursor(ByteString key) {
    return ArchiveCursor.newBuilder().setKey(key);
  }

  /** The deletion follows the last record, whose time it has: its own notice may be gone. */
  private static List<StreamChange> readChanges(
      ArchivedHistory history, ArchivedStream stream, long position, int maxRecordCount) {
    ReadStreamResponse page =
        history.readPage(
            ReadStreamRequest.newBuilder()
                .setFromPosition(position)
                .setMaxRecordCount(maxRecordCount)
                .build());
    List<StreamRecord> records = new ArrayList<>(page.getRecordsList());
    if (!page.hasNext()) {
      records.add(
          StreamRecord.newBuilder()
              .setKind(RecordKind.DELETED)
              .setPosition(stream.getTombstone().getRecordCount())
              .setTimeMs(records.getLast().getTimeMs())
              .setTombstone(stream.getTombstone())
              .build());
    }
    StreamChange.Builder change =
        StreamChange.newBuilder().setStreamId(page.getHead().getStreamId());
    return records.stream().map(record -> change.setRecord(record).build()).toList();
  }

  private CompletableFuture<Optional<ArchivedHistory>> startDownload(
      ArchivedStream stream, boolean mayOmitStreams) {
    archives.values().removeIf(archive -> archive.isEmpty() && !mayOmitStreams);
    Optional<Archive> archive =
        archives.computeIfAbsent(
            stream.getArchive(), location -> openArchive(location, mayOmitStreams));
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return archive.map(opened -> ArchivedHistory.openByTombstone(opened, stream));
          } catch (PinlogException e) {
            // A request may have erased it since the listing. The next listing then shows that.
            if (mayOmitStreams) {
              return Optional.empty();
            }
            throw e;
          }
        },
        threads);
  }

  private static Optional<Archive> openArchive(ArchiveLocation location, boolean mayOmitStreams) {
    try {
      Archive archive = Archive.openLocation(location);
      archive.checkMarker();
      return Optional.of(archive);
    } catch (PinlogException e) {
      if (mayOmitStreams) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private ArchivedStreamPage listStreams(ProjectionBuild.Builder build, int maxStreamCount) {
    ListArchivedStreamsQuery.Builder query =
        ListArchivedStreamsQuery.newBuilder()
            .setStreamType(build.getStreamType())
            .setStartKey(build.getArchiveCursor().getKey())
            .setMaxStreamCount(maxStreamCount);
    return await(
            store.queryRows(groupId, RowsQuery.newBuilder().setListArchivedStreams(query).build()))
        .getArchivedStreams();
  }
}
