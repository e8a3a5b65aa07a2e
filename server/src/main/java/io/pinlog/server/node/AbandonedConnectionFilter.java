package io.pinlog.server.node;

import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;

/**
 * Drops each connection that its client has closed during a long wait in the accept queue. Callers
 * that time out and reconnect would otherwise keep that queue full of requests that nobody awaits,
 * and no other client could connect (journal/bugs/abandoned-connections-fill-the-accept-queue.md).
 */
final class AbandonedConnectionFilter extends ChannelInboundHandlerAdapter {
  /**
   * A client that closes only its output looks the same, and is served unless it waits this long.
   */
  static final long MIN_WAIT_MS = 500;

  private static final int TCP_ESTABLISHED = 1;

  private final EpollTcpInfo info = new EpollTcpInfo();

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof EpollSocketChannel channel && isAbandoned(channel)) {
      channel.unsafe().closeForcibly();
      // It must not count among the 16 that one iteration of a slow event loop accepts.
      context.channel().unsafe().recvBufAllocHandle().incMessagesRead(-1);
    } else {
      context.fireChannelRead(message);
    }
  }

  private boolean isAbandoned(EpollSocketChannel channel) {
    try {
      channel.tcpInfo(info);
    } catch (ChannelException e) {
      return false;
    }
    return info.state() != TCP_ESTABLISHED && info.lastDataRecv() >= MIN_WAIT_MS;
  }
}
