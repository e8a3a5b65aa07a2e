package io.pinlog.worker.handler;

import io.pinlog.api.v1.HandlerMessage;
import io.pinlog.api.v1.HandlerResponse;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.util.concurrent.BlockingQueue;
import org.jspecify.annotations.Nullable;

/** Carries length-prefixed messages. One thread reads, and any thread may send without blocking. */
final class HandlerChannel implements AutoCloseable {
  private static final int BUFFER_BYTES = 64 << 10;

  private final SocketChannel socket;
  private final InputStream input;
  private final BlockingQueue<HandlerMessage> outgoing;
  private final Thread writer;

  /**
   * Sends whatever is added to {@code outgoing}. An interrupted writer would close the socket, so
   * no caller writes.
   */
  HandlerChannel(SocketChannel socket, BlockingQueue<HandlerMessage> outgoing) {
    this.socket = socket;
    this.outgoing = outgoing;
    input = new BufferedInputStream(Channels.newInputStream(socket), BUFFER_BYTES);
    writer = Thread.ofPlatform().name("handler-writer").daemon().start(this::writeMessages);
  }

  /** Returns null when the other side has closed the socket. */
  @Nullable HandlerMessage readMessage() throws IOException {
    return HandlerMessage.parseDelimitedFrom(input);
  }

  @Override
  public void close() throws IOException {
    writer.interrupt();
    socket.close();
  }

  static HandlerMessage createResponse(long callId, HandlerResponse response) {
    return HandlerMessage.newBuilder().setCallId(callId).setResponse(response).build();
  }

  private void writeMessages() {
    try (OutputStream output =
        new BufferedOutputStream(Channels.newOutputStream(socket), BUFFER_BYTES)) {
      while (true) {
        outgoing.take().writeDelimitedTo(output);
        if (outgoing.isEmpty()) {
          output.flush();
        }
      }
    } catch (IOException | InterruptedException e) {
      // The socket is closed now, which the reader reports.
    }
  }
}
