package io.pinlog.importer.connector.postgres;

import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import javax.net.SocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Creates the replication connection's socket, which pauses between reads.
 *
 * <p>The WAL sender is one process that makes a system call for each message. With an eager reader,
 * it spends three quarters of its time sending each message as its own packet. While data waits
 * unread, TCP delays its acknowledgements and the sender's kernel coalesces the messages, which can
 * double the feed's rate (journal/import-speed.md).
 *
 * <p>Each pause is proportional to the previous read. Above 8 MB/s the pauses therefore grow to 20
 * ms, and below it they shrink to 1 ms, so that they do not prolong a cutover's fences.
 */
public final class FeedSocketFactory extends SocketFactory {
  private static final int BUFFER_BYTES = 4 << 20;
  private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long PAUSE_NANOS_PER_BYTE = 125;

  /** The driver calls only this method, and connects the socket itself. */
  @Override
  public Socket createSocket() {
    return new PacedSocket();
  }

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    throw createUnsupportedError();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort)
      throws IOException {
    throw createUnsupportedError();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) throws IOException {
    throw createUnsupportedError();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort)
      throws IOException {
    throw createUnsupportedError();
  }

  private static SocketException createUnsupportedError() {
    return new SocketException("FeedSocketFactory creates only unconnected sockets");
  }

  private static final class PacedSocket extends Socket {
    private @Nullable InputStream input;

    /** Always returns the same stream, so that a TLS socket above it loses no buffered bytes. */
    @Override
    public synchronized InputStream getInputStream() throws IOException {
      if (input == null) {
        input = new BufferedInputStream(new PacedInputStream(super.getInputStream()), BUFFER_BYTES);
      }
      return input;
    }
  }

  private static final class PacedInputStream extends FilterInputStream {
    private long nextReadNanos = System.nanoTime();

    PacedInputStream(InputStream input) {
      super(input);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      LockSupport.parkNanos(nextReadNanos - System.nanoTime());
      int byteCount = in.read(buffer, offset, length);
      // A read opens the receive window, which releases what the sender has queued.
      while (byteCount > 0 && byteCount < length && in.available() > 0) {
        byteCount += in.read(buffer, offset + byteCount, length - byteCount);
      }
      long pauseNanos =
          byteCount == length
              ? 0
              : Math.clamp(byteCount * PAUSE_NANOS_PER_BYTE, MIN_PAUSE_NANOS, MAX_PAUSE_NANOS);
      nextReadNanos = System.nanoTime() + pauseNanos;
      return byteCount;
    }
  }
}
