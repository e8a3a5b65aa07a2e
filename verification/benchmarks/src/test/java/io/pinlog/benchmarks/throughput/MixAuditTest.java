package io.pinlog.benchmarks.throughput;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.pinlog.api.Digests;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.local.load.LoadGenerator;
import io.pinlog.local.load.Violations;
import io.pinlog.local.load.Violations.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the mix against workflows in memory, and damages their answers and their histories. */
class MixAuditTest {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final int STREAM_COUNT = 20;

  private final Map<String, Order> orders = new ConcurrentHashMap<>();
  private final List<StreamChange> changes = new ArrayList<>();
  private final Violations violations = new Violations();
  private final MixWorkload workload =
      new MixWorkload(this::execute, this::readTotals, "mix", STREAM_COUNT, 1, violations);
  private final LoadGenerator load = new LoadGenerator(workload, 1, violations);
  private long projectionError;
  private boolean losesResponses;
  private UnaryOperator<GetWorkflowResponse.Builder> queryDamage = UnaryOperator.identity();

  /** The logic of {@link MixRelease}. A task finishes before the third signal after its start. */
  private final class Order {
    final String streamId;
    final List<String> items = new ArrayList<>();
    final Queue<StreamRecord.Builder> tasks = new ArrayDeque<>();
    StreamRecord lastRecord = StreamRecord.newBuilder().setPosition(-1).build();
    int signalCount;
    long total;

    Order(String streamId) {
      this.streamId = streamId;
    }

    void applySignal(SignalRequest signal) throws IOException {
      if (signalCount % 3 == 0) {
        while (!tasks.isEmpty()) {
          appendRecord(tasks.remove());
        }
      }
      JsonNode update = MAPPER.readTree(signal.getPayload().getData().toByteArray());
      String item = update.get("item").asText();
      long amount = update.get("amount").asLong();
      int itemCount = Integer.parseInt(streamId.substring(streamId.lastIndexOf('-') + 1));
      while (items.size() < itemCount) {
        items.add((1000 + items.size()) + item.substring(4));
      }
      items.set(signalCount % itemCount, item);
      if (amount % 20 < 2) {
        tasks.add(
            StreamRecord.newBuilder()
                .setKind(amount % 20 == 0 ? RecordKind.TIMER_FIRED : RecordKind.EFFECT_FINISHED)
                .setPayload(
                    Payload.newBuilder()
                        .setData(ByteString.copyFromUtf8("{\"taskNumber\":" + signalCount + "}"))));
      }
      signalCount++;
      total += amount;
      appendRecord(
          StreamRecord.newBuilder()
              .setRequestId(signal.getRequestId())
              .setPayload(signal.getPayload()));
    }

    GetWorkflowResponse.Builder createQueryResponse() throws IOException {
      GetWorkflowResponse.Builder response = GetWorkflowResponse.newBuilder();
      response.getHeadBuilder().setNextPosition(lastRecord.getPosition() + 1);
      return response.setState(
          ByteString.copyFromUtf8(
              "{\"items\":%s,\"signalCount\":%d,\"taskCount\":%d,\"total\":%d}"
                  .formatted(MAPPER.writeValueAsString(items), signalCount, tasks.size(), total)));
    }

    private void appendRecord(StreamRecord.Builder record) {
      record.setPosition(lastRecord.getPosition() + 1);
      lastRecord = record.setDigest(Digests.computeDigest(lastRecord.getDigest(), record)).build();
      changes.add(StreamChange.newBuilder().setStreamId(streamId).setRecord(lastRecord).build());
    }
  }

  /** The counts are below, within and above the range of the streams' item counts. */
  @ParameterizedTest
  @ValueSource(ints = {1, 30, 1_000})
  void acceptsCorrectHistories(int signalCount) {
    sendSignals(signalCount);
    assertThat(auditChanges()).isEqualTo((long) STREAM_COUNT * signalCount);
    assertThat(violations.getDescriptions()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30, 1_000})
  void detectsEachQueryWithOneWrongItem(int signalCount) {
    sendSignals(signalCount);
    queryDamage = MixAuditTest::damageLastItem;
    sendSignals(1);
    queryDamage = UnaryOperator.identity();
    sendSignals(1);
    auditChanges();
    // Every second signal has a query.
    assertViolations(Kind.WRONG_STATE, STREAM_COUNT / 2);
  }

  @Test
  void detectsWrongFinalState() {
    sendSignals(3);
    queryDamage = MixAuditTest::damageLastItem;
    auditChanges();
    assertViolations(Kind.WRONG_STATE, STREAM_COUNT);
  }

  @Test
  void detectsWrongFinalStatus() {
    sendSignals(3);
    changeQueries(response -> response.getHeadBuilder().setStatus(StreamStatus.STREAM_COMPLETED));
    auditChanges();
    assertViolations(Kind.WRONG_STATE, STREAM_COUNT);
  }

