package io.pinlog.server.cluster;

import com.google.common.io.MoreFiles;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.pinlog.client.ClusterClient;
import io.pinlog.server.membership.ClusterIdFile;
import io.pinlog.server.membership.ClusterNodeConfig;
import io.pinlog.server.transport.EventLoops;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** A node in the test's JVM. Its loopback port stays bound while the node is stopped. */
final class TestNode {
  final Path dataDirectory;
  final String address;
  List<String> seedAddresses = List.of();
  volatile ClusterNode node;
  final AtomicBoolean refusesNextConnection = new AtomicBoolean();

  private final Consumer<Throwable> fatalErrorHandler;

  TestNode(Path dataDirectory, EventLoopGroup ioThreads, Consumer<Throwable> fatalErrorHandler) {
    this.dataDirectory = dataDirectory;
    this.fatalErrorHandler = fatalErrorHandler;
    Channel server =
        new ServerBootstrap()
            .group(ioThreads)
            .channel(EventLoops.getServerChannelType())
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    ClusterNode current = node;
                    if (current == null || refusesNextConnection.getAndSet(false)) {
                      channel.close();
                    } else {
                      current.initializePeerPipeline(channel.pipeline());
                    }
                  }
                })
            .bind("127.0.0.1", 0)
            .syncUninterruptibly()
            .channel();
    address = "127.0.0.1:" + ((InetSocketAddress) server.localAddress()).getPort();
  }

  void start() throws IOException {
    node = ClusterNode.open(createConfig());
  }

  ClusterNodeConfig createConfig() {
    return new ClusterNodeConfig(dataDirectory, address, seedAddresses, "", fatalErrorHandler);
  }

  void stop() {
    ClusterNode current = node;
    node = null;
    if (current != null) {
      current.close();
    }
  }

  void stopGracefully() {
    node.handOffLeadership();
    stop();
  }

  void deleteData() throws IOException {
    MoreFiles.deleteRecursively(dataDirectory);
  }

  void replaceMachine() throws IOException {
    deleteData();
    Files.delete(ClusterIdFile.getDefaultPath(dataDirectory));
  }

  /** Returns a client that makes one attempt on this node. */
  ClusterClient createClient() {
    return new ClusterClient(
        request -> node.handleRequest(request.getCluster()).thenApply(TestCluster::requireSuccess));
  }
}
