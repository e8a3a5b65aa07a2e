package io.pinlog.server.forward;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.ReadChangesResponse;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.SubscribeRequest;
import io.pinlog.server.limits.FairBudget;
import io.pinlog.server.limits.MemoryBudget;
import io.pinlog.server.limits.RequestBudgets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The subscribers of one node. A partition holds each probe until the test ends its wait. */
@Timeout(120)
class IdleSubscribersTest {
  private static final int PARTITION_COUNT = 8;
  private static final int SLOTS_PER_PARTITION = Slots.COUNT / PARTITION_COUNT;
  private static final int SUBSCRIBER_COUNT = 3;

  private record Probe(ReadChangesRequest request, CompletableFuture<Response> response) {}

  private final SharedProbes sharedProbes = new SharedProbes();
  private final RequestExecutor executor = this::executeRequest;
  private final List<Probe> heldProbes = new ArrayList<>();
  private final long[] appliedIndexes = new long[PARTITION_COUNT];
  private MemoryBudget cursorBudget = new MemoryBudget(1 << 20);
  private boolean isRevoked;

  @Test
  void subscribersShareOneProbeForEachPartition() {
    openIdleReaders();
    assertThat(heldProbes).hasSize(PARTITION_COUNT);
  }

  @Test
  void entryReachesEverySubscriberOnce() {
    List<SubscriptionReader> readers = openIdleReaders();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      appliedIndexes[partition]++;
      answerProbes();
      for (SubscriptionReader reader : readers) {
        assertThat(awaitChanges(reader))
            .extracting(StreamChange::getStreamId)
            .containsExactly("order/" + partition);
      }
    }
  }

  @Test
  void entryAfterTheReadOfASharedProbeIsNotMissed() {
    List<SubscriptionReader> readers = openIdleReaders();
    answerProbes();
    appliedIndexes[1]++;
    readers.forEach(reader -> assertThat(awaitChanges(reader)).hasSize(1));
  }

  @ParameterizedTest
  @EnumSource(names = {"UNAUTHENTICATED", "UNAVAILABLE"})
  void failureOfASharedProbeEndsNoSubscription(ErrorCode code) {
    List<SubscriptionReader> readers = openIdleReaders();
    heldProbes.forEach(
        probe -> probe.response().completeExceptionally(new PinlogException(code, "injected")));
    appliedIndexes[1]++;
    readers.forEach(reader -> assertThat(awaitChanges(reader)).hasSize(1));
  }

  @Test
  void revocationEndsASubscriberThatJoinsTheProbesOfAnotherCaller() {
    List<SubscriptionReader> others = openIdleReaders();
    SubscriptionReader reader =
        openReader(
            request ->
                isRevoked
                    ? CompletableFuture.failedFuture(
                        new PinlogException(ErrorCode.UNAUTHENTICATED, "revoked"))
                    : executeRequest(request));
    waitUntilIdle(reader);
    assertThat(heldProbes).hasSize(PARTITION_COUNT + 1);

    isRevoked = true;
    answerProbes();
    others.forEach(IdleSubscribersTest::waitUntilIdle);
    assertThatThrownBy(() -> awaitChanges(reader)).hasMessage("revoked");
  }

  @Test
  void exhaustedCursorBudgetRefusesSubscribersUntilOneCloses() {
    cursorBudget = new MemoryBudget(PARTITION_COUNT * 256);
    SubscriptionReader reader = openReader(executor);
    assertThatThrownBy(() -> openReader(executor))
        .isInstanceOfSatisfying(
            PinlogException.class,
            error -> assertThat(error.getFailure().getCode()).isEqualTo(ErrorCode.OVERLOADED));

    reader.close();
    openReader(executor).close();
    assertThat(cursorBudget.getUsedBytes()).isZero();
  }

  @Test
  void subscriberIsChargedWhileItWaitsForTheClusterMap() {
    cursorBudget = new MemoryBudget(PARTITION_COUNT * 256);
    RequestExecutor failingExecutor =
        _ -> {
          assertThatThrownBy(() -> openReader(executor)).hasMessageContaining("for cursors");
          return CompletableFuture.failedFuture(
              new PinlogException(ErrorCode.UNAUTHENTICATED, "revoked"));
        };

    assertThatThrownBy(() -> openReader(failingExecutor)).hasMessage("revoked");

    assertThat(cursorBudget.getUsedBytes()).isZero();
  }

  @Test
  void pendingReadsAreChargedUntilTheirResponses() {
    cursorBudget = new MemoryBudget(PARTITION_COUNT * 1024);
    CompletableFuture<Boolean> recovery = new CompletableFuture<>();
    List<Request> reads = new ArrayList<>();
    SubscriptionReader reader =
        openReader(
            request -> {
              if (request.hasCluster()) {
                return executeRequest(request);
              }
              reads.add(request);
              return recovery.thenCompose(_ -> executeRequest(request));
            });
    assertThatThrownBy(() -> reader.readPage(Duration.ZERO)).hasMessageContaining("pending reads");
    assertThat(reads).isNotEmpty().hasSizeLessThan(PARTITION_COUNT);

    reader.close();
    assertThatThrownBy(() -> openReader(executor)).hasMessageContaining("pending reads");
    recovery.complete(true);
    assertThat(cursorBudget.getUsedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 800, 3_200, 5_000})
  void probeAndItsRepetitionTimeOutWithinNineSeconds(int waitMs) {
    List<Duration> timeouts = new ArrayList<>();
    RequestExecutor reader =
        new ReaderExecutor(
            executor,
            (request, timeout) -> {
              assertThat(timeout.toMillis())
                  .isGreaterThan(request.getStoreQuery().getReadChanges().getWaitMs());
              timeouts.add(timeout);
              return new CompletableFuture<>();
            });
    for (int probeWaitMs : List.of(waitMs, 0)) {
      Request.Builder probe = Request.newBuilder();
      probe
          .getStoreQueryBuilder()
          .getReadChangesBuilder()
          .setSkipsToLatest(true)
          .setWaitMs(probeWaitMs);
      assertThat(reader.execute(probe.build())).isNotDone();
    }
    assertThat(timeouts.get(0).plus(timeouts.get(1))).isLessThanOrEqualTo(Duration.ofSeconds(9));
  }

  private List<SubscriptionReader> openIdleReaders() {
    List<SubscriptionReader> readers =
        IntStream.range(0, SUBSCRIBER_COUNT).mapToObj(_ -> openReader(executor)).toList();
    readers.forEach(IdleSubscribersTest::waitUntilIdle);
    return readers;
  }

  private SubscriptionReader openReader(RequestExecutor callerExecutor) {
    MemoryBudget budget = new MemoryBudget(1 << 20);
    return new SubscriptionReader(
        callerExecutor,
        budget,
        new RequestBudgets(budget, budget, new FairBudget(budget), new FairBudget(budget)),
        sharedProbes,
        cursorBudget,
        PARTITION_COUNT,
        SubscribeRequest.getDefaultInstance());
  }

  /** Each page polls for at least 10 ms, and a probe is due 5 ms after its partition's read. */
  private static void waitUntilIdle(SubscriptionReader reader) {
    for (int pageCount = 0; pageCount < 3; pageCount++) {
      assertThat(reader.readPage(Duration.ZERO).getChangesList()).isEmpty();
    }
  }

  private static List<StreamChange> awaitChanges(SubscriptionReader reader) {
    List<StreamChange> changes;
    do {
      changes = reader.readPage(Duration.ZERO).getChangesList();
    } while (changes.isEmpty() && !Thread.currentThread().isInterrupted());
    return changes;
  }

  private void answerProbes() {
    heldProbes.forEach(probe -> probe.response().complete(createResponse(probe.request())));
    heldProbes.clear();
  }

  private CompletableFuture<Response> executeRequest(Request request) {
    if (request.hasCluster()) {
      Response.Builder map = Response.newBuilder();
      for (int index = 0; index < PARTITION_COUNT; index++) {
        map.getClusterBuilder()
            .getClusterMapBuilder()
            .addGroupsBuilder()
            .setGroupId(index + 1)
            .setSlots(
                Slots.createRange(index * SLOTS_PER_PARTITION, (index + 1) * SLOTS_PER_PARTITION));
      }
      return CompletableFuture.completedFuture(map.build());
    }
    ReadChangesRequest read = request.getStoreQuery().getReadChanges();
    if (read.getWaitMs() == 0
        || read.getCursor().getLowIndex() < appliedIndexes[getPartition(read)]) {
      return CompletableFuture.completedFuture(createResponse(read));
    }
    heldProbes.add(new Probe(read, new CompletableFuture<>()));
    return heldProbes.getLast().response();
  }

  /** Each log entry has one record. */
  private Response createResponse(ReadChangesRequest read) {
    long appliedIndex = appliedIndexes[getPartition(read)];
    Response.Builder response = Response.newBuilder();
    ReadChangesResponse.Builder page =
        response
            .getStoreBuilder()
            .getReadChangesBuilder()
            .setCursor(read.getCursor().toBuilder().setLowIndex(appliedIndex))
            .setCaughtUp(true);
    for (long index = read.getCursor().getLowIndex();
        index < appliedIndex && !read.getSkipsToLatest();
        index++) {
      page.addChangesBuilder().setStreamId("order/" + getPartition(read));
    }
    return response.build();
  }

  private static int getPartition(ReadChangesRequest read) {
    return read.getCursor().getSlots().getStart() / SLOTS_PER_PARTITION;
  }
}
