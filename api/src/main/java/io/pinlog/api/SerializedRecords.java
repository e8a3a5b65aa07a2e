package io.pinlog.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ReadChangesResponse;
import io.pinlog.api.v1.ReadStreamResponse;
import io.pinlog.api.v1.SerializedChange;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import java.util.ArrayList;
import java.util.List;

/** Parses the responses to requests that set {@code serialized}. */
public final class SerializedRecords {
  private SerializedRecords() {}

  /** Returns the records of {@code page}, whether or not they are serialized. */
  public static List<StreamRecord> parseRecords(String streamId, ReadStreamResponse page) {
    List<StreamRecord> records = new ArrayList<>(page.getRecordsList());
    page.getSerializedRecordsList().forEach(record -> records.add(parseRecord(streamId, record)));
    return records;
  }

  /** Returns {@code page} with its {@code serialized_changes} converted to {@code changes}. */
  public static ReadChangesResponse parseChanges(ReadChangesResponse page) {
    if (page.getSerializedChangesCount() == 0) {
      return page;
    }
    ReadChangesResponse.Builder parsed = page.toBuilder().clearSerializedChanges();
    for (SerializedChange change : page.getSerializedChangesList()) {
      parsed.addChanges(
          StreamChange.newBuilder()
              .setStreamId(change.getStreamId())
              .setRecord(parseRecord(change.getStreamId(), change.getRecord())));
    }
    return parsed.build();
  }

  private static StreamRecord parseRecord(String streamId, ByteString record) {
    try {
      return StreamRecord.parseFrom(record);
    } catch (InvalidProtocolBufferException e) {
      throw new PinlogException(
          ErrorCode.INTERNAL,
          "Stream %s: expected a serialized StreamRecord, found malformed bytes: %s"
              .formatted(streamId, e.getMessage()));
    }
  }
}
