package io.pinlog.server.forward;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SubscribeRequest;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.api.v1.SubscriptionPage;
import io.pinlog.client.Subscription;
import io.pinlog.server.limits.FairBudget;
import io.pinlog.server.limits.MemoryBudget;
import io.pinlog.server.limits.RequestBudgets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every page of an HTTP subscriber comes from a new subscription. */
class SubscriptionReaderTest {
  private final List<Integer> readPartitions = new ArrayList<>();
  private int partitionCount;
  private int failingReadNumber;
  private int keyBytes;
  private String streamId = "order/a";

  @Test
  void pagesThatEndEarlyReachEveryPartition() throws InterruptedException {
    partitionCount = 128;
    Set<Integer> reachedPartitions = new HashSet<>();
    Subscription subscription = Subscription.open(this::executeRequest, List.of());
    for (int pageCount = 0; pageCount < 40; pageCount++) {
      readPartitions.clear();
      subscription.setSingleRound(1000);
      assertThat(subscription.pollChanges(Duration.ZERO)).isNotEmpty();
      reachedPartitions.addAll(readPartitions);
      subscription = Subscription.resume(this::executeRequest, subscription.getCheckpoint());
    }
    assertThat(reachedPartitions).hasSize(partitionCount);
  }

  @Test
  void changesOfOnePartitionDoNotHideTheErrorOfAnother() {
    partitionCount = 2;
    failingReadNumber = 2;
    // A page also ends 200 ms after its start, so a slow machine may return the changes alone.
    assertThatThrownBy(
            () -> {
              for (int pageCount = 0; pageCount < 100; pageCount++) {
                assertThat(readSinglePage().getChangesList()).isNotEmpty();
              }
            })
        .hasMessage("missed deletions");
  }

