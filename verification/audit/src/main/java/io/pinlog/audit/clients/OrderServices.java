package io.pinlog.audit.clients;

import static io.pinlog.local.cluster.Polling.sleepFor;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableMap;
import io.pinlog.audit.record.Json;
import io.pinlog.audit.record.Operation;
import io.pinlog.audit.record.OrderRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Unreliable services that lease the orders' effects, and the batches of a consumer group. */
final class OrderServices {
  private static final int ACK_TIMEOUT_MS = 1_000;

  private final RecordingClient client;
  private final OrderRecord orders;
  private final String streamType;
  private final String effectPath;
  private final String groupPath;

  OrderServices(RecordingClient client, OrderRecord orders, String streamType) {
    this.client = client;
    this.orders = orders;
    this.streamType = streamType;
    effectPath = "effects/" + streamType + "/inspect";
    groupPath = "consumer-groups/" + streamType;
  }

  void createGroup(RandomGenerator random) {
    client.retryHttpRequest(
        random,
        "PUT",
        groupPath,
        Json.createTree(
            ImmutableMap.of("types", List.of(streamType), "ackTimeoutMs", ACK_TIMEOUT_MS)));
  }

  /** Leases one effect, and completes it in time or late, fails it, or abandons it. */
  void runEffect(RandomGenerator random) {
    var poll =
        client.recordHttpCall(
            orders.effectPolls,
            effectPath,
            random,
            effectPath + "/poll",
            Json.createTree(ImmutableMap.of("waitMs", 300)));
    if (!poll.isSuccessful()) {
      return;
    }
    for (JsonNode lease : poll.getResponse().required("effects")) {
      String token = lease.required("leaseToken").asText();
      while (random.nextInt(4) == 0) {
        sleepFor(Duration.ofMillis(random.nextLong(OrderRecord.LEASE_MS * 3 / 2)));
        sendLeaseRequest(random, lease, "/heartbeat", ImmutableMap.of("leaseToken", token));
      }
      if (random.nextInt(5) == 0) {
        sendLeaseRequest(
            random, lease, "/fail", ImmutableMap.of("leaseToken", token, "message", "failed"));
      }
      // Also after a failure or a lost lease, when it must be refused.
      for (int count = random.nextInt(10) == 0 ? 0 : random.nextInt(1, 3); count > 0; count--) {
        sendLeaseRequest(
            random,
            lease,
            "/complete",
            ImmutableMap.of(
                "leaseToken",
                token,
                "type",
                "Inspected",
                "schemaVersion",
                1,
                "data",
                ImmutableMap.of("reference", token)));
      }
    }
  }

  /** Leases one batch, and acknowledges it in time, late or never. */
  void consumeBatch(RandomGenerator random) {
    var poll =
        client.recordHttpCall(
            orders.groupPolls,
            groupPath,
            random,
            groupPath + "/poll",
            Json.createTree(
                ImmutableMap.of(
                    "limit",
                    random.nextInt(4) == 0 ? 3 : 500,
                    "waitMs",
                    random.nextInt(2) * 1_000)));
    if (!poll.isSuccessful()
        || !poll.getResponse().hasNonNull("receipt")
        || random.nextInt(20) == 0) {
      return;
    }
    if (random.nextInt(10) == 0) {
      sleepFor(Duration.ofMillis(random.nextInt(2 * ACK_TIMEOUT_MS)));
    }
    retryCall(
        orders.acknowledgements,
        groupPath,
        random,
        groupPath + "/ack",
        ImmutableMap.of("receipt", poll.getResponse().required("receipt")));
  }

  void deleteGroup(RandomGenerator random) {
    client.retryHttpRequest(random, "DELETE", groupPath, null);
  }

  boolean isGroupIdle(RandomGenerator random) {
    JsonNode status = client.retryHttpRequest(random, "GET", groupPath, null);
    return status.required("pendingPartitionCount").asInt() == 0;
  }

  private void sendLeaseRequest(
      RandomGenerator random, JsonNode lease, String route, Map<String, ?> body) {
    retryCall(
        orders.leaseRequests,
        lease.required("streamId").asText(),
        random,
        effectPath + route,
        body);
  }

  private void retryCall(
      List<Operation<JsonNode, JsonNode>> operations,
      String subject,
      RandomGenerator random,
      String path,
      Map<String, ?> body) {
    RecordingClient.retryUntil(
        () -> client.recordHttpCall(operations, subject, random, path, Json.createTree(body)),
        call -> !call.isRetryable());
  }
}
