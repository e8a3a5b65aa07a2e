package io.pinlog.systemtests.backup;

import static io.pinlog.client.Futures.await;
import static io.pinlog.systemtests.worker.AccountClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GenerationRecord;
import io.pinlog.api.v1.ListDueTasksRequest;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.DeployClient;
import io.pinlog.client.Futures;
import io.pinlog.client.ProjectionClient;
import io.pinlog.client.StoreClient;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.cluster.Polling;
import io.pinlog.local.load.ClusterAudit;
import io.pinlog.local.load.Violations;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.systemtests.cluster.AuditedLoad;
import io.pinlog.systemtests.worker.AccountClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Takes a full and an incremental backup under load, and continues in another cluster. */
@Timeout(600)
class BackupUnderLoadTest extends BackupTestBase {
  private static final int SENDER_COUNT = 8;
  private static final String PROJECTION_SOURCE =
      """
      @Projection(type = "account", name = "event-counts", version = 1)
      final class EventCounts implements Projector<Account.Event, Account.State> {
        public void applyEvent(Account.Event event, RecordInfo record, Rows<Account.State> rows) {
          if (event instanceof Account.Transfer) {
            rows.mergeRow("transfers", new Account.State(1));
          }
        }

        public Account.State mergeRows(Account.State left, Account.State right) {
          return new Account.State(left.balance() + right.balance());
        }
      }
      """;

  @RegisterExtension
  final ClusterExtension source = new ClusterExtension(options -> options.setPartitionCount(4));

  @RegisterExtension
  final ClusterExtension target = new ClusterExtension(options -> options.setPartitionCount(4));

  private record Signal(String streamId, String requestId, String json) {
    SignalResponse sendTo(AccountClient accounts) {
      return await(accounts.startSignal(streamId, requestId, "Transfer", json));
    }
  }

  private final Map<Signal, SignalResponse> acknowledgements = new ConcurrentHashMap<>();
  private volatile boolean stopped;

