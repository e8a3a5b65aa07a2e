package io.pinlog.harness.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Reserves loopback ports for the life of this process. They lie below the ephemeral range and are
 * locked in a shared file, so a stopped server finds its port still free when it restarts.
 */
public final class FreePorts {
  private static final int END_PORT = 32_000;
  private static int nextPort = 24_000;
  private static @Nullable FileChannel lockFile;

  private FreePorts() {}

  public static synchronized int reservePort() {
    try {
      if (lockFile == null) {
        String name = "pinlog-ports-" + System.getProperty("user.name") + ".lock";
        lockFile =
            FileChannel.open(Path.of(System.getProperty("java.io.tmpdir"), name), CREATE, WRITE);
      }
      while (nextPort < END_PORT) {
        int port = nextPort++;
        if (lockFile.tryLock(port, 1, false) != null && isFree(port)) {
          return port;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    throw new IllegalStateException("No loopback port below " + END_PORT + " is free");
  }

  static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException e) {
      return false;
    }
  }
}
