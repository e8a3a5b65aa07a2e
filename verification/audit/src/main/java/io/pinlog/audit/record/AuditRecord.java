package io.pinlog.audit.record;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.AppendResponse;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.api.v1.HandoffResponse;
import io.pinlog.api.v1.LoadStreamRequest;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.ReadStreamResponse;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.Subscription;
import io.pinlog.testsupport.faults.FaultRecord;
import io.pinlog.testsupport.faults.WriteDelay;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The only input of the checkers. Clients add to it concurrently, and stop before it is read. */
public final class AuditRecord {
  /** One call of an effect handler that reached the sink. */
  public record EffectCall(String streamId, String paymentId, String idempotencyKey, long nanos) {}

  /** A page of a subscription, and the watermarks that came with it. */
  public record Delivery(
      Operation.Route route, List<StreamChange> changes, List<Subscription.Watermark> watermarks) {}

  /** A stream's projection row, empty if there is none, and its partition's watermark. */
  public record ProjectionRead(long watermark, ByteString row) {}

  /** From the end of a rollout that replaced {@code release} to the start of the next rollout. */
  public record Replacement(ByteString release, long startNanos, long endNanos) {}

  public final List<Operation<SignalRequest, SignalResponse>> signals = createList();
  public final List<Operation<String, GetWorkflowResponse>> queries = createList();
  public final List<Operation<ReadStreamRequest, ReadStreamResponse>> reads = createList();
  public final List<Operation<AppendRequest, AppendResponse>> appends = createList();
  public final List<Operation<HandoffRequest, HandoffResponse>> handoffs = createList();
  public final List<Operation<LoadStreamRequest, Snapshot>> snapshotReads = createList();
  public final List<Operation<Snapshot, Empty>> snapshotWrites = createList();
  public final List<Operation<String, ProjectionRead>> projectionReads = createList();
  public final List<EffectCall> effectCalls = createList();
  public final List<Delivery> deliveries = createList();
  public final List<Replacement> replacements = createList();
  public final List<Probe> probes = createList();
  public final List<WriteDelay> writeDelays = createList();
  public final List<WriteDelay> appendDelays = createList();

  /** Until either the legacy source or Pinlog accepted a write. */
  public final List<WriteDelay> importWriteDelays = createList();

  public final List<FaultRecord> faults = createList();
  public final OrderRecord orders = new OrderRecord();
  public final AccessRecord access = new AccessRecord();

  /** The polls of subscribers that stay on one node. Each has its address and its record count. */
  public final List<Operation<String, Integer>> nodePolls = createList();

  /** The last revision that the source committed, for each stream of a completed import. */
  public final Map<String, Long> legacyRevisions = new ConcurrentHashMap<>();

  public final Map<ByteString, Integer> logicVersionsByRelease = new ConcurrentHashMap<>();

  /** Every stream of the audit's types, read after all clients and tasks have finished. */
  public final Map<String, List<StreamRecord>> histories = new ConcurrentHashMap<>();

  public void addProbe(Check check, String action, Object expected, Object found) {
    probes.add(new Probe(check, action, expected.toString(), found.toString()));
  }

  public List<StreamRecord> getHistory(String streamId) {
    return histories.getOrDefault(streamId, List.of());
  }

  public Optional<StreamRecord> findRecord(String streamId, long position) {
    List<StreamRecord> history = getHistory(streamId);
    return position >= 0 && position < history.size()
        ? Optional.of(history.get((int) position))
        : Optional.empty();
  }

  public List<Operation<?, ?>> listOperations() {
    List<Operation<?, ?>> operations = new ArrayList<>();
    Stream.of(
            signals,
            queries,
            reads,
            appends,
            handoffs,
            snapshotReads,
            snapshotWrites,
            nodePolls,
            projectionReads)
        .forEach(operations::addAll);
    orders.listOperations().forEach(operations::addAll);
    return operations;
  }

  static <T> List<T> createList() {
    return Collections.synchronizedList(new ArrayList<>());
  }
}
