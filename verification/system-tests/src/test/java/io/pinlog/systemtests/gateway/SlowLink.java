package io.pinlog.systemtests.gateway;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.RateLimiter;
import io.pinlog.client.Addresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** Forwards one TCP connection to a node, at a limited rate in each direction. */
final class SlowLink implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  private final int bytesPerSecond;

  SlowLink(String targetAddress, int bytesPerSecond) throws IOException {
    this.bytesPerSecond = bytesPerSecond;
    HostAndPort target = Addresses.parseAddress(targetAddress);
    Thread.startVirtualThread(
        () -> {
          try (Socket client = listener.accept();
              Socket node = new Socket(target.getHost(), target.getPort())) {
            Thread.startVirtualThread(() -> copyBytes(node, client));
            copyBytes(client, node);
          } catch (IOException e) {
            // The client's request reports the failure.
          }
        });
  }

  String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void copyBytes(Socket source, Socket target) {
    RateLimiter limiter = RateLimiter.create(bytesPerSecond);
    byte[] buffer = new byte[4096];
    try {
      for (int count; (count = source.getInputStream().read(buffer)) > 0; ) {
        limiter.acquire(count);
        target.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException e) {
      // The other direction has closed the sockets.
    }
  }
}
