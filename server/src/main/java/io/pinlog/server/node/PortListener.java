package io.pinlog.server.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.Attributes;
import io.grpc.Grpc;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.GrpcHttp2ConnectionHandler;
import io.grpc.netty.InternalNettyServerCredentials;
import io.grpc.netty.InternalProtocolNegotiationEvent;
import io.grpc.netty.InternalProtocolNegotiator.ProtocolNegotiator;
import io.grpc.netty.InternalProtocolNegotiators;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.ProtocolNegotiationEvent;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ReflectiveChannelFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.AsciiString;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.EventExecutor;
import io.pinlog.api.Protocol;
import io.pinlog.client.Addresses;
import io.pinlog.server.grpc.ClientConnections;
import io.pinlog.server.grpc.UploadTracer;
import io.pinlog.server.security.NodeSecurity;
import io.pinlog.server.transport.EventLoops;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * Serves gRPC, HTTP/1.1 and the peer protocol on one port. The gRPC server accepts every
 * connection, and its protocol negotiation step selects the protocol from the first four bytes. If
 * those start a TLS handshake, it is repeated on the decrypted bytes.
 *
 * <p>A secured node accepts plaintext gRPC and HTTP connections only to answer health checks, and
 * to tell other callers that they need TLS.
 */
final class PortListener implements AutoCloseable {
  private static final String HTTP2_PREFIX = "PRI ";
  private static final String PEER_PREFIX = "PLOG";
  private static final byte TLS_HANDSHAKE_RECORD = 22;
  private static final int PREFIX_BYTES = 4;
  private static final int PREFIX_TIMEOUT_SECONDS = 60;
  private static final int KEEP_ALIVE_SECONDS = 60;
  private static final int MAX_CALLS_PER_CONNECTION = 4096;

  private final EventLoopGroup loops;

  /** The connections that gRPC has accepted but does not serve, and therefore cannot close. */
  private final ChannelGroup otherChannels;

  private final @Nullable NodeSecurity security;
  private final ConnectionLimiter limiter;
  private @Nullable Server server;

