package io.pinlog.server.transport;

import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.pinlog.api.v1.PeerHandshake;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Exchanges handshakes, then replaces itself with the handler for the rest of the connection. */
final class HandshakeHandler extends SimpleChannelInboundHandler<Frame> {
  private static final int TIMEOUT_MS = 5_000;

  private final LocalIdentity identity;
  private final @Nullable PeerHandshake opening;
  private final Function<PeerHandshake, ChannelHandler> handlerFactory;
  private final CompletableFuture<PeerHandshake> result = new CompletableFuture<>();
  private final CompletableFuture<PeerHandshake> refusedHandshake = new CompletableFuture<>();

  /** {@code opening} is the handshake to send first, or null on an accepted connection. */
  HandshakeHandler(
      LocalIdentity identity,
      @Nullable PeerHandshake opening,
      Function<PeerHandshake, ChannelHandler> handlerFactory) {
    this.identity = identity;
    this.opening = opening;
    this.handlerFactory = handlerFactory;
  }

  /** Yields the other side's handshake. */
  CompletableFuture<PeerHandshake> getResult() {
    return result;
  }

  /** Yields the handshake of an accepted connection, if this node refuses it. */
  CompletableFuture<PeerHandshake> getRefusedHandshake() {
    return refusedHandshake;
  }

  void addToPipeline(ChannelPipeline pipeline) {
    pipeline.addLast(new FrameDecoder(opening == null), this);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    Future<?> timeout =
        context
            .executor()
            .schedule(
                () ->
                    exceptionCaught(
                        context, new IOException("no handshake within " + TIMEOUT_MS + " ms")),
                TIMEOUT_MS,
                TimeUnit.MILLISECONDS);
    result.whenComplete((_, _) -> timeout.cancel(false));
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (opening != null) {
      context.write(context.alloc().ioBuffer(Integer.BYTES).writeInt(Frame.PREFACE));
      context.writeAndFlush(
          new Frame(Frame.HANDSHAKE, opening.toByteArray()).toBuffer(context.alloc()));
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Frame frame) throws IOException {
    if (frame.type() != Frame.HANDSHAKE || result.isDone()) {
      throw new IOException("expected one handshake, found a frame of type " + frame.type());
    }
    PeerHandshake remote = PeerHandshake.parseFrom(frame.payload());
    String refusal =
        remote.getRefusal().isEmpty() ? identity.findRefusal(remote) : remote.getRefusal();
    if (opening == null) {
      PeerHandshake reply =
          identity
              .createHandshake(remote.getSenderNodeId(), remote.getControl())
              .setRefusal(refusal == null ? "" : refusal)
              .build();
      context
          .writeAndFlush(new Frame(Frame.HANDSHAKE, reply.toByteArray()).toBuffer(context.alloc()))
          .addListener(
              refusal == null
                  ? ChannelFutureListener.CLOSE_ON_FAILURE
                  : ChannelFutureListener.CLOSE);
    } else if (refusal != null) {
      throw new IOException(refusal);
    }
    if (refusal == null) {
      context.pipeline().replace(this, "peer-connection", handlerFactory.apply(remote));
      result.complete(remote);
    } else {
      refusedHandshake.complete(remote);
      result.completeExceptionally(new IOException(refusal));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    result.completeExceptionally(new IOException("the connection closed before the handshake"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    result.completeExceptionally(cause);
    context.close();
  }
}
