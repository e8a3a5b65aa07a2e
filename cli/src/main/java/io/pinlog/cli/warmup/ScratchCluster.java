package io.pinlog.cli.warmup;

import static io.pinlog.client.Futures.await;

import com.google.common.io.MoreFiles;
import com.google.common.net.HostAndPort;
import io.pinlog.cli.imports.RegistryImportMonitor;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.server.node.NodeConfig;
import io.pinlog.server.node.NodeServer;
import io.pinlog.server.security.NodeSecurity;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A temporary cluster of two nodes inside this process, on loopback. It shares code with the
 * process's own node, and nothing else. Methods block, and one thread calls them.
 */
final class ScratchCluster implements AutoCloseable {
  private static final int PARTITION_COUNT = 2;

  /** Small, so that stores flush and merge, and rehydration reads files. */
  private static final long MEMORY_BYTES = 64 << 20;

  private static final int HEALTH_CHECK_TIMEOUT_MS = 30_000;

  private final Path directory;
  private final @Nullable NodeSecurity security;
  private final NodeServer.WorkerLauncher launcher;
  private final List<String> addresses;
  private final List<NodeServer> nodes = new ArrayList<>();
  private final AtomicReference<@Nullable Throwable> fatalError = new AtomicReference<>();
  private final PinlogClient client;
  private int leaderIndex;

  /** Replaces {@code directory}, and deletes it on close. */
  ScratchCluster(
      Path directory,
      @Nullable NodeSecurity security,
      NodeServer.WorkerLauncher launcher,
      Duration requestTimeout)
      throws IOException {
    this.directory = directory;
    // This cluster knows no revocations, so it must accept no token.
    this.security = security == null ? null : security.withoutTokens();
    this.launcher = launcher;
    deleteDirectory(directory);
    try (ServerSocket first = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        ServerSocket second = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      addresses = List.of(formatAddress(first), formatAddress(second));
    }
    client =
        PinlogClient.newBuilder(String.join(",", addresses))
            .setRequestTimeout(requestTimeout)
            .setCredentials(NodeSecurity.getCredentials(security))
            .build();
  }

  void startNodes() throws IOException {
    nodes.add(startNode(0));
    nodes.add(startNode(1));
    await(new ClusterClient(client).initializeCluster(0, PARTITION_COUNT));
  }

  PinlogClient getClient() {
    return client;
  }

  String getFirstAddress() {
    return addresses.getFirst();
  }

  /** Makes every group fail over to the other node. Throws if a node has failed. */
  void switchLeader() {
    Throwable error = fatalError.get();
    if (error != null) {
      throw new IllegalStateException("A scratch node has failed: " + error, error);
    }
    nodes.get(1 - leaderIndex).getClusterNode().setLeadershipEligible(true);
    nodes.get(leaderIndex).getClusterNode().setLeadershipEligible(false);
    leaderIndex = 1 - leaderIndex;
  }

  /**
   * A process's first HTTP request loads classes on an I/O thread, which stalls steps for up to a
   * second on one core.
   */
  void sendHealthCheck() throws IOException {
    HostAndPort address = HostAndPort.fromString(getFirstAddress());
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), address.getPort())) {
      socket.setSoTimeout(HEALTH_CHECK_TIMEOUT_MS);
      String request =
          "GET /health/ready HTTP/1.1\r\nHost: " + address + "\r\nConnection: close\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
      socket.getInputStream().transferTo(OutputStream.nullOutputStream());
    }
  }

  void restartFirstNode() throws IOException {
    nodes.getFirst().close();
    nodes.set(0, startNode(0));
  }

  @Override
  public void close() throws IOException {
    client.close();
    // Otherwise each node would wait for the other to take its groups.
    nodes.forEach(node -> node.getClusterNode().setLeadershipEligible(false));
    nodes.forEach(NodeServer::close);
    deleteDirectory(directory);
  }

  private NodeServer startNode(int index) throws IOException {
    String address = addresses.get(index);
    return new NodeServer(
        new NodeConfig(
            directory.resolve("node-" + index),
            directory.resolve("cluster-id-" + index),
            address,
            address,
            addresses,
            "",
            security,
            false,
            List.of(),
            MEMORY_BYTES),
        launcher,
        new RegistryImportMonitor(),
        fatalError::set);
  }

  static void deleteDirectory(Path directory) throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory);
    }
  }

  private static String formatAddress(ServerSocket socket) {
    return HostAndPort.fromParts(socket.getInetAddress().getHostAddress(), socket.getLocalPort())
        .toString();
  }
}
