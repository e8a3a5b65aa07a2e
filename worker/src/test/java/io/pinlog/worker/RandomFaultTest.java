package io.pinlog.worker;

import static io.pinlog.worker.AccountReleases.FIXED;
import static io.pinlog.worker.AccountReleases.ORIGINAL;
import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Assignment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks what clients observed against the stored histories, under seeded faults. */
@ParameterizedClass(name = "feature level {0}")
@ValueSource(ints = {FeatureLevels.FOURTH_LEVEL, FeatureLevels.FIFTH_LEVEL})
class RandomFaultTest extends WorkerTestBase {
  private static final int CLIENT_COUNT = 12;
  private static final int REQUESTS_PER_CLIENT = 150;
  private static final List<String> STREAM_IDS = List.of("account/0", "account/1", "account/2");

  private final Queue<Runnable> checks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger acknowledgedCount = new AtomicInteger();
  private final List<TestWorker> workers = new ArrayList<>();
  private final Map<String, List<StreamRecord>> histories = new HashMap<>();

  RandomFaultTest(int featureLevel) {
    partition.featureLevel = featureLevel;
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void everyAnswerMatchesTheStoredHistory(long seed) {
    STREAM_IDS.forEach(streamId -> worker.sendDeposit(streamId, 1));
    workers.addAll(List.of(worker, partition.startWorker(), partition.startWorker()));
    Random random = new Random(seed);
    workers.forEach(each -> each.network = request -> executeWithFaults(request, random));

    // Thread timing decides whether an append meets a handoff, so the load continues until one has.
    for (int round = 0; round < 20 && partition.getState().getStaleAppendCount() == 0; round++) {
      try (ExecutorService threads = Executors.newFixedThreadPool(CLIENT_COUNT)) {
        IntStream.range(round * CLIENT_COUNT, (round + 1) * CLIENT_COUNT)
            .mapToObj(
                index -> threads.submit(() -> runClient(index, new Random(seed * 100 + index))))
            .toList()
            .forEach(Futures::await);
      }
    }

    STREAM_IDS.forEach(streamId -> histories.put(streamId, partition.readRecords(streamId)));
    checks.forEach(Runnable::run);
    assertThat(histories.values().stream().mapToInt(List::size).sum())
        .isEqualTo(acknowledgedCount.get() + STREAM_IDS.size());
    assertThat(partition.getState().getStaleAppendCount()).isPositive();
    restartWorker();
    for (String streamId : STREAM_IDS) {
      assertThat(histories.get(streamId)).extracting(StreamRecord::getEpoch).isSorted();
      worker.runtime.getContext().verifyStream(streamId, _ -> ORIGINAL);
    }
  }

  /** Delays every request. It also loses, duplicates and delivers some after their failure. */
  private CompletableFuture<Response> executeWithFaults(Request request, Random random) {
    int fault = random.nextInt(60);
    if (fault == 0) {
      return TestWorker.createFailure(ErrorCode.UNAVAILABLE);
    }
    var delay =
        CompletableFuture.delayedExecutor(
            random.nextInt(fault == 1 ? 5000 : 500),
            TimeUnit.MICROSECONDS,
            Thread::startVirtualThread);
    var delivery =
        CompletableFuture.supplyAsync(() -> request, delay).thenCompose(partition::execute);
    return switch (fault) {
      case 1 -> TestWorker.createFailure(ErrorCode.UNAVAILABLE);
      case 2 -> delivery.thenCompose(_ -> TestWorker.createFailure(ErrorCode.UNAVAILABLE));
      case 3 -> delivery.thenCompose(_ -> partition.execute(request));
      default -> delivery;
    };
  }

  private void runClient(int clientIndex, Random random) {
    for (int index = 0; index < REQUESTS_PER_CLIENT; index++) {
      String streamId = STREAM_IDS.get(random.nextInt(STREAM_IDS.size()));
      int choice = random.nextInt(100);
      if (choice < 2) {
        moveLeadership(workers.get(random.nextInt(workers.size())));
      } else if (choice < 4) {
        partition.deployVersions(
            random.nextBoolean()
                ? assignVersion(1, ORIGINAL)
                : assignVersion(1, FIXED).setShadowRelease(ORIGINAL));
      } else if (choice < 20) {
        queryBalance(streamId);
      } else {
        sendSignal(streamId, clientIndex + "-" + index, choice < 55 ? "Deposit" : "Withdraw");
      }
    }
  }

  private synchronized void moveLeadership(TestWorker successor) {
    partition.getLeader().runtime.applyAssignment(Assignment.getDefaultInstance());
    partition.electLeader(successor);
  }

  private void queryBalance(String streamId) {
    long minRecordCount = partition.getHead(streamId).getNextPosition();
    GetWorkflowResponse response = retryRequest(leader -> leader.client.getWorkflow(streamId));
    long recordCount = response.getHead().getNextPosition();
    assertThat(recordCount)
        .isBetween(minRecordCount, partition.getHead(streamId).getNextPosition());
    checks.add(
        () ->
            assertThat(TestWorker.parseBalance(response))
                .isEqualTo(computeBalance(streamId, recordCount)));
  }

  private void sendSignal(String streamId, String requestId, String type) {
    long minRecordCount = partition.getHead(streamId).getNextPosition();
    try {
      SignalResponse response =
          retryRequest(leader -> leader.startSignal(streamId, requestId, type, "{'amount':1}"));
      acknowledgedCount.incrementAndGet();
      checks.add(
          () -> {
            StreamRecord record = histories.get(streamId).get((int) response.getPosition());
            assertThat(record.getRequestId()).isEqualTo(requestId);
            assertThat(record.getEpoch()).isEqualTo(response.getEpoch());
            assertThat(record.getDigest()).isEqualTo(response.getDigest());
          });
    } catch (PinlogException e) {
      assertThat(e.getCode()).as(e.getMessage()).isEqualTo(ErrorCode.REJECTED);
      long maxRecordCount = partition.getHead(streamId).getNextPosition();
      checks.add(
          () ->
              assertThat(
                      LongStream.rangeClosed(minRecordCount, maxRecordCount)
                          .map(count -> computeBalance(streamId, count)))
                  .as("balances during rejected request " + requestId)
                  .contains(0L));
    }
  }

  private <T> T retryRequest(Function<TestWorker, CompletableFuture<T>> request) {
    while (true) {
      try {
        return Futures.await(request.apply(partition.getLeader()));
      } catch (PinlogException e) {
        if (!e.isRetryable() || Thread.currentThread().isInterrupted()) {
          throw e;
        }
      }
    }
  }

  private long computeBalance(String streamId, long recordCount) {
    return histories.get(streamId).stream()
        .limit(recordCount)
        .mapToLong(record -> record.getPayload().getType().equals("Deposit") ? 1 : -1)
        .sum();
  }
}
