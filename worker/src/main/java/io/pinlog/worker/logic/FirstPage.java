package io.pinlog.worker.logic;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HistoryPage;
import io.pinlog.api.v1.LoadStreamResponse;
import io.pinlog.api.v1.ReadChangesResponse;
import io.pinlog.api.v1.SerializedChange;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A stream's head, one release's snapshot, and the first records after that snapshot. */
public record FirstPage(StreamHead head, @Nullable Snapshot snapshot, List<StreamRecord> records) {
  public static FirstPage from(LoadStreamResponse response) {
    return new FirstPage(
        response.getHead(),
        response.hasSnapshot() ? response.getSnapshot() : null,
        response.getRecordsList());
  }

  public static FirstPage from(HistoryPage page) {
    return new FirstPage(
        page.getHead(),
        page.hasSnapshot() ? page.getSnapshot() : null,
        parseRecords(page.getRecordsList()));
  }

  public boolean reachesHead() {
    return records.size() == getTailRecordCount();
  }

  /** Returns the number of records between the snapshot and the head. */
  public long getTailRecordCount() {
    return head.getNextPosition() - (snapshot == null ? 0 : snapshot.getPosition() + 1);
  }

  /** Returns the serialized changes of {@code page} by stream ID, as slices of the page. */
  public static Map<String, List<StreamRecord>> groupChanges(ReadChangesResponse page) {
    Map<String, List<StreamRecord>> recordsByStreamId = new LinkedHashMap<>();
    for (SerializedChange change : page.getSerializedChangesList()) {
      recordsByStreamId
          .computeIfAbsent(change.getStreamId(), _ -> new ArrayList<>())
          .addAll(parseRecords(List.of(change.getRecord())));
    }
    return recordsByStreamId;
  }

  /** The records' payloads and digests are slices of {@code page}. */
  public static List<StreamRecord> parseRecords(List<ByteString> page) {
    List<StreamRecord> records = new ArrayList<>(page.size());
    try {
      for (ByteString bytes : page) {
        CodedInputStream input = bytes.newCodedInput();
        input.enableAliasing(true);
        records.add(StreamRecord.parser().parseFrom(input));
      }
    } catch (InvalidProtocolBufferException e) {
      throw new PinlogException(
          ErrorCode.INTERNAL, "The store returned a malformed record: " + e.getMessage(), e);
    }
    return records;
  }
}
