package io.pinlog.transfers;

import static io.pinlog.client.Futures.await;

import com.google.common.collect.ImmutableMap;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Sends random signals and resets to invoices, and compares them with {@link Invoice}. */
final class InvoiceClient {
  private static final int RESET_COUNT = 4;
  private static final List<String> SIGNAL_TYPES =
      List.of(
          "Bill", "Bill", "Bill", "Schedule", "Schedule", "Unschedule", "Hold", "Hold", "Resume");

  private final RunContext context;
  private final RequestExecutor executor;
  private final String application;
  private final StoreClient store;
  private final WorkflowClient workflows;

  InvoiceClient(RunContext context, RequestExecutor executor) {
    this.context = context;
    this.executor = executor;
    application = context.releases.getInvoiceApplication();
    store = new StoreClient(executor);
    workflows = new WorkflowClient(executor);
  }

  void deployApplication() {
    new ApplicationOperator(context, executor, application)
        .deployOtherRelease(context.releases.getInvoiceRelease());
  }

  void runRandomScript(RandomGenerator random) {
    String invoiceId = application + "/" + context.sequence.incrementAndGet();
    sendSignal(random, invoiceId, "Open");
    for (int resetIndex = 0; resetIndex < RESET_COUNT; resetIndex++) {
      for (int signalCount = random.nextInt(7); signalCount > 0; signalCount--) {
        sendSignal(
            random,
            invoiceId,
            random.nextInt(20) == 0 ? "Close" : RunContext.drawElement(random, SIGNAL_TYPES));
      }
      if (random.nextInt(8) == 0) {
        // An undo of Unschedule then finds the first timer overdue at the last signal.
        sendSignal(random, invoiceId, "Schedule");
        sendSignal(random, invoiceId, "Unschedule");
        context.environment.sleepFor(1_000);
        sendSignal(random, invoiceId, "Schedule");
      }
      context.environment.sleepFor(random.nextLong(1_000));
      resetInvoice(random, invoiceId);
    }
  }

  /** Waits for the outcome of every task that no reset has cancelled, and checks each state. */
  void finishInvoices() {
    ListStreamsRequest request = ListStreamsRequest.newBuilder().setStreamType(application).build();
    for (StreamHead head : context.retryRequest(() -> store.scanStreams(request).toList())) {
      String invoiceId = head.getStreamId();
      context.awaitDrained(
          () ->
              Optional.of(readInvoice(invoiceId).getState())
                  .filter(state -> !state.pendingTimesMs.isEmpty() || state.timer.isPresent())
                  .map(_ -> invoiceId + " has a pending timer or effect"));
      context.environment.checkEqual(
          TransferInvariant.PAYMENT_ENDS_ONCE,
          invoiceId,
          readInvoice(invoiceId).getState().encodeState(),
          Entry.parseJson(
              context.retryRequest(() -> await(workflows.getWorkflow(invoiceId))).getState()));
    }
  }

  private void sendSignal(RandomGenerator random, String invoiceId, String type) {
    String id = context.createRequestId(application);
    ImmutableMap<String, Object> fields =
        switch (type) {
          case "Bill" -> ImmutableMap.of("id", id, "count", random.nextInt(2, 4));
          case "Schedule" -> ImmutableMap.of("id", id, "delayMs", random.nextLong(1_000));
          default -> ImmutableMap.of();
        };
    try {
      context.retryRequest(
          () -> await(workflows.sendSignal(invoiceId, id, Entry.createPayload(type, 1, fields))));
    } catch (PinlogException e) {
      context.checkFailure(
          type + " for " + invoiceId,
          e.getFailure(),
          e.getFailure().getReason().equals("WORKFLOW_CLOSED"));
    }
  }

  /** The model must predict a refusal at one of the positions that the request may have seen. */
  private void resetInvoice(RandomGenerator random, String invoiceId) {
    Invoice before = readInvoice(invoiceId);
    ResetWorkflowRequest request =
        Invoice.addReason(
            drawRequest(random, before)
                .setStreamId(invoiceId)
                .setRequestId(context.createRequestId(application))
                .build());
    try {
      context.retryRequest(() -> await(workflows.resetWorkflow(request)));
    } catch (PinlogException e) {
      Invoice after = readInvoice(invoiceId);
      context.checkFailure(
          request,
          e.getFailure(),
          IntStream.rangeClosed(before.records.size(), after.records.size())
              .anyMatch(recordCount -> after.isRefused(request, recordCount, e.getCode())));
      if (e.getCode() == ErrorCode.CONFLICT) {
        context.environment.countPath(TransferPath.RESET_CONFLICT_PREDICTED);
      }
    }
  }

  private static ResetWorkflowRequest.Builder drawRequest(RandomGenerator random, Invoice invoice) {
    ResetWorkflowRequest.Builder request =
        ResetWorkflowRequest.newBuilder().setExact(random.nextInt(5) == 0).setIgnoreUnmatched(true);
    for (String selector : List.of(Invoice.PAYMENT, Invoice.TIMER, Invoice.OVERDUE_TIMER)) {
      switch (random.nextInt(5)) {
        case 0, 1 -> request.addRun(selector);
        case 2, 3 -> request.addSkip(selector);
        default -> {}
      }
    }
    StreamRecord record = RunContext.drawElement(random, invoice.records);
    if (random.nextInt(5) < 2) {
      return request.setToPosition(record.getPosition());
    }
    if (random.nextBoolean()) {
      request.setSinceTimeMs(record.getTimeMs());
    }
    if (invoice.getState().held && random.nextBoolean()) {
      return request.setUndoSignal("Hold");
    }
    return invoice.getState().closed && random.nextBoolean()
        ? request.setUndoClose(true)
        : request.setUndoSignal(RunContext.drawElement(random, SIGNAL_TYPES));
  }

  private Invoice readInvoice(String invoiceId) {
    return new Invoice(
        invoiceId,
        context.retryRequest(() -> store.scanRecords(invoiceId, 0).toList()),
        context.environment);
  }
}
