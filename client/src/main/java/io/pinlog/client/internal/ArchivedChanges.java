package io.pinlog.client.internal;

import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.SerializedRecords;
import io.pinlog.api.Slots;
import io.pinlog.api.SubscriptionCursors;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.ReadChangesResponse;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.ReadStreamResponse;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.api.v1.Tombstone;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Completes the pages of a subscription: before the {@code DELETED} record of an archived stream,
 * it inserts the records that the cursor has not passed. A partition returns every such notice
 * before its scan skips the stream, so the request's cursor determines those records. Thread-safe
 * and non-blocking.
 */
public final class ArchivedChanges implements RequestExecutor {
  private static final int MAX_PAGE_BYTES = 1 << 20;

  /** A page starts no further read of an archive after this time. */
  private static final Duration FILL_TIMEOUT = Duration.ofMillis(100);

  private final RequestExecutor executor;

  public ArchivedChanges(RequestExecutor executor) {
    this.executor = executor;
  }

  @Override
  public CompletableFuture<Response> execute(Request request) {
    ReadChangesRequest read =
        (request.hasUpcastQuery() ? request.getUpcastQuery() : request.getStoreQuery())
            .getReadChanges();
    CompletableFuture<Response> response = executor.execute(request);
    return read.getReadsArchives()
        ? response.thenCompose(answer -> completeResponse(read, answer))
        : response;
  }

  private CompletableFuture<Response> completeResponse(ReadChangesRequest read, Response response) {
    ReadChangesResponse page = response.getStore().getReadChanges();
    SubscriptionCursor start = read.getCursor();
    boolean hasNotices =
        page.getCursor().getDeletionIndex() != start.getDeletionIndex()
            || !page.getCursor().getDeletedStreamId().equals(start.getDeletedStreamId());
    if (page.getIncludesArchivedRecords() || !hasNotices || SubscriptionCursors.isNew(start)) {
      return CompletableFuture.completedFuture(response);
    }
    return new PageBuilder(read, SerializedRecords.parseChanges(page))
        .addChanges()
        .thenApply(
            completed ->
                response.toBuilder()
                    .setStore(response.getStore().toBuilder().setReadChanges(completed))
                    .build());
  }

  /** Builds one page. Its steps run in sequence. */
  private final class PageBuilder {
    private final ReadChangesRequest read;
    private final ReadChangesResponse source;
    private final ReadChangesResponse.Builder page =
        ReadChangesResponse.newBuilder().setIncludesArchivedRecords(true);

    /** Follows the changes of {@code page}. */
    private final SubscriptionCursor.Builder cursor;

    private final long startNanos = System.nanoTime();
    private int sourceIndex;
    private long archivedBytes;
    private boolean hasReadArchive;

    PageBuilder(ReadChangesRequest read, ReadChangesResponse source) {
      this.read = read;
      this.source = source;
      cursor = read.getCursor().toBuilder();
    }

    CompletableFuture<ReadChangesResponse> addChanges() {
      while (sourceIndex < source.getChangesCount()) {
        StreamChange change = source.getChanges(sourceIndex);
        if (!change.getRecord().hasTombstone()) {
          page.addChanges(change);
          sourceIndex++;
        } else if (!hasUnreadRecords(change)) {
          addNotice(change);
        } else if (isFull()) {
          return CompletableFuture.completedFuture(page.setCursor(cursor).build());
        } else {
          return addArchivedRecords(change);
        }
      }
      return CompletableFuture.completedFuture(
          page.setCursor(
                  source.getCursor().toBuilder().clearArchivedStreamId().clearArchivedPosition())
              .setCaughtUp(source.getCaughtUp())
              .build());
    }

    private boolean isFull() {
      return hasReadArchive
          && (archivedBytes >= MAX_PAGE_BYTES
              || (read.getMaxRecordCount() > 0
                  && page.getChangesCount() >= read.getMaxRecordCount())
              || System.nanoTime() - startNanos >= FILL_TIMEOUT.toNanos());
    }

