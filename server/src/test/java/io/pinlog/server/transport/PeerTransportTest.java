package io.pinlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.pinlog.api.v1.ControlRequest;
import io.pinlog.api.v1.ControlResponse;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.PeerHeartbeat;
import io.pinlog.client.Credentials;
import io.pinlog.core.replica.FrameCodec;
import io.pinlog.core.replica.FrameCodec.GroupMessage;
import io.pinlog.raft.Health;
import io.pinlog.raft.Message;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PeerTransportTest {
  private static final long REMOVED_NODE_ID = 9;

  private final EventLoopGroup ioThreads = EventLoops.createGroup("test-io", 3);
  private final ChannelGroup acceptedChannels = new DefaultChannelGroup(ioThreads.next());
  private final Map<Long, String> addresses = new ConcurrentHashMap<>();
  private final AtomicLong relayedRequestCount = new AtomicLong();
  private final List<Endpoint> endpoints = new CopyOnWriteArrayList<>();

  @AfterEach
  void closeEndpoints() {
    endpoints.forEach(endpoint -> endpoint.dialer.close());
    ioThreads.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void simultaneousDialsEndWithOneConnectionAndReconnect() {
    Endpoint first = new Endpoint(1, "a");
    Endpoint second = new Endpoint(2, "a");

    for (int round = 0; round < 5; round++) {
      first.receivedBytes.set(0);
      second.receivedBytes.set(0);
      awaitCondition()
          .until(
              () -> {
                first.transport.sendFrame(2, List.of());
                second.transport.sendFrame(1, List.of());
                return first.receivedBytes.get() > 0
                    && second.receivedBytes.get() > 0
                    && acceptedChannels.size() == 1;
              });
      acceptedChannels.close().syncUninterruptibly();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "2, b, 1, found cluster IDs \"b\" and \"a\"",
    "2, '', 1, found cluster IDs \"\" and \"a\"",
    "2, a, 3, expected node 0000000000000003 at the address",
    "9, a, 1, node 0000000000000009 was removed"
  })
  void mismatchedHandshakeIsRefusedWithItsReason(
      long senderId, String clusterId, long receiverId, String expectedMessage) {
    Endpoint receiver = new Endpoint(1, "a");
    Endpoint sender = new Endpoint(senderId, clusterId);

    assertThatThrownBy(
            () ->
                sender
                    .dialer
                    .openConnection(addresses.get(1L), receiverId, false, _ -> null)
                    .join())
        .hasMessageContaining(expectedMessage);
    assertThat(receiver.transport.getHeartbeats()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, 0, 250", "10, 0, 500", "1000000, 0, 1000", "1000000, 1500, 250"})
  void redialDelayGrowsUnlessTheDialTimedOut(long failureCount, long dialMs, int expectedMs) {
    assertThat(PeerTransport.computeRedialMs(failureCount, dialMs)).isEqualTo(expectedMs);
  }

  @Test
  void startedPeerConnectsWithoutBeingDialed() {
    Endpoint leader = new Endpoint(1, "a");
    Endpoint follower = new Endpoint(2, "a");
    addresses.remove(2L);
    assertThat(leader.transport.sendFrame(2, List.of())).isFalse();

    follower.transport.connectPeer(1);

    awaitCondition().until(() -> leader.transport.sendFrame(2, List.of()));
    awaitCondition().until(() -> follower.receivedBytes.get() > 0);
  }

  @Test
  void unknownProtocolVersionIsRefused() {
    LocalIdentity identity = new LocalIdentity(1, 1, () -> "a", _ -> false, () -> 1);

    assertThat(
            identity.findRefusal(identity.createHandshake(1, false).setProtocolVersion(2).build()))
        .isEqualTo("expected peer protocol version 1, found 2");
  }

  @Test
  void slowReceiverPushesBackAndLosesNoAcceptedFrame() {
    Endpoint sender = new Endpoint(1, "a");
    Endpoint receiver = new Endpoint(2, "a");
    awaitCondition().until(() -> sender.transport.sendFrame(2, List.of()));
    awaitCondition().until(() -> receiver.receivedBytes.compareAndSet(1, 0));
    setAutoRead(receiver, false);

    Message.Body chunk = new Message.StateChunk(1, 1, false, new byte[1 << 20]);
    List<GroupMessage> frame =
        List.of(new GroupMessage(1, new Message(1, 1, Health.HEALTHY, 1, chunk)));
    long sentBytes = 0;
    while (sentBytes < 256 << 20 && sender.transport.sendFrame(2, frame)) {
      sentBytes += FrameCodec.computeFrameSize(frame);
    }

    awaitCondition().during(Duration.ofMillis(500)).until(() -> !sender.transport.isWritable(2));
    assertThat(sentBytes).isLessThan(256 << 20);
    setAutoRead(receiver, true);
    long expectedBytes = sentBytes;
    awaitCondition()
        .until(
            () -> receiver.receivedBytes.get() == expectedBytes && sender.transport.isWritable(2));
  }

  @Test
  void frameSplitAtEveryByteIsDecoded() {
    EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder(false));
    ByteBuf encoded = encodeFrame();

    while (encoded.isReadable()) {
      channel.writeInbound(encoded.readRetainedSlice(1));
    }

    assertThat(channel.<Frame>readInbound().payload().array()).containsExactly(1, 2, 3);
  }

  @ParameterizedTest
  @CsvSource({
    "0, at most 4096 bytes",
    "5, Checksum mismatch",
    "8, Checksum mismatch",
    "11, Checksum mismatch"
  })
  void corruptFrameAndAllLaterFramesAreRefused(int offset, String expectedMessage) {
    EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder(false));
    ByteBuf corrupt = encodeFrame();
    corrupt.setByte(offset, corrupt.getByte(offset) ^ 1);

    assertThatThrownBy(() -> channel.writeInbound(corrupt)).hasMessageContaining(expectedMessage);
    assertThat(channel.writeInbound(encodeFrame())).isFalse();
  }

  private void setAutoRead(Endpoint receiver, boolean autoRead) {
    receiver
        .loop
        .submit(() -> acceptedChannels.forEach(channel -> channel.config().setAutoRead(autoRead)))
        .syncUninterruptibly();
  }

  private static ByteBuf encodeFrame() {
    return new Frame(Frame.REPLICATION, new byte[] {1, 2, 3})
        .toBuffer(UnpooledByteBufAllocator.DEFAULT);
  }

  /** The second batch has no reachable relay, and the first has one. */
  @Test
  void requestToManyNodesIsRelayedAndAnsweredInOrder() {
    Set<Long> absentIds = Set.of(100L, 101L, 120L, 148L, 149L, 150L);
    List<NodeInfo> nodes = new ArrayList<>();
    ControlClient client = new ControlClient(new Endpoint(1, "a").dialer);
    for (long id = 100; id < 220; id++) {
      if (!absentIds.contains(id)) {
        new Endpoint(id, "a");
      }
      nodes.add(
          NodeInfo.newBuilder()
              .setNodeId(id)
              .setAddress(addresses.getOrDefault(id, addresses.get(1L)))
              .build());
    }

    List<ControlResponse> responses =
        client.sendToAll(nodes, ControlRequest.newBuilder(), Duration.ofSeconds(30));

    assertThat(responses)
        .extracting(
            response -> response.hasFailure() ? 0 : response.getNodeStatus().getNode().getNodeId())
        .isEqualTo(
            nodes.stream()
                .map(node -> absentIds.contains(node.getNodeId()) ? 0 : node.getNodeId())
                .toList());
    assertThat(relayedRequestCount).hasValue(45 + 21);
  }

  private static ConditionFactory awaitCondition() {
    return Awaitility.await().atMost(Duration.ofMinutes(1)).pollInterval(Duration.ofMillis(20));
  }

  private final class Endpoint implements PeerListener {
    final EventLoop loop = ioThreads.next();
    final PeerDialer dialer;
    final PeerTransport transport;
    final AtomicLong receivedBytes = new AtomicLong();

    Endpoint(long nodeId, String clusterId) {
      dialer =
          new PeerDialer(
              new LocalIdentity(nodeId, 1, () -> clusterId, id -> id == REMOVED_NODE_ID, () -> 1),
              Credentials.NONE);
      transport = new PeerTransport(dialer, this, loop);
      Channel server =
          new ServerBootstrap()
              .group(ioThreads)
              .channel(EventLoops.getServerChannelType())
              .childHandler(
                  new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                      acceptedChannels.add(channel);
                      transport.initializePipeline(channel.pipeline());
                    }
                  })
              .bind("127.0.0.1", 0)
              .syncUninterruptibly()
              .channel();
      addresses.put(nodeId, "127.0.0.1:" + ((InetSocketAddress) server.localAddress()).getPort());
      endpoints.add(this);
    }

    @Override
    public Optional<String> findAddress(long peerId) {
      return Optional.ofNullable(addresses.get(peerId));
    }

    @Override
    public PeerHeartbeat createHeartbeat(long peerId, PeerHeartbeat lastReceived) {
      return PeerHeartbeat.getDefaultInstance();
    }

    @Override
    public void onReplicationFrame(long peerId, ByteBuffer frame) {
      assertThat(loop.inEventLoop()).isTrue();
      receivedBytes.addAndGet(frame.remaining());
    }

    @Override
    public CompletableFuture<ControlResponse> onControlRequest(ControlRequest request) {
      ControlResponse.Builder response = ControlResponse.newBuilder();
      if (request.hasRelay()) {
        relayedRequestCount.addAndGet(request.getRelay().getNodesCount());
        return CompletableFuture.supplyAsync(
            () ->
                response
                    .setRelay(new ControlClient(dialer).relayRequest(request.getRelay()))
                    .build(),
            Thread::startVirtualThread);
      }
      response.getNodeStatusBuilder().getNodeBuilder().setNodeId(dialer.getIdentity().nodeId());
      return CompletableFuture.completedFuture(response.build());
    }
  }
}
