package io.pinlog.systemtests.backup;

import static io.pinlog.client.Futures.await;
import static io.pinlog.systemtests.worker.AccountClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HoldRequest;
import io.pinlog.api.v1.LayerKind;
import io.pinlog.api.v1.LoadStreamRequest;
import io.pinlog.api.v1.LoadStreamResponse;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.backup.BackupLocation;
import io.pinlog.backup.BackupRestorer;
import io.pinlog.backup.BackupWriter;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.StoreClient;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.systemtests.LocalMinio;
import io.pinlog.systemtests.worker.AccountClient;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Backups in S3, with faults at chosen requests of the command. */
@Timeout(600)
class BackupFaultTest extends BackupTestBase {
  private static final String URL = "s3://" + LocalMinio.BUCKET + "/backups";
  private static final int RECORD_BYTES = 100_000;

  @AutoClose private final LocalMinio minio = new LocalMinio();

  @RegisterExtension
  final ClusterExtension source =
      new ClusterExtension(options -> minio.configureNodes(options.setPartitionCount(2)));

  /** Its nodes lack the S3 variables, so the command relays their data. */
  @RegisterExtension
  final ClusterExtension target = new ClusterExtension(options -> options.setPartitionCount(4));

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<String> messages = new ArrayList<>();
  private final String sender = findStreamId("account/sender-", 0);
  private final String receiver = findStreamId("account/receiver-", 3);

  @Test
  void survivesFaultsAndCopiesOnlyWhatChanged() throws Exception {
    assumeTrue(LocalMinio.isInstalled(), "minio is not on the PATH");
    minio.startServer(temporaryDirectory);
    AccountClient accounts = new AccountClient(source.getClient());
    accounts.deployVersion(1, temporaryDirectory);
    IntStream.range(0, 30).forEach(_ -> accounts.sendDeposit(sender, 1));
    accounts.sendDeposit(receiver, 0);
    long fullBytes = appendRecords(source, "first", 200);

    PinlogClient interrupted =
        interceptOnce(source, request -> request.getBackupRequest().hasHold(), this::failCommand);
    assertThatThrownBy(() -> createBackup(interrupted, URL)).hasMessageContaining("Interrupted");
    assertThatThrownBy(() -> openLocation(URL).readManifest(0))
        .hasMessageContaining("has no complete backup");
    assertThat(createBackup(source.getClient(), URL).writtenBytes()).isLessThan(fullBytes / 100);

    long newBytes = appendRecords(source, "second", 20);
    BackupWriter.Result increment =
        new BackupWriter(
                interceptOnce(source, this::uploadsRecords, this::splitAndKillLeader),
                openLocation(URL),
                /* skipsVerification= */ true)
            .writeBackup("", messages::add);
    assertThat(increment.readBytes()).isBetween(newBytes, 2 * newBytes);
    assertThat(increment.writtenBytes()).isBetween(newBytes, 2 * newBytes);
    assertThat(increment.manifest().getPartitionsCount()).isEqualTo(3);

    Map<String, List<ByteString>> histories = readHistories(source);
    BackupManifest manifest = createBackup(interceptCut(accounts), URL).manifest();
    assertThat(messages).noneMatch(message -> message.contains("relays"));
    source.getCluster().getNodes().forEach(LocalNode::kill);
    assertThat(runS3Command("verify", URL)).startsWith("Verified backup 3");

    restoreThroughFaults(manifest);
    assertThat(readHistories(target)).isEqualTo(histories);
    LoadStreamResponse loaded =
        await(
            new StoreClient(target.getClient())
                .loadStream(
                    LoadStreamRequest.newBuilder()
                        .setStreamId(sender)
                        .setUseServingRelease(true)
                        .build()));
    assertThat(loaded.hasSnapshot()).isTrue();
    assertThat(loaded.getRecordsList()).isEmpty();
    assertThat(new AccountClient(target.getClient()).getBalance(receiver)).isZero();
    assertThat(target.runCommand("cluster", "scrub").requireSuccess().output())
        .contains(": 0 repaired");

    messages.clear();
    BackupManifest relayed = createBackup(target.getClient(), URL + "-relayed").manifest();
    assertThat(messages).anyMatch(message -> message.contains("PINLOG_S3_ENDPOINT"));
    assertThat(
            relayed.getPartitionsList().stream().mapToLong(found -> found.getRecordCount()).sum())
        .isEqualTo(histories.values().stream().mapToLong(List::size).sum());
    runS3Command("verify", URL + "-relayed");
  }

