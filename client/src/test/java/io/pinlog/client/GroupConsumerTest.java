package io.pinlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.Failures;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ConsumerBatch;
import io.pinlog.api.v1.ConsumerGroup;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.PollGroupRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StoreQuery;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counts the requests of a consumer to many partitions, whose leaders hold its waiting probes. */
@Timeout(120)
class GroupConsumerTest {
  private static final int PARTITION_COUNT = 1024;
  private static final int SLOTS_PER_PARTITION = Slots.COUNT / PARTITION_COUNT;

  private final Map<Integer, CompletableFuture<Response>> waitingProbes = new ConcurrentHashMap<>();
  private final Set<Integer> readySlots = ConcurrentHashMap.newKeySet();
  private final AtomicInteger requestCount = new AtomicInteger();
  private final GroupConsumer consumer =
      new GroupConsumer(
          new GroupCalls(this::executeRequest, ConsumerGroup.newBuilder().setName("a").build(), 1),
          IntStream.range(0, PARTITION_COUNT).mapToObj(GroupConsumerTest::getSlots).toList());

  @Test
  void pollsShareOneProbeOfEachPartitionAndReadOnlyTheReadyOnes() throws InterruptedException {
    assertThat(consumer.pollBatch(Duration.ofSeconds(1)).getChangesList()).isEmpty();
    assertThat(consumer.pollBatch(Duration.ofSeconds(1)).getChangesList()).isEmpty();
    assertThat(requestCount.getAndSet(0)).isEqualTo(PARTITION_COUNT);

    for (int partition = 0; partition < 50; partition++) {
      SlotRange slots = getSlots(20 * partition);
      readySlots.add(slots.getStart());
      waitingProbes.get(slots.getStart()).complete(createProbe(slots));
    }
    ConsumerBatch batch = consumer.pollBatch(Duration.ofSeconds(60));
    consumer.acknowledgeBatch(batch.getReceipt());

    assertThat(batch.getChangesList()).hasSize(50).doesNotHaveDuplicates();
    assertThat(requestCount).as("a probe, a read, a lease and an ack each").hasValue(4 * 50);
  }

  /** Each kind of request to one partition fails, until the partition is back. */
  @ParameterizedTest
  @CsvSource({"probe, 0", "probe, 60000", "read, 0", "lease, 0"})
  void unavailablePartitionFailsOnlyThePollsThatWouldBeEmpty(String failingKind, int waitMs)
      throws InterruptedException {
    AtomicBoolean isUnavailable = new AtomicBoolean(true);
    RequestExecutor executor =
        request -> {
          String kind =
              request.hasStoreCommand()
                  ? "lease"
                  : request.getStoreQuery().hasReadChanges() ? "read" : "probe";
          if (isUnavailable.get() && kind.equals(failingKind) && getFirstSlot(request) == 0) {
            return CompletableFuture.failedFuture(
                new PinlogException(ErrorCode.UNAVAILABLE, "no leader"));
          }
          return executeRequest(request);
        };
    GroupConsumer partial = createConsumer(executor);
    readySlots.add(0);

    assertThatThrownBy(() -> pollReportingOutages(partial, waitMs))
        .hasMessageContainingAll("found none from 1", "no leader");
    readySlots.add(SLOTS_PER_PARTITION);
    assertThat(pollReportingOutages(partial, 0).getChangesList()).hasSize(1);

    isUnavailable.set(false);
    readySlots.clear();
    // A poll may still have the earlier probe's result.
    partial.pollBatch(Duration.ZERO);
    assertThat(pollReportingOutages(partial, 0).getChangesList()).isEmpty();
  }

