package io.pinlog.systemtests.disk;

import static io.pinlog.systemtests.disk.DiskTestSupport.countLogLines;
import static io.pinlog.systemtests.disk.DiskTestSupport.readMetric;
import static io.pinlog.systemtests.disk.DiskTestSupport.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BlobRequest;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FanOutRequest;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.ReplicaReport;
import io.pinlog.api.v1.ReplicateInGroupRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.ReleaseClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.testsupport.faults.DiskFault;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;

/** A full disk costs no data and needs no operator action other than freeing space. */
final class FullDiskTest extends FaultyDiskTestBase {
  private static final long LOW_FREE_BYTES = 32 << 20;
  private static final String STREAM_ID = "counter/refused";
  private static final Payload ADD_ONE =
      Payload.newBuilder()
          .setType("Add")
          .setSchemaVersion(1)
          .setData(ByteString.copyFromUtf8("{\"amount\":1,\"note\":\"\"}"))
          .build();

  private int acknowledgedCount;

  @Test
  void groupWithoutAWritableMajorityRefusesDataAndKeepsAnswering() {
    load.close();
    DiskFault.FREE_BYTES.setValue(faultyNode, LOW_FREE_BYTES);
    waitUntil(() -> readMetric(faultyNode, "pinlog_disk_full") == 1);
    Awaitility.await()
        .during(Duration.ofSeconds(2))
        .atMost(DiskTestSupport.TIMEOUT)
        .until(() -> sendSignal().isEmpty());

    cluster.getNodes().forEach(node -> DiskFault.FREE_BYTES.setValue(node, LOW_FREE_BYTES));
    waitUntil(() -> sendSignal().isPresent());

    assertThat(sendSignal().orElseThrow()).contains(faultyNode.getAddress(), "32 MiB free");
    assertThat(extension.runCommand("cluster", "status").requireSuccess().output())
        .containsPattern(faultyNode.getAddress() + " +32 MiB .* full");
    // A new owner needs an election and a handoff, which use the reserve.
    faultyNode.kill();
    load.assertNoViolations();
    faultyNode.start();
    cluster.waitUntilHealthy();

    DiskFault.clearFaults(cluster.getNodes());
    waitUntil(() -> sendSignal().isEmpty());
    assertThat(Futures.await(createClient().getWorkflow(STREAM_ID)).getState().toStringUtf8())
        .isEqualTo("{\"total\":" + acknowledgedCount + "}");
  }

  @Test
  void nodeWaitsForSpaceWhileRunningAndWhileStarting() throws IOException {
    DiskFault.WRITE_ERRNO.setValue(faultyNode, DiskFault.ENOSPC);
    waitUntil(() -> countLogLines(faultyNode, "Waiting for disk space") > 0);
    load.writeRecords(1_000);
    assertThat(faultyNode.isRunning()).isTrue();

    faultyNode.stop();
    long waitCount = countLogLines(faultyNode, "Waiting for disk space");
    faultyNode.start();
    waitUntil(() -> countLogLines(faultyNode, "Waiting for disk space") > waitCount);
    DiskFault.clearFaults(cluster.getNodes());
    cluster.waitUntilHealthy();

    List<LocalNode> majority = cluster.getNodes().subList(0, 2);
    cluster.getNodes().forEach(node -> DiskFault.WRITE_ERRNO.setValue(node, DiskFault.ENOSPC));
    majority.forEach(node -> waitUntil(() -> countLogLines(node, "Waiting for disk space") > 0));
  }

  @Test
  void storeResumesAfterAFlushRanOutOfSpace() {
    DiskFault.TABLES_ONLY.setValue(faultyNode, 1);
    DiskFault.WRITE_ERRNO.setValue(faultyNode, DiskFault.ENOSPC);
    load.writeRecords(FLUSHING_RECORD_COUNT);
    waitUntil(() -> countLogLines(faultyNode, "Waiting for disk space in .*/groups/") > 0);

    DiskFault.clearFaults(cluster.getNodes());
    load.writeRecords(FLUSHING_RECORD_COUNT);
    cluster.waitUntilHealthy();

    // The comparison of the replicas then covers what the repeated flush wrote.
    assertThat(faultyNode.isRunning()).isTrue();
    faultyNode.kill();
    faultyNode.start();
  }

