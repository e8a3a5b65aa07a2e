package io.pinlog.transfers;

import static io.pinlog.client.Futures.await;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ListDeliveriesRequest;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.ReadStreamResponse;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.RetentionPolicy;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.client.DeliveryClient;
import io.pinlog.client.RetentionClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Creates tickets that a policy or a request deletes, and others that must stay. Thread-safe. */
final class TicketClient {
  private static final long CLOSED_AFTER_MS = 1_000;
  private static final long DELETION_RETRY_MS = 20;
  private static final int MAX_DELETION_ATTEMPT_COUNT = 50;

  /** The tickets that some response has shown to be deleted. */
  final List<String> deletedIds = new CopyOnWriteArrayList<>();

  /** The acknowledged record count of each ticket that must stay. */
  final Map<String, Long> keptCounts = new ConcurrentSkipListMap<>();

  /** The tickets that a client has asked to delete, whatever the response was. */
  final Set<String> requestedIds = ConcurrentHashMap.newKeySet();

  private final RunContext context;
  private final TransferEnvironment environment;
  private final RequestExecutor executor;
  private final String application;
  private final StoreClient store;
  private final WorkflowClient workflows;
  private final RetentionClient retention;
  private final AtomicInteger deployCount = new AtomicInteger();

  TicketClient(RunContext context, RequestExecutor executor) {
    this.context = context;
    this.executor = executor;
    environment = context.environment;
    application = context.releases.getTicketApplication();
    store = new StoreClient(executor);
    workflows = new WorkflowClient(executor);
    retention = new RetentionClient(executor);
  }

  void deployApplication() {
    deployNextRelease();
    setPolicy();
  }

  void setPolicy() {
    RetentionPolicy policy =
        environment
            .createPolicyTemplate()
            .setStreamType(application)
            .setClosedAfterMs(CLOSED_AFTER_MS)
            .build();
    context.retryRequest(() -> await(retention.setPolicy(policy)));
  }

  /** A takeover replays tickets that are being deleted. Calls must be serialized. */
  void deployNextRelease() {
    new ApplicationOperator(context, executor, application)
        .deployOtherRelease(context.releases.getTicketRelease(deployCount.getAndIncrement()));
  }

  void runRandomScript(RandomGenerator random) {
    if (!deletedIds.isEmpty()) {
      checkDeleted(RunContext.drawElement(random, deletedIds));
    }
    String ticketId = openTicket();
    int percentile = random.nextInt(100);
    if (percentile < 25) {
      String senderId = openTicket();
      keptCounts.put(
          senderId, sendSignal(senderId, "CloseOther", ImmutableMap.of("target", ticketId)));
      deleteTicket(ticketId);
    } else if (percentile < 30) {
      sendSignal(ticketId, "CloseOther", ImmutableMap.of("target", "undeployed/a"));
      keptCounts.put(ticketId, sendSignal(ticketId, "Close", ImmutableMap.of()));
    } else {
      sendSignal(ticketId, "Close", ImmutableMap.of());
      // Both requests race with the expiry.
      environment.sleepFor(percentile < 70 ? random.nextLong(2 * CLOSED_AFTER_MS) : 0);
      if (percentile < 50) {
        deleteTicket(ticketId);
      } else if (percentile < 70) {
        reopenTicket(ticketId);
      }
    }
  }

  /** Checks every ticket, and returns those that exist once all closed ones have expired. */
  Set<String> finishTickets() {
    keptCounts.forEach(this::checkKept);
    for (Delivery pending :
        context
            .retryRequest(
                () ->
                    new DeliveryClient(executor)
                        .readPages(
                            ListDeliveriesRequest.newBuilder()
                                .setSender(application)
                                .setReceiver("undeployed")
                                .setMaxDeliveryCount(100_000)
                                .build(),
                            Integer.MAX_VALUE))
            .getDeliveriesList()) {
      // A retry can find the ticket expired.
      isDeleted(
          () ->
              new DeliveryClient(executor)
                  .failDelivery(pending.getId(), "requested by the workload"));
    }
    context.awaitDrained(
        () ->
            new DeliveryClient(executor)
                    .readPages(
                        ListDeliveriesRequest.newBuilder()
                            .setSender(application)
                            .setMaxDeliveryCount(1)
                            .build(),
                        Integer.MAX_VALUE)
                    .getDeliveriesList()
                    .stream()
                    .findFirst()
                    .map(delivery -> "a delivery is pending: " + delivery));
    context.awaitDrained(
        () ->
            listHeads().stream()
                .filter(head -> head.getStatus() != StreamStatus.STREAM_OPEN)
                .findFirst()
                .map(
                    head ->
                        head.getStreamId()
                            + " does not expire: "
                            + await(retention.getPolicy(application))));
    List.copyOf(deletedIds).forEach(this::checkDeleted);
    if (!environment.createPolicyTemplate().getArchiveUrl().isEmpty()) {
      List.copyOf(deletedIds).forEach(this::checkArchive);
    }
    Set<String> existingIds = new TreeSet<>(Lists.transform(listHeads(), StreamHead::getStreamId));
    existingIds.forEach(this::checkDeliveries);
    return existingIds;
  }

