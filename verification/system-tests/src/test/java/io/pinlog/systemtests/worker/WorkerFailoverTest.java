package io.pinlog.systemtests.worker;

import static io.pinlog.systemtests.worker.AccountClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.Futures;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.cluster.Processes;
import io.pinlog.systemtests.ClusterExtension;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** P6 and P10: requests, timers and effects continue through the loss of an owner. */
class WorkerFailoverTest {
  private static final int CLIENT_COUNT = 16;
  private static final int STREAM_COUNT = 40;

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(
          options -> options.putEnvironmentVariable("PINLOG_SECRET_BONUS_AMOUNT", "4000"));

  @TempDir static Path directory;
  private static AccountClient accounts;

  private record Acknowledgement(String streamId, String requestId, SignalResponse response) {}

  private final Queue<Acknowledgement> acknowledgements = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean stopped = new AtomicBoolean();

  @BeforeAll
  static void deployAccounts() throws IOException {
    accounts = new AccountClient(CLUSTER.getClient());
    accounts.deployVersion(1, directory);
  }

  @Test
  void eachSignalIsAppliedOnceWhileOwnersAreKilledAndPaused() {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var clients =
          IntStream.range(0, CLIENT_COUNT)
              .mapToObj(index -> threads.submit(() -> sendDeposits(index)))
              .toList();
      try {
        injectFaults();
      } finally {
        stopped.set(true);
      }
      clients.forEach(Futures::await);
    }

    Map<String, List<StreamRecord>> histories = new HashMap<>();
    for (Acknowledgement acknowledgement : acknowledgements) {
      SignalResponse response = acknowledgement.response();
      StreamRecord record =
          histories
              .computeIfAbsent(
                  acknowledgement.streamId(),
                  streamId -> accounts.store.scanRecords(streamId, 0).toList())
              .get((int) response.getPosition());
      assertThat(record.getRequestId()).isEqualTo(acknowledgement.requestId());
      assertThat(record.getEpoch()).isEqualTo(response.getEpoch());
      assertThat(record.getDigest()).isEqualTo(response.getDigest());
    }
    assertThat(histories.values().stream().mapToInt(List::size).sum())
        .isEqualTo(acknowledgements.size());
    histories
        .values()
        .forEach(records -> assertThat(records).extracting(StreamRecord::getEpoch).isSorted());
    assertThat(histories.get("account/0").stream().map(StreamRecord::getEpoch).distinct())
        .hasSizeGreaterThanOrEqualTo(4);
    for (Acknowledgement early : acknowledgements.stream().limit(100).toList()) {
      assertThat(
              Futures.await(
                  accounts.startSignal(
                      early.streamId(), early.requestId(), "Deposit", "{'amount':1}")))
          .isEqualTo(early.response());
    }
  }

  @Test
  void newOwnerFinishesTimersEffectsAndSignals() throws IOException {
    String streamId = "account/tasks";
    Path logFile = directory.resolve("effect.log");
    accounts.sendDeposit(streamId, 0);
    accounts.sendSignal(
        streamId, "Call", "{'effect':'retried','mode':'block','logFile':'" + logFile + "'}");
    waitUntil(() -> Files.exists(logFile) && Files.size(logFile) > 0);
    LocalNode owner = accounts.getLeader(CLUSTER.getCluster(), streamId);
    accounts.sendSignal(
        streamId,
        "Call",
        "{'effect':'retried','mode':'secret','logFile':'" + directory.resolve("secret.log") + "'}");
    accounts.sendSignal(streamId, "StartTimer", "{'name':'t','delayMs':1000,'amount':5}");
    accounts.sendSignal(streamId, "Transfer", "{'target':'account/receiver','count':100}");
    owner.kill();
    try {
      waitUntil(() -> Files.readAllLines(logFile).size() >= 2);
      Files.createFile(directory.resolve("effect.log.unblock"));
      waitUntil(() -> accounts.getHead(streamId).getNextPosition() >= 108);

      assertThat(Set.copyOf(Files.readAllLines(logFile))).as("idempotency keys").hasSize(1);
      assertThat(accounts.getBalance(streamId)).isEqualTo(4105);
      assertThat(accounts.getBalance("account/receiver")).isEqualTo(5050);
    } finally {
      owner.start();
      CLUSTER.getCluster().waitUntilHealthy();
    }
  }

  private void injectFaults() {
    getHealthyOwner().findWorkerProcess().orElseThrow().destroyForcibly();
    waitForProgress();

    ProcessHandle worker = getHealthyOwner().findWorkerProcess().orElseThrow();
    Processes.sendSignal(worker, "STOP");
    waitForProgress();
    Processes.sendSignal(worker, "CONT");

    LocalNode node = getHealthyOwner();
    node.pause();
    waitForProgress();
    node.resume();
    getHealthyOwner();
  }

  /** Returns the node that owns the hottest stream, once the cluster has recovered. */
  private LocalNode getHealthyOwner() {
    LocalCluster cluster = CLUSTER.getCluster();
    cluster.waitUntilHealthy();
    waitForProgress();
    return accounts.getLeader(cluster, "account/0");
  }

  /** Waits for more acknowledgements on the hottest stream than could have been in flight. */
  private void waitForProgress() {
    long expectedCount = countHotAcknowledgements() + 3 * CLIENT_COUNT;
    waitUntil(() -> countHotAcknowledgements() >= expectedCount);
  }

  private long countHotAcknowledgements() {
    return acknowledgements.stream().filter(each -> each.streamId().equals("account/0")).count();
  }

  private void sendDeposits(int clientIndex) {
    Random random = new Random(clientIndex);
    for (int index = 0; !stopped.get(); index++) {
      String streamId = "account/" + (int) (STREAM_COUNT * Math.pow(random.nextDouble(), 3));
      String requestId = clientIndex + "-" + index;
      SignalResponse response =
          Futures.await(accounts.startSignal(streamId, requestId, "Deposit", "{'amount':1}"));
      acknowledgements.add(new Acknowledgement(streamId, requestId, response));
      assertThat(accounts.getBalance(streamId)).isGreaterThan(response.getPosition());
    }
  }
}
