package io.pinlog.systemtests.gateway;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.ManagedChannel;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.BackupRequest;
import io.pinlog.api.v1.ConsumerGroup;
import io.pinlog.api.v1.FollowStreamRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.StreamServiceGrpc;
import io.pinlog.api.v1.SubscribeRequest;
import io.pinlog.client.Addresses;
import io.pinlog.client.ConsumerGroupClient;
import io.pinlog.systemtests.ClusterExtension;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A fenced partition never has another record, and its node still answers. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FencedSubscriberTest {
  @RegisterExtension
  final ClusterExtension cluster =
      new ClusterExtension(
          options ->
              options.setNodeCount(1).setPartitionCount(1).addNodeArguments("--in-process-worker"));

  @Test
  void everyKindOfSubscriberGetsAnError() throws Exception {
    HttpTester http = new HttpTester(cluster.getCluster().getNode(0).getAddress());
    http.appendRecord("news/a", http.acquireStream("news/a"), 0, "'data': 0").expectSuccess();
    new ConsumerGroupClient(cluster.getClient())
        .putGroup(ConsumerGroup.newBuilder().setName("billing").setFromLatest(true).build());
    String pollPath = "/v1/consumer-groups/billing/poll";
    http.sendPost(pollPath, "{}").expectSuccess();
    URI eventsUri =
        URI.create("http://" + http.address() + "/v1/streams/news/a/events?from=latest");
    ManagedChannel channel = Addresses.createChannelBuilder(http.address()).build();
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    try (HttpClient client = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
        Stream<String> events =
            client.send(HttpRequest.newBuilder(eventsUri).build(), BodyHandlers.ofLines()).body()) {
      var stub = StreamServiceGrpc.newBlockingStub(channel);
      List<Iterator<?>> calls =
          List.of(
              stub.followStream(FollowStreamRequest.newBuilder().setStreamId("news/a").build()),
              stub.subscribe(SubscribeRequest.getDefaultInstance()));
      calls.forEach(Iterator::next);

      Request.Builder fence =
          Request.newBuilder()
              .setGroupId(1)
              .setPartitionSlots(Slots.ALL)
              .setBackupRequest(BackupRequest.newBuilder().setFence("standby"));
      await(cluster.getClient().execute(fence.build()));

      List<Future<HttpTester.Result>> results =
          List.of(
              threads.submit(() -> http.sendPost(pollPath, "{'waitMs': 0}")),
              threads.submit(() -> http.sendPost(pollPath, "{'waitMs': 60000}")),
              threads.submit(() -> http.sendGet("/v1/changes")));
      for (Future<HttpTester.Result> result : results) {
        result.get().expectError(503, "UNAVAILABLE", "fenced");
      }
      assertThat(events.toList())
          .anyMatch(line -> line.startsWith(": ") && line.contains("fenced"))
          .noneMatch(line -> line.startsWith("event:"));
      for (Iterator<?> call : calls) {
        assertThatThrownBy(() -> call.forEachRemaining(_ -> {}))
            .hasMessageContainingAll("UNAVAILABLE", "fenced");
      }
      http.sendGet("/v1/streams/news/a").expectSuccess();
    } finally {
      channel.shutdownNow();
      threads.shutdownNow();
    }
  }
}
