package io.pinlog.local.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.Range;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Scanner;
import org.jspecify.annotations.Nullable;

/**
 * Reserves loopback ports for the life of this process. They lie outside the ephemeral range and
 * are locked in a shared file, so a stopped server finds its port still free when it restarts.
 */
public final class FreePorts {
  private static final int END_PORT = 65_536;
  private static final int FIRST_PORT = 24_000;
  private static final int MIN_PORT_COUNT = 4_000;
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static int nextPort = FIRST_PORT;
  private static @Nullable FileChannel lockFile;

  private FreePorts() {}

  public static synchronized int reservePort() {
    try {
      if (lockFile == null) {
        String name = "pinlog-ports-" + System.getProperty("user.name") + ".lock";
        lockFile =
            FileChannel.open(Path.of(System.getProperty("java.io.tmpdir"), name), CREATE, WRITE);
      }
      Range<Integer> ephemeralPorts = readEphemeralPorts();
      while (nextPort < END_PORT) {
        int port = nextPort++;
        if (!ephemeralPorts.contains(port)
            && lockFile.tryLock(port, 1, false) != null
            && isFree(port)) {
          return port;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    throw new IllegalStateException("No loopback port below " + END_PORT + " is free");
  }

  /** Returns an empty range if the configured one leaves too few other ports. */
  private static Range<Integer> readEphemeralPorts() throws IOException {
    if (!Files.isReadable(EPHEMERAL_RANGE_FILE)) {
      return Range.closedOpen(0, 0);
    }
    try (Scanner bounds = new Scanner(Files.newBufferedReader(EPHEMERAL_RANGE_FILE))) {
      int first = bounds.nextInt();
      int last = bounds.nextInt();
      return Math.max(first - FIRST_PORT, END_PORT - last) < MIN_PORT_COUNT
          ? Range.closedOpen(0, 0)
          : Range.closed(first, last);
    }
  }

  static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException e) {
      return false;
    }
  }
}
