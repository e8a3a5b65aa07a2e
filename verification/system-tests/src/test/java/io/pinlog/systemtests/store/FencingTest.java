package io.pinlog.systemtests.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.SubscriptionCheckpoint;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.client.Subscription;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.systemtests.ClusterExtension;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** P2 and subscriptions: writers compete for streams while nodes are killed and paused. */
@Timeout(300)
class FencingTest {
  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension();

  private static final int STREAM_COUNT = 8;
  private static final int WRITERS_PER_STREAM = 2;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final RequestExecutor executor = CLUSTER.getClient().withTimeout(TIMEOUT);
  private final StoreClient store = new StoreClient(executor);
  private final List<CompetingWriter> writers =
      IntStream.range(0, STREAM_COUNT * WRITERS_PER_STREAM)
          .mapToObj(
              index -> new CompetingWriter(store, "type" + index % STREAM_COUNT + "/key", index))
          .toList();
  private final List<Future<?>> writerTasks = new ArrayList<>();

  @Test
  void storesExactlyTheAcknowledgedAppendsAndDeliversThemOnce() throws Exception {
    AtomicBoolean stopped = new AtomicBoolean();
    AtomicBoolean writersFinished = new AtomicBoolean();
    Future<Map<String, List<StreamRecord>>> delivered;
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      writers.forEach(writer -> writerTasks.add(threads.submit(() -> writer.writeUntil(stopped))));
      delivered = threads.submit(() -> consumeSubscription(writersFinished));
      try {
        injectFaults(CLUSTER.getCluster());
        stopped.set(true);
        writerTasks.forEach(Futures::await);
      } finally {
        stopped.set(true);
        writersFinished.set(true);
      }
    }

    Map<String, List<StreamRecord>> stored = new HashMap<>();
    writers.stream()
        .collect(Collectors.groupingBy(writer -> writer.streamId))
        .forEach(
            (streamId, streamWriters) -> {
              stored.put(streamId, store.scanRecords(streamId, 0).toList());
              auditStream(stored.get(streamId), streamWriters);
            });
    assertThat(delivered.get()).isEqualTo(stored);
    assertThat(
            store
                .scanStreams(ListStreamsRequest.newBuilder().setMaxStreamCount(1).build())
                .map(StreamHead::getStreamId))
        .containsExactlyInAnyOrderElementsOf(stored.keySet());
    long countedStaleAppends =
        Futures.await(new ClusterClient(executor).listPartitions()).stream()
            .mapToLong(
                group ->
                    Futures.await(store.getPartitionState(group.getGroupId()))
                        .getStaleAppendCount())
            .sum();
    // The store also counts a refusal whose response was lost.
    assertThat(writers.stream().mapToLong(writer -> writer.staleCount).sum())
        .isBetween(1L, countedStaleAppends);
  }

  private void injectFaults(LocalCluster cluster) {
    awaitProgress();
    cluster.getNode(0).kill();
    awaitProgress();
    cluster.getNode(0).start();
    cluster.waitUntilHealthy();
    cluster.getNode(1).pause();
    try {
      awaitProgress();
    } finally {
      cluster.getNode(1).resume();
    }
    cluster.waitUntilHealthy();
    awaitProgress();
  }

  /** Waits until every writer has had more appends acknowledged. */
  private void awaitProgress() {
    Map<CompetingWriter, Long> targets =
        writers.stream()
            .collect(
                Collectors.toMap(writer -> writer, writer -> writer.acknowledgedCount.get() + 10));
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              writerTasks.stream().filter(Future::isDone).forEach(Futures::await);
              return writers.stream()
                  .allMatch(writer -> writer.acknowledgedCount.get() >= targets.get(writer));
            });
  }

  private static void auditStream(List<StreamRecord> records, List<CompetingWriter> streamWriters) {
    List<Long> epochs = streamWriters.stream().flatMap(writer -> writer.epochs.stream()).toList();
    assertThat(epochs).doesNotHaveDuplicates();
    List<StreamRecord> expected = new ArrayList<>();
    for (CompetingWriter writer : streamWriters) {
      for (CompetingWriter.Acknowledgement acknowledgement : writer.acknowledgements) {
        AppendRequest request = acknowledgement.request();
        long position = acknowledgement.response().getPosition();
        assertThat(position).isEqualTo(request.getExpectedPosition());
        for (StreamRecord record : request.getRecordsList()) {
          expected.add(
              record.toBuilder()
                  .setPosition(position++)
                  .setEpoch(request.getEpoch())
                  .setLogIndex(acknowledgement.response().getLogIndex())
                  .build());
        }
      }
    }
    expected.sort(Comparator.comparingLong(StreamRecord::getPosition));
    assertThat(records).map(record -> record.toBuilder().clearPin().build()).isEqualTo(expected);

    // An epoch is its handoff's log index, so a record must lie between its own and the next one.
    TreeSet<Long> handoffIndexes = new TreeSet<>(epochs);
    handoffIndexes.add(Long.MAX_VALUE);
    records.forEach(
        record ->
            assertThat(record.getLogIndex())
                .isBetween(record.getEpoch(), handoffIndexes.higher(record.getEpoch())));
  }

  /**
   * Resumes from a serialized checkpoint at random, and checks each record against the watermarks.
   */
  private Map<String, List<StreamRecord>> consumeSubscription(AtomicBoolean writersFinished)
      throws Exception {
    Random random = new Random(1);
    Map<String, List<StreamRecord>> delivered = new HashMap<>();
    Subscription subscription = Subscription.open(executor, List.of());
    boolean lastPass = false;
    while (!lastPass || !subscription.isCaughtUp()) {
      if (!lastPass && (writersFinished.get() || random.nextInt(20) == 0)) {
        lastPass = writersFinished.get();
        subscription =
            Subscription.resume(
                executor,
                SubscriptionCheckpoint.parseFrom(subscription.getCheckpoint().toByteArray()));
      }
      List<Subscription.Watermark> watermarks = subscription.getWatermarks();
      for (StreamChange change : subscription.pollChanges(Duration.ofMillis(50))) {
        int slot = Slots.computeSlot(change.getStreamId());
        long watermark =
            watermarks.stream()
                .filter(candidate -> Slots.containsSlot(candidate.slots(), slot))
                .findFirst()
                .orElseThrow()
                .logIndex();
        assertThat(change.getRecord().getLogIndex()).isGreaterThan(watermark);
        delivered
            .computeIfAbsent(change.getStreamId(), streamId -> new ArrayList<>())
            .add(change.getRecord());
      }
    }
    return delivered;
  }
}
