package io.pinlog.server.transport;

import static java.util.Objects.requireNonNull;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.pinlog.api.ClusterMaps;
import io.pinlog.api.v1.ClockProbe;
import io.pinlog.api.v1.Gossip;
import io.pinlog.api.v1.PeerHandshake;
import io.pinlog.api.v1.PeerHeartbeat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An established connection that carries all replication traffic with one peer, in both directions.
 */
final class PeerConnection extends SimpleChannelInboundHandler<Frame> {
  private static final Logger LOG = LoggerFactory.getLogger(PeerConnection.class);
  private static final int HEARTBEAT_MS = 1_000;
  static final int READ_TIMEOUT_MS = 3_000;

  /** A connection is closed after this many heartbeats without any other frame. */
  private static final int MAX_UNUSED_HEARTBEATS = 60;

  private static final int WRITABLE_BYTES = 4 << 20;
  private static final int MAX_UNSENT_BYTES = 64 << 20;
  private static final RecvByteBufAllocator READ_SIZES =
      new AdaptiveRecvByteBufAllocator(2 << 10, 16 << 10, 256 << 10).maxMessagesPerRead(8);

  /** Counted for each queued frame, so that empty frames are bounded too. */
  private static final int FRAME_OVERHEAD_BYTES = 128;

  private final PeerTransport transport;
  private final ClusterClock clock;
  private final PeerListener listener;
  private final PeerHandshake remote;
  private final long dialerId;
  private final AtomicLong unsentBytes = new AtomicLong();

  private volatile @Nullable Channel channel;
  private volatile PeerHeartbeat lastHeartbeat = PeerHeartbeat.getDefaultInstance();
  private volatile @Nullable Long echoOffsetMs;
  private volatile int echoJumpCount;
  private volatile long roundTripMs;
  private final AtomicInteger unusedHeartbeatCount = new AtomicInteger();

  PeerConnection(
      PeerTransport transport,
      ClusterClock clock,
      PeerListener listener,
      PeerHandshake remote,
      long dialerId) {
    this.transport = transport;
    this.clock = clock;
    this.listener = listener;
    this.remote = remote;
    this.dialerId = dialerId;
  }

  long getPeerId() {
    return remote.getSenderNodeId();
  }

  long getRoundTripMs() {
    return roundTripMs;
  }

  PeerHeartbeat getLastHeartbeat() {
    return lastHeartbeat;
  }

  /**
   * Decides between two connections to one peer, with the same result on both nodes. If both nodes
   * dialed at once, the lower node ID wins. Otherwise the older connection is dead.
   */
  boolean supersedesConnection(PeerConnection older) {
    return remote.getIncarnation() != older.remote.getIncarnation() || dialerId <= older.dialerId;
  }

  boolean isWritable() {
    return unsentBytes.get() < WRITABLE_BYTES;
  }

  /** Returns false if the frame was dropped because the queue is full. Thread-safe. */
  boolean sendFrame(Frame frame) {
    return sendFrame(frame.type(), frame.payload().remaining(), frame::writePayload);
  }

  boolean sendFrame(byte type, int payloadBytes, Consumer<ByteBuffer> payloadWriter) {
    if (unsentBytes.get() >= MAX_UNSENT_BYTES) {
      return false;
    }
    int sizeBytes = payloadBytes + FRAME_OVERHEAD_BYTES;
    unsentBytes.addAndGet(sizeBytes);
    Channel target = requireNonNull(channel);
    target
        .writeAndFlush(Frame.encodeFrame(target.alloc(), type, payloadBytes, payloadWriter))
        .addListener(_ -> unsentBytes.addAndGet(-sizeBytes));
    return true;
  }

  void markUsed() {
    unusedHeartbeatCount.lazySet(0);
  }

  void sendHeartbeat() {
    sendHeartbeat(/* requestsReply= */ false);
  }

  void sendHeartbeat(boolean requestsReply) {
    PeerHeartbeat.Builder heartbeat =
        listener.createHeartbeat(getPeerId(), lastHeartbeat).toBuilder();
    int jumpCount = echoJumpCount; // The clock must be read after this count has arrived.
    ClockProbe.Builder probe = clock.createProbe().setRequestsReply(requestsReply);
    Long offsetMs = echoOffsetMs;
    if (offsetMs != null) {
      probe.setEchoTimeMs(probe.getSendTimeMs() + offsetMs).setEchoJumpCount(jumpCount);
    }
    sendFrame(new Frame(Frame.HEARTBEAT, heartbeat.setClock(probe).build().toByteArray()));
  }

  void closeConnection() {
    requireNonNull(channel).close();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
    context.channel().config().setRecvByteBufAllocator(READ_SIZES);
    context.pipeline().get(FrameDecoder.class).enableBufferReuse();
    context.pipeline().addFirst(new IdleStateHandler(READ_TIMEOUT_MS, 0, 0, TimeUnit.MILLISECONDS));
    Future<?> timer =
        context
            .executor()
            .scheduleWithFixedDelay(this::onHeartbeatTimer, 0, HEARTBEAT_MS, TimeUnit.MILLISECONDS);
    transport.addConnection(this);
    context
        .channel()
        .closeFuture()
        .addListener(
            _ -> {
              timer.cancel(false);
              transport.removeConnection(this);
            });
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Frame frame) throws IOException {
    switch (frame.type()) {
      case Frame.HEARTBEAT -> receiveHeartbeat(PeerHeartbeat.parseFrom(frame.payload()));
      case Frame.REPLICATION -> {
        markUsed();
        listener.onReplicationFrame(getPeerId(), frame.payload());
      }
      case Frame.GOSSIP -> {
        markUsed();
        listener.onGossip(getPeerId(), Gossip.parseFrom(frame.payload()));
      }
      default -> throw new CorruptedFrameException("Unexpected frame type " + frame.type());
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent && context.channel().config().isAutoRead()) {
      exceptionCaught(context, new IOException("no data for " + READ_TIMEOUT_MS + " ms"));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.info(
        "Closing the connection to node {}: {}",
        ClusterMaps.formatNodeId(getPeerId()),
        cause.toString());
    context.close();
  }

  private void receiveHeartbeat(PeerHeartbeat heartbeat) {
    lastHeartbeat = heartbeat.toBuilder().clearClock().build();
    if (heartbeat.hasClock()) {
      int jumpCount = heartbeat.getClock().getJumpCount();
      boolean needsReply = echoOffsetMs == null || jumpCount != echoJumpCount;
      echoOffsetMs = clock.receiveProbe(getPeerId(), heartbeat.getClock());
      roundTripMs = clock.measureRoundTripMs(heartbeat.getClock());
      echoJumpCount = jumpCount;
      if (needsReply || heartbeat.getClock().getRequestsReply()) {
        // The peer then knows this clock before it can win an election, and soon after a jump.
        sendHeartbeat();
      }
    }
  }

  private void onHeartbeatTimer() {
    if (unusedHeartbeatCount.incrementAndGet() > MAX_UNUSED_HEARTBEATS) {
      closeConnection();
    } else {
      sendHeartbeat();
    }
  }
}
