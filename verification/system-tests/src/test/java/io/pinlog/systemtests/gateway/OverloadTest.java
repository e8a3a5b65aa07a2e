package io.pinlog.systemtests.gateway;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.pinlog.api.Protocol;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.ExchangeServiceGrpc;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.Addresses;
import io.pinlog.client.StoreClient;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.systemtests.ClusterExtension;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Each test asks a node to buffer more than its whole heap. */
class OverloadTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(options -> options.setNodeCount(1).addJavaOptions("-Xmx256m"));

  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int EVENT_BYTES = 1 << 20;
  private static final int STALLED_CLIENT_COUNT = 16;
  private static final int REQUEST_COUNT = 400;
  private static final Payload PAYLOAD =
      Payload.newBuilder().setType("T").setData(ByteString.copyFrom(new byte[EVENT_BYTES])).build();

  private final LocalNode node = CLUSTER.getCluster().getNode(0);
  private final HttpTester http = new HttpTester(node.getAddress());
  private final StoreClient store = new StoreClient(CLUSTER.getClient().withTimeout(TIMEOUT));

  @AfterEach
  void checkBuffersAreReleased() {
    Awaitility.await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(http.sendGet("/metrics").body().lines())
                    .filteredOn(line -> line.startsWith("pinlog_buffer_bytes"))
                    .isNotEmpty()
                    // The scrape itself is one pending HTTP request.
                    .allMatch(
                        line ->
                            line.endsWith(line.contains("forwarding_small") ? " 1024.0" : " 0.0")));
    assertThat(node.getLogFile()).content().doesNotContain("OutOfMemoryError");
  }

  @Test
  void burstOfLargeAppendsCompletes() {
    var epochs = await(store.acquireStreamType("burst", "test"));
    IntStream.range(0, REQUEST_COUNT)
        .mapToObj(key -> "burst/" + key)
        .map(streamId -> store.appendRecords(createAppend(streamId, epochs.getEpoch(streamId))))
        .toList()
        .forEach(append -> assertThat(await(append).getLogIndex()).isPositive());
  }

  @Test
  void clientsThatDoNotReadDelayNoOtherClient() throws Exception {
    appendEvent("stalled/a");
    Request read =
        Request.newBuilder()
            .setSlot(Slots.computeSlot("stalled/a"))
            .setStoreQuery(
                StoreQuery.newBuilder()
                    .setReadStream(ReadStreamRequest.newBuilder().setStreamId("stalled/a")))
            .build();
    ManagedChannel channel = Addresses.createChannelBuilder(node.getAddress()).build();
    try {
      for (int count = 0; count < STALLED_CLIENT_COUNT; count++) {
        ExchangeServiceGrpc.newBlockingV2Stub(channel)
            .exchange()
            .write(
                RequestBatch.newBuilder()
                    .setFormatVersion(Protocol.FORMAT_VERSION)
                    .addAllRequests(Collections.nCopies(REQUEST_COUNT, read))
                    .build());
      }
      IntStream.range(0, REQUEST_COUNT)
          .mapToObj(index -> store.readStream("stalled/a", 0))
          .map(page -> page.thenApply(result -> result.getRecords(0).getPayload().equals(PAYLOAD)))
          .toList()
          .forEach(matches -> assertThat(await(matches)).isTrue());
    } finally {
      channel.shutdownNow();
    }
  }

  @Test
  void concurrentHttpReadsSucceedOrAreRefusedAsRetryable() throws Exception {
    appendEvent("concurrent/a");
    Callable<Integer> read = () -> http.sendGet("/v1/streams/concurrent/a").status();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      assertThat(executor.invokeAll(Collections.nCopies(REQUEST_COUNT, read)))
          .extracting(Future::resultNow)
          .contains(200)
          .isSubsetOf(200, 429, 503);
    }
  }

  private void appendEvent(String streamId) {
    await(
        store.appendRecords(createAppend(streamId, await(store.acquireStream(streamId, "test")))));
  }

  private static AppendRequest createAppend(String streamId, long epoch) {
    return AppendRequest.newBuilder()
        .setStreamId(streamId)
        .setEpoch(epoch)
        .addRecords(StreamRecord.newBuilder().setRequestId("r").setPayload(PAYLOAD))
        .build();
  }
}
