package io.pinlog.testsupport.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import io.pinlog.api.v1.PeerHandshake;
import io.pinlog.client.Addresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class ProxyNetworkTest {
  private static final int DELIVERY_TIMEOUT_MS = 60_000;

  @Test
  void oneWayPartitionDelaysOnlyTheNamedPeersBytes() throws IOException {
    try (ProxyNetwork network = new ProxyNetwork();
        ServerSocket firstNode = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        ServerSocket secondNode = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String firstProxy = network.addProxy("127.0.0.1:" + firstNode.getLocalPort());
      String secondProxy = network.addProxy("127.0.0.1:" + secondNode.getLocalPort());
      // The proxies learn the first node's ID from its reply.
      try (Socket caller = connectTo(firstProxy);
          Socket callee = firstNode.accept()) {
        exchangeHandshakes(caller, 22, callee, 11);
      }
      try (Socket first = connectTo(secondProxy);
          Socket second = secondNode.accept();
          Socket client = connectTo(secondProxy);
          Socket clientSession = secondNode.accept()) {
        exchangeHandshakes(first, 11, second, 22);

        network.blockTraffic(0, 1);
        first.getOutputStream().write(7);
        assertDelivered(second, first, new byte[] {8});
        assertDelivered(client, clientSession, "GET /".getBytes(UTF_8));
        second.setSoTimeout(200);
        assertThatThrownBy(() -> second.getInputStream().read())
            .isInstanceOf(SocketTimeoutException.class);

        network.healPartitions();
        second.setSoTimeout(DELIVERY_TIMEOUT_MS);
        assertThat(second.getInputStream().read()).isEqualTo(7);
      }
    }
  }

  @Test
  void delayedBytesArriveLateAndInOrder() throws IOException {
    try (ProxyNetwork network = new ProxyNetwork();
        ServerSocket node = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket client = connectTo(network.addProxy("127.0.0.1:" + node.getLocalPort()));
        Socket session = node.accept()) {
      assertDelivered(client, session, "GET /".getBytes(UTF_8));
      network.delayTraffic(0, Duration.ofMillis(300));
      long startNanos = System.nanoTime();
      assertDelivered(client, session, new byte[] {1});
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThanOrEqualTo(Duration.ofMillis(300));

      client.getOutputStream().write(2);
      network.healPartitions();
      client.getOutputStream().write(3);
      assertThat(session.getInputStream().readNBytes(2)).containsExactly(2, 3);
    }
  }

  private static Socket connectTo(String address) throws IOException {
    return new Socket(InetAddress.getLoopbackAddress(), Addresses.parseAddress(address).getPort());
  }

  private static void exchangeHandshakes(Socket caller, long callerId, Socket callee, long calleeId)
      throws IOException {
    assertDelivered(
        caller, callee, Bytes.concat("PLOG".getBytes(UTF_8), encodeHandshake(callerId)));
    assertDelivered(callee, caller, encodeHandshake(calleeId));
  }

  private static byte[] encodeHandshake(long senderId) {
    byte[] payload = PeerHandshake.newBuilder().setSenderNodeId(senderId).build().toByteArray();
    return Bytes.concat(ByteBuffer.allocate(9).putInt(payload.length).array(), payload);
  }

  private static void assertDelivered(Socket sender, Socket receiver, byte[] bytes)
      throws IOException {
    sender.getOutputStream().write(bytes);
    receiver.setSoTimeout(DELIVERY_TIMEOUT_MS);
    assertThat(receiver.getInputStream().readNBytes(bytes.length)).isEqualTo(bytes);
  }
}
