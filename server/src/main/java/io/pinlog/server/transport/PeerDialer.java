package io.pinlog.server.transport;

import com.google.common.net.HostAndPort;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.pinlog.api.v1.PeerHandshake;
import io.pinlog.client.Addresses;
import io.pinlog.client.Credentials;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Opens connections to other nodes, and owns the I/O thread of handshakes and control requests. */
public final class PeerDialer implements AutoCloseable {
  private static final int CONNECT_TIMEOUT_MILLIS = 1_500;

  private final LocalIdentity identity;
  private final Credentials credentials;
  private final EventLoopGroup ioThreads = EventLoops.createGroup("pinlog-peer", 1);

  public PeerDialer(LocalIdentity identity, Credentials credentials) {
    this.credentials = credentials;
    this.identity = identity;
  }

  LocalIdentity getIdentity() {
    return identity;
  }

  /** Completes after the handshake, when the handler from {@code handlerFactory} is installed. */
  CompletableFuture<PeerHandshake> openConnection(
      String address,
      long nodeId,
      boolean control,
      Function<PeerHandshake, ChannelHandler> handlerFactory) {
    HandshakeHandler handshake =
        new HandshakeHandler(
            identity, identity.createHandshake(nodeId, control).build(), handlerFactory);
    // Name resolution blocks, so it must not run on an event loop.
    Thread.startVirtualThread(() -> connectChannel(address, handshake));
    return handshake.getResult();
  }

  @Override
  public void close() {
    ioThreads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private void connectChannel(String address, HandshakeHandler handshake) {
    try {
      HostAndPort target = Addresses.parseAddress(address);
      new Bootstrap()
          .group(ioThreads)
          .channel(EventLoops.getChannelType())
          .option(ChannelOption.TCP_NODELAY, true)
          .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
          .handler(
              new ChannelInitializer<>() {
                @Override
                protected void initChannel(Channel channel) {
                  credentials.addTlsHandler(channel, target.getPort());
                  handshake.addToPipeline(channel.pipeline());
                }
              })
          .connect(InetAddress.getAllByName(target.getHost())[0], target.getPort())
          .addListener(
              connection -> {
                if (!connection.isSuccess()) {
                  handshake.getResult().completeExceptionally(connection.cause());
                }
              });
    } catch (UnknownHostException | RuntimeException e) {
      handshake.getResult().completeExceptionally(e);
    }
  }
}