  @Test
  void pollWithoutAWaitEndsOnlyAfterEveryPartitionHasAnswered() {
    CompletableFuture<Response> timeout = new CompletableFuture<>();
    CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS)
        .execute(
            () ->
                timeout.completeExceptionally(new PinlogException(ErrorCode.UNAVAILABLE, "late")));
    GroupConsumer partial =
        createConsumer(request -> request.getSlot() == 0 ? timeout : executeRequest(request));
    assertThatThrownBy(() -> pollReportingOutages(partial, 0)).hasMessageContaining("late");
  }

  /** The near partition always has records, and its answers precede those of the slow one. */
  @ParameterizedTest
  @CsvSource({"read, 300", "lease, 400", "read, 2200"})
  void slowPartitionIsDeliveredBesideABusyOne(String slowKind, int delayMs)
      throws InterruptedException {
    readySlots.addAll(List.of(0, SLOTS_PER_PARTITION));
    GroupConsumer partial =
        createConsumer(
            request -> {
              boolean isSlowKind =
                  slowKind.equals("lease")
                      ? request.getStoreCommand().getConsumerGroup().hasAcquire()
                      : request.getStoreQuery().hasReadChanges();
              return isSlowKind && getFirstSlot(request) == 0
                  ? executeRequest(request)
                      .thenApplyAsync(
                          response -> response,
                          CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS))
                  : executeRequest(request);
            });
    // Ends only at the class's timeout if the slow partition starves.
    for (int deliveredCount = 0; deliveredCount < 2; Thread.sleep(10)) {
      if (partial.pollBatch(Duration.ZERO).getChangesList().stream()
          .anyMatch(change -> change.getStreamId().equals("log/0"))) {
        deliveredCount++;
      }
    }
  }

  /** The documented loop catches nothing. */
  @Test
  void pollWithADurationOutlastsAnOutageButNotAFence() throws InterruptedException {
    assertThat(createUnavailableConsumer("no leader").pollBatch(Duration.ZERO).getChangesList())
        .isEmpty();
    assertThatThrownBy(
            () -> createUnavailableConsumer(Failures.FENCED_MESSAGE).pollBatch(Duration.ZERO))
        .hasMessageContaining(Failures.FENCED_MESSAGE);
  }

  private static GroupConsumer createUnavailableConsumer(String message) {
    return createConsumer(
        request ->
            CompletableFuture.failedFuture(new PinlogException(ErrorCode.UNAVAILABLE, message)));
  }

  private static ConsumerBatch pollReportingOutages(GroupConsumer consumer, int waitMs)
      throws InterruptedException {
    return consumer.pollBatch(PollGroupRequest.newBuilder().setWaitMs(waitMs).build(), () -> false);
  }

  private static int getFirstSlot(Request request) {
    return request.getStoreQuery().hasReadChanges()
        ? request.getStoreQuery().getReadChanges().getCursor().getSlots().getStart()
        : request.getSlot();
  }

  private static GroupConsumer createConsumer(RequestExecutor executor) {
    return new GroupConsumer(
        new GroupCalls(executor, ConsumerGroup.newBuilder().setName("a").build(), 1),
        List.of(getSlots(0), getSlots(1)));
  }

  private CompletableFuture<Response> executeRequest(Request request) {
    requestCount.incrementAndGet();
    StoreQuery query = request.getStoreQuery();
    if (query.getConsumerGroup().getProbeWaitMs() > 0) {
      return waitingProbes.computeIfAbsent(request.getSlot(), slot -> new CompletableFuture<>());
    } else if (query.hasConsumerGroup()) {
      return CompletableFuture.completedFuture(createProbe(request.getPartitionSlots()));
    }
    Response.Builder response = Response.newBuilder();
    if (query.hasReadChanges()) {
      response
          .getStoreBuilder()
          .getReadChangesBuilder()
          .setCursor(query.getReadChanges().getCursor())
          .addChangesBuilder()
          .setStreamId("log/" + getFirstSlot(request));
    }
    return CompletableFuture.completedFuture(response.build());
  }

  private Response createProbe(SlotRange slots) {
    Response.Builder response = Response.newBuilder();
    response
        .getStoreBuilder()
        .getConsumerGroupBuilder()
        .getProbeBuilder()
        .setIsReady(readySlots.contains(slots.getStart()))
        .getCheckpointBuilder()
        .setSlots(slots);
    return response.build();
  }

  private static SlotRange getSlots(int partition) {
    return Slots.createRange(
        partition * SLOTS_PER_PARTITION, (partition + 1) * SLOTS_PER_PARTITION);
  }
}
