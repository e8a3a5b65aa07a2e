package io.pinlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.ReadChangesResponse;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.api.v1.Tombstone;
import io.pinlog.client.internal.ArchivedChanges;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Three streams get a record in turn, and are then deleted in that order. */
class ArchivedChangesTest {
  private static final List<String> STREAM_IDS = List.of("t/a", "t/b", "t/c");
  private static final int RECORD_COUNT = 4;
  private static final int LAST_RECORD_INDEX = STREAM_IDS.size() * RECORD_COUNT;
  private static final int APPLIED_INDEX = LAST_RECORD_INDEX + STREAM_IDS.size();

  private final Map<String, ErrorCode> failuresByStream = new HashMap<>();
  private final List<String> received = new ArrayList<>();

  /** A node completes a page before its subscription sees it. */
  private final RequestExecutor executor =
      new ArchivedChanges(new ArchivedChanges(this::executeRequest));

  private SubscriptionCursor cursor = createCursor(1);
  private boolean hasLastLogIndex = true;
  private int archiveReadCount;

  @Test
  void everyCursorGetsExactlyItsUnreadRecordsBeforeEachDeletion() {
    for (boolean isFourthLevel : List.of(true, false)) {
      hasLastLogIndex = isFourthLevel;
      for (int lowIndex = 1; lowIndex <= LAST_RECORD_INDEX; lowIndex++) {
        for (int pageSize = 1; pageSize <= APPLIED_INDEX; pageSize++) {
          received.clear();
          cursor = createCursor(lowIndex);
          readAllPages(pageSize);
          assertThat(received).isEqualTo(listExpected(lowIndex));
          assertThat(cursor.getArchivedStreamId()).isEmpty();
        }
      }
    }
  }

  @Test
  void cursorThatHasEveryRecordOrStartedLaterReadsNoArchive() {
    for (SubscriptionCursor start :
        List.of(
            createCursor(LAST_RECORD_INDEX),
            createCursor(0),
            createCursor(0).toBuilder().setDeletionIndex(1).setStartIndex(APPLIED_INDEX).build())) {
      received.clear();
      cursor = start;
      readAllPages(100);
      assertThat(received).isEqualTo(listExpected(LAST_RECORD_INDEX));
    }
    assertThat(archiveReadCount).isZero();
  }

  @Test
  void unreachableArchiveIsAnOutageThatLosesNothing() {
    failuresByStream.put("t/b", ErrorCode.CONFLICT);
    assertThatThrownBy(() -> readAllPages(100))
        .isInstanceOfSatisfying(PinlogException.class, e -> assertThat(e.isRetryable()).isTrue())
        .hasMessageContaining("t/b");
    assertThat(received).endsWith("t/a deleted");

    failuresByStream.clear();
    readAllPages(100);

    assertThat(received).isEqualTo(listExpected(1));
  }

  @Test
  void erasedHistoryLeavesOnlyItsDeletion() {
    failuresByStream.put("t/b", ErrorCode.STREAM_DELETED);

    readAllPages(100);

    List<String> expected = listExpected(1);
    expected.removeIf(change -> change.matches("t/b \\d"));
    assertThat(received).isEqualTo(expected);
  }

  @Test
  void progressInAStreamOfTheOtherHalfOfASplitIsIgnored() {
    cursor = cursor.toBuilder().setArchivedStreamId("t/other").setArchivedPosition(3).build();

    readAllPages(2);

    assertThat(received).isEqualTo(listExpected(1));
  }

  private static List<String> listExpected(int lowIndex) {
    List<String> expected = new ArrayList<>();
    for (String streamId : STREAM_IDS) {
      for (int position = 0; position < RECORD_COUNT; position++) {
        if (getLogIndex(streamId, position) > lowIndex) {
          expected.add(streamId + " " + position);
        }
      }
      expected.add(streamId + " deleted");
    }
    return expected;
  }

  private void readAllPages(int pageSize) {
    ReadChangesResponse page;
    do {
      ReadChangesRequest.Builder request =
          ReadChangesRequest.newBuilder().setCursor(cursor).setMaxRecordCount(pageSize);
      page =
          Futures.await(
              new StoreClient(executor).readChanges(request.setReadsArchives(true).build()));
      for (StreamChange change : page.getChangesList()) {
        StreamRecord record = change.getRecord();
        received.add(
            change.getStreamId()
                + " "
                + (record.hasTombstone() ? "deleted" : record.getPosition()));
      }
      cursor = page.getCursor();
    } while (!page.getCaughtUp());
  }

  private CompletableFuture<Response> executeRequest(Request request) {
    Response.Builder response = Response.newBuilder();
    if (request.hasStoreQuery()) {
      response
          .getStoreBuilder()
          .setReadChanges(readNotices(request.getStoreQuery().getReadChanges()));
      return CompletableFuture.completedFuture(response.build());
    }
    archiveReadCount++;
    ReadStreamRequest read = request.getRetention().getReadArchive();
    ErrorCode failure = failuresByStream.get(read.getStreamId());
    if (failure != null) {
      return CompletableFuture.failedFuture(new PinlogException(failure, "injected failure"));
    }
    long endPosition = Math.min(RECORD_COUNT, read.getFromPosition() + read.getMaxRecordCount());
    for (long position = read.getFromPosition(); position < endPosition; position++) {
      response
          .getRetentionBuilder()
          .getRecordsBuilder()
          .addRecordsBuilder()
          .setPosition(position)
          .setLogIndex(getLogIndex(read.getStreamId(), position));
    }
    return CompletableFuture.completedFuture(response.build());
  }

  private ReadChangesResponse readNotices(ReadChangesRequest request) {
    ReadChangesResponse.Builder page =
        ReadChangesResponse.newBuilder().setCursor(request.getCursor());
    for (String streamId : STREAM_IDS) {
      long logIndex = getLogIndex(streamId, RECORD_COUNT);
      if (logIndex <= request.getCursor().getDeletionIndex()) {
        continue;
      } else if (page.getChangesCount() == request.getMaxRecordCount()) {
        return page.build();
      }
      Tombstone.Builder tombstone =
          Tombstone.newBuilder().setRecordCount(RECORD_COUNT).setArchiveNumber(1);
      if (hasLastLogIndex) {
        tombstone.setLastLogIndex(getLogIndex(streamId, RECORD_COUNT - 1));
      }
      page.addChangesBuilder()
          .setStreamId(streamId)
          .getRecordBuilder()
          .setKind(RecordKind.DELETED)
          .setLogIndex(logIndex)
          .setTombstone(tombstone);
      page.getCursorBuilder().setDeletionIndex(logIndex).setDeletedStreamId(streamId);
    }
    return page.setCursor(createCursor(APPLIED_INDEX).toBuilder().setDeletionIndex(APPLIED_INDEX))
        .setCaughtUp(true)
        .build();
  }

  private static long getLogIndex(String streamId, long position) {
    return 1 + position * STREAM_IDS.size() + STREAM_IDS.indexOf(streamId);
  }

  private static SubscriptionCursor createCursor(long lowIndex) {
    return SubscriptionCursor.newBuilder()
        .setSlots(Slots.ALL)
        .setLowIndex(lowIndex)
        .setHighIndex(lowIndex)
        .build();
  }
}
