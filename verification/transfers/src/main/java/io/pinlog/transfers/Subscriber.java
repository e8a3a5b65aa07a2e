package io.pinlog.transfers;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.ReadChangesResponse;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.ReadStreamResponse;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.client.StoreClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * Follows both stream types and reads histories, with upcasting. It keeps the cursors itself,
 * because the client's {@code Subscription} waits in real time. Not thread-safe.
 */
final class Subscriber {
  private static final int PAGE_RECORD_COUNT = 100;

  private final RunContext context;

  private final StoreClient store;
  private final PartitionCursors cursors;
  private final Map<String, Long> receivedCounts = new HashMap<>();
  private final List<StreamChange> changes = new ArrayList<>();

  Subscriber(RunContext context, RequestExecutor executor) {
    this.context = context;
    cursors = new PartitionCursors(executor);
    store = new StoreClient(executor);
  }

  void sendRandomRequest(RandomGenerator random) {
    try {
      if (!context.accountIds.isEmpty() && random.nextInt(4) == 0) {
        readHistory(RunContext.drawElement(random, context.accountIds));
      } else {
        pollPartitions(random.nextInt(1, PAGE_RECORD_COUNT));
      }
    } catch (PinlogException e) {
      context.checkFailure("a read with upcasting", e.getFailure(), false);
    }
  }

  /** Catches up, and describes an account of {@code ledger} that still has unreceived records. */
  Optional<String> findLag(Ledger ledger) {
    int changeCount;
    do {
      changeCount = changes.size();
      pollPartitions(PAGE_RECORD_COUNT);
    } while (changes.size() > changeCount);
    return ledger.listAccounts().stream()
        .filter(account -> receivedCounts.getOrDefault(account.getId(), 0L) < account.steps.size())
        .findFirst()
        .map(account -> "the subscriber lacks records of " + account);
  }

  void checkChanges(Ledger ledger) {
    for (StreamChange change : changes) {
      long position = change.getRecord().getPosition();
      Optional<Account.Step> step = ledger.findStep(change.getStreamId(), position);
      List<Payload> events =
          change.getUpcast().getEventsList().stream().filter(Entry::isEntry).toList();
      context.environment.checkEqual(
          TransferInvariant.UPCAST_EVENTS_AGREE_WITH_THE_LOGIC,
          change.getStreamId() + " at position " + position,
          step.map(expected -> List.of(expected.inputs(), expected.record())),
          Optional.of(
              List.of(events.stream().map(Entry::decodePayload).toList(), change.getRecord())));
    }
  }

  private void readHistory(String accountId) {
    ReadStreamResponse page =
        await(
            store.readStream(
                ReadStreamRequest.newBuilder().setStreamId(accountId).setUpcast(true).build()));
    for (int index = 0; index < page.getRecordsCount(); index++) {
      changes.add(
          StreamChange.newBuilder()
              .setStreamId(accountId)
              .setRecord(page.getRecords(index))
              .setUpcast(page.getUpcast(index))
              .build());
    }
  }

  private void pollPartitions(int maxRecordCount) {
    cursors.advanceCursors(cursor -> readPage(cursor, maxRecordCount));
  }

  private SubscriptionCursor readPage(SubscriptionCursor cursor, int maxRecordCount) {
    ReadChangesResponse page =
        await(
            store.readChanges(
                ReadChangesRequest.newBuilder()
                    .setCursor(cursor)
                    .addAllStreamTypes(context.releases.listApplications())
                    .setMaxRecordCount(maxRecordCount)
                    .setUpcast(true)
                    .build()));
    context.environment.checkCondition(
        TransferInvariant.ROWS_AND_WATERMARKS_ARE_MONOTONIC,
        page.getCursor().getLowIndex() >= cursor.getLowIndex(),
        () -> "the subscription's cursor went from %s to %s".formatted(cursor, page.getCursor()));
    for (StreamChange change : page.getChangesList()) {
      long position = receivedCounts.merge(change.getStreamId(), 1L, Long::sum) - 1;
      context.environment.checkCondition(
          TransferInvariant.UPCAST_EVENTS_AGREE_WITH_THE_LOGIC,
          change.getRecord().getPosition() == position
              && change.getRecord().getLogIndex() > cursor.getLowIndex(),
          () ->
              "expected position %d above watermark %d, found %s"
                  .formatted(position, cursor.getLowIndex(), change));
      changes.add(change);
    }
    return page.getCursor();
  }
}
