package io.pinlog.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.channel.EventLoopGroup;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.client.Futures;
import io.pinlog.client.internal.MetadataClient;
import io.pinlog.server.group.LocalGroup;
import io.pinlog.server.transport.EventLoops;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;

/** Nodes with real sockets and disks in one JVM. It writes test data to the metadata group. */
final class TestCluster implements AutoCloseable {
  final List<TestNode> nodes = new ArrayList<>();

  private final Path directory;
  private final EventLoopGroup ioThreads = EventLoops.createGroup("test-io", 2);
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  private final List<String> acknowledgedKeys = new ArrayList<>();
  final MetadataClient metadata =
      new MetadataClient(
          request ->
              CompletableFuture.completedFuture(callWithRetries(() -> executeOnLeader(request))));

  TestCluster(Path directory) {
    this.directory = directory;
  }

  static ConditionFactory awaitCondition() {
    return Awaitility.await()
        .atMost(Duration.ofMinutes(1))
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(50));
  }

  static <T> T callWithRetries(Callable<CompletableFuture<T>> operation) {
    return awaitCondition()
        .ignoreExceptionsMatching(error -> PinlogException.from(error).isRetryable())
        .until(() -> Futures.await(operation.call()), _ -> true);
  }

  static Response requireSuccess(Response response) {
    if (response.hasFailure()) {
      throw new PinlogException(response.getFailure());
    }
    return response;
  }

  /** Creates stopped nodes, whose seeds are all nodes so far. */
  void createNodes(int nodeCount) {
    for (int i = 0; i < nodeCount; i++) {
      nodes.add(
          new TestNode(directory.resolve("node-" + nodes.size()), ioThreads, fatalErrors::add));
    }
    List<String> addresses = nodes.stream().map(node -> node.address).toList();
    nodes.forEach(node -> node.seedAddresses = addresses);
  }

  void startNodes() throws IOException {
    for (TestNode node : nodes) {
      if (node.node == null) {
        node.start();
      }
    }
  }

  TestNode addNode() throws IOException {
    createNodes(1);
    nodes.getLast().start();
    return nodes.getLast();
  }

  /** Starts and initializes a cluster, and writes the first keys. */
  void startCluster(int nodeCount) throws IOException {
    createNodes(nodeCount);
    startNodes();
    callWithRetries(() -> nodes.getFirst().createClient().initializeCluster(0, 2));
    waitUntilHealthy(nodeCount);
    writeKeys();
  }

  ClusterStatus getStatus() {
    return Futures.await(
        nodes.stream()
            .filter(node -> node.node != null)
            .findFirst()
            .orElseThrow()
            .createClient()
            .getStatus());
  }

  void waitUntilHealthy(int nodeCount) {
    awaitCondition()
        .failFast(() -> assertThat(fatalErrors).isEmpty())
        .untilAsserted(
            () -> {
              ClusterStatus status = getStatus();
              assertThat(status.getHealthy() && status.getNodesCount() == nodeCount)
                  .as("%s", status)
                  .isTrue();
            });
  }

  void writeKeys() {
    for (int i = 0; i < 20; i++) {
      String key = "test/%04d".formatted(acknowledgedKeys.size());
      Futures.await(metadata.putEntry(key, ByteString.copyFromUtf8(key), 0));
      acknowledgedKeys.add(key);
    }
  }

  void assertKeysArePresent() {
    assertThat(Futures.await(metadata.listEntries("test/")))
        .extracting(MetadataEntry::getValue)
        .extracting(ByteString::toStringUtf8)
        .containsExactlyElementsOf(acknowledgedKeys);
  }

  @Override
  public void close() {
    nodes.forEach(TestNode::stop);
    ioThreads.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    assertThat(fatalErrors).isEmpty();
  }

  private CompletableFuture<Response> executeOnLeader(Request request) {
    LocalGroup leader =
        nodes.stream()
            .filter(node -> node.node != null)
            .map(node -> node.node.findGroup(request.getGroupId()))
            .filter(group -> group != null && group.isLeader())
            .findFirst()
            .orElseThrow(
                () -> new PinlogException(ErrorCode.NOT_LEADER, "The group has no leader"));
    return (request.hasMetadataCommand()
            ? leader.executeCommands(List.of(request))
            : leader.executeQueries(List.of(request)))
        .thenApply(responses -> requireSuccess(responses.getFirst()));
  }
}
