package io.pinlog.benchmarks.throughput;

import com.google.common.io.ByteStreams;
import io.pinlog.local.load.RandomBytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** The median latencies of this machine's loopback interface and disk. */
record HardwareLatency(double roundTripMs, double fsyncMs) {
  private static final int SAMPLE_COUNT = 1_000;
  private static final int BLOCK_BYTES = 4_096;

  private interface Operation {
    void runOperation(int index) throws IOException;
  }

  /**
   * Pauses for {@code interval} before each sample, because an idle core takes longer to respond.
   */
  static HardwareLatency measureLatency(Path directory, Duration interval) throws IOException {
    return new HardwareLatency(measureRoundTrip(interval), measureFsync(directory, interval));
  }

  double getTotalMs() {
    return roundTripMs + fsyncMs;
  }

  private static double measureRoundTrip(Duration interval) throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ServerSocket listener = new ServerSocket(0, 1, loopback);
        Socket client = new Socket(loopback, listener.getLocalPort());
        Socket server = listener.accept()) {
      client.setTcpNoDelay(true);
      server.setTcpNoDelay(true);
      CompletableFuture<?> echo =
          CompletableFuture.runAsync(() -> echoBytes(server), Thread.ofPlatform().daemon()::start);
      byte[] message = new byte[AppendWorkload.PAYLOAD_BYTES];
      double medianMs =
          measureMedianMs(
              interval,
              _ -> {
                client.getOutputStream().write(message);
                ByteStreams.readFully(client.getInputStream(), message);
              });
      client.shutdownOutput();
      echo.join();
      return medianMs;
    }
  }

  private static void echoBytes(Socket socket) {
    try (socket) {
      socket.getInputStream().transferTo(socket.getOutputStream());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Overwrites blocks of a written file, which is the cheapest durable write. */
  private static double measureFsync(Path directory, Duration interval) throws IOException {
    Path file = Files.write(directory.resolve("fsync-probe"), new byte[SAMPLE_COUNT * BLOCK_BYTES]);
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.force(true);
      ByteBuffer block = ByteBuffer.wrap(RandomBytes.createBytes(0, BLOCK_BYTES));
      return measureMedianMs(
          interval,
          index -> {
            channel.write(block.clear(), (long) index * BLOCK_BYTES);
            channel.force(false);
          });
    } finally {
      Files.delete(file);
    }
  }

  private static double measureMedianMs(Duration interval, Operation operation) throws IOException {
    long[] sampleNanos = new long[SAMPLE_COUNT];
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      LockSupport.parkNanos(interval.toNanos());
      long startNanos = System.nanoTime();
      operation.runOperation(index);
      sampleNanos[index] = System.nanoTime() - startNanos;
    }
    Arrays.sort(sampleNanos);
    return sampleNanos[SAMPLE_COUNT / 2] / 1e6;
  }
}
