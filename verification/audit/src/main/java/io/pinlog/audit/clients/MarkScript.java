package io.pinlog.audit.clients;

import static io.pinlog.client.Futures.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Json;
import io.pinlog.client.WorkflowClient;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Signals consecutive marks to one workflow, and expects each in a consistent search and in the
 * workflow's server-sent events. One thread searches, and another follows.
 */
final class MarkScript {
  private final RecordingClient client;
  private final AuditRecord record;
  private final String streamType;
  private final String indexPath;
  private long sentMark;
  private long receivedMark;
  private long receivedPosition = -1;

  MarkScript(RecordingClient client, AuditRecord record, String streamType) {
    this.client = client;
    this.record = record;
    this.streamType = streamType;
    indexPath = "indexes/" + streamType + "/mark";
  }

  void createIndex(RandomGenerator random) {
    JsonNode index = Json.createTree(ImmutableMap.of("fields", List.of("mark")));
    RecordingClient.retryUntil(
        () -> client.retryHttpRequest(random, "PUT", indexPath, index),
        status -> status.required("built").asBoolean());
  }

  String getStreamId() {
    return streamType + "/marks";
  }

  void searchNextMark(RandomGenerator random) {
    for (int count = random.nextInt(1, 10); count > 0; count--) {
      sentMark++;
      await(
          new WorkflowClient(client.getClient())
              .sendSignal(
                  client.createSignal(
                      getStreamId(),
                      RecordingClient.createPayload("Mark", 1, "{\"mark\":" + sentMark + "}"))));
    }
    // Every other workflow has the mark 0.
    boolean isCurrent = random.nextBoolean();
    String where = isCurrent ? "mark=" + sentMark : "mark%3E0+AND+mark%3C" + sentMark;
    JsonNode page;
    try {
      page =
          client.retryHttpRequest(
              random,
              "GET",
              "workflows?consistent=true&type=" + streamType + "&where=" + where,
              null);
    } catch (PinlogException e) {
      // The lag of an index has no bound.
      if (e.isRetryable()) {
        return;
      }
      throw e;
    }
    record.addProbe(
        Check.CONSISTENT_SEARCH_HAS_EARLIER_STEPS,
        where,
        isCurrent ? List.of(getStreamId()) : List.of(),
        page.required("workflows").findValuesAsText("streamId"));
  }

  /** Follows the stream on one node for a few seconds, from the last event that it has received. */
  void followEvents(RandomGenerator random) {
    client
        .drawHttpExecutor(random)
        .readEvents(
            "streams/" + getStreamId() + "/events",
            receivedPosition,
            Duration.ofMillis(random.nextInt(5_000)))
        .forEach(data -> checkEvent(Json.parse(ByteString.copyFromUtf8(data))));
  }

  void deleteIndex(RandomGenerator random) {
    client.retryHttpRequest(random, "DELETE", indexPath, null);
  }

  private void checkEvent(JsonNode event) {
    boolean isMark = event.path("type").asText().equals("Mark");
    List<Long> expected = List.of(receivedPosition + 1, receivedMark + (isMark ? 1 : 0));
    receivedPosition = event.required("position").asLong();
    receivedMark = isMark ? event.requiredAt("/data/mark").asLong() : receivedMark;
    record.addProbe(
        Check.EVENTS_ARRIVE_ONCE_IN_ORDER,
        getStreamId(),
        expected,
        List.of(receivedPosition, receivedMark));
  }
}
