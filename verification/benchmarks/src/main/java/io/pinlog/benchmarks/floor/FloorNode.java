package io.pinlog.benchmarks.floor;

import static io.pinlog.benchmarks.floor.FloorConnection.PAYLOAD_BYTES;

import io.pinlog.benchmarks.floor.FloorConnection.Message;
import io.pinlog.benchmarks.floor.FloorConnection.MessageType;
import io.pinlog.local.cluster.TemporaryDirectory;
import io.pinlog.storage.wal.DiskDirectory;
import io.pinlog.storage.wal.LogFile;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * One thread that leads the requests of its clients, and follows two other nodes. Each cycle reads
 * everything, makes one round trip to a worker process, syncs once and sends once to each peer.
 */
final class FloorNode {
  static final int REPLICA_COUNT = 3;

  private static final int BLOCK_BYTES = 4096;
  private static final int LOG_BYTES = 32 << 20;

  /** Fits in the socket's buffers, so that the worker's echo cannot block both processes. */
  private static final int MAX_WORKER_BATCH_BYTES = 64 << 10;

  private final ByteBuffer buffer =
      ByteBuffer.allocateDirect(LOG_BYTES / 8).alignedSlice(BLOCK_BYTES);
  private final List<FloorConnection> followers = new ArrayList<>();
  private final Map<Long, Message> requestsByLogIndex = new HashMap<>();
  private final LogFile log;
  private final SocketChannel worker;
  private long lastLogIndex;
  private long logOffset;

  private FloorNode(LogFile log, SocketChannel worker) {
    this.log = log;
    this.worker = worker;
  }

  /** The worker process: echoes the Unix socket at {@code arguments[0]} until that closes. */
  public static void main(String[] arguments) throws IOException {
    try (SocketChannel channel = SocketChannel.open(UnixDomainSocketAddress.of(arguments[0]))) {
      ByteBuffer batch = ByteBuffer.allocateDirect(MAX_WORKER_BATCH_BYTES);
      while (channel.read(batch.clear()) > 0) {
        channel.write(batch.flip());
      }
    }
  }

  /** Nodes replicate in disjoint groups of three, which needs the fewest messages. */
  static void runNode(
      List<InetSocketAddress> addresses,
      int nodeIndex,
      Path parentDirectory,
      BooleanSupplier stopRequested)
      throws IOException {
    Selector selector = Selector.open();
    try (TemporaryDirectory directory = new TemporaryDirectory(parentDirectory, "pinlog-floor-");
        LogFile log = createLog(directory.getPath());
        SocketChannel worker = startWorker(directory.getPath().resolve("worker"));
        ServerSocketChannel listener = ServerSocketChannel.open()) {
      listener
          .bind(addresses.get(nodeIndex))
          .configureBlocking(false)
          .register(selector, SelectionKey.OP_ACCEPT);
      FloorNode node = new FloorNode(log, worker);
      int firstIndex = nodeIndex - nodeIndex % REPLICA_COUNT;
      for (int offset = 1; offset < REPLICA_COUNT; offset++) {
        node.followers.add(
            FloorConnection.connectTo(
                addresses.get(firstIndex + (nodeIndex + offset) % REPLICA_COUNT), selector));
      }
      while (!stopRequested.getAsBoolean()) {
        selector.select(100);
        node.handleMessages(FloorConnection.readSelectedKeys(selector));
        FloorConnection.flushConnections(selector);
      }
      directory.markSucceeded();
    } finally {
      FloorConnection.closeChannels(selector);
    }
  }

  /** The caller sends the queued messages, so they follow the sync. */
  private void handleMessages(List<Message> messages) throws IOException {
    int requestCount = 0;
    int appendCount = 0;
    for (Message message : messages) {
      if (message.type() == MessageType.REQUEST) {
        requestCount++;
        requestsByLogIndex.put(++lastLogIndex, message);
        for (FloorConnection follower : followers) {
          follower.queueMessage(MessageType.APPEND, lastLogIndex);
        }
      } else if (message.type() == MessageType.APPEND) {
        appendCount++;
        message.source().queueMessage(MessageType.ACKNOWLEDGEMENT, message.id());
      } else {
        Message request = requestsByLogIndex.remove(message.id());
        if (request != null) {
          request.source().queueMessage(MessageType.RESPONSE, request.id());
        }
      }
    }
    callWorker(requestCount * PAYLOAD_BYTES);
    syncLog((requestCount + appendCount) * PAYLOAD_BYTES);
  }

  private void callWorker(int byteCount) throws IOException {
    for (int offset = 0; offset < byteCount; offset += MAX_WORKER_BATCH_BYTES) {
      worker.write(buffer.clear().limit(Math.min(byteCount - offset, MAX_WORKER_BATCH_BYTES)));
      buffer.flip();
      while (buffer.hasRemaining()) {
        if (worker.read(buffer) < 0) {
          throw new EOFException("The floor's worker process has exited");
        }
      }
    }
  }

  private void syncLog(int byteCount) throws IOException {
    if (byteCount > 0) {
      if (logOffset > LOG_BYTES - buffer.capacity()) {
        logOffset = 0;
      }
      log.writeBytes(buffer.clear().limit(log.roundUpToBlock(byteCount)), logOffset);
      logOffset += buffer.limit();
      log.syncData();
    }
  }

  /** Fills the file first, as the write-ahead log does, so that a sync changes no metadata. */
  private static LogFile createLog(Path directory) throws IOException {
    Files.write(directory.resolve("log"), new byte[LOG_BYTES]);
    LogFile log = DiskDirectory.open(directory).openUncachedFile("log");
    log.syncData();
    return log;
  }

  private static SocketChannel startWorker(Path socketFile) throws IOException {
    try (ServerSocketChannel listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      listener.bind(UnixDomainSocketAddress.of(socketFile));
      new ProcessBuilder(
              Path.of(System.getProperty("java.home"), "bin", "java").toString(),
              "-Xmx64m",
              "-cp",
              System.getProperty("java.class.path"),
              FloorNode.class.getName(),
              socketFile.toString())
          .redirectError(ProcessBuilder.Redirect.INHERIT)
          .start();
      return listener.accept();
    }
  }
}
