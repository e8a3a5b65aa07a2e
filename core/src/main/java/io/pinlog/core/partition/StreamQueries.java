package io.pinlog.core.partition;

import static io.pinlog.core.partition.Refusals.createRefusal;

import com.google.protobuf.ByteString;
import io.pinlog.api.Replies;
import io.pinlog.api.Slots;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.AwaitRequest;
import io.pinlog.api.v1.AwaitResponse;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FindRecordResponse;
import io.pinlog.api.v1.FindRequestsResponse;
import io.pinlog.api.v1.HistoryPage;
import io.pinlog.api.v1.HistoryStart;
import io.pinlog.api.v1.LoadStreamRequest;
import io.pinlog.api.v1.LoadStreamResponse;
import io.pinlog.api.v1.ReadHistoriesRequest;
import io.pinlog.api.v1.ReadHistoriesResponse;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.ReadStreamResponse;
import io.pinlog.api.v1.RequestOutcome;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StoredRequest;
import io.pinlog.api.v1.StoredStream;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.replica.CorruptDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Answers the queries about one stream. */
final class StreamQueries {
  /** Small enough that a response delays the appends on its connection by less than 1 ms. */
  private static final int MAX_HISTORY_BYTES = 384 << 10;

  private final HistoryView view;
  private final StreamKey stream;
  private final StoredStream state;
  private final StreamHead head;

  StreamQueries(HistoryView view, StreamKey stream) {
    this.view = view;
    this.stream = stream;
    this.state = view.getStream(stream);
    this.head = state.getHead();
    if (head.getNextPosition() == 0) {
      StreamDeletion.checkNotDeleted(view, stream);
    }
  }

  /** Ends before a stream that a split has moved away, unless that is the first. */
  static ReadHistoriesResponse readHistories(
      HistoryView view, SlotRange slots, ReadHistoriesRequest request) {
    ReadHistoriesResponse.Builder response = ReadHistoriesResponse.newBuilder();
    int remainingBytes = MAX_HISTORY_BYTES;
    for (HistoryStart start : request.getStartsList()) {
      StreamKey stream = new StreamKey(start.getStreamId());
      boolean isFirst = response.getPagesCount() == 0;
      if (!isFirst && !Slots.containsSlot(slots, stream.getSlot())) {
        break;
      }
      Refusals.checkStream(slots, stream);
      StreamQueries queries = new StreamQueries(view, stream);
      Snapshot snapshot = queries.findSnapshot(start.getRelease());
      if (snapshot != null && snapshot.getPosition() < start.getFromPosition()) {
        snapshot = null;
      }
      HistoryPage page = queries.readHistory(snapshot, start.getFromPosition(), List.of());
      remainingBytes -= page.getSerializedSize();
      if (!isFirst && remainingBytes < 0) {
        break;
      }
      response.addPages(page);
    }
    return response.build();
  }

  ReadStreamResponse readStream(ReadStreamRequest request) {
    if (head.getNextPosition() == 0) {
      throw createRefusal(ErrorCode.NOT_FOUND, "Stream %s does not exist", stream);
    }
    List<ByteString> records = readPage(request.getFromPosition(), request.getMaxRecordCount());
    ReadStreamResponse.Builder response = ReadStreamResponse.newBuilder().setHead(head);
    if (request.getSerialized()) {
      response.addAllSerializedRecords(records);
    } else {
      response.addAllRecords(parseRecords(records));
    }
    long next = request.getFromPosition() + records.size();
    if (next < head.getNextPosition()) {
      response.setNext(next);
    }
    return response.build();
  }

  LoadStreamResponse loadStream(Catalog catalog, LoadStreamRequest request) {
    WriteAccess access = catalog.getWriteAccess(stream, state);
    LoadStreamResponse.Builder response =
        LoadStreamResponse.newBuilder()
            .setOwnership(access.ownership())
            .setMinimumEpoch(access.minimumEpoch())
            .setImporting(access.isImporting());
    if (head.getNextPosition() == 0) {
      return response.build();
    }
    response.setHead(head);
    // The serving release executes no step of a stream that is still importing.
    if (request.getHeadOnly() || (access.isImporting() && request.getUseServingRelease())) {
      return response.build();
    }
    VersionAssignment assignment =
        request.getUseServingRelease()
            ? Objects.requireNonNullElse(
                catalog.findAssignment(
                    StreamIds.getType(stream.getStreamId()),
                    access.ownership().getGeneration(),
                    head.getPin()),
                VersionAssignment.getDefaultInstance())
            : VersionAssignment.newBuilder().setRelease(request.getRelease()).build();
    Snapshot snapshot = findSnapshot(assignment.getRelease());
    if (snapshot != null) {
      response.setSnapshot(snapshot);
    }
    response.addAllRecords(
        parseRecords(readPage(snapshot == null ? 0 : snapshot.getPosition() + 1, 0)));
    if (request.getIncludeShadow()
        && !assignment.getShadowRelease().isEmpty()
        && response.build().getSerializedSize() <= MAX_HISTORY_BYTES) {
      HistoryPage page =
          readHistory(findSnapshot(assignment.getShadowRelease()), 0, response.getRecordsList());
      if (page.getSerializedSize() <= MAX_HISTORY_BYTES) {
        response.setShadowPage(page);
      }
    }
    return response.build();
  }

