package io.pinlog.core.partition;

import static io.pinlog.core.partition.Refusals.createRefusal;

import com.google.protobuf.ByteString;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FindRecordResponse;
import io.pinlog.api.v1.LoadStreamRequest;
import io.pinlog.api.v1.LoadStreamResponse;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.ReadStreamResponse;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StoredStream;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.replica.CorruptDataException;
import java.util.ArrayList;
import java.util.List;

/** Answers the queries about one stream. */
final class StreamQueries {
  private final HistoryView view;
  private final StreamKey stream;
  private final StoredStream state;
  private final StreamHead head;

  StreamQueries(HistoryView view, StreamKey stream) {
    this.view = view;
    this.stream = stream;
    this.state = view.getStream(stream);
    this.head = state.getHead();
  }

  ReadStreamResponse readStream(ReadStreamRequest request) {
    if (head.getNextPosition() == 0) {
      throw createRefusal(ErrorCode.NOT_FOUND, "Stream %s does not exist", stream);
    }
    List<StreamRecord> records = readPage(request.getFromPosition(), request.getMaxRecordCount());
    ReadStreamResponse.Builder response =
        ReadStreamResponse.newBuilder().setHead(head).addAllRecords(records);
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
    if (request.getHeadOnly()) {
      return response.build();
    }
    ByteString release =
        request.getUseServingRelease()
            ? catalog.findServingRelease(
                StreamIds.getType(stream.getStreamId()),
                access.ownership().getGeneration(),
                head.getPin())
            : request.getRelease();
    Snapshot snapshot =
        release == null || release.isEmpty() ? null : Snapshots.findSnapshot(view, stream, release);
    if (snapshot != null) {
      response.setSnapshot(snapshot);
    }
    return response
        .addAllRecords(readPage(snapshot == null ? 0 : snapshot.getPosition() + 1, 0))
        .build();
  }

  FindRecordResponse findRecord(Catalog catalog, String requestId) {
    FindRecordResponse.Builder response =
        FindRecordResponse.newBuilder()
            .setOwnership(catalog.getWriteAccess(stream, state).ownership())
            .setNextPosition(head.getNextPosition());
    StreamRecord record = view.findRecord(stream, requestId);
    if (record != null) {
      response
          .setRecord(record)
          .setPin(StreamWriter.findPin(view, stream, state, record.getPosition()));
    }
    return response.build();
  }

  /** Verifies that the page has no gap, so that a lost record is never a short history. */
  private List<StreamRecord> readPage(long fromPosition, int maxRecordCount) {
    PageLimit limit = new PageLimit(maxRecordCount);
    List<StreamRecord> records = new ArrayList<>();
    if (fromPosition >= head.getNextPosition()) {
      return records;
    }
    boolean complete =
        view.scanRecords(
            stream, fromPosition, record -> limit.tryAdd(record) && records.add(record));
    long endPosition = complete ? head.getNextPosition() : records.getLast().getPosition() + 1;
    if (fromPosition + records.size() != endPosition) {
      throw new CorruptDataException(
          "Stream %s: expected %d records from position %d, found %d"
              .formatted(stream, endPosition - fromPosition, fromPosition, records.size()));
    }
    return records;
  }
}