  @Test
  void restoresAcknowledgedAppendsAndContinuesWorkflows() throws Exception {
    AccountClient original = new AccountClient(source.getClient());
    Path effectLog = temporaryDirectory.resolve("effect.log");
    startWorkflows(original, effectLog);
    long oldEpoch = await(new StoreClient(source.getClient()).acquireStream("ledger/1", "old"));
    appendEvent(source, oldEpoch, 0);

    Map<Signal, SignalResponse> acknowledged;
    Map<String, List<ByteString>> histories;
    try (AuditedLoad counters = new AuditedLoad(source.getClient(), "backup");
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Integer>> senders =
          IntStream.range(0, SENDER_COUNT)
              .mapToObj(index -> threads.submit(() -> sendTransfers(original, index), index))
              .toList();
      try {
        waitUntil(() -> acknowledgements.size() > 100);
        long fullRecordCount = createBackup(source).get("recordCount").asLong();
        source.getCluster().findLeader(1).orElseThrow().kill();
        int countAfterFullBackup = acknowledgements.size();
        waitUntil(() -> acknowledgements.size() > countAfterFullBackup + 100);
        histories = readHistories(source);
        acknowledged = Map.copyOf(acknowledgements);
        assertThat(createBackup(source).get("recordCount").asLong()).isGreaterThan(fullRecordCount);
      } finally {
        stopped = true;
      }
      senders.forEach(Futures::await);
      counters.assertNoViolations();
    }
    StreamHead parkedHead = original.getHead("account/parked");
    List<GenerationRecord> generations = listGenerations(source);
    List<Task> timers = listTimers(source);
    source.getCluster().getNodes().forEach(LocalNode::kill);
    String idempotencyKey = Files.readAllLines(effectLog).getFirst().substring(0, 32);
    Files.delete(effectLog);
    Files.createFile(Path.of(effectLog + ".unblock"));

    runBackupCommand(target, "restore").requireSuccess();

    assertContainsHistories(target, histories);
    AccountClient restored = new AccountClient(target.getClient());
    acknowledged.forEach(
        (signal, response) -> {
          SignalResponse repeated = signal.sendTo(restored);
          assertThat(repeated.getPosition()).isEqualTo(response.getPosition());
          assertThat(repeated.getDigest()).isEqualTo(response.getDigest());
        });
    assertThat(restored.getHead("account/parked")).isEqualTo(parkedHead);
    assertThat(listGenerations(target)).hasSize(3).isEqualTo(generations);
    assertThat(listTimers(target)).hasSize(1).isEqualTo(timers);
    waitUntil(() -> restored.getBalance("account/effect") == 101);
    assertThat(Files.readAllLines(effectLog))
        .isNotEmpty()
        .allMatch(line -> line.startsWith(idempotencyKey));

    restored.sendDeposit("account/timer", 2);
    assertThat(restored.getBalance("account/timer")).isEqualTo(3);
    assertThat(restored.getHead("account/timer").getPin().getLogicVersion()).isEqualTo(1);
    restored.deployVersion(3, PROJECTION_SOURCE, temporaryDirectory);
    restored.sendDeposit("account/new", 1);
    assertThat(restored.getHead("account/new").getPin().getLogicVersion()).isEqualTo(3);

    assertThatThrownBy(() -> appendEvent(target, oldEpoch, 1))
        .isInstanceOfSatisfying(
            PinlogException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.STALE_EPOCH));
    appendEvent(
        target, await(new StoreClient(target.getClient()).acquireStream("ledger/1", "new")), 1);
    assertProjectionIsRebuilt(assertTransfersArriveOnce(restored));
    Violations violations = new Violations();
    ClusterAudit.replayAllStreams(target.getClient(), violations);
    assertThat(violations.getDescriptions()).isEmpty();
    assertThat(target.runCommand("cluster", "scrub").requireSuccess().output())
        .contains(": 0 repaired");
  }

  private void startWorkflows(AccountClient accounts, Path effectLog) throws IOException {
    AuditedLoad.deployCounter(source.getClient());
    accounts.deployVersion(1, temporaryDirectory);
    accounts.sendDeposit("account/timer", 1);
    accounts.sendSignal(
        "account/timer", "StartTimer", "{'name':'t','delayMs':86400000,'amount':5}");
    accounts.deployVersion(2, PROJECTION_SOURCE, temporaryDirectory);
    accounts.sendDeposit("account/effect", 1);
    accounts.sendSignal(
        "account/effect",
        "Call",
        "{'effect':'retried','mode':'block','logFile':'" + effectLog + "'}");
    accounts.sendDeposit("account/parked", 1);
    accounts.sendSignal("account/parked", "StartFailingTimer", "{'mode':'throw'}");
    waitUntil(() -> accounts.getHead("account/parked").hasParking() && Files.exists(effectLog));
  }

  private void sendTransfers(AccountClient accounts, int index) {
    accounts.sendDeposit("account/sender-" + index, 0);
    accounts.sendDeposit("account/receiver-" + index, 0);
    while (!stopped) {
      Signal signal =
          new Signal(
              "account/sender-" + index,
              UUID.randomUUID().toString(),
              "{'target':'account/receiver-" + index + "','count':1}");
      acknowledgements.put(signal, signal.sendTo(accounts));
      Polling.sleepFor(Duration.ofMillis(50));
    }
  }

  /** Returns the number of transfers. */
  private long assertTransfersArriveOnce(AccountClient accounts) {
    long totalCount = 0;
    StoreClient store = new StoreClient(target.getClient());
    waitUntil(
        () ->
            listTasks(target)
                .noneMatch(task -> task.getDecision().getKind() == DecisionKind.SEND_SIGNAL));
    for (int index = 0; index < SENDER_COUNT; index++) {
      long transferCount =
          store
              .scanRecords("account/sender-" + index, 0)
              .filter(record -> record.getPayload().getType().equals("Transfer"))
              .count();
      assertThat(accounts.getBalance("account/receiver-" + index)).isEqualTo(transferCount);
      totalCount += transferCount;
    }
    return totalCount;
  }

  private void assertProjectionIsRebuilt(long transferCount) {
    ProjectionClient projections = new ProjectionClient(target.getClient());
    waitUntil(
        () ->
            await(projections.getRow("event-counts", "transfers")).getRowsList().stream()
                .anyMatch(
                    row ->
                        row.getValue()
                            .toStringUtf8()
                            .equals("{\"balance\":" + transferCount + "}")));
  }

  private static void appendEvent(ClusterExtension cluster, long epoch, long position) {
    StreamRecord.Builder record =
        StreamRecord.newBuilder()
            .setRequestId("event-" + position)
            .setPayload(
                Payload.newBuilder()
                    .setType("Posted")
                    .setSchemaVersion(1)
                    .setData(ByteString.fromHex("00ff")));
    await(
        new StoreClient(cluster.getClient())
            .appendRecords(
                AppendRequest.newBuilder()
                    .setStreamId("ledger/1")
                    .setEpoch(epoch)
                    .setExpectedPosition(position)
                    .addRecords(record)
                    .build()));
  }

  private static List<GenerationRecord> listGenerations(ClusterExtension cluster) {
    DeployClient deploys = new DeployClient(cluster.getClient());
    return await(deploys.listApplications()).stream()
        .flatMap(
            state ->
                await(deploys.listGenerations(state.getDeployment().getApplication())).stream())
        .toList();
  }

  private static List<Task> listTimers(ClusterExtension cluster) {
    return listTasks(cluster)
        .filter(task -> task.getDecision().getKind() == DecisionKind.START_TIMER)
        .toList();
  }

  private static Stream<Task> listTasks(ClusterExtension cluster) {
    StoreClient store = new StoreClient(cluster.getClient());
    ListDueTasksRequest request =
        ListDueTasksRequest.newBuilder()
            .setMaxDueTimeMs(Long.MAX_VALUE)
            .setMaxTaskCount(100_000)
            .build();
    return await(new ClusterClient(cluster.getClient()).listPartitions()).stream()
        .flatMap(
            partition ->
                await(store.listDueTasks(partition.getGroupId(), request)).getTasksList().stream());
  }
}
