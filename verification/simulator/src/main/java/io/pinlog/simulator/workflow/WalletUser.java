package io.pinlog.simulator.workflow;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.client.Futures;
import io.pinlog.client.WorkflowClient;
import io.pinlog.simulator.kernel.Scheduler;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** A client that signals, queries, cancels and unparks workflows, and checks each response. */
final class WalletUser {
  private static final long MS_PER_NEW_STREAM = 1_500;
  private static final double BURST_PROBABILITY = 0.01;
  private static final double LATE_HISTORY_PROBABILITY = 0.1;
  private static final Set<ErrorCode> EXPECTED_FAILURES =
      Set.of(
          ErrorCode.UNAVAILABLE,
          ErrorCode.STREAM_PARKED,
          ErrorCode.DIGEST_MISMATCH,
          ErrorCode.NOT_FOUND,
          ErrorCode.CONFLICT);

  private final WorkflowCluster cluster;
  private final WalletModel model;
  private final Scheduler scheduler;
  private final WorkflowClient client;
  private final String name;
  private final List<SignalRequest> sentSignals = new ArrayList<>();

  WalletUser(WorkflowCluster cluster, WalletModel model, RequestExecutor executor, String name) {
    this.cluster = cluster;
    this.model = model;
    this.scheduler = cluster.scheduler;
    this.client = new WorkflowClient(executor);
    this.name = name;
  }

  /** Sends random requests during the faults. Then ends once a new workflow accepts a signal. */
  void sendRequests() {
    int maxThinkMs = scheduler.drawElement(List.of(100, 400, 1_000));
    while (cluster.isInFaultPhase() || model.application.getState().getInstalledGeneration() == 0) {
      cluster.sleepFor(1L + scheduler.random.nextInt(maxThinkMs));
      if (model.application.getState().getInstalledGeneration() > 0) {
        sendRandomRequest();
      }
    }
    SignalRequest last = createSignal(ReleaseVariant.APPLICATION + "/" + name, createDeposit(2));
    while (!sendSignal(last)) {
      cluster.sleepFor(maxThinkMs);
    }
  }

  /** Only queries, often. Unlike a signal, a query is not held up by a deposed leader's log. */
  void sendQueries() {
    while (cluster.isInFaultPhase()) {
      cluster.sleepFor(scheduler.drawDuration(100));
      sendQuery(model.application.getStream(drawStreamId()), client::getWorkflow);
    }
  }

  private void sendQuery(
      StreamModel stream, Function<String, CompletableFuture<GetWorkflowResponse>> query) {
    int initialCount = stream.records.size();
    awaitResponse(stream, initialCount, query.apply(stream.streamId))
        .ifPresent(
            response -> {
              stream.checkQuery(initialCount, response);
              cluster.coverage.incrementCount(WorkflowPath.QUERY_ANSWERED);
            });
  }

  private void sendRandomRequest() {
    StreamModel stream = model.application.getStream(drawStreamId());
    int percentile = scheduler.random.nextInt(100);
    if (sentSignals.isEmpty() && scheduler.drawBoolean(LATE_HISTORY_PROBABILITY)) {
      closeAfterLateDeposit();
    } else if (scheduler.drawBoolean(BURST_PROBABILITY)) {
      sendBurst(stream.streamId);
    } else if (percentile < 20) {
      sendQuery(stream, percentile < 2 ? client::unparkWorkflow : client::getWorkflow);
    } else if (percentile < 21) {
      awaitResponse(
              stream,
              stream.startRequest(name),
              client.cancelWorkflow(stream.streamId, name, "simulated"))
          .ifPresent(response -> stream.checkAcknowledgement(name, response));
    } else if (percentile < 35 && !sentSignals.isEmpty()) {
      sendSignal(percentile < 28 ? sentSignals.getLast() : scheduler.drawElement(sentSignals));
    } else {
      sendSignal(createSignal(stream.streamId, drawPayload()));
    }
  }

  /** Leaves a history whose divergence only a finalization can find, because it is closed. */
  private void closeAfterLateDeposit() {
    String streamId = ReleaseVariant.APPLICATION + "/closed-" + name;
    if (sendSignal(createSignal(streamId, createDeposit(ReleaseVariant.LATE_AMOUNT)))) {
      sendSignal(createSignal(streamId, createPayload("Close", "{}")));
    }
  }

  /** Either fills one stream's queue, or creates more streams than one page of a job holds. */
  private void sendBurst(String streamId) {
    boolean createsStreams = scheduler.drawBoolean(0.04);
    Map<SignalRequest, CompletableFuture<SignalResponse>> responses = new LinkedHashMap<>();
    for (int index = 0; index < (createsStreams ? 600 : 12); index++) {
      SignalRequest signal =
          createsStreams
              ? createSignal(streamId + "-" + index, createDeposit(2))
              : createSignal(streamId, drawPayload());
      responses.put(signal, client.sendSignal(signal));
    }
    responses.forEach(this::checkSignal);
  }

