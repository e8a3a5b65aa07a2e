package io.pinlog.worker.link;

import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The Unix socket to the store. Each batch follows its length. Reads and heartbeats have platform
 * threads, so that neither a backlog nor busy logic delays them.
 */
public final class StoreSocket implements AutoCloseable {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(200);
  private static final int BUFFER_BYTES = 256 << 10;

  private final SocketChannel channel;
  private final ByteBuffer input = ByteBuffer.allocateDirect(BUFFER_BYTES).flip();
  private final ByteBuffer output = ByteBuffer.allocateDirect(BUFFER_BYTES);

  public StoreSocket(Path path) throws IOException {
    channel = SocketChannel.open(UnixDomainSocketAddress.of(path));
  }

  /** Starts the heartbeats, after which the store treats the worker as available. */
  public void startThreads(StoreLink link) {
    Thread.ofPlatform()
        .name("pinlog-link")
        .daemon()
        .start(
            () -> {
              try {
                while (channel.isOpen()) {
                  link.receiveBatch(readBytes(Ints.fromByteArray(readBytes(Integer.BYTES))));
                }
              } catch (IOException | RuntimeException | Error e) {
                link.getFailure().complete(e);
              }
            });
    Thread.ofPlatform()
        .name("pinlog-heartbeat")
        .daemon()
        .start(
            () -> {
              while (!link.getFailure().isDone()) {
                try {
                  link.sendHeartbeat();
                } catch (OutOfMemoryError e) {
                  // Logic has exhausted the heap and is about to fail. The next heartbeat is still
                  // in time.
                }
                Uninterruptibles.sleepUninterruptibly(HEARTBEAT_INTERVAL);
              }
            });
  }

  /** Blocks. One thread at a time may call it, and an interrupt would close the socket. */
  public void sendBatch(ByteBuffer batch) {
    output.clear().putInt(batch.remaining());
    try {
      do {
        int byteCount = Math.min(batch.remaining(), output.remaining());
        output.put(batch.slice(batch.position(), byteCount)).flip();
        batch.position(batch.position() + byteCount);
        while (output.hasRemaining()) {
          channel.write(output);
        }
        output.clear();
      } while (batch.hasRemaining());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private byte[] readBytes(int byteCount) throws IOException {
    byte[] bytes = Allocations.retryAllocation(() -> new byte[byteCount]);
    for (int offset = 0; offset < byteCount; ) {
      if (!input.hasRemaining()) {
        if (channel.read(input.clear()) < 0) {
          throw new EOFException("The store closed the link");
        }
        input.flip();
      }
      int length = Math.min(byteCount - offset, input.remaining());
      input.get(bytes, offset, length);
      offset += length;
    }
    return bytes;
  }
}
