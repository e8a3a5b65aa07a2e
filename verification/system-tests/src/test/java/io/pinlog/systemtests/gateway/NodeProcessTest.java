package io.pinlog.systemtests.gateway;

import static io.pinlog.client.Futures.await;
import static io.pinlog.systemtests.worker.AccountClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.v1.BlobRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.WriteChunkRequest;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.ReleaseClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.FreePorts;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.cluster.Processes;
import io.pinlog.systemtests.ClusterExtension;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The lifecycle of a node's processes, and its copies of releases. */
class NodeProcessTest {
  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension();

  private static long signalRoundCount;

  private final LocalNode node = CLUSTER.getCluster().getNode(0);

  @BeforeAll
  static void deployCounter() {
    await(
        new DeployClient(CLUSTER.getClient()).deployRelease(Examples.getReleaseJar("counter-v1")));
  }

  @AfterEach
  void restoreCluster() {
    CLUSTER.getCluster().getNodes().forEach(LocalNode::resume);
    CLUSTER.getCluster().getNodes().forEach(LocalNode::start);
    waitUntil(() -> CLUSTER.getCluster().getNodes().stream().allMatch(LocalNode::isReady));
    CLUSTER.getCluster().waitUntilHealthy();
  }

  @Test
  void restartsKilledWorker() {
    ProcessHandle worker = node.findWorkerProcess().orElseThrow();
    worker.destroyForcibly();
    signalEveryPartition();
    waitUntil(() -> !node.findWorkerProcess().orElse(worker).equals(worker) && node.isReady());
  }

  @Test
  void nodeWithPausedWorkerIsNotReadyAndGivesUpItsLeaderships() {
    Processes.sendSignal(node.findWorkerProcess().orElseThrow(), "STOP");
    signalEveryPartition();
    assertThat(node.isReady()).isFalse();
    assertThat(node.isLive()).isTrue();
  }

  @Test
  void clientLeavesPausedNode() {
    signalEveryPartition();
    node.pause();
    signalEveryPartition();
  }

  /** Each transfer lasts longer than the 10 s after which a client closes a silent connection. */
  @Test
  void slowTransferOfOneMessageIsNotSilence() throws IOException {
    byte[] jar = createJar(5, ReleaseClient.CHUNK_BYTES - 1000);
    ByteString release = await(new ReleaseClient(CLUSTER.getClient()).uploadRelease(jar));
    Request.Builder download = Request.newBuilder();
    download.getBlobBuilder().setRelease(release).getReadChunkBuilder();
    Request.Builder upload = Request.newBuilder();
    upload
        .getBlobBuilder()
        .setRelease(release)
        .getWriteChunkBuilder()
        .setTotalSize(jar.length)
        .setData(ByteString.copyFrom(jar));
    Duration timeout = Duration.ofMinutes(2);

    try (SlowLink uplink = new SlowLink(node.getAddress(), jar.length / 13);
        SlowLink downlink = new SlowLink(node.getAddress(), jar.length / 13);
        PinlogClient client = PinlogClient.connect(node.getAddress())) {
      var written = client.executeOnNode(uplink.getAddress(), upload.build(), timeout);
      var read = client.executeOnNode(downlink.getAddress(), download.build(), timeout);

      assertThat(await(read).getBlob().getData().toByteArray()).isEqualTo(jar);
      assertThat(await(written).getBlob().getStored()).isTrue();
    }
  }

  @Test
  void workerExitsWhenItsStoreIsKilled() {
    ProcessHandle worker = node.findWorkerProcess().orElseThrow();
    node.findStoreProcess().orElseThrow().destroyForcibly();
    try {
      signalEveryPartition();
      waitUntil(() -> !Processes.isRunning(worker));
    } finally {
      worker.destroyForcibly();
    }
  }

  @Test
  void refusesWildcardAddressAndOccupiedPort(@TempDir Path directory) {
    String dataDirectory = directory.resolve("data").toString();
    String wildcard = "0.0.0.0:" + FreePorts.reservePort();
    CliProcess.Result result =
        CLUSTER.runCommand("node", "--data-dir", dataDirectory, "--listen", wildcard);
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains("--insecure");
    assertThat(directory).isEmptyDirectory();
    result = CLUSTER.runCommand("node", "--data-dir", dataDirectory, "--listen", node.getAddress());
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains("Cannot listen on " + node.getAddress());
  }

