package io.pinlog.worker.projection;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.SocketFactory;

/**
 * Creates sockets whose {@code SO_TIMEOUT} also limits a write that makes no progress. It lies
 * below TLS, because closing a TLS socket waits for a blocked write. The driver instantiates it.
 */
public final class WriteTimeoutSocketFactory extends SocketFactory {
  /** The timeout applies to each chunk, so a slow link can carry a statement of any size. */
  private static final int CHUNK_BYTES = 64 << 10;

  /** The driver calls only this method, and connects the socket itself. */
  @Override
  public Socket createSocket() {
    return new Socket() {
      @Override
      public OutputStream getOutputStream() throws IOException {
        return new TimedOutputStream(this, super.getOutputStream());
      }
    };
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
    return new SocketException("WriteTimeoutSocketFactory creates only unconnected sockets");
  }

  private static final class TimedOutputStream extends FilterOutputStream {
    private final Socket socket;

    TimedOutputStream(Socket socket, OutputStream output) {
      super(output);
      this.socket = socket;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      for (int start = 0; start < length; start += CHUNK_BYTES) {
        writeChunk(bytes, offset + start, Math.min(CHUNK_BYTES, length - start));
      }
    }

    private void writeChunk(byte[] bytes, int offset, int length) throws IOException {
      int timeoutMs = socket.getSoTimeout();
      CompletableFuture<Boolean> hasTimedOut = new CompletableFuture<>();
      if (timeoutMs > 0) {
        var _ =
            hasTimedOut
                .completeOnTimeout(true, timeoutMs, TimeUnit.MILLISECONDS)
                .thenAccept(this::closeIfTimedOut);
      }
      try {
        out.write(bytes, offset, length);
      } catch (IOException e) {
        if (!hasTimedOut.getNow(false)) {
          throw e;
        }
        throw new SocketTimeoutException("Write timed out after " + timeoutMs + " ms");
      } finally {
        hasTimedOut.complete(false);
      }
    }

    private void closeIfTimedOut(boolean hasTimedOut) {
      try {
        if (hasTimedOut) {
          socket.close();
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
