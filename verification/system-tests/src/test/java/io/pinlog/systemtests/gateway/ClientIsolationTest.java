package io.pinlog.systemtests.gateway;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.SubscriptionPage;
import io.pinlog.client.StoreClient;
import io.pinlog.local.cluster.NodeHttp;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.testsupport.isolation.StalledClients;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(120)
class ClientIsolationTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(options -> options.setNodeCount(1).addJavaOptions("-Xmx512m"));

  private static final int STREAM_COUNT = 16;
  private static final int CLIENT_COUNT = 20;

  private final String address = CLUSTER.getCluster().getAddresses();
  private final StalledClients clients = new StalledClients();

  @BeforeAll
  static void appendLargeEvents() {
    for (int index = 0; index < STREAM_COUNT; index++) {
      appendRecords("ledger/" + index, 1, 3 << 20);
    }
  }

  @AfterEach
  void closeClients() throws IOException {
    clients.close();
  }

  @Test
  void stalledReadersRefuseNoSmallRequestAndLoseTheirBuffers() throws Exception {
    for (int index = 0; index < CLIENT_COUNT; index++) {
      clients.addReader(address, "ledger/0");
      Thread.sleep(100);
      assertThat(sendPost("/v1/streams/small/" + index + "/handoff", "{\"owner\":\"test\"}"))
          .isEqualTo(200);
    }

    Awaitility.await()
        .atMost(Duration.ofSeconds(25))
        .until(() -> new HttpTester(address).sendGet("/v1/streams/ledger/0").status() == 200);
  }

  @Test
  void stalledUploadsLoseTheirPermits() throws Exception {
    for (int index = 0; index < CLIENT_COUNT; index++) {
      clients.addUpload(address);
    }

    Awaitility.await()
        .atMost(Duration.ofSeconds(25))
        .untilAsserted(
            () -> assertThat(sendPost("/v1/deployments", "not a JAR")).isNotIn(429, 503));
  }

  @Test
  void stalledSubscribersBlockNoOtherAndResumeWithoutLoss() throws InterruptedException {
    List<Iterator<SubscriptionPage>> subscribers =
        IntStream.range(0, 6).mapToObj(_ -> clients.addSubscriber(address, "ledger")).toList();
    Thread.sleep(3000);

    for (Iterator<SubscriptionPage> pages :
        List.of(clients.addSubscriber(address, "ledger"), subscribers.getFirst())) {
      List<String> streamIds = new ArrayList<>();
      while (streamIds.size() < STREAM_COUNT) {
        pages.next().getChangesList().forEach(change -> streamIds.add(change.getStreamId()));
      }
      assertThat(streamIds).doesNotHaveDuplicates();
    }
  }

  @Test
  void largeBodiesOfOneTypeLeaveRoomForAnother() throws Exception {
    String body = "{\"owner\":\"test\"}" + " ".repeat(1 << 20);
    for (int index = 0; index < CLIENT_COUNT; index++) {
      clients.addLargeRequest(address, "flooded/" + index);
    }

    Awaitility.await()
        .atMost(Duration.ofSeconds(25))
        .until(() -> sendPost("/v1/streams/flooded/a/handoff", body) == 429);
    assertThat(sendPost("/v1/streams/other/a/handoff", body)).isEqualTo(200);
    Awaitility.await()
        .atMost(Duration.ofSeconds(25))
        .until(() -> sendPost("/v1/streams/flooded/b/handoff", body) == 200);
  }

  @Test
  void appendWithTooManyRecordsIsRefused() {
    assertThatThrownBy(() -> appendRecords("many/a", Protocol.MAX_APPEND_RECORD_COUNT + 1, 0))
        .hasMessageContaining("records in one append");

    appendRecords("many/a", Protocol.MAX_APPEND_RECORD_COUNT, 0);
  }

  private int sendPost(String path, String body) throws IOException, InterruptedException {
    try (HttpClient http = NodeHttp.createClient()) {
      return http.send(
              HttpRequest.newBuilder(URI.create("http://" + address + path))
                  .POST(HttpRequest.BodyPublishers.ofString(body))
                  .build(),
              HttpResponse.BodyHandlers.discarding())
          .statusCode();
    }
  }

  private static void appendRecords(String streamId, int recordCount, int payloadBytes) {
    StoreClient store = new StoreClient(CLUSTER.getClient());
    var append =
        AppendRequest.newBuilder()
            .setStreamId(streamId)
            .setEpoch(await(store.acquireStream(streamId, "test")));
    Payload payload =
        Payload.newBuilder()
            .setType("T")
            .setData(ByteString.copyFrom(new byte[payloadBytes]))
            .build();
    IntStream.range(0, recordCount)
        .forEach(
            index ->
                append.addRecords(
                    StreamRecord.newBuilder().setRequestId("r" + index).setPayload(payload)));
    await(store.appendRecords(append.build()));
  }
}