  FindRecordResponse findRecord(Catalog catalog, String requestId) {
    FindRecordResponse.Builder response =
        FindRecordResponse.newBuilder()
            .setOwnership(catalog.getWriteAccess(stream, state).getConfirmableOwnership())
            .setNextPosition(head.getNextPosition());
    StreamRecord record = view.findRecord(stream, requestId);
    if (record != null) {
      response
          .setRecord(record)
          .setPin(StreamWriter.findPin(view, stream, state, record.getPosition()));
    }
    return response.build();
  }

  FindRequestsResponse findRequests(Catalog catalog, List<String> requestIds) {
    FindRequestsResponse.Builder response =
        FindRequestsResponse.newBuilder()
            .setOwnership(catalog.getWriteAccess(stream, state).getConfirmableOwnership())
            .setNextPosition(head.getNextPosition());
    for (String requestId : requestIds) {
      StreamRecord record = view.findRecord(stream, requestId);
      if (record != null) {
        response.addRequests(
            StoredRequest.newBuilder()
                .setRequestId(requestId)
                .setKind(record.getKind())
                .setPayloadType(record.getPayload().getType())
                .setHasReply(Replies.findOwnDecision(record) != null)
                .setPosition(record.getPosition())
                .setEpoch(record.getEpoch())
                .setLogicVersion(
                    StreamWriter.findPin(view, stream, state, record.getPosition())
                        .getLogicVersion())
                .setDigest(ByteString.copyFrom(record.getDigest().toByteArray())));
      } else {
        RequestOutcome outcome =
            RequestOutcomes.findOutcome(view, stream, ByteString.copyFromUtf8(requestId));
        if (outcome != null) {
          response.putOutcomes(requestId, outcome);
        }
      }
    }
    return response.build();
  }

  AwaitResponse findReply(AwaitRequest request) {
    if (head.getNextPosition() == 0) {
      throw createRefusal(ErrorCode.NOT_FOUND, "Workflow %s does not exist", stream);
    } else if (request.getSignalPosition() >= head.getNextPosition()) {
      throw createRefusal(
          ErrorCode.NOT_FOUND,
          "Stream %s: expected a signal position below %d, found %d",
          stream,
          head.getNextPosition(),
          request.getSignalPosition());
    }
    AwaitResponse reply =
        request.hasSignalPosition()
            ? DeferredReplies.findReply(
                view,
                stream,
                request.getSignalPosition(),
                position -> parseRecord(readPage(position, 1).getFirst()))
            : AwaitResponse.getDefaultInstance();
    return reply.toBuilder().setHead(head).build();
  }

  private @Nullable Snapshot findSnapshot(ByteString release) {
    return release.isEmpty() ? null : Snapshots.findSnapshot(view, stream, state, release);
  }

  /**
   * Replay checks each record's position, so only the end of the history is verified here.
   *
   * @param knownRecords consecutive records that have been read already
   */
  private HistoryPage readHistory(
      @Nullable Snapshot snapshot, long defaultPosition, List<StreamRecord> knownRecords) {
    HistoryPage.Builder page = HistoryPage.newBuilder().setHead(head);
    if (snapshot != null) {
      page.setSnapshot(snapshot);
    }
    long fromPosition = snapshot == null ? defaultPosition : snapshot.getPosition() + 1;
    if (!knownRecords.isEmpty()
        && knownRecords.getFirst().getPosition() <= fromPosition
        && knownRecords.getLast().getPosition() == head.getNextPosition() - 1) {
      knownRecords.stream()
          .filter(record -> record.getPosition() >= fromPosition)
          .forEach(record -> page.addRecords(record.toByteString()));
      return page.build();
    }
    AtomicLong byteCount = new AtomicLong();
    if (fromPosition < head.getNextPosition()
        && view.scanRecordBytes(
            stream,
            fromPosition,
            record -> {
              if (byteCount.addAndGet(record.size()) > MAX_HISTORY_BYTES
                  && page.getRecordsCount() > 0) {
                return false;
              }
              page.addRecords(record);
              return true;
            })) {
      checkRecordCount(fromPosition, head.getNextPosition(), page.getRecordsCount());
    }
    return page.build();
  }

  /** Verifies that the page has no gap, so that a lost record is never a short history. */
  private List<ByteString> readPage(long fromPosition, int maxRecordCount) {
    PageLimit limit = new PageLimit(maxRecordCount);
    List<ByteString> records = new ArrayList<>();
    if (fromPosition >= head.getNextPosition()) {
      return records;
    }
    boolean complete =
        view.scanRecordBytes(
            stream,
            fromPosition,
            record -> limit.tryAddBytes(record.size()) && records.add(record));
    long endPosition =
        complete ? head.getNextPosition() : parseRecord(records.getLast()).getPosition() + 1;
    checkRecordCount(fromPosition, endPosition, records.size());
    return records;
  }

  private static List<StreamRecord> parseRecords(List<ByteString> records) {
    return records.stream().map(StreamQueries::parseRecord).toList();
  }

  private static StreamRecord parseRecord(ByteString record) {
    return StoredMessages.parseMessage(StreamRecord.parser(), record);
  }

  private void checkRecordCount(long fromPosition, long endPosition, int recordCount) {
    if (fromPosition + recordCount != endPosition) {
      throw new CorruptDataException(
          "Stream %s: expected %d records from position %d, found %d"
              .formatted(stream, endPosition - fromPosition, fromPosition, recordCount));
    }
  }
}
