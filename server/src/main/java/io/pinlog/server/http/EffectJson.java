package io.pinlog.server.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.CompleteEffectResponse;
import io.pinlog.api.v1.LeasedEffect;
import io.pinlog.api.v1.Task;
import java.util.List;

/** The JSON forms of remote effects, which the HTTP API and the command line share. */
public final class EffectJson {
  private EffectJson() {}

  public static ObjectNode formatLeases(List<LeasedEffect> leases) {
    return JsonText.MAPPER
        .createObjectNode()
        .set("effects", ApiJson.formatList(leases, EffectJson::formatLease));
  }

  public static ObjectNode formatCompletion(CompleteEffectResponse response) {
    ObjectNode json = JsonText.MAPPER.createObjectNode();
    return response.hasPosition()
        ? json.put("position", response.getPosition())
        : json.putNull("position");
  }

  private static ObjectNode formatLease(LeasedEffect lease) {
    ObjectNode json =
        JsonText.MAPPER
            .createObjectNode()
            .put("leaseToken", lease.getLeaseToken())
            .put("streamId", lease.getStreamId())
            .put("taskId", lease.getTaskId())
            .put("idempotencyKey", lease.getIdempotencyKey())
            .put("attempt", lease.getAttempt())
            .put("leaseMs", lease.getLeaseMs())
            .put("timeoutMs", lease.getTimeoutMs());
    json.setAll(ApiJson.formatPayload(lease.getRequest()));
    if (!lease.getTraceparent().isEmpty()) {
      json.put("traceparent", lease.getTraceparent()).put("tracestate", lease.getTracestate());
    }
    return putProgress(json, lease.getProgress());
  }

  /** Describes a pending effect that a remote handler has had. It omits the lease's ID. */
  static ObjectNode formatRemoteState(Task task) {
    ObjectNode json = JsonText.MAPPER.createObjectNode().put("queued", Tasks.isQueued(task));
    if (task.getRemote().hasLease()) {
      json.put("worker", task.getRemote().getLease().getWorker())
          .put("leaseExpiryTimeMs", task.getDueTimeMs());
    }
    return putProgress(json, task.getRemote().getProgress());
  }

  private static ObjectNode putProgress(ObjectNode json, ByteString progress) {
    return progress.isEmpty()
        ? json.putNull("progress")
        : ApiJson.putData(json, "progress", progress);
  }
}
