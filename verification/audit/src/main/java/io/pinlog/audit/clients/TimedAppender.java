package io.pinlog.audit.clients;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.AppendResponse;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.api.v1.HandoffResponse;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Operation;
import io.pinlog.audit.record.Probe;
import io.pinlog.client.StoreClient;
import io.pinlog.testsupport.faults.WriteDelay;

/** The only owner of a stream without a workflow. Not thread-safe. */
final class TimedAppender {
  private final RecordingClient client;
  private final AuditRecord record;
  private final String streamId;
  private final long epoch;
  private long nextPosition;

  TimedAppender(RecordingClient client, AuditRecord record, String streamId) {
    this.client = client;
    this.record = record;
    this.streamId = streamId;
    HandoffRequest handoff =
        HandoffRequest.newBuilder()
            .setRequestId(client.createRequestId())
            .setStreamId(streamId)
            .setNewOwner("timed-appender")
            .setExpectedEpoch(
                await(new StoreClient(client.getClient()).loadHead(streamId))
                    .getOwnership()
                    .getEpoch())
            .build();
    Operation<HandoffRequest, HandoffResponse> call =
        client.recordCall(
            record.handoffs,
            streamId,
            client.getRoutedConnection(),
            handoff,
            executor -> new StoreClient(executor).handOff(handoff));
    this.epoch = call.getResponse().getEpoch();
  }

  /** Measures what an application sees through the Java client's own retries. */
  void timeAppend() {
    AppendRequest append =
        AppendRequest.newBuilder()
            .setStreamId(streamId)
            .setEpoch(epoch)
            .setExpectedPosition(nextPosition)
            .addRecords(
                StreamRecord.newBuilder()
                    .setRequestId(client.createRequestId())
                    .setPayload(Signals.createEvent("Entry", nextPosition, "")))
            .build();
    Operation<AppendRequest, AppendResponse> call =
        client.recordCall(
            record.appends,
            streamId,
            client.getRoutedConnection(),
            append,
            executor -> new StoreClient(executor).appendRecords(append));
    record.appendDelays.add(new WriteDelay(streamId, call.startNanos(), call.endNanos()));
    if (call.isSuccessful()) {
      nextPosition++;
    } else {
      record.addProbe(Check.APPEND_IS_ANSWERED_WITHIN_LIMIT, streamId, Probe.OK, call);
    }
  }
}
