package io.pinlog.audit.record;

import static io.pinlog.audit.record.AuditRecord.createList;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.v1.StreamRecord;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The HTTP bodies that the clients of the order workflow have sent and received. */
public final class OrderRecord {
  /** The {@code heartbeatTimeoutMs} of the remote handler in {@code OrderLogic}. */
  public static final long LEASE_MS = 2_000;

  /** What the migration in {@code OrderLogic} adds to the due time of a deadline. */
  public static final long DEADLINE_SHIFT_MS = 500;

  public final List<Operation<JsonNode, JsonNode>> placements = createList();
  public final List<Operation<JsonNode, JsonNode>> effectPolls = createList();

  /** Completions have {@code data}, failures a {@code message}, and heartbeats neither. */
  public final List<Operation<JsonNode, JsonNode>> leaseRequests = createList();

  public final List<Operation<JsonNode, JsonNode>> groupPolls = createList();
  public final List<Operation<JsonNode, JsonNode>> acknowledgements = createList();
  public final List<Operation<JsonNode, JsonNode>> scheduleReads = createList();

  /** Each schedule's status after its pause, once no run is starting or open. */
  public final List<JsonNode> finalSchedules = createList();

  public final Map<String, List<StreamRecord>> histories = new ConcurrentHashMap<>();

  public List<StreamRecord> getHistory(String streamId) {
    return histories.getOrDefault(streamId, List.of());
  }

  Stream<List<Operation<JsonNode, JsonNode>>> listOperations() {
    return Stream.of(
        placements, effectPolls, leaseRequests, groupPolls, acknowledgements, scheduleReads);
  }
}