  @Test
  void detectsWrongFinalRecordCount() {
    sendSignals(3);
    changeQueries(response -> response.getHeadBuilder().setNextPosition(1));
    auditChanges();
    assertViolations(Kind.WRONG_STATE, STREAM_COUNT);
  }

  @Test
  void detectsQueryOfRecordsThatAreNotStored() {
    sendSignals(3);
    changeQueries(response -> response.getHeadBuilder().setNextPosition(100));
    load.preloadStreams(0, 1, _ -> 1);
    queryDamage = UnaryOperator.identity();
    auditChanges();
    assertViolations(Kind.WRONG_STATE, 1);
  }

  @Test
  void detectsChangedPayload() {
    sendSignals(3);
    StreamChange.Builder change = changes.removeLast().toBuilder();
    change.getRecordBuilder().getPayloadBuilder().setData(ByteString.copyFromUtf8("{}"));
    changes.add(change.build());
    auditChanges();
    assertThat(violations.getCount(Kind.WRONG_RECORD)).isOne();
    assertThat(violations.getCount(Kind.DIGEST_MISMATCH)).isOne();
  }

  @Test
  void detectsRepeatedTaskRecord() {
    sendSignals(30);
    StreamChange taskChange =
        changes.stream()
            .filter(change -> change.getRecord().getRequestId().isEmpty())
            .findFirst()
            .orElseThrow();
    Order order = findOrder(taskChange.getStreamId());
    order.appendRecord(taskChange.getRecord().toBuilder());
    auditChanges();
    assertViolations(Kind.WRONG_RECORD, 1);
  }

  @Test
  void detectsTaskRecordInUnknownStream() {
    sendSignals(3);
    findOrder("mix/99-long-15")
        .appendRecord(StreamRecord.newBuilder().setKind(RecordKind.TIMER_FIRED));
    auditChanges();
    assertViolations(Kind.WRONG_RECORD, 1);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "1, 1", "-1, 1"})
  void comparesProjectionWithStoredSignalsAfterUnknownOutcomes(long error, long expectedCount) {
    sendSignals(3);
    losesResponses = true;
    for (int requestNumber : List.of(1_001, 1_003)) {
      assertThat(workload.sendWrite(0, "" + requestNumber, workload.createPayload(requestNumber)))
          .isCompletedExceptionally();
    }
    // The second of these signals was not stored.
    changes.removeLast();
    findOrder(workload.getStreamId(0)).total -= workload.getAmount(1_003);
    projectionError = error;

    workload.waitUntilDrained(Duration.ZERO);
    assertViolations(Kind.WRONG_STATE, 0);
    workload.scanChanges(pageConsumer -> pageConsumer.accept(changes), _ -> {}, Duration.ZERO);
    assertViolations(Kind.WRONG_STATE, expectedCount);
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 1})
  void detectsProjectionThatDiffersFromAcknowledgedSignals(long error) {
    sendSignals(3);
    projectionError = error;
    workload.waitUntilDrained(Duration.ZERO);
    assertViolations(Kind.WRONG_STATE, 1);
  }

  private List<String> readTotals() {
    long amount = orders.values().stream().mapToLong(order -> order.total).sum();
    return List.of("{\"amount\":%d,\"taskCount\":0}".formatted(amount + projectionError));
  }

  private void sendSignals(int signalCount) {
    load.preloadStreams(_ -> signalCount);
  }

  private long auditChanges() {
    return load.auditChanges(pageConsumer -> pageConsumer.accept(changes));
  }

  private void assertViolations(Kind kind, long expectedCount) {
    assertThat(violations.getCount(kind)).isEqualTo(expectedCount);
    assertThat(violations.getTotalCount()).isEqualTo(expectedCount);
  }

  private void changeQueries(Consumer<GetWorkflowResponse.Builder> change) {
    queryDamage =
        response -> {
          change.accept(response);
          return response;
        };
  }

  private static GetWorkflowResponse.Builder damageLastItem(GetWorkflowResponse.Builder response) {
    return response.setState(
        ByteString.copyFromUtf8(response.getState().toStringUtf8().replaceFirst(".\"]", "!\"]")));
  }

  private Order findOrder(String streamId) {
    return orders.computeIfAbsent(streamId, Order::new);
  }

  private CompletableFuture<Response> execute(Request request) {
    Response.Builder response = Response.newBuilder();
    try {
      if (request.getWorkflow().hasGet()) {
        Order order = findOrder(request.getWorkflow().getGet().getStreamId());
        response.getWorkflowBuilder().setWorkflow(queryDamage.apply(order.createQueryResponse()));
      } else {
        Order order = findOrder(request.getWorkflow().getSignal().getStreamId());
        order.applySignal(request.getWorkflow().getSignal());
        response
            .getWorkflowBuilder()
            .getSignalBuilder()
            .setPosition(order.lastRecord.getPosition())
            .setDigest(order.lastRecord.getDigest());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return losesResponses
        ? CompletableFuture.failedFuture(new IOException("The response was lost"))
        : CompletableFuture.completedFuture(response.build());
  }
}
