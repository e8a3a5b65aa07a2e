package io.pinlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ReadChangesResponse;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.SubscriptionCursor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Responses arrive out of order, fail or are withheld, while the consumer keeps restarting. */
class SubscriptionTest {
  private static final int PARTITION_COUNT = 4;
  private static final int SLOTS_PER_PARTITION = Slots.COUNT / PARTITION_COUNT;
  private static final int RECORD_COUNT = 50;

  private record PendingRead(SubscriptionCursor cursor, CompletableFuture<Response> response) {}

  private final Random random = new Random(1);
  private final List<PendingRead> pendingReads = new ArrayList<>();
  private final long[] deliveredIndexes = new long[PARTITION_COUNT];
  private Subscription subscription = Subscription.open(this::executeRequest, List.of());

  @Test
  @Timeout(120)
  void checkpointAndWatermarksNeverPassAnUndeliveredRecord() throws InterruptedException {
    consumePartitionsFrom(1);
    assertThat(deliveredIndexes[0]).isZero();

    consumePartitionsFrom(0);
  }

  @Test
  @Timeout(120)
  void unansweredReadsNeitherStopOthersNorFillTheBuffer() throws InterruptedException {
    int partitionCount = 256;
    Subscription stalled =
        Subscription.open(
            request -> request.hasCluster() ? createMap(partitionCount) : executeRequest(request),
            List.of());
    while (pendingReads.size() < partitionCount) {
      assertThat(stalled.pollChanges(Duration.ofMillis(100))).isEmpty();
    }

    List.copyOf(pendingReads).forEach(this::answerRead);
    int deliveredCount = 0;
    for (int pollCount = 0; pollCount < partitionCount; pollCount++) {
      deliveredCount += stalled.pollChanges(Duration.ZERO).size();
    }

    assertThat(deliveredCount).isEqualTo(64);
    assertThat(stalled.getWatermarks()).filteredOn(mark -> mark.logIndex() > 0).hasSize(64);
  }

  /** Withholds the responses of the partitions below {@code firstPartition}. */
  private void consumePartitionsFrom(int firstPartition) throws InterruptedException {
    while (Arrays.stream(deliveredIndexes)
        .skip(firstPartition)
        .anyMatch(index -> index < RECORD_COUNT)) {
      Collections.shuffle(pendingReads, random);
      pendingReads.stream()
          .filter(read -> getPartition(read.cursor()) >= firstPartition)
          .limit(random.nextInt(4))
          .forEach(this::completeRead);
      pendingReads.removeIf(read -> read.response().isDone());
      try {
        for (StreamChange change : subscription.pollChanges(Duration.ofMillis(1))) {
          int partition = Integer.parseInt(change.getStreamId());
          assertThat(change.getRecord().getLogIndex()).isEqualTo(++deliveredIndexes[partition]);
        }
      } catch (PinlogException e) {
        assertThat(e).hasMessage("injected failure");
      }
      assertThat(
              subscription.getWatermarks().stream()
                  .mapToLong(Subscription.Watermark::logIndex)
                  .toArray())
          .isEqualTo(deliveredIndexes);
      if (subscription.isCaughtUp()) {
        assertThat(deliveredIndexes).containsOnly(RECORD_COUNT);
      }
      if (random.nextInt(10) == 0) {
        subscription = Subscription.resume(this::executeRequest, subscription.getCheckpoint());
      }
    }
  }

  private CompletableFuture<Response> executeRequest(Request request) {
    CompletableFuture<Response> response = new CompletableFuture<>();
    if (!request.hasCluster()) {
      pendingReads.add(
          new PendingRead(request.getStoreQuery().getReadChanges().getCursor(), response));
      return response;
    }
    return createMap(PARTITION_COUNT);
  }

  private static CompletableFuture<Response> createMap(int partitionCount) {
    int slotCount = Slots.COUNT / partitionCount;
    Response.Builder map = Response.newBuilder();
    for (int index = 0; index < partitionCount; index++) {
      map.getClusterBuilder()
          .getClusterMapBuilder()
          .addGroupsBuilder()
          .setGroupId(index + 1)
          .setSlots(Slots.createRange(index * slotCount, (index + 1) * slotCount));
    }
    return CompletableFuture.completedFuture(map.build());
  }

  private void completeRead(PendingRead read) {
    if (random.nextInt(5) == 0) {
      read.response()
          .completeExceptionally(new PinlogException(ErrorCode.UNAVAILABLE, "injected failure"));
    } else {
      answerRead(read);
    }
  }

  private void answerRead(PendingRead read) {
    long index = Math.min(read.cursor().getLowIndex() + 1, RECORD_COUNT);
    Response.Builder response = Response.newBuilder();
    ReadChangesResponse.Builder page =
        response
            .getStoreBuilder()
            .getReadChangesBuilder()
            .setCursor(read.cursor().toBuilder().setLowIndex(index))
            .setCaughtUp(index == RECORD_COUNT);
    if (index > read.cursor().getLowIndex()) {
      page.addChangesBuilder()
          .setStreamId(Integer.toString(getPartition(read.cursor())))
          .getRecordBuilder()
          .setLogIndex(index);
    }
    read.response().complete(response.build());
  }

  private static int getPartition(SubscriptionCursor cursor) {
    return cursor.getSlots().getStart() / SLOTS_PER_PARTITION;
  }
}