  PortListener(@Nullable NodeSecurity security) {
    this(
        security,
        ConnectionLimiter.getProcessFileLimit(),
        Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8));
  }

  PortListener(@Nullable NodeSecurity security, LongSupplier fileLimit, int threadCount) {
    this.loops = EventLoops.createGroup("pinlog-io", threadCount);
    this.otherChannels = new DefaultChannelGroup(loops.next(), true);
    this.security = security;
    this.limiter = new ConnectionLimiter(fileLimit);
  }

  /** Binds the port. Services are called on the event loops, so they must not block. */
  void bindPort(
      InetSocketAddress address,
      List<ServerServiceDefinition> services,
      Consumer<ChannelPipeline> peerInitializer,
      Consumer<ChannelPipeline> httpInitializer)
      throws IOException {
    Negotiator negotiator = new Negotiator(peerInitializer, httpInitializer);
    server =
        NettyServerBuilder.forAddress(address, InternalNettyServerCredentials.create(negotiator))
            .bossEventLoopGroup(loops)
            .workerEventLoopGroup(loops)
            .channelFactory(this::createServerChannel)
            // With gRPC's 128, a burst of connections makes others wait for TCP retransmissions.
            .withOption(ChannelOption.SO_BACKLOG, NetUtil.SOMAXCONN)
            .directExecutor()
            // gRPC would close the HTTP and peer connections, which never finish its handshake.
            .handshakeTimeout(Long.MAX_VALUE, MILLISECONDS)
            .flowControlWindow(Addresses.FLOW_CONTROL_WINDOW_BYTES)
            .maxInboundMessageSize(Protocol.MAX_MESSAGE_BYTES)
            .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
            .keepAliveTime(KEEP_ALIVE_SECONDS, SECONDS)
            .keepAliveTimeout(KEEP_ALIVE_SECONDS, SECONDS)
            .permitKeepAliveTime(1, SECONDS)
            .permitKeepAliveWithoutCalls(true)
            .addStreamTracerFactory(UploadTracer.FACTORY)
            .intercept(new DeferredAdmission(limiter))
            .addServices(services)
            .build()
            .start();
  }

  int getPort() {
    return requireNonNull(server).getPort();
  }

  /** Returns the event loop of the calling thread, or null. */
  @Nullable EventExecutor findCurrentLoop() {
    for (EventExecutor loop : loops) {
      if (loop.inEventLoop()) {
        return loop;
      }
    }
    return null;
  }

  /** Closes the port and its connections. The event loops run until {@link #close}. */
  void closePort() throws InterruptedException {
    if (server != null) {
      server.shutdownNow();
      otherChannels.close();
      server.awaitTermination(5, SECONDS);
    }
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
  }

  private ServerChannel createServerChannel() {
    ServerChannel channel =
        new ReflectiveChannelFactory<>(EventLoops.getServerChannelType()).newChannel();
    channel.pipeline().addLast(new AbandonedConnectionFilter(), limiter);
    return channel;
  }

  private final class Negotiator implements ProtocolNegotiator {
    final ProtocolNegotiator plaintext = InternalProtocolNegotiators.serverPlaintext();
    final Consumer<ChannelPipeline> peerInitializer;
    final Consumer<ChannelPipeline> httpInitializer;

    Negotiator(
        Consumer<ChannelPipeline> peerInitializer, Consumer<ChannelPipeline> httpInitializer) {
      this.peerInitializer = peerInitializer;
      this.httpInitializer = httpInitializer;
    }

    @Override
    public AsciiString scheme() {
      return AsciiString.of("http");
    }

    @Override
    public ChannelHandler newHandler(GrpcHttp2ConnectionHandler grpcHandler) {
      return new ProtocolDetector(this, grpcHandler);
    }

    @Override
    public void close() {
      plaintext.close();
    }
  }

  private final class ProtocolDetector extends ByteToMessageDecoder {
    private final Negotiator negotiator;
    private final GrpcHttp2ConnectionHandler grpcHandler;

    /** Holds gRPC's negotiation event until the connection is known to be gRPC. */
    private ProtocolNegotiationEvent negotiation = InternalProtocolNegotiationEvent.getDefault();

    private @Nullable Future<?> timeout;

    ProtocolDetector(Negotiator negotiator, GrpcHttp2ConnectionHandler grpcHandler) {
      this.negotiator = negotiator;
      this.grpcHandler = grpcHandler;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      otherChannels.add(context.channel());
      timeout = context.executor().schedule(() -> context.close(), PREFIX_TIMEOUT_SECONDS, SECONDS);
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
      if (timeout != null) {
        timeout.cancel(false);
      }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof ProtocolNegotiationEvent received) {
        negotiation = received;
      }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
      if (input.readableBytes() < PREFIX_BYTES) {
        return;
      }
      String prefix = input.toString(input.readerIndex(), PREFIX_BYTES, US_ASCII);
      ChannelPipeline pipeline = context.pipeline();
      SSLSession session = NodeSecurity.findSession(pipeline);
      boolean startsTls =
          session == null && input.getByte(input.readerIndex()) == TLS_HANDSHAKE_RECORD;
      if (startsTls && security != null) {
        security.logExpiryIfDue();
        ProtocolDetector next = new ProtocolDetector(negotiator, grpcHandler);
        next.negotiation = negotiation;
        pipeline.addAfter(context.name(), null, next);
        pipeline.addAfter(
            context.name(), null, security.getServerContext().newHandler(context.alloc()));
      } else if (startsTls || !admitConnection(context.channel(), prefix, session)) {
        input.skipBytes(input.readableBytes());
        context.close();
        return;
      } else if (prefix.equals(HTTP2_PREFIX)) {
        otherChannels.remove(context.channel());
        pipeline.addAfter(context.name(), null, negotiator.plaintext.newHandler(grpcHandler));
        context.fireUserEventTriggered(createNegotiationEvent(context.channel(), session));
      } else {
        while (!equals(pipeline.last())) {
          pipeline.removeLast();
        }
        (prefix.equals(PEER_PREFIX) ? negotiator.peerInitializer : negotiator.httpInitializer)
            .accept(pipeline);
      }
      // Removal passes the buffered bytes to the new handlers.
      pipeline.remove(this);
    }

    private boolean admitConnection(Channel channel, String prefix, @Nullable SSLSession session) {
      boolean hasNodeCertificate = session != null && NodeSecurity.isNodeSession(session);
      if (prefix.equals(PEER_PREFIX) || hasNodeCertificate) {
        limiter.admitPeer(channel);
        return security == null || hasNodeCertificate;
      } else if (limiter.admitClient(channel)) {
        return true;
      } else if (security == null && prefix.equals(HTTP2_PREFIX)) {
        DeferredAdmission.markDeferred(channel);
        return true;
      }
      return false;
    }

    private ProtocolNegotiationEvent createNegotiationEvent(
        Channel channel, @Nullable SSLSession session) {
      Attributes.Builder attributes =
          InternalProtocolNegotiationEvent.getAttributes(negotiation).toBuilder()
              .set(ClientConnections.CHANNEL_ATTRIBUTE, channel);
      if (session != null) {
        attributes.set(Grpc.TRANSPORT_ATTR_SSL_SESSION, session);
      }
      return InternalProtocolNegotiationEvent.withAttributes(negotiation, attributes.build());
    }
  }
}
