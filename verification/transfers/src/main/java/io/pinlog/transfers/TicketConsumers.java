package io.pinlog.transfers;

import static io.pinlog.client.Futures.await;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.RetentionPolicies;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ProjectionRow;
import io.pinlog.api.v1.ProjectionView;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.ReadChangesResponse;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.client.ProjectionClient;
import io.pinlog.client.StoreClient;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/**
 * Follows the tickets with a subscription, and compares it and their projection with the store. Not
 * thread-safe.
 */
final class TicketConsumers {
  private static final int PAGE_RECORD_COUNT = 100;

  private final RunContext context;
  private final RequestExecutor executor;
  private final TicketClient tickets;
  private final String application;
  private final PartitionCursors cursors;
  private final Set<String> existingIds = new TreeSet<>();
  private final Set<String> noticedIds = new HashSet<>();
  private boolean caughtUp;

  TicketConsumers(RunContext context, RequestExecutor executor, TicketClient tickets) {
    this.context = context;
    this.executor = executor;
    this.tickets = tickets;
    application = context.releases.getTicketApplication();
    cursors = new PartitionCursors(executor);
  }

  void pollSubscription(RandomGenerator random) {
    try {
      cursors.advanceCursors(
          cursor -> readPage(cursor, random.nextBoolean() ? 2 : PAGE_RECORD_COUNT));
    } catch (PinlogException e) {
      context.checkFailure("a subscription to the tickets", e.getFailure(), false);
    }
  }

  void checkConsumers(Set<String> expectedIds) {
    context.awaitDrained(
        () -> {
          caughtUp = true;
          AtomicInteger slotCount = new AtomicInteger();
          cursors.advanceCursors(
              cursor -> {
                SubscriptionCursor next = readPage(cursor, 0);
                slotCount.addAndGet(Slots.countSlots(cursor.getSlots()));
                return next;
              });
          return caughtUp && slotCount.get() == Slots.COUNT
              ? Optional.empty()
              : Optional.of("the subscription to the tickets is behind");
        });
    context.environment.checkEqual(
        TransferInvariant.CONSUMERS_FOLLOW_DELETIONS,
        "tickets that only the subscriber or only the store has",
        Set.of(),
        Sets.symmetricDifference(expectedIds, existingIds));

    ProjectionClient projections = new ProjectionClient(executor);
    context.awaitDrained(
        () ->
            Optional.of(await(projections.getStatus(application)))
                .filter(status -> status.getLagMs() > 0)
                .map(status -> "the projection is behind: " + status));
    ProjectionView view =
        context.retryRequest(
            () -> await(projections.listRows(application, null, expectedIds.size() + 1)));
    context.environment.checkEqual(
        TransferInvariant.CONSUMERS_FOLLOW_DELETIONS,
        "tickets that only the projection or only the store has",
        Set.of(),
        Sets.symmetricDifference(
            expectedIds,
            new TreeSet<>(Lists.transform(view.getRowsList(), ProjectionRow::getKey))));
  }

  private SubscriptionCursor readPage(SubscriptionCursor cursor, int maxRecordCount) {
    ReadChangesResponse page;
    try {
      page =
          await(
              new StoreClient(executor)
                  .readChanges(
                      ReadChangesRequest.newBuilder()
                          .setCursor(cursor)
                          .addStreamTypes(application)
                          .setMaxRecordCount(maxRecordCount)
                          .build()));
    } catch (PinlogException e) {
      if (!e.getFailure().getReason().equals(RetentionPolicies.DELETIONS_MISSED)) {
        throw e;
      }
      context.environment.countPath(TransferPath.SUBSCRIBER_MISSED_DELETIONS);
      caughtUp = false;
      existingIds.removeIf(
          ticketId -> Slots.containsSlot(cursor.getSlots(), Slots.computeSlot(ticketId)));
      return SubscriptionCursor.newBuilder().setSlots(cursor.getSlots()).build();
    }
    page.getChangesList().forEach(change -> applyRecord(change.getStreamId(), change.getRecord()));
    caughtUp &= page.getCaughtUp();
    return page.getCursor();
  }

  private void applyRecord(String ticketId, StreamRecord record) {
    if (record.getKind() != RecordKind.DELETED) {
      context.environment.checkCondition(
          TransferInvariant.DELETED_STREAM_STAYS_DELETED,
          !noticedIds.contains(ticketId),
          () -> "a record of " + ticketId + " follows its deletion: " + record);
      existingIds.add(ticketId);
      return;
    }
    existingIds.remove(ticketId);
    if (noticedIds.add(ticketId) && record.getTombstone().getExpired()) {
      tickets.deletedIds.add(ticketId);
      context.environment.countPath(TransferPath.TICKET_EXPIRED);
    }
  }
}
