package io.pinlog.server.node;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Keeps callers that time out and reconnect from filling the accept queue. In the order of that
 * queue, a saturated node would serve only connections whose callers are about to give up
 * (journal/http-retries.md). So new connections overtake the late ones, and one that its client has
 * closed during a long wait is dropped.
 */
final class AbandonedConnectionFilter extends ChannelInboundHandlerAdapter {
  /**
   * A client that closes only its output looks the same, and is served unless it waits this long.
   */
  static final long MIN_WAIT_MS = 500;

  private static final long LATE_WAIT_MS = 100;

  /** As many as Netty accepts in one iteration of the event loop. */
  private static final int ITERATION_COUNT = 16;

  /** Peers and clients with long timeouts must connect however many new connections arrive. */
  private static final int MIN_LATE_COUNT = 4;

  private static final int MAX_LATE_COUNT = 8192;

  /** {@link ConnectionLimiter} counts a late connection only once it is served. */
  private static final int FILE_LIMIT_DIVISOR = 8;

  private static final int TCP_ESTABLISHED = 1;

  enum State {
    NEW,
    LATE,
    ABANDONED
  }

  private final LongSupplier fileLimit;
  private final Function<Channel, State> stateReader;

  /** {@link #serveLateChannels} is scheduled while this is not empty. */
  private final Queue<Channel> lateChannels = new ArrayDeque<>();

  private int servedCount;

  AbandonedConnectionFilter(LongSupplier fileLimit) {
    this(fileLimit, createStateReader());
  }

  AbandonedConnectionFilter(LongSupplier fileLimit, Function<Channel, State> stateReader) {
    this.fileLimit = fileLimit;
    this.stateReader = stateReader;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel channel = (Channel) message;
    State state = stateReader.apply(channel);
    if (state == State.ABANDONED) {
      channel.unsafe().closeForcibly();
    } else if (state == State.NEW || !tryDeferChannel(context, channel)) {
      servedCount++;
      context.fireChannelRead(channel);
      return;
    }
    // It must not count among those that this iteration accepts.
    context.channel().unsafe().recvBufAllocHandle().incMessagesRead(-1);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    lateChannels.forEach(channel -> channel.unsafe().closeForcibly());
    lateChannels.clear();
    context.fireChannelInactive();
  }

  private boolean tryDeferChannel(ChannelHandlerContext context, Channel channel) {
    if (lateChannels.size()
        >= Math.min(MAX_LATE_COUNT, fileLimit.getAsLong() / FILE_LIMIT_DIVISOR)) {
      return false;
    }
    if (lateChannels.isEmpty()) {
      scheduleLateChannels(context);
    }
    return lateChannels.add(channel);
  }

  /** A task without a delay could run in the same iteration. */
  private void scheduleLateChannels(ChannelHandlerContext context) {
    servedCount = 0;
    context.executor().schedule(() -> serveLateChannels(context), 1, TimeUnit.MILLISECONDS);
  }

  private void serveLateChannels(ChannelHandlerContext context) {
    int remainingCount = Math.max(MIN_LATE_COUNT, ITERATION_COUNT - servedCount);
    while (remainingCount > 0 && !lateChannels.isEmpty()) {
      Channel channel = lateChannels.remove();
      if (stateReader.apply(channel) == State.ABANDONED) {
        channel.unsafe().closeForcibly();
      } else {
        remainingCount--;
        context.fireChannelRead(channel);
      }
    }
    if (!lateChannels.isEmpty()) {
      scheduleLateChannels(context);
    }
  }

  private static Function<Channel, State> createStateReader() {
    EpollTcpInfo info = new EpollTcpInfo();
    return channel ->
        channel instanceof EpollSocketChannel socket ? readState(socket, info) : State.NEW;
  }

  private static State readState(EpollSocketChannel channel, EpollTcpInfo info) {
    try {
      channel.tcpInfo(info);
    } catch (ChannelException e) {
      return State.NEW;
    }
    if (info.state() != TCP_ESTABLISHED && info.lastDataRecv() >= MIN_WAIT_MS) {
      return State.ABANDONED;
    }
    return info.lastDataRecv() >= LATE_WAIT_MS ? State.LATE : State.NEW;
  }
}
