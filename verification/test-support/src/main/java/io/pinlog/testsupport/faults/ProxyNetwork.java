package io.pinlog.testsupport.faults;

import com.google.common.base.Preconditions;
import com.google.common.net.InetAddresses;
import com.google.protobuf.ByteString;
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
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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

  private record Proxy(ServerSocket listener, int nodePort, AtomicBoolean ignoring) {}

  private record DelayedBytes(long dueNanos, ByteString bytes) {}

  @FunctionalInterface
  private interface SocketTask {
    void run() throws IOException, InterruptedException;
  }

  private final Set<Closeable> sockets = ConcurrentHashMap.newKeySet();
  private final Map<Long, Integer> indexesByNodeId = new ConcurrentHashMap<>();
  private final Set<Link> blockedLinks = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Duration> delaysByNode = new ConcurrentHashMap<>();
  private final List<Proxy> proxies = new CopyOnWriteArrayList<>();
  private @Nullable HostsFile hostsFile;

  /** Gives the proxies host names. Must precede any use of the network in this JVM. */
  synchronized void useHostNames(Path file) throws IOException {
    hostsFile = new HostsFile(file);
  }

  /** Starts the proxy of the next node, and returns its address. */
  public synchronized String addProxy(String listenAddress) {
    int nodeIndex = proxies.size();
    int nodePort = Addresses.parseAddress(listenAddress).getPort();
    int port = FreePorts.reservePort();
    try {
      proxies.add(startProxy(nodeIndex, nodePort, InetAddress.getLoopbackAddress(), port));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return (hostsFile == null ? "127.0.0.1" : formatHost(nodeIndex)) + ":" + port;
  }

  /**
   * Moves the proxy of a stopped node to the next loopback address, under its host name.
   *
   * @param ignoring whether the old address leaves connections unanswered, instead of refusing them
   */
  synchronized void changeIpAddress(int nodeIndex, boolean ignoring) throws IOException {
    Preconditions.checkState(hostsFile != null, "The proxies have no host names");
    Proxy old = proxies.get(nodeIndex);
    InetAddress ip = InetAddresses.increment(old.listener().getInetAddress());
    int port = old.listener().getLocalPort();
    old.ignoring().set(true);
    if (!ignoring) {
      closeSocket(old.listener());
    }
    proxies.set(nodeIndex, startProxy(nodeIndex, old.nodePort(), ip, port));
  }

  public int getProxyCount() {
    return proxies.size();
  }

  /** Delays what the node sends and receives through proxies, until the network is healed. */
  public void delayTraffic(int nodeIndex, Duration delay) {
    delaysByNode.put(nodeIndex, delay);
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
    delaysByNode.clear();
    notifyAll();
  }

  @Override
  public void close() {
    sockets.forEach(this::closeSocket);
    healPartitions();
  }

  private Proxy startProxy(int nodeIndex, int nodePort, InetAddress ip, int port)
      throws IOException {
    ServerSocket listener = new ServerSocket(port, 1_024, ip);
    sockets.add(listener);
    AtomicBoolean ignoring = new AtomicBoolean();
    startThread(
        () -> {
          while (!listener.isClosed()) {
            Socket caller = listener.accept();
            sockets.add(caller);
            if (!ignoring.get()) {
              Socket node = new Socket();
              sockets.add(node);
              startThread(() -> serveConnection(caller, node, nodeIndex, nodePort), caller, node);
            }
          }
        },
        listener);
    if (hostsFile != null) {
      hostsFile.putEntry(formatHost(nodeIndex), ip);
    }
    return new Proxy(listener, nodePort, ignoring);
  }

  /** Resolvers answer for this reserved domain without asking a name server. */
  private static String formatHost(int nodeIndex) {
    return "node-%d.localhost".formatted(nodeIndex + 1);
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
      Deque<DelayedBytes> queue = new ArrayDeque<>();
      int byteCount;
      while ((byteCount = readBytes(source, buffer, queue.peekFirst())) >= 0) {
        waitUntilOpen(link.get());
        long delayNanos = getDelayNanos(link.get());
        if (delayNanos == 0 && queue.isEmpty()) {
          destination.getOutputStream().write(buffer, 0, byteCount);
        } else if (byteCount > 0) {
          queue.add(
              new DelayedBytes(
                  System.nanoTime() + delayNanos, ByteString.copyFrom(buffer, 0, byteCount)));
        }
        while (!queue.isEmpty() && System.nanoTime() - queue.getFirst().dueNanos() >= 0) {
          queue.removeFirst().bytes().writeTo(destination.getOutputStream());
        }
      }
      for (DelayedBytes delayed : queue) {
        delayed.bytes().writeTo(destination.getOutputStream());
      }
    } finally {
      waitUntilOpen(link.get());
    }
  }

  /** Returns 0 if {@code next} becomes due first, and -1 at the end of the stream. */
  private static int readBytes(Socket source, byte[] buffer, @Nullable DelayedBytes next)
      throws IOException {
    source.setSoTimeout(
        next == null ? 0 : (int) Math.max(1, (next.dueNanos() - System.nanoTime()) / 1_000_000));
    try {
      return source.getInputStream().read(buffer);
    } catch (SocketTimeoutException e) {
      return 0;
    }
  }

  private long getDelayNanos(Link link) {
    return delaysByNode.getOrDefault(link.source(), Duration.ZERO).toNanos()
        + delaysByNode.getOrDefault(link.destination(), Duration.ZERO).toNanos();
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
