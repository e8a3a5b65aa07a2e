package io.pinlog.server.transport;

import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.pinlog.api.v1.ControlRequest;
import java.io.IOException;

/** Answers the one request of an accepted control connection, then closes it. */
final class ControlConnection extends SimpleChannelInboundHandler<Frame> {
  private static final int TIMEOUT_SECONDS = 60;

  private final PeerListener listener;
  private boolean requestReceived;

  ControlConnection(PeerListener listener) {
    this.listener = listener;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context.pipeline().addFirst(new ReadTimeoutHandler(TIMEOUT_SECONDS));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Frame frame) throws IOException {
    if (frame.type() != Frame.CONTROL || requestReceived) {
      throw new IOException("Expected one control request, found a frame of type " + frame.type());
    }
    requestReceived = true;
    listener
        .onControlRequest(ControlRequest.parseFrom(frame.payload()))
        .thenAccept(
            response ->
                context
                    .writeAndFlush(
                        new Frame(Frame.CONTROL, response.toByteArray()).toBuffer(context.alloc()))
                    .addListener(ChannelFutureListener.CLOSE));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
