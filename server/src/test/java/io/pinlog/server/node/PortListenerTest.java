package io.pinlog.server.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.net.HostAndPort;
import io.grpc.ManagedChannel;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.protobuf.services.HealthStatusManager;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.epoll.Epoll;
import io.pinlog.client.Addresses;
import io.pinlog.client.Credentials;
import io.pinlog.server.security.NodeSecurity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class PortListenerTest {
  private static final int FILE_LIMIT = 64;
  private static final int CLIENT_LIMIT = 24;
  private static final Duration TIMEOUT = Duration.ofSeconds(50);

  private final PortListener listener =
      new PortListener(null, () -> FILE_LIMIT, /* threadCount= */ 2);
  private final List<Socket> sockets = new ArrayList<>();

  @BeforeEach
  void bindPort() throws IOException {
    listener.bindPort(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        List.of(new HealthStatusManager().getHealthService().bindService()),
        PortListenerTest::sendByte,
        PortListenerTest::sendByte);
  }

  @AfterEach
  void closeConnections() throws IOException, InterruptedException {
    for (Socket socket : sockets) {
      socket.close();
    }
    listener.closePort();
    listener.close();
  }

  @Test
  void clientsAreLimitedWhilePeersConnect() throws IOException {
    for (int index = 0; index < CLIENT_LIMIT; index++) {
      assertThat(isServed(openSocket("GET "))).isTrue();
    }

    assertThat(isServed(openSocket("GET "))).isFalse();
    assertThat(isServed(openSocket("PLOG"))).isTrue();

    sockets.getFirst().close();
    await().atMost(TIMEOUT).until(() -> isServed(openSocket("GET ")));
  }

  @Test
  void grpcCallsOfNodesAreServedAtTheClientLimit() throws IOException {
    for (int index = 0; index < CLIENT_LIMIT; index++) {
      assertThat(isServed(openSocket("GET "))).isTrue();
    }

    assertThatCode(() -> checkHealth(NodeSecurity.getCredentials(null))).doesNotThrowAnyException();
    assertThatThrownBy(() -> checkHealth(Credentials.NONE)).hasMessageStartingWith("UNAVAILABLE");
  }

  @Test
  void aNewConnectionDisplacesTheOldestSilentOne() throws IOException {
    for (int index = 0; index < FILE_LIMIT / 2; index++) {
      openSocket("");
    }

    assertThat(isServed(openSocket("PLOG"))).isTrue();

    assertThat(isServed(sockets.getFirst())).isFalse();
  }

  @Test
  void connectionsThatWereClosedDuringAStallAreNotServed() throws Exception {
    assumeTrue(Epoll.isAvailable());
    // One stalled event loop accepts all connections.
    try (PortListener stalled = new PortListener(null, () -> 10_000, /* threadCount= */ 1)) {
      AtomicInteger servedCount = new AtomicInteger();
      CompletableFuture<Boolean> stallStart = new CompletableFuture<>();
      CompletableFuture<Boolean> stallEnd = new CompletableFuture<>();
      stalled.bindPort(
          new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
          List.of(),
          _ -> {
            stallStart.complete(true);
            stallEnd.join();
          },
          pipeline -> {
            servedCount.incrementAndGet();
            sendByte(pipeline);
          });
      openSocket(stalled, "PLOG");
      stallStart.join();
      for (int index = 0; index < 100; index++) {
        openSocket(stalled, "POST").close();
      }
      Socket waiting = openSocket(stalled, "POST");
      Thread.sleep(AbandonedConnectionFilter.MIN_WAIT_MS + 100);
      stallEnd.complete(true);

      assertThat(isServed(waiting)).isTrue();
      stalled.closePort();
      assertThat(servedCount).hasValue(1);
    }
  }

  private void checkHealth(Credentials credentials) {
    String address =
        HostAndPort.fromParts(InetAddress.getLoopbackAddress().getHostAddress(), listener.getPort())
            .toString();
    ManagedChannel channel = Addresses.createChannelBuilder(address, credentials).build();
    try {
      HealthGrpc.newBlockingStub(channel)
          .withDeadlineAfter(TIMEOUT)
          .check(HealthCheckRequest.getDefaultInstance());
    } finally {
      channel.shutdownNow();
    }
  }

  private Socket openSocket(String prefix) throws IOException {
    return openSocket(listener, prefix);
  }

  private Socket openSocket(PortListener target, String prefix) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), target.getPort());
    sockets.add(socket);
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    socket.getOutputStream().write(prefix.getBytes(US_ASCII));
    return socket;
  }

  private static boolean isServed(Socket socket) throws IOException {
    try {
      return socket.getInputStream().read() >= 0;
    } catch (SocketException e) {
      return false;
    }
  }

  private static void sendByte(ChannelPipeline pipeline) {
    pipeline.writeAndFlush(Unpooled.wrappedBuffer(new byte[1]));
  }
}