  /** One replica misses the adoption, and then every node loses power before the activation. */
  private void restoreThroughFaults(BackupManifest manifest) throws IOException {
    LocalNode node = target.getCluster().getNode(2);
    PinlogClient client =
        interceptOnce(
            target,
            request -> request.getBackupRequest().hasAdopt(),
            () -> {
              node.kill();
              MoreFiles.deleteRecursively(node.getDataDirectory().resolve("staging"));
            });
    assertThatThrownBy(
            () ->
                new BackupRestorer(client, openLocation(URL), manifest)
                    .restoreBackup(
                        message -> {
                          if (message.equals("Restoring releases")) {
                            failCommand();
                          }
                        }))
        .hasMessageContaining("Interrupted");
    target.getCluster().getNodes().forEach(LocalNode::kill);
    target.getCluster().getNodes().forEach(LocalNode::start);
    target.getCluster().waitUntilHealthy();
    runS3Command("restore", URL);
    for (LocalNode restored : target.getCluster().getNodes()) {
      waitUntil(() -> Files.notExists(restored.getDataDirectory().resolve("staging/1")));
    }
  }

  /** The receiver's second round sees a signal that the sender's has not seen decided. */
  private PinlogClient interceptCut(AccountClient accounts) {
    CountDownLatch senderPolled = new CountDownLatch(1);
    return source
        .getClient()
        .withInterceptor(
            next ->
                request -> {
                  if (request.getBackupRequest().getHold().getStep() != HoldRequest.Step.POLL) {
                    return next.execute(request);
                  } else if (targetsStream(request, receiver)) {
                    waitUntil(() -> senderPolled.getCount() == 0);
                    accounts.sendSignal(
                        sender, "Transfer", "{'target':'" + receiver + "','count':1}");
                    waitUntil(() -> accounts.getBalance(receiver) == 1);
                  } else if (targetsStream(request, sender)) {
                    return next.execute(request).whenComplete((_, _) -> senderPolled.countDown());
                  }
                  return next.execute(request);
                });
  }

  private boolean uploadsRecords(Request request) {
    return request.getGroupId() == 1
        && request.getBackupRequest().getUpload().getRange().getKind() == LayerKind.LAYER_RECORDS;
  }

  private void splitAndKillLeader() {
    source.splitPartition(1);
    source.getCluster().waitUntilHealthy();
    source.getCluster().findLeader(1).orElseThrow().kill();
  }

  private void failCommand() {
    throw new PinlogException(ErrorCode.INTERNAL, "Interrupted");
  }

  private BackupWriter.Result createBackup(PinlogClient client, String url) throws Exception {
    return new BackupWriter(client, openLocation(url)).writeBackup("", messages::add);
  }

  private BackupLocation openLocation(String url) {
    return new BackupLocation(url, minio.getVariables());
  }

  private String runS3Command(String command, String url) {
    return target
        .startCommand(minio.getVariables(), "backup", command, url)
        .awaitResult(Duration.ofMinutes(3))
        .requireSuccess()
        .output();
  }

  /** Returns the size of the payloads, which do not compress. */
  private long appendRecords(ClusterExtension cluster, String prefix, int streamCount) {
    StoreClient store = new StoreClient(cluster.getClient());
    for (int index = 0; index < streamCount; index++) {
      String streamId = "ledger/" + prefix + index;
      byte[] data = new byte[RECORD_BYTES];
      random.nextBytes(data);
      await(
          store.appendRecords(
              AppendRequest.newBuilder()
                  .setStreamId(streamId)
                  .setEpoch(await(store.acquireStream(streamId, "writer")))
                  .addRecords(
                      StreamRecord.newBuilder()
                          .setRequestId("first")
                          .setPayload(
                              Payload.newBuilder()
                                  .setType("Posted")
                                  .setData(ByteString.copyFrom(data))))
                  .build()));
    }
    return (long) streamCount * RECORD_BYTES;
  }

  private static boolean targetsStream(Request request, String streamId) {
    return Slots.containsSlot(request.getPartitionSlots(), Slots.computeSlot(streamId));
  }

  private static String findStreamId(String prefix, int quarter) {
    return IntStream.iterate(0, key -> key + 1)
        .mapToObj(key -> prefix + key)
        .filter(streamId -> 4 * Slots.computeSlot(streamId) / Slots.COUNT == quarter)
        .findFirst()
        .orElseThrow();
  }
}
