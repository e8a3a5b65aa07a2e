package io.pinlog.audit.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Operation;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** An HTTP subscriber that stays on one node, also while that has no peers. Not thread-safe. */
final class NodeSubscriber {
  /** Above the checker's limit, so that a node which never answers violates it. */
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(20);

  private final RecordingClient client;
  private final AuditRecord record;
  private final HttpExecutor executor;
  private final String streamType;
  private String startParameter = "from=latest";

  NodeSubscriber(RecordingClient client, AuditRecord record, String address, String streamType) {
    this.client = client;
    this.record = record;
    this.streamType = streamType;
    executor = client.createHttpExecutor(address, POLL_TIMEOUT);
  }

  void pollPage() {
    client.recordCall(
        record.nodePolls,
        executor.address(),
        new RecordingClient.Connection(Operation.Route.HTTP, executor),
        executor.address(),
        _ -> CompletableFuture.completedFuture(readPage()));
  }

  /** Returns the record count. */
  private int readPage() {
    JsonNode page =
        executor.sendRequest("changes?types=" + streamType + "&" + startParameter, null);
    startParameter = "cursor=" + URLEncoder.encode(page.required("cursor").asText(), UTF_8);
    return page.required("changes").size();
  }
}