  private String openTicket() {
    String ticketId = application + "/" + context.sequence.incrementAndGet();
    sendSignal(ticketId, "Open", ImmutableMap.of());
    return ticketId;
  }

  /** Returns the ticket's record count, or 0 if a retry has found it deleted. */
  private long sendSignal(String ticketId, String type, ImmutableMap<String, Object> fields) {
    return callUnlessDeleted(
            () -> workflows.sendSignal(ticketId, type, Entry.createPayload(type, 1, fields)))
        .map(response -> response.getPosition() + 1)
        .orElse(0L);
  }

  /** Leaves the ticket to the policy if its sender or a consumer group is slow. */
  private void deleteTicket(String ticketId) {
    requestedIds.add(ticketId);
    for (int attempt = 0; attempt < MAX_DELETION_ATTEMPT_COUNT; attempt++) {
      try {
        if (context.retryRequest(() -> deleteUnlessHeld(ticketId))) {
          deletedIds.add(ticketId);
          environment.countPath(TransferPath.TICKET_DELETED);
        }
        return;
      } catch (PinlogException e) {
        String reason = e.getFailure().getReason();
        if (reason.equals("DELIVERY_UNCONFIRMED")) {
          environment.countPath(TransferPath.DELETION_AWAITED_A_SENDER);
        } else {
          context.checkFailure(
              "the deletion of " + ticketId, e.getFailure(), reason.equals("WORKFLOW_OPEN"));
        }
        environment.sleepFor(Math.min(attempt, DELETION_RETRY_MS));
      }
    }
  }

  /** A group's consumer may have stopped, which the end of the run resolves. */
  private boolean deleteUnlessHeld(String ticketId) {
    try {
      await(retention.deleteWorkflow(ticketId));
      return true;
    } catch (PinlogException e) {
      if (!e.getFailure().getMessage().contains("consumer group")) {
        throw e;
      }
      return false;
    }
  }

  private void reopenTicket(String ticketId) {
    callUnlessDeleted(() -> workflows.resetWorkflow(createReset(ticketId)))
        .ifPresent(
            reset -> {
              keptCounts.put(ticketId, reset.getRecord().getPosition() + 1);
              environment.countPath(TransferPath.TICKET_REOPENED);
            });
  }

  private void checkDeleted(String ticketId) {
    environment.checkEqual(
        TransferInvariant.DELETED_STREAM_STAYS_DELETED,
        ticketId + " refuses its first signal, a reset and a read",
        true,
        sendSignal(ticketId, "Open", ImmutableMap.of()) == 0
            && isDeleted(() -> workflows.resetWorkflow(createReset(ticketId)))
            && isDeleted(() -> store.readStream(ticketId, 0)));
  }

  /** A ticket that no request has deleted was opened and closed. */
  private void checkArchive(String ticketId) {
    if (!requestedIds.contains(ticketId)) {
      var request = ReadStreamRequest.newBuilder().setStreamId(ticketId).setArchived(true);
      environment.checkEqual(
          TransferInvariant.RETAINED_HISTORY_IS_COMPLETE,
          "the archived records of " + ticketId,
          Optional.of(2),
          callUnlessDeleted(() -> store.readStream(request.build()))
              .map(page -> Math.min(2, page.getRecordsCount())));
    }
  }

  private void checkKept(String ticketId, long recordCount) {
    Optional<Integer> found =
        callUnlessDeleted(() -> store.readStream(ticketId, 0))
            .map(ReadStreamResponse::getRecordsCount);
    environment.checkCondition(
        TransferInvariant.RETAINED_HISTORY_IS_COMPLETE,
        found.filter(count -> count >= recordCount).isPresent(),
        () -> "%s: expected at least %d records, found %s".formatted(ticketId, recordCount, found));
  }

  /** Only its sender's signal closes a receiver, so a deleted one has applied that. */
  private void checkDeliveries(String ticketId) {
    List<StreamRecord> records =
        context.retryRequest(() -> await(store.readStream(ticketId, 0))).getRecordsList();
    environment.checkCondition(
        TransferInvariant.DELETION_REFUSES_NO_APPLIED_SIGNAL,
        records.stream()
            .noneMatch(record -> record.getPayload().getData().toStringUtf8().contains("deleted")),
        () -> ticketId + " has " + records.getLast());
  }

  private List<StreamHead> listHeads() {
    return context.retryRequest(
        () ->
            store
                .scanStreams(ListStreamsRequest.newBuilder().setStreamType(application).build())
                .toList());
  }

  private static ResetWorkflowRequest createReset(String ticketId) {
    return ResetWorkflowRequest.newBuilder()
        .setStreamId(ticketId)
        .setRequestId("reset")
        .setUndoClose(true)
        .build();
  }

  private <T> boolean isDeleted(Supplier<CompletableFuture<T>> request) {
    return callUnlessDeleted(request).isEmpty();
  }

  private <T> Optional<T> callUnlessDeleted(Supplier<CompletableFuture<T>> request) {
    try {
      return Optional.of(context.retryRequest(() -> await(request.get())));
    } catch (PinlogException e) {
      if (e.getCode() != ErrorCode.STREAM_DELETED) {
        throw e;
      }
      return Optional.empty();
    }
  }
}