  private boolean sendSignal(SignalRequest signal) {
    return checkSignal(signal, client.sendSignal(signal));
  }

  /** Returns whether the signal was acknowledged. */
  private boolean checkSignal(SignalRequest signal, CompletableFuture<SignalResponse> result) {
    StreamModel stream = model.application.getStream(signal.getStreamId());
    int initialCount = stream.startRequest(signal.getRequestId());
    try {
      Optional<SignalResponse> acknowledgement = awaitResponse(stream, initialCount, result);
      acknowledgement.ifPresent(
          response -> {
            stream.checkAcknowledgement(signal.getRequestId(), response);
            cluster.coverage.incrementCount(WorkflowPath.SIGNAL_ACKNOWLEDGED);
          });
      return acknowledgement.isPresent();
    } catch (PinlogException e) {
      if (e.getCode() != ErrorCode.REJECTED) {
        throw e;
      }
      stream.checkRejection(initialCount, signal, e.getFailure());
      cluster.coverage.incrementCount(WorkflowPath.SIGNAL_REJECTED);
      return false;
    }
  }

  /**
   * Waits for a request sent after {@code initialCount} records. Empty after an expected failure.
   */
  private static <T> Optional<T> awaitResponse(
      StreamModel stream, int initialCount, CompletableFuture<T> response) {

    try {
      return Optional.of(Futures.await(response));
    } catch (PinlogException e) {
      if (!EXPECTED_FAILURES.contains(e.getCode())) {
        throw e;
      }
      // A mismatch on an existing stream parks it instead.
      boolean impliesAbsence =
          e.getCode() == ErrorCode.NOT_FOUND || e.getCode() == ErrorCode.DIGEST_MISMATCH;
      WorkflowInvariant.LINEARIZABLE_QUERY.checkCondition(
          initialCount == 0 || !impliesAbsence,
          () -> stream.streamId + " exists, but a request got " + e.getFailure());
      return Optional.empty();
    }
  }

  /** Prefers recent streams, so that some are hot and others have idle tails. */
  private String drawStreamId() {
    long streamCount = 3 + scheduler.getTimeMillis() / MS_PER_NEW_STREAM;
    return ReleaseVariant.APPLICATION
        + "/"
        + (streamCount - scheduler.drawDuration(streamCount + 1));
  }

  private SignalRequest createSignal(String streamId, Payload payload) {
    sentSignals.add(
        SignalRequest.newBuilder()
            .setStreamId(streamId)
            .setRequestId(name + "-" + sentSignals.size())
            .setPayload(payload)
            .build());
    model.application.getStream(streamId).startRequest(sentSignals.getLast().getRequestId());
    return sentSignals.getLast();
  }

  private Payload drawPayload() {
    return switch (scheduler.random.nextInt(12)) {
      case 0, 1, 2 ->
          createPayload("Withdraw", "{\"amount\":" + scheduler.random.nextInt(30) + "}");
      case 3 ->
          createPayload("StartTimer", "{\"delayMs\":" + (scheduler.drawDuration(5_000) - 1) + "}");
      case 4 -> createPayload(scheduler.drawBoolean(0.15) ? "Close" : "Charge", "{}");
      case 5 -> createPayload("Transfer", "{\"target\":\"" + drawStreamId() + "\"}");
      default ->
          createDeposit(
              isDeployingLateDivergence() && scheduler.drawBoolean(0.2)
                  ? ReleaseVariant.LATE_AMOUNT
                  : scheduler.random.nextInt(1, 10));
    };
  }

  private boolean isDeployingLateDivergence() {
    ApplicationState state = model.application.getState();
    return Stream.of(state.getDeployment(), state.getPlannedDeployment())
        .flatMap(deployment -> deployment.getStreamTypesList().stream())
        .flatMap(type -> type.getVersionsList().stream())
        .anyMatch(
            version ->
                !version.getShadowRelease().isEmpty()
                    && ReleaseVariant.getById(version.getRelease()).divergesLate);
  }

  /** A long note makes a snapshot due sooner. */
  private Payload createDeposit(int amount) {
    String note = scheduler.drawBoolean(0.05) ? "x".repeat(4_000) : "";
    return createPayload("Deposit", "{\"amount\":" + amount + ",\"note\":\"" + note + "\"}");
  }

  private static Payload createPayload(String type, String json) {
    return Payload.newBuilder()
        .setType(type)
        .setSchemaVersion(1)
        .setData(ByteString.copyFromUtf8(json))
        .build();
  }
}