  @Test
  void checkpointWithLongKeysFitsInAUrlAndReachesEveryPartition() throws InterruptedException {
    partitionCount = 64;
    keyBytes = 1000;
    Subscription subscription = Subscription.open(this::executeRequest, List.of());

    for (int pageCount = 0; pageCount < 200; pageCount++) {
      subscription.setSingleRound(1000);
      while (!subscription.isRoundComplete()) {
        subscription.pollChanges(Duration.ZERO);
      }
      assertThat(subscription.getCheckpoint().getSerializedSize()).isLessThan(16 << 10);
      subscription = Subscription.resume(this::executeRequest, subscription.getCheckpoint());
    }

    assertThat(subscription.getWatermarks()).allMatch(watermark -> watermark.logIndex() > 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 1700})
  void partitionThatAnswersAfterTheFillTimeoutIsNotStarved(int delayMs) {
    partitionCount = 2;
    RequestExecutor executor =
        request ->
            request.getStoreQuery().getReadChanges().getCursor().getSlots().getStart() == 0
                ? executeRequest(request)
                : executeRequest(request)
                    .thenApplyAsync(
                        response -> response,
                        CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS));
    SubscriptionPage page = readSinglePage(executor, SubscribeRequest.getDefaultInstance());
    for (int pageCount = 1;
        pageCount < 33 && page.getCheckpoint().getCursors(1).getLowIndex() < 2;
        pageCount++) {
      page =
          readSinglePage(
              executor, SubscribeRequest.newBuilder().setCheckpoint(page.getCheckpoint()).build());
    }
    assertThat(page.getCheckpoint().getCursors(1).getLowIndex()).isEqualTo(2);
  }

  /** Without the cap, the 32nd page waits 6 s, the 64th waits 12 s, and the count keeps growing. */
  @ParameterizedTest
  @CsvSource({"31, 0, 5000", "63, 5500, 5500"})
  void extendedFillTimeoutIsCappedAndThenResetsTheLatePageCount(
      int latePageCount, int waitMs, int expectedTimeoutMs) {
    partitionCount = 2;
    RequestExecutor executor =
        request ->
            request.getStoreQuery().getReadChanges().getCursor().getSlots().getStart() == 0
                ? executeRequest(request)
                : new CompletableFuture<>();
    SubscribeRequest request =
        SubscribeRequest.newBuilder()
            .setCheckpoint(
                readSinglePage().getCheckpoint().toBuilder().setLatePageCount(latePageCount))
            .build();
    long startNanos = System.nanoTime();

    SubscriptionPage page = readSinglePage(executor, request, Duration.ofMillis(waitMs));

    // Only a lower bound, which also holds on a slow machine.
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofMillis(expectedTimeoutMs));
    assertThat(page.getChangesList()).isNotEmpty();
    assertThat(page.getCheckpoint().getLatePageCount()).isZero();
  }

  @Test
  void lastingSubscriptionOutlivesAFullBuffer() {
    partitionCount = 1;
    streamId = "order/" + "a".repeat(5_000);
    MemoryBudget budget = new MemoryBudget(1 << 20);
    var pacing = new RequestBudgets(budget, budget, new FairBudget(budget), new FairBudget(budget));
    try (SubscriptionReader reader =
        new SubscriptionReader(
            this::executeRequest,
            budget,
            pacing,
            new SharedProbes(),
            new MemoryBudget(1 << 20),
            partitionCount,
            SubscribeRequest.getDefaultInstance())) {
      budget.chargeBytes(1 << 20);
      assertThat(reader.readPage(Duration.ZERO).getChangesList()).isEmpty();
      budget.releaseBytes(1 << 20);
      assertThat(reader.readPage(Duration.ZERO).getChangesList()).isNotEmpty();
    }
  }

  private SubscriptionPage readSinglePage() {
    return readSinglePage(this::executeRequest, SubscribeRequest.getDefaultInstance());
  }

  private SubscriptionPage readSinglePage(RequestExecutor executor, SubscribeRequest request) {
    return readSinglePage(executor, request, Duration.ZERO);
  }

  private SubscriptionPage readSinglePage(
      RequestExecutor executor, SubscribeRequest request, Duration idleTimeout) {
    readPartitions.clear();
    MemoryBudget budget = new MemoryBudget(64 << 20);
    try (SubscriptionReader reader =
        new SubscriptionReader(
            executor,
            budget,
            new RequestBudgets(budget, budget, new FairBudget(budget), new FairBudget(budget)),
            new SharedProbes(),
            new MemoryBudget(1 << 20),
            partitionCount,
            request)) {
      return reader.readSinglePage(idleTimeout);
    }
  }

  /** Every partition always has another record. */
  private CompletableFuture<Response> executeRequest(Request request) {
    int slotCount = Slots.COUNT / partitionCount;
    Response.Builder response = Response.newBuilder();
    if (request.hasCluster()) {
      for (int index = 0; index < partitionCount; index++) {
        response
            .getClusterBuilder()
            .getClusterMapBuilder()
            .addGroupsBuilder()
            .setGroupId(index + 1)
            .setSlots(Slots.createRange(index * slotCount, (index + 1) * slotCount));
      }
      return CompletableFuture.completedFuture(response.build());
    }
    SubscriptionCursor cursor = request.getStoreQuery().getReadChanges().getCursor();
    readPartitions.add(cursor.getSlots().getStart() / slotCount);
    if (readPartitions.size() == failingReadNumber) {
      return CompletableFuture.failedFuture(
          new PinlogException(ErrorCode.INVALID_ARGUMENT, "missed deletions"));
    }
    // A page ends inside the next window, unless the request ends it at the current one.
    ReadChangesRequest read = request.getStoreQuery().getReadChanges();
    boolean endsInWindow = !read.hasMaxLogIndex() || read.getMaxLogIndex() > cursor.getHighIndex();
    response
        .getStoreBuilder()
        .getReadChangesBuilder()
        .setCursor(
            cursor.toBuilder()
                .setLowIndex(cursor.getLowIndex() + 1)
                .setHighIndex(cursor.getLowIndex() + 2)
                .setLastKey(ByteString.copyFrom(new byte[endsInWindow ? keyBytes : 0])))
        .addChangesBuilder()
        .setStreamId(streamId);
    return CompletableFuture.completedFuture(response.build());
  }
}
