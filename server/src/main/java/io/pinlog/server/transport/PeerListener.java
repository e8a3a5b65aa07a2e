package io.pinlog.server.transport;

import io.pinlog.api.v1.ControlRequest;
import io.pinlog.api.v1.ControlResponse;
import io.pinlog.api.v1.Gossip;
import io.pinlog.api.v1.PeerHeartbeat;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The node behind a {@link PeerTransport}. Called on I/O threads, so no method may block. */
public interface PeerListener {
  Optional<String> findAddress(long peerId);

  PeerHeartbeat createHeartbeat(long peerId, PeerHeartbeat lastReceived);

  /**
   * Called on the transport's loop. Must not retain {@code frame}. An exception closes the
   * connection.
   */
  void onReplicationFrame(long peerId, ByteBuffer frame);

  default void onGossip(long peerId, Gossip gossip) {}

  /** Called when the connection to a peer has ended without a replacement. */
  default void onConnectionLost(long peerId) {}

  /** Called when a member of {@code clusterId} has expected another node at this address. */
  default void onMisdirectedDial(String clusterId) {}

  /** The future must not fail: an error is a failure response. */
  CompletableFuture<ControlResponse> onControlRequest(ControlRequest request);
}
