package io.pinlog.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import com.google.protobuf.ByteString;
import io.pinlog.api.Failures;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Outcomes;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.BackupQuery;
import io.pinlog.api.v1.DeleteStreamsCommand;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestOutcome;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.RestoreBatch;
import io.pinlog.api.v1.RestoreCommand;
import io.pinlog.api.v1.RetentionCommand;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreOutcomeRequest;
import io.pinlog.api.v1.StoreOutcomeResponse;
import io.pinlog.api.v1.SweepOutcomesRequest;
import io.pinlog.api.v1.TableEntry;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.Table;
import io.pinlog.core.history.keyvalue.InMemoryHistoryStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RequestOutcomesTest extends PartitionFixture {
  private static final long TIME_MS = 1_800_000_000_000L;
  private static final long EXPIRY_MS = TIME_MS + Outcomes.REFUSAL_RETENTION.toMillis();

  private static final List<Event> ATTEMPTS =
      List.of(Event.APPEND, Event.FIRST_REFUSAL, Event.SECOND_REFUSAL, Event.RESERVATION);

  private enum Event {
    APPEND,
    FIRST_REFUSAL,
    SECOND_REFUSAL,
    RESERVATION,
    HANDOFF,
    SPLIT,
    SWEEP
  }

  @BeforeEach
  void startPartition() {
    store = new InMemoryHistoryStore();
    machine = new PartitionStateMachine(store, Slots.ALL);
    deployApplication();
  }

  @Test
  void firstOutcomeHoldsInEveryOrder() {
    for (List<Event> order : Collections2.permutations(List.of(Event.values()))) {
      startPartition();
      List<Event> attempts = order.stream().filter(ATTEMPTS::contains).toList();
      List<String> outcomes = new ArrayList<>();

      order.forEach(event -> applyEvent(event, outcomes));

      assertThat(outcomes).as("%s", order).hasSize(4).containsOnly(attempts.getFirst().name());
    }
  }

  @Test
  void refusalExpiresAfterSevenDaysButAReservationDoesNot() {
    for (int index = 0; index <= RequestOutcomes.PAGE_ENTRY_COUNT; index++) {
      applySuccessfully(createRefusal(CLAIM, "refused-" + index, "reason", TIME_MS));
    }
    applySuccessfully(createOutcome(CLAIM, "reserved", RequestOutcome.newBuilder()));

    sweepOutcomes(EXPIRY_MS + 1);

    assertThat(countOutcomes()).isEqualTo(1);
    assertRefused(ErrorCode.CONFLICT, createNextAppend("reserved"));
    applySuccessfully(createNextAppend("refused-0"));
  }

  @Test
  void floodIsOverloadedUntilItsQuotaRefillsAndEvictsNothing() {
    String reason = "x".repeat(1_500);
    int storedCount = 0;
    while (!applyEntry(createRefusal(CLAIM, "r" + storedCount, reason, TIME_MS))
        .getFirst()
        .hasFailure()) {
      storedCount++;
    }
    Request.Builder excess = createRefusal(CLAIM, "excess", reason, TIME_MS).toBuilder();

    // Each has two texts of 1,000 characters.
    assertThat((long) storedCount)
        .isBetween(RefusalQuotas.BURST_BYTES / 2100, RefusalQuotas.BURST_BYTES / 2000);
    assertRefused(ErrorCode.OVERLOADED, excess.build());
    assertThat(countOutcomes()).isEqualTo(storedCount);
    assertThat(storeOutcome(createRefusal(CLAIM, "r0", "other", TIME_MS)).getDuplicate()).isTrue();
    applySuccessfully(createNextAppend("accepted"));

    Request.Builder other = createInstallation(1, RELEASE_A).toBuilder();
    other
        .getStoreCommandBuilder()
        .getInstallDeploymentBuilder()
        .getDeploymentBuilder()
        .setApplication("other")
        .getStreamTypesBuilder(0)
        .setStreamType("other");
    applySuccessfully(other.build());
    applySuccessfully(createRefusal("other/1", "r", reason, TIME_MS));
    excess.getStoreCommandBuilder().getStoreOutcomeBuilder().setRepair(true);
    applySuccessfully(excess.build());

    // Times that alternate refill the quota once.
    applySuccessfully(createRefusal(CLAIM, "s0", reason, TIME_MS + 520));
    applyEntry(createRefusal(CLAIM, "s1", "", TIME_MS));
    assertRefused(ErrorCode.OVERLOADED, createRefusal(CLAIM, "s2", reason, TIME_MS + 520));
    applySuccessfully(createRefusal(CLAIM, "s2", reason, TIME_MS + 2000));
  }

  @Test
  void undeployedTypeStoresNothing() {
    assertRefused(ErrorCode.NOT_FOUND, createRefusal("unknown/1", "r", "reason", TIME_MS));
  }

  @Test
  void deletionAndTheNextSweepEraseEveryOutcome() {
    for (int index = 0; index <= RequestOutcomes.PAGE_ENTRY_COUNT; index++) {
      applySuccessfully(createRefusal(CLAIM, "r" + index, "reason", TIME_MS));
    }
    applySuccessfully(createRefusal("claim/2", "r", "reason", TIME_MS));
    var deletion = DeleteStreamsCommand.newBuilder();
    deletion.addTargetsBuilder().setStreamId(CLAIM);

    applySuccessfully(
        createRequest(
            StoreCommand.newBuilder()
                .setRetention(RetentionCommand.newBuilder().setDeleteStreams(deletion))));

    assertThat(countOutcomes()).isEqualTo(2);
    assertRefused(ErrorCode.STREAM_DELETED, createRefusal(CLAIM, "late", "reason", TIME_MS));
    sweepOutcomes(0);
    assertThat(countOutcomes()).isEqualTo(1);
  }

  @Test
  void restoreKeepsRefusals() {
    applySuccessfully(createNextAppend("first"));
    applySuccessfully(createRefusal(CLAIM, "refused", "reason", TIME_MS));
    var query =
        BackupQuery.newBuilder()
            .setClientFeatureLevel(FeatureLevels.FIFTH_LEVEL)
            .setReadImportEntries(TableEntry.getDefaultInstance());
    List<TableEntry> entries =
        machine
            .executeQuery(Request.newBuilder().setBackupQuery(query).build())
            .getBackup()
            .getImportEntriesList();

    RestoredPartition restored = new RestoredPartition(this);
    restored.applySuccessfully(
        RestoredPartition.createRestore(
            RestoreCommand.newBuilder()
                .setLoad(RestoreBatch.newBuilder().addAllImportEntries(entries))));
    restored.activateAndCompare();

    machine = restored.machine;
    assertRefused(ErrorCode.REJECTED, createNextAppend("refused"));
  }

  @Test
  void appendOfEventsIsFinallyRefusedOnlyIfItIsBehind() {
    long epoch = acquireEventType();
    applySuccessfully(createAppend("log/1", epoch, 0, createEvent("first")));

    assertThat(appendEvent(epoch, 0).getFinal()).isTrue();
    assertThat(appendEvent(epoch - 1, 1).getFinal()).isTrue();
    assertThat(appendEvent(epoch, 2).getFinal()).isFalse();
    assertThat(appendEvent(epoch + 1, 1).getFinal()).isFalse();
    applySuccessfully(createAppend("log/1", epoch, 1, createEvent("second")));
  }

  @Test
  void thirdLevelKeepsItsResults() {
    machine = new PartitionStateMachine(new InMemoryHistoryStore(), Slots.ALL);
    featureLevel = FeatureLevels.THIRD_LEVEL;
    deployApplication();
    Response unknownCommand = applyEntry(createRequest(StoreCommand.newBuilder())).getFirst();

    assertThat(
            applyEntry(
                createRefusal(CLAIM, "r", "reason", TIME_MS), createSweep(0, ByteString.EMPTY)))
        .containsExactly(unknownCommand, unknownCommand);
    assertThat(appendEvent(acquireEventType() - 1, 0).getFinal()).isFalse();
  }

  /** Adds the name of the event that an attempt's response reports as the outcome. */
  private void applyEvent(Event event, List<String> outcomes) {
    switch (event) {
      case APPEND -> {
        Response response = applyEntry(createNextAppend("r")).getFirst();
        Failure failure = response.getFailure();
        assertThat(failure.getFinal()).isEqualTo(response.hasFailure());
        outcomes.add(
            switch (failure.getCode()) {
              case REJECTED -> failure.getReason();
              case CONFLICT -> Event.RESERVATION.name();
              default -> response.hasFailure() ? failure.toString() : event.name();
            });
      }
      case FIRST_REFUSAL, SECOND_REFUSAL ->
          outcomes.add(describeOutcome(createRefusal(CLAIM, "r", event.name(), TIME_MS)));
      case RESERVATION ->
          outcomes.add(describeOutcome(createOutcome(CLAIM, "r", RequestOutcome.newBuilder())));
      case HANDOFF -> handOff(createApplicationHandoff("next", getEpoch(), 1));
      case SPLIT -> {
        PartitionStateMachine child = splitPartition();
        if (Slots.containsSlot(child.getSlots(), Slots.computeSlot(CLAIM))) {
          machine = child;
        }
      }
      case SWEEP -> sweepOutcomes(EXPIRY_MS);
    }
  }

  private String describeOutcome(Request command) {
    StoreOutcomeResponse response = storeOutcome(command);
    if (!response.hasOutcome()) {
      return Event.APPEND.name();
    }
    RequestOutcome outcome = response.getOutcome();
    return outcome.hasRefusal() ? outcome.getRefusal().getReason() : Event.RESERVATION.name();
  }

  private StoreOutcomeResponse storeOutcome(Request command) {
    return applySuccessfully(command).getStoreOutcome();
  }

  private Failure appendEvent(long epoch, long position) {
    Response response =
        applyEntry(createAppend("log/1", epoch, position, createEvent("second"))).getFirst();
    assertThat(response.getFailure().getCode())
        .isIn(ErrorCode.STALE_EPOCH, ErrorCode.WRONG_POSITION);
    return response.getFailure();
  }

  private long getEpoch() {
    return loadStream(CLAIM).getOwnership().getEpoch();
  }

  private Request createNextAppend(String requestId) {
    return createAppend(
        CLAIM, getEpoch(), loadStream(CLAIM).getHead().getNextPosition(), createStep(requestId));
  }

  private void sweepOutcomes(long timeMs) {
    ByteString cursor = ByteString.EMPTY;
    do {
      cursor = applySuccessfully(createSweep(timeMs, cursor)).getSweepCursor();
    } while (!cursor.isEmpty());
  }

  private int countOutcomes() {
    AtomicInteger count = new AtomicInteger();
    try (HistoryView view = store.openView()) {
      view.scanPrefix(
          Table.REQUEST_OUTCOMES, ByteString.EMPTY, (_, _) -> count.incrementAndGet() > 0);
    }
    return count.get();
  }

  static Request createSweep(long timeMs, ByteString cursor) {
    var sweep = SweepOutcomesRequest.newBuilder().setTimeMs(timeMs).setCursor(cursor);
    return createRequest(StoreCommand.newBuilder().setSweepOutcomes(sweep));
  }

  static Request createRefusal(String streamId, String requestId, String reason, long timeMs) {
    Failure.Builder refusal =
        Failures.createFailure(ErrorCode.REJECTED, reason).toBuilder().setReason(reason);
    return createOutcome(
        streamId, requestId, RequestOutcome.newBuilder().setRefusal(refusal).setTimeMs(timeMs));
  }

  private static Request createOutcome(
      String streamId, String requestId, RequestOutcome.Builder outcome) {
    return createRequest(
        StoreCommand.newBuilder()
            .setStoreOutcome(
                StoreOutcomeRequest.newBuilder()
                    .setStreamId(streamId)
                    .setRequestId(requestId)
                    .setOutcome(outcome)));
  }
}
