package io.pinlog.server.transport;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.pinlog.api.v1.ClusterTime;
import io.pinlog.api.v1.Gossip;
import io.pinlog.api.v1.PeerHandshake;
import io.pinlog.api.v1.PeerHeartbeat;
import io.pinlog.core.replica.FrameCodec;
import io.pinlog.core.replica.FrameCodec.GroupMessage;
import io.pinlog.core.replica.Transport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one connection per peer, which either side opens when it has a frame to send. Frames for a
 * peer without a connection are dropped. Thread-safe and non-blocking.
 */
public final class PeerTransport implements Transport, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PeerTransport.class);
  private static final int INITIAL_REDIAL_MS = 250;
  private static final int REDIAL_INCREMENT_MS = 25;

  /** Only a dial detects the end of a network partition, so writes may wait for this long. */
  private static final int MAX_REDIAL_MS = 1_000;

  private record DialFailures(long count, String lastError) {}

  private final PeerDialer dialer;
  private final LocalIdentity identity;
  private final PeerListener listener;
  private final EventLoop loop;
  private final Map<Long, PeerConnection> connections = new ConcurrentHashMap<>();

  /** The peers with a dial in progress, or in the delay that follows one. */
  private final Set<Long> dialingPeerIds = ConcurrentHashMap.newKeySet();

  /** The consecutive failures of each unreachable peer. A repeated error is logged once. */
  private final Map<Long, DialFailures> dialFailures = new ConcurrentHashMap<>();

  private final ClusterClock clock =
      new ClusterClock(
          System::currentTimeMillis, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));

  private final AtomicInteger announcedJumpCount = new AtomicInteger();
  private volatile boolean closed;

  /** Established connections move to {@code loop}, which must come from {@link EventLoops}. */
  public PeerTransport(PeerDialer dialer, PeerListener listener, EventLoop loop) {
    this.loop = loop;
    this.dialer = dialer;
    this.identity = dialer.getIdentity();
    this.listener = listener;
  }

  /** Serves an accepted connection, starting at its preface. */
  public void initializePipeline(ChannelPipeline pipeline) {
    HandshakeHandler handshake =
        new HandshakeHandler(
            identity,
            null,
            remote ->
                remote.getControl()
                    ? new ControlConnection(listener)
                    : createHandler(remote, remote.getSenderNodeId()));
    handshake
        .getRefusedHandshake()
        .thenAccept(
            remote -> {
              if (!remote.getClusterId().isEmpty()
                  && remote.getReceiverNodeId() != 0
                  && remote.getReceiverNodeId() != identity.nodeId()) {
                listener.onMisdirectedDial(remote.getClusterId());
              }
            });
    handshake.addToPipeline(pipeline);
  }

  @Override
  public boolean sendFrame(long peerId, List<GroupMessage> messages) {
    PeerConnection connection = connections.get(peerId);
    if (connection == null) {
      connectPeer(peerId);
      return false;
    }
    return connection.sendFrame(
        Frame.REPLICATION,
        FrameCodec.computeFrameSize(messages),
        output -> FrameCodec.writeFrame(messages, output));
  }

  /** Returns false, and starts to connect, if the peer has no connection. */
  public boolean sendGossip(long peerId, Gossip gossip) {
    PeerConnection connection = connections.get(peerId);
    if (connection == null) {
      connectPeer(peerId);
      return false;
    }
    connection.markUsed();
    return connection.sendFrame(new Frame(Frame.GOSSIP, gossip.toByteArray()));
  }

  @Override
  public boolean isWritable(long peerId) {
    PeerConnection connection = connections.get(peerId);
    return connection != null && connection.isWritable();
  }

  public int getConnectionCount() {
    return connections.size();
  }

  /** Returns the last heartbeat of each connected peer, by node ID. */
  public Map<Long, PeerHeartbeat> getHeartbeats() {
    Map<Long, PeerHeartbeat> heartbeats = new HashMap<>();
    connections.forEach(
        (peerId, connection) -> heartbeats.put(peerId, connection.getLastHeartbeat()));
    return heartbeats;
  }

  /** Returns the last round trip of a heartbeat, by node ID. It is 0 before the first. */
  public Map<Long, Long> getRoundTripsMs() {
    Map<Long, Long> roundTripsMs = new HashMap<>();
    connections.forEach(
        (peerId, connection) -> roundTripsMs.put(peerId, connection.getRoundTripMs()));
    return roundTripsMs;
  }

  public ClusterTime readClusterTime(Set<Long> memberIds) {
    ClusterTime time = clock.readTime(memberIds);
    int jumpCount = clock.getJumpCount();
    if (announcedJumpCount.getAndSet(jumpCount) != jumpCount) {
      loop.execute(this::announceChange);
    }
    return time;
  }

  /** Sends a heartbeat to each peer now, and disconnects the peers that have been banned. */
  public void announceChange() {
    connections.forEach(
        (peerId, connection) -> {
          if (identity.bannedNodes().test(peerId)) {
            connection.closeConnection();
          } else {
            connection.sendHeartbeat();
          }
        });
  }

  /** Sends each peer a heartbeat that it answers at once, which renews the round trips. */
  public void probePeers() {
    connections.values().forEach(peer -> peer.sendHeartbeat(/* requestsReply= */ true));
  }

  @Override
  public synchronized void close() {
    closed = true;
    connections.values().forEach(PeerConnection::closeConnection);
    connections.clear();
  }

  synchronized void addConnection(PeerConnection connection) {
    PeerConnection older = connections.get(connection.getPeerId());
    if (closed || (older != null && !connection.supersedesConnection(older))) {
      connection.closeConnection();
      return;
    }
    connections.put(connection.getPeerId(), connection);
    dialFailures.remove(connection.getPeerId());
    if (older != null) {
      older.closeConnection();
    }
  }

  void removeConnection(PeerConnection connection) {
    if (connections.remove(connection.getPeerId(), connection) && !closed) {
      listener.onConnectionLost(connection.getPeerId());
    }
  }

  private ChannelHandler createHandler(PeerHandshake remote, long dialerId) {
    return new ChannelMover(loop, new PeerConnection(this, clock, listener, remote, dialerId));
  }

  /** Dials the peer, or keeps this node from closing its connection as unused. */
  public void keepConnected(long peerId) {
    PeerConnection connection = connections.get(peerId);
    if (connection == null) {
      connectPeer(peerId);
    } else {
      connection.markUsed();
    }
  }

  /** Dials the peer, unless it is connected or its redial delay is running. */
  public void connectPeer(long peerId) {
    if (closed || connections.containsKey(peerId) || !dialingPeerIds.add(peerId)) {
      return;
    }
    Optional<String> address = listener.findAddress(peerId);
    if (address.isEmpty()) {
      scheduleRedial(peerId, INITIAL_REDIAL_MS);
      return;
    }

    long startNanos = System.nanoTime();
    dialer
        .openConnection(
            address.get(), peerId, false, remote -> createHandler(remote, identity.nodeId()))
        .whenComplete(
            (_, error) -> {
              long failureCount =
                  error == null ? 0 : recordDialFailure(peerId, address.get(), error);
              long dialMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
              scheduleRedial(peerId, computeRedialMs(failureCount, dialMs));
            });
  }

  /** Returns the longest delay before the next dial. A slow dial counts as part of the backoff. */
  static int computeRedialMs(long failureCount, long dialMs) {
    long backoffMs =
        Math.min(MAX_REDIAL_MS, INITIAL_REDIAL_MS + failureCount * REDIAL_INCREMENT_MS);
    return (int) Math.max(INITIAL_REDIAL_MS, backoffMs - dialMs);
  }

  /** Returns the count of consecutive failures. */
  private long recordDialFailure(long peerId, String address, Throwable error) {
    DialFailures previous = dialFailures.getOrDefault(peerId, new DialFailures(0, ""));
    if (!error.toString().equals(previous.lastError())) {
      LOG.info("Cannot connect to node {}: {}", address, error.getMessage());
    }

    dialFailures.put(peerId, new DialFailures(previous.count() + 1, error.toString()));
    return previous.count() + 1;
  }

  private void scheduleRedial(long peerId, int maxDelayMs) {
    int delayMillis = ThreadLocalRandom.current().nextInt(maxDelayMs * 2 / 3, maxDelayMs);
    CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS, Runnable::run)
        .execute(() -> dialingPeerIds.remove(peerId));
  }
}