  @Test
  void replicatesReleaseToMajorityAndRepairsCorruptCopy() throws IOException {
    byte[] jar = createJar(1, 3 * ReleaseClient.CHUNK_BYTES);
    CLUSTER.getCluster().getNode(2).pause();
    try (PinlogClient client = PinlogClient.connect(node.getAddress())) {
      ReleaseClient releases = new ReleaseClient(client);
      ByteString release = await(releases.uploadRelease(jar));
      await(releases.replicateRelease(release));
      assertThat(getReleasePath(CLUSTER.getCluster().getNode(1), release)).hasBinaryContent(jar);

      byte[] corrupt = jar.clone();
      corrupt[corrupt.length / 2] ^= 1;
      Files.write(getReleasePath(node, release), corrupt);
      assertThat(Hashes.computeSha256(await(releases.downloadRelease(release)))).isEqualTo(release);
      assertThat(getReleasePath(node, release)).hasBinaryContent(jar);
    }
  }

  @Test
  void replicationFailsWithoutMajority() throws IOException {
    CLUSTER.getCluster().getNode(1).kill();
    CLUSTER.getCluster().getNode(2).kill();
    ReleaseClient releases = new ReleaseClient(CLUSTER.getClient());
    ByteString release = await(releases.uploadRelease(createJar(2, 100)));
    assertThatThrownBy(() -> await(releases.replicateRelease(release)))
        .hasMessageContaining("majority");
  }

  @Test
  void restoresDeployedReleaseInTheBackground() throws IOException {
    byte[] jar = Files.readAllBytes(Examples.getReleaseJar("counter-v1"));
    Path path = getReleasePath(node, Hashes.computeSha256(jar));
    waitUntil(() -> Files.exists(path));
    Files.delete(path);
    waitUntil(() -> Files.exists(path));
    assertThat(path).hasBinaryContent(jar);
  }

  @Test
  void refusesUploadWithWrongHashAndStoresNothing() throws IOException {
    ByteString jar = ByteString.copyFrom(createJar(3, 100));
    ByteString release = Hashes.computeSha256(new byte[1]);
    var chunk = WriteChunkRequest.newBuilder().setTotalSize(jar.size()).setData(jar);
    Request request =
        Request.newBuilder()
            .setBlob(BlobRequest.newBuilder().setRelease(release).setWriteChunk(chunk))
            .build();
    assertThatThrownBy(() -> await(CLUSTER.getClient().executeOnNode(node.getAddress(), request)))
        .hasMessageContaining("SHA-256");
    assertThat(getReleasePath(node, release).getParent())
        .isDirectoryNotContaining(path -> path.toString().contains(Hashes.formatHex(release)));
    assertThatThrownBy(() -> await(new ReleaseClient(CLUSTER.getClient()).downloadRelease(release)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_FOUND);
  }

  /** Each round must land on the next position, so a lost or repeated signal fails it. */
  private static void signalEveryPartition() {
    long round = signalRoundCount++;
    WorkflowClient workflows = new WorkflowClient(CLUSTER.getClient());
    ByteString data = ByteString.copyFromUtf8("{\"amount\":1}");
    Payload add = Payload.newBuilder().setType("Add").setSchemaVersion(1).setData(data).build();
    IntStream.range(0, 100)
        .mapToObj(key -> workflows.sendSignal("counter/" + key, "r" + round, add))
        .toList()
        .forEach(step -> assertThat(await(step).getPosition()).isEqualTo(round));
  }

  private static byte[] createJar(long seed, int contentBytes) throws IOException {
    byte[] content = new byte[contentBytes];
    new Random(seed).nextBytes(content);
    ByteArrayOutputStream jar = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(jar)) {
      zip.putNextEntry(new ZipEntry("content"));
      zip.write(content);
    }
    return jar.toByteArray();
  }

  private static Path getReleasePath(LocalNode holder, ByteString release) {
    return holder.getDataDirectory().resolve("releases", Hashes.formatHex(release) + ".jar");
  }
}
