package io.pinlog.server.transport;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one connection per peer, which either side opens when it has a frame to send. Frames for a
 * peer without a connection are dropped. Thread-safe and non-blocking.
 */
public final class PeerTransport implements Transport, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerTransport.class);
  private static final int MIN_REDIAL_MILLIS = 100;
  private static final int MAX_REDIAL_MILLIS = 300;

  private final PeerDialer dialer;
  private final LocalIdentity identity;
  private final PeerListener listener;
  private final EventLoop loop;
  private final Map<Long, PeerConnection> connections = new ConcurrentHashMap<>();

  /** The peers with a dial in progress, or in the delay that follows one. */
  private final Set<Long> dialingPeerIds = ConcurrentHashMap.newKeySet();

  /** The last error for each unreachable peer, so that an error is logged once. */
  private final Map<Long, String> dialErrors = new ConcurrentHashMap<>();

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
    new HandshakeHandler(
            identity,
            null,
            remote ->
                remote.getControl()
                    ? new ControlConnection(listener)
                    : createHandler(remote, remote.getSenderNodeId()))
        .addToPipeline(pipeline);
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

  /** Returns the last heartbeat of each connected peer, by node ID. */
  public Map<Long, PeerHeartbeat> getHeartbeats() {
    Map<Long, PeerHeartbeat> heartbeats = new HashMap<>();
    connections.forEach(
        (peerId, connection) -> heartbeats.put(peerId, connection.getLastHeartbeat()));
    return heartbeats;
  }

  /** Sends a heartbeat to each peer now, and disconnects the peers that have become excluded. */
  public void announceChange() {
    connections.forEach(
        (peerId, connection) -> {
          if (identity.excludedNodes().test(peerId)) {
            connection.closeConnection();
          } else {
            connection.sendHeartbeat();
          }
        });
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
    dialErrors.remove(connection.getPeerId());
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
    return new ChannelMover(loop, new PeerConnection(this, listener, remote, dialerId));
  }

  private void connectPeer(long peerId) {
    if (closed || !dialingPeerIds.add(peerId)) {
      return;
    }
    Optional<String> address = listener.findAddress(peerId);
    if (address.isEmpty()) {
      scheduleRedial(peerId);
      return;
    }
    dialer
        .openConnection(
            address.get(), peerId, false, remote -> createHandler(remote, identity.nodeId()))
        .whenComplete(
            (_, error) -> {
              if (error != null
                  && !error.toString().equals(dialErrors.put(peerId, error.toString()))) {
                LOGGER.info("Cannot connect to node {}: {}", address.get(), error.getMessage());
              }
              scheduleRedial(peerId);
            });
  }

  private void scheduleRedial(long peerId) {
    int delayMillis = ThreadLocalRandom.current().nextInt(MIN_REDIAL_MILLIS, MAX_REDIAL_MILLIS);
    CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS, Runnable::run)
        .execute(() -> dialingPeerIds.remove(peerId));
  }
}
