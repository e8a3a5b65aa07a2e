package io.pinlog.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.pinlog.api.Deliveries;
import io.pinlog.api.PinlogException;
import io.pinlog.api.WorkflowRequests;
import io.pinlog.api.v1.DeleteStreamRequest;
import io.pinlog.api.v1.DeliveryStatus;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FailDeliveryRequest;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.Response;
import io.pinlog.client.DeliveryClient;
import io.pinlog.client.Futures;
import io.pinlog.client.RetentionClient;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.retention.RetentionExtension;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A delayed attempt at a deletion, a delivery's failure or a reset follows its refusal. */
class DelayedAttemptTest extends WorkerTestBase {
  private final List<Request> sentRequests = new ArrayList<>();
  private final RetentionClient retention = new RetentionClient(this::sendRequest);
  private final DeliveryClient deliveries = new DeliveryClient(this::sendRequest);

  @BeforeEach
  void openAccount() {
    worker.sendDeposit(STREAM, 0);
  }

  @Test
  void refusedDeletionStaysRefusedAfterTheWorkflowHasClosed() {
    Failure first = getFailure(retention.deleteWorkflow(createDeletion(STREAM, "a")));
    worker.sendSignal(STREAM, "Close", "{}");
    Failure repeated = getFailure(retention.deleteWorkflow(createDeletion(STREAM, "a")));

    assertThat(List.of(first, repeated))
        .allMatch(failure -> failure.getFinal() && failure.getReason().equals("WORKFLOW_OPEN"));
    assertThat(
            Futures.await(retention.deleteWorkflow(createDeletion(STREAM, "b"))).getRecordCount())
        .isEqualTo(2);
  }

  @Test
  void refusedDeletionDoesNotMakeAnUnknownStreamDeletable() {
    for (String streamId : List.of(OTHER_STREAM, "undeployed/a")) {
      for (String requestId : List.of("a", "b")) {
        Failure failure = getFailure(retention.deleteWorkflow(createDeletion(streamId, requestId)));
        assertThat(failure.getCode()).isEqualTo(ErrorCode.NOT_FOUND);
        assertThat(failure.getFinal()).isTrue();
      }
    }
  }

  @Test
  void noAttemptWithoutARequestIdDeletesAWorkflowThatHasClosedSince() {
    worker.sendSignal(STREAM, "Close", "{}");
    List<Request> heldRequests = new ArrayList<>();
    var _ =
        new RetentionClient(
                request -> {
                  heldRequests.add(request);
                  return heldRequests.size() == 1
                      ? sendRequest(request)
                      : new CompletableFuture<>();
                })
            .deleteWorkflow(STREAM);
    Futures.await(worker.client.resetWorkflow(createReset("reopen")));
    assertThat(getFailure(retention.deleteWorkflow(STREAM)).getReason()).isEqualTo("WORKFLOW_OPEN");
    worker.sendSignal(STREAM, "Close", "{}");

    heldRequests.addAll(sentRequests);
    heldRequests.forEach(request -> sendRequest(request).exceptionally(_ -> null).join());

    assertThat(partition.readRecords(STREAM)).hasSize(4);
  }

  @Test
  void refusedFailureLeavesALaterDeliveryPending() {
    FailDeliveryRequest withoutId =
        FailDeliveryRequest.newBuilder().setId(Deliveries.parseId(STREAM, "1:0")).build();
    FailDeliveryRequest withId = withoutId.toBuilder().setRequestId("a").build();
    assertThat(getFailure(deliveries.failDelivery(withoutId)).getFinal()).isFalse();
    assertThat(getFailure(deliveries.failDelivery(withId)).getFinal()).isTrue();
    worker.network =
        request -> request.hasWorkflow() ? new CompletableFuture<>() : partition.execute(request);
    worker.sendSignal(STREAM, "Transfer", "{'target':'" + OTHER_STREAM + "','count':1}");

    List.copyOf(sentRequests)
        .forEach(request -> sendRequest(request).exceptionally(_ -> null).join());

    assertThat(getFailure(deliveries.failDelivery(withId)).getCode())
        .isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(partition.getState().getRefusedDeliveryCount()).isZero();
    FailDeliveryRequest accepted = withId.toBuilder().setRequestId("b").build();
    for (int attemptIndex = 0; attemptIndex < 2; attemptIndex++) {
      assertThat(Futures.await(deliveries.failDelivery(accepted)).getStatus())
          .isEqualTo(DeliveryStatus.DELIVERY_REFUSED);
    }
  }

  @Test
  void storedRefusalNoLongerSaysNothingToUndoOnceThereIsAMatch() {
    for (int attemptIndex = 0; attemptIndex < 2; attemptIndex++) {
      assertThat(getFailure(worker.client.resetWorkflow(createReset("a"))).getReason())
          .isEqualTo(WorkflowRequests.NOTHING_TO_UNDO);
    }
    worker.sendSignal(STREAM, "Close", "{}");

    Failure failure = getFailure(worker.client.resetWorkflow(createReset("a")));

    assertThat(failure.getReason()).isEqualTo(WorkflowRequests.REFUSED_EARLIER);
    assertThat(failure.getFinal()).isTrue();
  }

  private static ResetWorkflowRequest createReset(String requestId) {
    return ResetWorkflowRequest.newBuilder()
        .setStreamId(STREAM)
        .setRequestId(requestId)
        .setUndoClose(true)
        .build();
  }

  private static DeleteStreamRequest createDeletion(String streamId, String requestId) {
    return DeleteStreamRequest.newBuilder().setStreamId(streamId).setRequestId(requestId).build();
  }

  private static Failure getFailure(CompletableFuture<?> call) {
    return catchThrowableOfType(PinlogException.class, () -> Futures.await(call)).getFailure();
  }

  private CompletableFuture<Response> sendRequest(Request request) {
    sentRequests.add(request);
    if (!request.hasRetention()) {
      return worker.host.handleRequest(request).thenCompose(TestPartition::convertResponse);
    }
    WorkerContext context = worker.runtime.getContext();
    try (RetentionExtension extension = new RetentionExtension(context)) {
      extension.onAssignmentChanged(context.getAssignment());
      return CompletableFuture.completedFuture(extension.handleRequest(request));
    } catch (PinlogException e) {
      return CompletableFuture.failedFuture(e);
    }
  }
}