  @Test
  void nodeThatCannotStoreAJarOrAMapStopsLeading() throws IOException {
    load.close();
    waitUntil(this::isFaultyNodeLeading);
    DiskFault.FREE_BYTES.setValue(faultyNode, 1 << 20);
    ByteArrayOutputStream jar = new ByteArrayOutputStream();
    new JarOutputStream(jar, new Manifest()).close();
    try (PinlogClient client = PinlogClient.connect(faultyNode.getAddress())) {
      ReleaseClient releases = new ReleaseClient(client);
      Futures.await(
          releases.uploadRelease(jar.toByteArray()).thenCompose(releases::replicateRelease));
    }
    waitUntil(() -> !isFaultyNodeLeading());
    assertFaultyNodeRelaysReplication(Hashes.computeSha256(jar.toByteArray()));
    DiskFault.clearFaults(cluster.getNodes());
    waitUntil(this::isFaultyNodeLeading);

    DiskFault.WRITE_ERRNO.setValue(faultyNode, DiskFault.ENOSPC);
    try (PinlogClient client = PinlogClient.connect(cluster.getNode(0).getAddress())) {
      ClusterClient nodes = new ClusterClient(client.withTimeout(DiskTestSupport.TIMEOUT));
      Set<Long> nodeIds = Set.of(getFaultyNodeStatus().getNode().getNodeId());
      Futures.await(nodes.setDraining(nodeIds, true));
      waitUntil(() -> !getFaultyNodeStatus().getLeadershipEligible());
      DiskFault.clearFaults(cluster.getNodes());
      Futures.await(nodes.setDraining(nodeIds, false));
    }
  }

  /** A peer may still take the node for a leader, and a client may ask any node. */
  private void assertFaultyNodeRelaysReplication(ByteString release) {
    BlobRequest blob = BlobRequest.newBuilder().setRelease(release).build();
    GroupInfo group = DiskTestSupport.getStatus(extension).getGroups(1).getGroup();
    Request inGroup =
        Request.newBuilder()
            .setBlob(
                blob.toBuilder()
                    .setReplicateInGroup(
                        ReplicateInGroupRequest.newBuilder()
                            .addAllReplicaNodeIds(group.getReplicaNodeIdsList())))
            .build();
    Request fanOut =
        Request.newBuilder()
            .setFanOut(
                FanOutRequest.newBuilder()
                    .setTemplate(inGroup)
                    .addVariants(Request.newBuilder().setGroupId(group.getGroupId()))
                    .setTimeoutMs(DiskTestSupport.TIMEOUT.toMillis()))
            .build();
    assertThat(executeOnFaultyNode(inGroup).getBlob().getStored()).isTrue();
    assertThat(executeOnFaultyNode(fanOut).getFanOut().getResponses(0).getBlob().getStored())
        .isTrue();
    executeOnFaultyNode(
        Request.newBuilder()
            .setBlob(blob.toBuilder().setReplicate(Empty.getDefaultInstance()))
            .build());

    // The node must not count itself toward the majority.
    Request.Builder withOnePeer = inGroup.toBuilder();
    long faultyNodeId = getFaultyNodeStatus().getNode().getNodeId();
    withOnePeer
        .getBlobBuilder()
        .getReplicateInGroupBuilder()
        .clearReplicaNodeIds()
        .addReplicaNodeIds(faultyNodeId)
        .addReplicaNodeIds(
            group.getReplicaNodeIdsList().stream()
                .filter(id -> id != faultyNodeId)
                .findFirst()
                .orElseThrow());
    assertThat(executeOnFaultyNode(withOnePeer.build()).getBlob().getProblem())
        .contains("no disk space", faultyNode.getAddress());
  }

  private Response executeOnFaultyNode(Request request) {
    return Futures.await(
        extension
            .getClient()
            .executeOnNode(faultyNode.getAddress(), request, DiskTestSupport.TIMEOUT));
  }

  private boolean isFaultyNodeLeading() {
    return getFaultyNodeStatus().getReplicasList().stream().anyMatch(ReplicaReport::getServing);
  }

  private NodeStatus getFaultyNodeStatus() {
    return DiskTestSupport.getStatus(extension).getNodesList().stream()
        .filter(node -> node.getNode().getAddress().equals(faultyNode.getAddress()))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the message of a {@code DISK_FULL} refusal. The next call repeats a refused signal. */
  private Optional<String> sendSignal() {
    try {
      Futures.await(createClient().sendSignal(STREAM_ID, "request-" + acknowledgedCount, ADD_ONE));
      acknowledgedCount++;
      return Optional.empty();
    } catch (PinlogException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.DISK_FULL);
      return Optional.of(e.getMessage());
    }
  }

  private WorkflowClient createClient() {
    return new WorkflowClient(extension.getClient().withTimeout(DiskTestSupport.TIMEOUT));
  }
}
