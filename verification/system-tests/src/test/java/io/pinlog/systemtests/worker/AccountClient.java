package io.pinlog.systemtests.worker;

import com.google.protobuf.ByteString;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.DeployClient;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.awaitility.Awaitility;

/** Deploys and signals the account workflow of the worker's own tests. */
public final class AccountClient {
  private final PinlogClient client;
  final WorkflowClient workflows;
  final StoreClient store;

  public AccountClient(PinlogClient client) {
    this.client = client;
    RequestExecutor executor = client.withTimeout(Duration.ofMinutes(2));
    this.workflows = new WorkflowClient(executor);
    this.store = new StoreClient(executor);
  }

  public void deployVersion(int logicVersion, Path outputDirectory) throws IOException {
    deployVersion(logicVersion, "", outputDirectory);
  }

  public void deployVersion(int logicVersion, String extraClasses, Path outputDirectory)
      throws IOException {
    String source =
        Files.readString(
            Path.of(
                System.getProperty("pinlog.root"),
                "worker/src/test/resources/releases/Account.java.txt"));
    byte[] jar =
        ReleaseCompiler.compileRelease(
            source
                    .replace("version = 1", "version = " + logicVersion)
                    .replace(
                        "// MIGRATION",
                        logicVersion == 1
                            ? ""
                            : "@Migration(from = 1) static State migrateState(State old) { return old; }")
                + extraClasses);
    Futures.await(
        new DeployClient(client)
            .deployRelease(Files.write(outputDirectory.resolve("account.jar"), jar)));
  }

  /** In {@code json}, apostrophes stand for quotation marks. */
  public CompletableFuture<SignalResponse> startSignal(
      String streamId, String requestId, String type, String json) {
    return workflows.sendSignal(
        streamId,
        requestId,
        Payload.newBuilder()
            .setType(type)
            .setSchemaVersion(1)
            .setData(ByteString.copyFromUtf8(json.replace('\'', '"')))
            .build());
  }

  public SignalResponse sendSignal(String streamId, String type, String json) {
    return Futures.await(startSignal(streamId, UUID.randomUUID().toString(), type, json));
  }

  public SignalResponse sendDeposit(String streamId, long amount) {
    return sendSignal(streamId, "Deposit", "{'amount':" + amount + "}");
  }

  public long getBalance(String streamId) {
    return Long.parseLong(
        Futures.await(workflows.getWorkflow(streamId))
            .getState()
            .toStringUtf8()
            .replaceAll("[^-0-9]", ""));
  }

  public StreamHead getHead(String streamId) {
    return Futures.await(store.loadHead(streamId)).getHead();
  }

  LocalNode getLeader(LocalCluster cluster, String streamId) {
    int groupId =
        Futures.await(new ClusterClient(client).listPartitions()).stream()
            .filter(group -> Slots.containsSlot(group.getSlots(), Slots.computeSlot(streamId)))
            .findAny()
            .orElseThrow()
            .getGroupId();
    return Awaitility.await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> cluster.findLeader(groupId), Optional::isPresent)
        .orElseThrow();
  }

  public static void waitUntil(Callable<Boolean> condition) {
    Awaitility.await().atMost(Duration.ofMinutes(2)).until(condition);
  }
}
