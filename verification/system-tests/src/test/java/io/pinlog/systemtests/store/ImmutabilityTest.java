package io.pinlog.systemtests.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.AppendResponse;
import io.pinlog.api.v1.LoadStreamRequest;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.DeployClient;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.systemtests.ClusterExtension;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** P4 and P7: stored bytes never change, and a snapshot reaches only the release that wrote it. */
@Timeout(300)
class ImmutabilityTest {
  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension();

  private static final String COUNTER = "counter/1";

  private final StoreClient store = new StoreClient(CLUSTER.getClient());
  private final WorkflowClient workflows = new WorkflowClient(CLUSTER.getClient());

  @Test
  void keepsBytesPinsAndRequestIdsAcrossCrashOfEveryNode() {
    String streamId = "blob/ü/1";
    long epoch = Futures.await(store.acquireStream(streamId, "writer"));
    Pin pin = Pin.newBuilder().setLogicVersion(7).setSchemaVersion(3).build();
    AppendRequest.Builder append = AppendRequest.newBuilder().setStreamId(streamId).setEpoch(epoch);
    Random random = new Random(1);
    for (int size : List.of(0, 1, Protocol.MAX_EVENT_BYTES, 512, Protocol.MAX_EVENT_BYTES)) {
      byte[] data = new byte[size];
      random.nextBytes(data);
      append
          .addRecordsBuilder()
          .setRequestId("request-" + append.getRecordsCount())
          .setPin(pin)
          .getPayloadBuilder()
          .setType("Blob")
          .setSchemaVersion(append.getRecordsCount())
          .setData(ByteString.copyFrom(data));
    }
    AppendResponse original = Futures.await(store.appendRecords(append.build()));

    crashEveryNode();
    assertThat(Futures.await(store.appendRecords(append.build())))
        .isEqualTo(original.toBuilder().setDuplicate(true).build());
    assertThat(store.scanRecords(streamId, 0).map(StreamRecord::getPayload))
        .isEqualTo(append.getRecordsList().stream().map(StreamRecord::getPayload).toList());
    assertThat(Futures.await(store.loadHead(streamId)).getHead().getPin()).isEqualTo(pin);
  }

  @Test
  void takeoverKeepsRecordsAndIgnoresSnapshotsOfThePreviousRelease() throws IOException {
    DeployClient deploys = new DeployClient(CLUSTER.getClient());
    Futures.await(deploys.deployRelease(Examples.getReleaseJar("counter-v1")));
    addAmount(COUNTER, 1);
    addAmount(COUNTER, 2);
    addAmount("counter/other", 1000);
    // Preparation writes no snapshot of a short history.
    for (int index = 0; index < 20; index++) {
      addAmount(COUNTER, "zero-" + index, 0);
      addAmount("counter/other", "zero-" + index, 0);
    }
    List<StreamRecord> before = store.scanRecords(COUNTER, 0).toList();
    Futures.await(deploys.deployTakeover(Examples.getReleaseJar("counter-v2")));
    Futures.await(deploys.finalizeTakeover("counter"));
    SignalResponse last = addAmount(COUNTER, 4);
    ByteString oldRelease = before.getFirst().getRelease();
    ByteString newRelease =
        Hashes.computeSha256(Files.readAllBytes(Examples.getReleaseJar("counter-v2")));

    // The newest snapshot has a wrong total in a form that the new release could restore.
    Snapshot foreign =
        loadSnapshot("counter/other", newRelease).toBuilder()
            .setStreamId(COUNTER)
            .setRelease(oldRelease)
            .setPosition(last.getPosition())
            .setDigest(last.getDigest())
            .build();
    assertThat(foreign.getState()).isNotEmpty();
    Futures.await(store.putSnapshots(List.of(foreign)));

    crashEveryNode();
    assertThat(loadSnapshot(COUNTER, oldRelease)).isEqualTo(foreign);
    assertThat(loadSnapshot(COUNTER, newRelease).getRelease()).isEqualTo(newRelease);
    String state = Futures.await(workflows.getWorkflow(COUNTER)).getState().toStringUtf8();
    assertThat(new ObjectMapper().readTree(state).get("total").asLong()).isEqualTo(7);
    assertThat(store.scanRecords(COUNTER, 0).limit(before.size())).isEqualTo(before);
    assertThat(Futures.await(store.loadHead(COUNTER)).getHead().getPin())
        .isEqualTo(before.getFirst().getPin());
  }

  private SignalResponse addAmount(String streamId, int amount) {
    return addAmount(streamId, "add-" + amount, amount);
  }

  private SignalResponse addAmount(String streamId, String requestId, int amount) {
    Payload payload =
        Payload.newBuilder()
            .setType("Add")
            .setSchemaVersion(1)
            .setData(ByteString.copyFromUtf8("{\"amount\":" + amount + "}"))
            .build();
    return Futures.await(workflows.sendSignal(streamId, requestId, payload));
  }

  private Snapshot loadSnapshot(String streamId, ByteString release) {
    return Futures.await(
            store.loadStream(
                LoadStreamRequest.newBuilder().setStreamId(streamId).setRelease(release).build()))
        .getSnapshot();
  }

  private static void crashEveryNode() {
    CLUSTER.getCluster().getNodes().forEach(LocalNode::kill);
    CLUSTER.getCluster().getNodes().forEach(LocalNode::start);
    CLUSTER.getCluster().waitUntilHealthy();
  }
}