    private boolean hasUnreadRecords(StreamChange notice) {
      Tombstone tombstone = notice.getRecord().getTombstone();
      // Below feature level 4, only the archive has the log index of the last record.
      return tombstone.getArchiveNumber() > 0
          && notice.getRecord().getLogIndex() > cursor.getStartIndex()
          && getNextPosition(notice) < tombstone.getRecordCount()
          && !(tombstone.hasLastLogIndex()
              && SubscriptionCursors.hasPassed(
                  cursor,
                  notice.getStreamId(),
                  tombstone.getRecordCount() - 1,
                  tombstone.getLastLogIndex()));
    }

    /** After a split, the stream of the cursor's progress may be in the other half. */
    private long getNextPosition(StreamChange notice) {
      return notice.getStreamId().equals(cursor.getArchivedStreamId())
          ? cursor.getArchivedPosition()
          : 0;
    }

    private void addNotice(StreamChange notice) {
      page.addChanges(notice);
      sourceIndex++;
      cursor
          .setDeletionIndex(notice.getRecord().getLogIndex())
          .setDeletedStreamId(notice.getStreamId())
          .clearArchivedStreamId()
          .clearArchivedPosition();
    }

    private CompletableFuture<ReadChangesResponse> addArchivedRecords(StreamChange notice) {
      hasReadArchive = true;
      return readArchive(notice)
          .handle(
              (records, error) -> {
                if (error == null) {
                  addRecords(notice, records);
                  return addChanges();
                }
                PinlogException failure = PinlogException.from(error);
                if (failure.getCode() == ErrorCode.STREAM_DELETED) {
                  // A request has erased the copy, and a second notice reports that.
                  addNotice(notice);
                  return addChanges();
                } else if (page.getChangesCount() == 0) {
                  throw describeFailure(notice, read.getUpcast(), failure);
                }
                // The next page repeats the read, and reports a failure that persists.
                return CompletableFuture.completedFuture(page.setCursor(cursor).build());
              })
          .thenCompose(result -> result);
    }

    private CompletableFuture<ReadStreamResponse> readArchive(StreamChange notice) {
      ReadStreamRequest.Builder archiveRead =
          ReadStreamRequest.newBuilder()
              .setStreamId(notice.getStreamId())
              .setArchived(true)
              .setFromPosition(getNextPosition(notice))
              .setMaxRecordCount(read.getMaxRecordCount());
      Request.Builder request =
          Request.newBuilder().setSlot(Slots.computeSlot(notice.getStreamId()));
      if (read.getUpcast()) {
        request.getUpcastQueryBuilder().setReadStream(archiveRead.setUpcast(true));
        return executor
            .execute(request.build())
            .thenApply(response -> response.getStore().getReadStream());
      }
      request.getRetentionBuilder().setReadArchive(archiveRead);
      return executor
          .execute(request.build())
          .thenApply(response -> response.getRetention().getRecords());
    }

    private void addRecords(StreamChange notice, ReadStreamResponse response) {
      String streamId = notice.getStreamId();
      List<StreamRecord> records = response.getRecordsList();
      for (int index = 0; index < records.size(); index++) {
        StreamRecord record = records.get(index);
        if (!SubscriptionCursors.hasPassed(
            cursor, streamId, record.getPosition(), record.getLogIndex())) {
          StreamChange.Builder change =
              StreamChange.newBuilder().setStreamId(streamId).setRecord(record);
          if (read.getUpcast()) {
            change.setUpcast(response.getUpcast(index));
          }
          page.addChanges(change);
        }
      }
      archivedBytes += response.getSerializedSize();
      long nextPosition = getNextPosition(notice) + records.size();
      cursor.setArchivedStreamId(streamId).setArchivedPosition(nextPosition);
    }
  }

  /**
   * An archive's failure is an outage for a subscriber, which gets the other partitions' records
   * meanwhile. So is a worker of release 0.4.0, which upcasts no archived record.
   */
  private static PinlogException describeFailure(
      StreamChange notice, boolean upcast, PinlogException failure) {
    return failure.getCode() == ErrorCode.CONFLICT
            || (upcast && failure.getCode() == ErrorCode.INVALID_ARGUMENT)
        ? new PinlogException(
            ErrorCode.UNAVAILABLE,
            "The subscription cannot read the archived records of stream %s: %s"
                .formatted(notice.getStreamId(), failure.getFailure().getMessage()),
            failure)
        : failure;
  }
}
