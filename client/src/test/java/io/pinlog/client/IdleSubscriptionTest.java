package io.pinlog.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.ReadChangesResponse;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StreamChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The partitions hold each probe until the test ends its wait. */
@Timeout(120)
class IdleSubscriptionTest {
  /** More than the reads that may be pending. */
  private static final int PARTITION_COUNT = 128;

  private static final int SLOTS_PER_PARTITION = Slots.COUNT / PARTITION_COUNT;

  private record Probe(ReadChangesRequest request, CompletableFuture<Response> response) {}

  private final Map<Integer, Probe> heldProbes = new HashMap<>();
  private final long[] appliedIndexes = new long[PARTITION_COUNT];
  private final List<StreamChange> changes = new ArrayList<>();
  private final Subscription subscription = Subscription.open(this::executeRequest, List.of());
  private int requestCount;
  private @Nullable ErrorCode failureCode;

  @BeforeEach
  void waitInEveryPartition() throws InterruptedException {
    pollUntilAllProbesAreHeld();
  }

  @Test
  void idlePartitionsGetNoFurtherRequests() throws InterruptedException {
    assertThat(subscription.pollChanges(Duration.ofMillis(500))).isEmpty();
    assertThat(requestCount).isEqualTo(2 * PARTITION_COUNT);
    assertThat(subscription.isCaughtUp()).isTrue();
  }

  @Test
  void waitGrowsUpToItsLimitAndRestartsAfterARecord() throws InterruptedException {
    for (int expectedWaitMs : List.of(200, 800, 3_200, 5_000, 5_000)) {
      assertThat(getProbe(0).request().getWaitMs()).isEqualTo(expectedWaitMs);
      answerProbe(0);
      pollUntilAllProbesAreHeld();
    }
    appliedIndexes[0]++;
    answerProbe(0);
    pollUntilAllProbesAreHeld();
    assertThat(getProbe(0).request().getWaitMs()).isEqualTo(200);
  }

  @Test
  void probeNeverMovesTheCursorPastARecord() throws InterruptedException {
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      appliedIndexes[partition] = 2;
      answerProbe(partition);
    }
    pollUntilAllProbesAreHeld();
    assertThat(changes).hasSize(2 * PARTITION_COUNT).doesNotHaveDuplicates();
  }

  @Test
  void timeoutOfAWaitIsNoOutage() throws InterruptedException {
    failProbe(0, ErrorCode.UNAVAILABLE);
    pollUntilAllProbesAreHeld();
    assertThat(subscription.isCaughtUp()).isTrue();
  }

  @Test
  void outageIsReportedAndPollingContinues() throws InterruptedException {
    failureCode = ErrorCode.UNAVAILABLE;
    failProbe(0, ErrorCode.UNAVAILABLE);
    assertThatThrownBy(this::pollUntilAllProbesAreHeld).hasMessage("injected failure");
    assertThat(subscription.isCaughtUp()).isFalse();

    failureCode = null;
    appliedIndexes[0]++;
    pollUntilAllProbesAreHeld();
    assertThat(changes).hasSize(1);
  }

  @Test
  void refusalIsReported() {
    failureCode = ErrorCode.INVALID_ARGUMENT;
    failProbe(0, ErrorCode.INVALID_ARGUMENT);
    assertThatThrownBy(this::pollUntilAllProbesAreHeld).hasMessage("injected failure");
  }

  private void pollUntilAllProbesAreHeld() throws InterruptedException {
    while (heldProbes.size() < PARTITION_COUNT) {
      changes.addAll(subscription.pollChanges(Duration.ofMillis(1)));
    }
  }

  private Probe getProbe(int partition) {
    return requireNonNull(heldProbes.get(partition));
  }

  private void answerProbe(int partition) {
    Probe probe = requireNonNull(heldProbes.remove(partition));
    probe.response().complete(createResponse(probe.request()));
  }

  private void failProbe(int partition, ErrorCode code) {
    requireNonNull(heldProbes.remove(partition))
        .response()
        .completeExceptionally(new PinlogException(code, "injected failure"));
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
    requestCount++;
    ReadChangesRequest read = request.getStoreQuery().getReadChanges();
    if (failureCode != null) {
      return CompletableFuture.failedFuture(new PinlogException(failureCode, "injected failure"));
    } else if (read.getWaitMs() == 0) {
      return CompletableFuture.completedFuture(createResponse(read));
    }
    Probe probe = new Probe(read, new CompletableFuture<>());
    assertThat(heldProbes.put(getPartition(read), probe)).isNull();
    return probe.response();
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
    for (long index = read.getCursor().getLowIndex() + 1;
        index <= appliedIndex && !read.getSkipsToLatest();
        index++) {
      page.addChangesBuilder()
          .setStreamId("order/" + getPartition(read))
          .getRecordBuilder()
          .setLogIndex(index);
    }
    return response.build();
  }

  private static int getPartition(ReadChangesRequest read) {
    return read.getCursor().getSlots().getStart() / SLOTS_PER_PARTITION;
  }
}
