package io.pinlog.server.node;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler.Sharable;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.lang.management.ManagementFactory;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the accepted connections from taking the file descriptors of storage and peers. A
 * connection is unidentified until its protocol is known. A new one displaces the oldest of those,
 * so a peer can connect however many clients have. Thread-safe.
 */
@Sharable
final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionLimiter.class);
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  // Shares of the limit on open files, in eighths.
  private static final int CLIENT_SHARE = 3;
  private static final int NON_PEER_SHARE = 4;

  /** Also covers peers, and displaced connections that their event loops have not closed yet. */
  private static final int TOTAL_SHARE = 6;

  private final LongSupplier fileLimit;
  private final SequencedSet<Channel> unidentifiedChannels = new LinkedHashSet<>();
  private final Set<Channel> clientChannels = new HashSet<>();
  private int openCount;
  private long nextWarningNanos = System.nanoTime();

  /** {@code fileLimit} is read for each connection, because it can change while the node runs. */
  ConnectionLimiter(LongSupplier fileLimit) {
    this.fileLimit = fileLimit;
  }

  static LongSupplier getProcessFileLimit() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        // An unlimited count reads as negative.
        ? () -> unix.getMaxFileDescriptorCount() & Long.MAX_VALUE
        : () -> Long.MAX_VALUE;
  }

  /** Runs in the server channel's pipeline, before the connection has an event loop. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel channel = (Channel) message;
    if (!tryAddChannel(channel)) {
      channel.unsafe().closeForcibly();
      return;
    }
    channel.closeFuture().addListener(_ -> removeChannel(channel));
    // Counted first, because another loop can identify the channel as soon as it is registered.
    Channel displaced = takeDisplacedChannel();
    context.fireChannelRead(channel);
    if (displaced != null) {
      displaced.close();
    }
  }

  /** Returns false if the caller must close {@code channel}. */
  synchronized boolean admitClient(Channel channel) {
    return !isShareFull(clientChannels.size(), CLIENT_SHARE)
        && unidentifiedChannels.remove(channel)
        && clientChannels.add(channel);
  }

  synchronized void admitPeer(Channel channel) {
    unidentifiedChannels.remove(channel);
  }

  private synchronized boolean tryAddChannel(Channel channel) {
    if (isShareFull(openCount, TOTAL_SHARE)) {
      return false;
    }
    openCount++;
    return unidentifiedChannels.add(channel);
  }

  private synchronized @Nullable Channel takeDisplacedChannel() {
    int olderCount = unidentifiedChannels.size() - 1;
    return olderCount > 0 && isShareFull(olderCount + clientChannels.size(), NON_PEER_SHARE)
        ? unidentifiedChannels.removeFirst()
        : null;
  }

  private synchronized void removeChannel(Channel channel) {
    openCount--;
    unidentifiedChannels.remove(channel);
    clientChannels.remove(channel);
  }

  private boolean isShareFull(int count, int share) {
    long limit = fileLimit.getAsLong();
    boolean full = count >= limit / 8 * share;
    if (full && System.nanoTime() - nextWarningNanos >= 0) {
      nextWarningNanos = System.nanoTime() + WARNING_INTERVAL_NANOS;
      LOG.warn(
          "Closing connections: {} are open, and the limit on open files (ulimit -n) is {}",
          openCount,
          limit);
    }
    return full;
  }
}
