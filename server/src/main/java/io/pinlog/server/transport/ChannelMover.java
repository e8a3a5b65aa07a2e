package io.pinlog.server.transport;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;

/** Moves its channel to another event loop, and there replaces itself with {@code successor}. */
final class ChannelMover extends ChannelInboundHandlerAdapter {
  private final EventLoop target;
  private final ChannelHandler successor;

  /** The frames of the read during which this handler was added. */
  private final List<Object> earlyMessages = new ArrayList<>();

  ChannelMover(EventLoop target, ChannelHandler successor) {
    this.target = target;
    this.successor = successor;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(false);
    context.deregister().addListener(_ -> registerChannel(context));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    earlyMessages.add(message);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  private void registerChannel(ChannelHandlerContext context) {
    if (context.channel().isOpen()) {
      // Netty closes a channel whose registration fails.
      target.register(context.channel()).addListener(_ -> installSuccessor(context));
    }
  }

  private void installSuccessor(ChannelHandlerContext context) {
    if (context.channel().isOpen()) {
      context.pipeline().addAfter(context.name(), null, successor);
      earlyMessages.forEach(context::fireChannelRead);
      context.pipeline().remove(this);
      context.channel().config().setAutoRead(true);
    }
  }
}
