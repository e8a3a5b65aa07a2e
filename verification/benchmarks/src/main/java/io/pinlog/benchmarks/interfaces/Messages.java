package io.pinlog.benchmarks.interfaces;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.ProjectionRow;
import io.pinlog.api.v1.ProjectionView;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import java.io.IOException;
import java.util.List;

/** Builds and reads the protobuf messages that the Java client and gRPC share. */
final class Messages {
  static final ObjectMapper JSON = new ObjectMapper();

  private Messages() {}

  static SignalRequest createSignal(String streamId, String requestId, String type, String json) {
    return SignalRequest.newBuilder()
        .setStreamId(streamId)
        .setRequestId(requestId)
        .setPayload(createPayload(type, json))
        .build();
  }

  static AppendRequest createAppend(String streamId, long epoch, long position, String json) {
    return AppendRequest.newBuilder()
        .setStreamId(streamId)
        .setEpoch(epoch)
        .setExpectedPosition(position)
        .addRecords(
            StreamRecord.newBuilder()
                .setRequestId(Long.toString(position))
                .setPayload(createPayload("Event", json)))
        .build();
  }

  static long hashPayload(StreamRecord record) {
    return record.getPayload().getData().toStringUtf8().hashCode();
  }

  static long hashPayloads(List<StreamChange> changes) {
    return changes.stream().map(StreamChange::getRecord).mapToLong(Messages::hashPayload).sum();
  }

  static long getTotal(GetWorkflowResponse workflow) throws IOException {
    return JSON.readTree(workflow.getState().newInput()).path("total").asLong();
  }

  static long sumClaimCounts(ProjectionView view) throws IOException {
    long claimCount = 0;
    for (ProjectionRow row : view.getRowsList()) {
      claimCount += JSON.readTree(row.getValue().newInput()).path("claimCount").asLong();
    }
    return claimCount;
  }

  private static Payload createPayload(String type, String json) {
    return Payload.newBuilder()
        .setType(type)
        .setSchemaVersion(1)
        .setData(ByteString.copyFromUtf8(json))
        .build();
  }
}
