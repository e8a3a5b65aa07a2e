package io.pinlog.testsupport.faults;

import io.pinlog.api.v1.PeerHandshake;
import io.pinlog.client.Addresses;
import io.pinlog.local.cluster.FreePorts;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * A loopback TCP proxy in front of each node. Pass {@link #addProxy} to {@code
 * LocalClusterOptions.setAdvertisedAddressMapper}; an endpoint is then a node's index.
 *
 * <p>A blocked direction delivers neither bytes nor the end of the connection until it is healed,
 * and then delivers them late, as TCP does after packet loss. Thread-safe.
 */
public final class ProxyNetwork implements AutoCloseable {
  /** The source of every gRPC and HTTP connection, including those that nodes open. */
  public static final int CLIENTS = -1;

  private static final int UNKNOWN_NODE = -2;
  private static final byte[] PEER_MAGIC = {'P', 'L', 'O', 'G'};
  private static final int FRAME_HEADER_BYTES = 9;

  private record Link(int source, int destination) {}

  @FunctionalInterface
  private interface SocketTask {
    void run() throws IOException, InterruptedException;
  }

  private final Set<Closeable> sockets = ConcurrentHashMap.newKeySet();
  private final Map<Long, Integer> indexesByNodeId = new ConcurrentHashMap<>();
  private final Set<Link> blockedLinks = ConcurrentHashMap.newKeySet();
  private final AtomicInteger proxyCount = new AtomicInteger();

  /** Starts the proxy of the next node, and returns its address. */
  public String addProxy(String listenAddress) {
    int nodeIndex = proxyCount.getAndIncrement();
    int nodePort = Addresses.parseAddress(listenAddress).getPort();
    try {
      ServerSocket listener =
          new ServerSocket(FreePorts.reservePort(), 1_024, InetAddress.getLoopbackAddress());
      sockets.add(listener);
      startThread(
          () -> {
            while (!listener.isClosed()) {
              Socket caller = listener.accept();
              Socket node = new Socket();
              sockets.addAll(List.of(caller, node));
              startThread(() -> serveConnection(caller, node, nodeIndex, nodePort), caller, node);
            }
          },
          listener);
      return "127.0.0.1:" + listener.getLocalPort();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public int getProxyCount() {
    return proxyCount.get();
  }

  /** Blocks what {@code source} sends to {@code destination}, whichever of them connected. */
  public void blockTraffic(int source, int destination) {
    blockedLinks.add(new Link(source, destination));
  }

  public void blockBothDirections(int first, int second) {
    blockTraffic(first, second);
    blockTraffic(second, first);
  }

  /** Closes every connection, which discards the bytes that a partition has delayed. */
  public void resetConnections() {
    sockets.stream().filter(Socket.class::isInstance).forEach(this::closeSocket);
  }

  public synchronized void healPartitions() {
    blockedLinks.clear();
    notifyAll();
  }

  @Override
  public void close() {
    sockets.forEach(this::closeSocket);
    healPartitions();
  }

  private void serveConnection(Socket caller, Socket node, int nodeIndex, int nodePort)
      throws IOException, InterruptedException {
    node.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), nodePort));
    node.setTcpNoDelay(true);
    caller.setTcpNoDelay(true);
    ByteArrayOutputStream opening = new ByteArrayOutputStream();
    opening.write(caller.getInputStream().readNBytes(PEER_MAGIC.length));
    boolean isPeer = Arrays.equals(opening.toByteArray(), PEER_MAGIC);
    long callerId = isPeer ? readSenderId(caller, opening) : 0;
    // A node's ID is learned from its first handshake reply, which may follow its own connections.
    IntSupplier callerIndex =
        () -> isPeer ? indexesByNodeId.getOrDefault(callerId, UNKNOWN_NODE) : CLIENTS;
    startThread(
        () -> {
          ByteArrayOutputStream reply = new ByteArrayOutputStream();
          if (isPeer) {
            indexesByNodeId.put(readSenderId(node, reply), nodeIndex);
          }
          forwardBytes(reply, node, caller, () -> new Link(nodeIndex, callerIndex.getAsInt()));
        },
        caller,
        node);
    forwardBytes(opening, caller, node, () -> new Link(callerIndex.getAsInt(), nodeIndex));
  }

  /** Reads a handshake frame into {@code consumed}. */
  private static long readSenderId(Socket socket, ByteArrayOutputStream consumed)
      throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    byte[] header = new byte[FRAME_HEADER_BYTES];
    input.readFully(header);
    byte[] payload = input.readNBytes(ByteBuffer.wrap(header).getInt());
    consumed.write(header);
    consumed.write(payload);
    return PeerHandshake.parseFrom(payload).getSenderNodeId();
  }

  private void forwardBytes(
      ByteArrayOutputStream consumed, Socket source, Socket destination, Supplier<Link> link)
      throws IOException, InterruptedException {
    try {
      waitUntilOpen(link.get());
      consumed.writeTo(destination.getOutputStream());
      byte[] buffer = new byte[64 << 10];
      int byteCount;
      while ((byteCount = source.getInputStream().read(buffer)) >= 0) {
        waitUntilOpen(link.get());
        destination.getOutputStream().write(buffer, 0, byteCount);
      }
    } finally {
      waitUntilOpen(link.get());
    }
  }

  private synchronized void waitUntilOpen(Link link) throws InterruptedException {
    while (blockedLinks.contains(link)) {
      wait();
    }
  }

  private void startThread(SocketTask task, Closeable... ownedSockets) {
    Thread.ofPlatform()
        .name("fault-proxy")
        .daemon()
        .start(
            () -> {
              try {
                task.run();
              } catch (IOException | InterruptedException e) {
                // One side has closed or refused the connection. Closing tells the other side.
              } finally {
                Arrays.stream(ownedSockets).forEach(this::closeSocket);
              }
            });
  }

  private void closeSocket(Closeable socket) {
    sockets.remove(socket);
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
