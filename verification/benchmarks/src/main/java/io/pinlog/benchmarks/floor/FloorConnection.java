package io.pinlog.benchmarks.floor;

import io.pinlog.local.cluster.Polling;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A non-blocking connection whose messages are a type, an ID and a payload of a fixed size. */
final class FloorConnection {
  /** About the size of a counter's signal or record, with its envelope. */
  static final int PAYLOAD_BYTES = 600;

  private static final int HEADER_BYTES = Byte.BYTES + Long.BYTES;
  private static final int BUFFER_BYTES = 4 << 20;
  private static final Duration CONNECT_TIMEOUT = Duration.ofMinutes(1);
  private static final List<MessageType> TYPES = List.of(MessageType.values());

  enum MessageType {
    REQUEST,
    APPEND,
    ACKNOWLEDGEMENT,
    RESPONSE;

    int getSizeBytes() {
      return HEADER_BYTES + (this == REQUEST || this == APPEND ? PAYLOAD_BYTES : 0);
    }
  }

  record Message(FloorConnection source, MessageType type, long id) {}

  private final SocketChannel channel;
  private final SelectionKey key;
  private final ByteBuffer input = ByteBuffer.allocateDirect(BUFFER_BYTES / 16);
  private final ByteBuffer output = ByteBuffer.allocateDirect(BUFFER_BYTES);

  private FloorConnection(SocketChannel channel, SelectionKey key) {
    this.channel = channel;
    this.key = key;
  }

  static FloorConnection registerChannel(SocketChannel channel, Selector selector)
      throws IOException {
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
    FloorConnection connection =
        new FloorConnection(channel, channel.register(selector, SelectionKey.OP_READ));
    connection.key.attach(connection);
    return connection;
  }

  /** Waits until {@code address} listens. */
  static FloorConnection connectTo(InetSocketAddress address, Selector selector)
      throws IOException {
    long deadlineNanos = System.nanoTime() + CONNECT_TIMEOUT.toNanos();
    while (true) {
      try {
        return registerChannel(SocketChannel.open(address), selector);
      } catch (ConnectException e) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException("No floor node listens on " + address, e);
        }
        Polling.sleepFor(Duration.ofMillis(100));
      }
    }
  }

  /** Accepts the selected listener's connection, and reads the selected connections. */
  static List<Message> readSelectedKeys(Selector selector) throws IOException {
    List<Message> messages = new ArrayList<>();
    for (SelectionKey key : selector.selectedKeys()) {
      if (key.attachment() instanceof FloorConnection connection) {
        connection.readMessages(messages);
      } else {
        registerChannel(((ServerSocketChannel) key.channel()).accept(), selector);
      }
    }
    selector.selectedKeys().clear();
    return messages;
  }

  static void flushConnections(Selector selector) throws IOException {
    for (SelectionKey key : selector.keys()) {
      if (key.isValid() && key.attachment() instanceof FloorConnection connection) {
        connection.flushOutput();
      }
    }
  }

  static void closeChannels(Selector selector) throws IOException {
    for (SelectionKey key : selector.keys()) {
      key.channel().close();
    }
    selector.close();
  }

  void queueMessage(MessageType type, long id) throws IOException {
    if (output.remaining() < type.getSizeBytes()) {
      throw new IOException(
          "Over %d bytes wait for %s. Lower --rate".formatted(BUFFER_BYTES, channel));
    }
    int endPosition = output.position() + type.getSizeBytes();
    output.put((byte) TYPES.indexOf(type)).putLong(id).position(endPosition);
  }

  private void flushOutput() throws IOException {
    if (output.position() > 0) {
      channel.write(output.flip());
      key.interestOps(SelectionKey.OP_READ | (output.hasRemaining() ? SelectionKey.OP_WRITE : 0));
      output.compact();
    }
  }

  private void readMessages(List<Message> messages) throws IOException {
    if (channel.read(input) < 0) {
      channel.close();
    }
    input.flip();
    while (input.hasRemaining()) {
      MessageType type = TYPES.get(input.get(input.position()));
      if (input.remaining() < type.getSizeBytes()) {
        break;
      }
      messages.add(new Message(this, type, input.getLong(input.position() + Byte.BYTES)));
      input.position(input.position() + type.getSizeBytes());
    }
    input.compact();
  }
}
