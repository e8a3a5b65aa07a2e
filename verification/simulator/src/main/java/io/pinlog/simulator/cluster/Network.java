package io.pinlog.simulator.cluster;

import io.pinlog.core.replica.FrameCodec;
import io.pinlog.core.replica.FrameCodec.GroupMessage;
import io.pinlog.raft.Message;
import io.pinlog.simulator.kernel.Coverage.Path;
import io.pinlog.simulator.kernel.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Delivers frames between nodes. A link is ordered unless the network is unreliable. */
final class Network {
  /** One direction between two nodes. */
  record Link(long senderId, long receiverId) {}

  /** What a scripted test does with a message. */
  enum Action {
    DELIVER,
    DROP,
    WITHHOLD
  }

  /** Decides the fate of each message when it is sent. */
  interface Filter {
    Action selectAction(Link link, Message message);
  }

  @SuppressWarnings("ArrayRecordComponent") // Frames are never compared or modified.
  private record Frame(Link link, byte[] bytes) {}

  /** A link is in these lists once for every fault that affects it. */
  final List<Link> blockedLinks = new ArrayList<>();

  final List<Link> stalledLinks = new ArrayList<>();

  /** The probability of each of loss, duplication, delay and reordering. */
  double faultProbability;

  int maxLatencyMs = 1;

  /** Added to the latency of every frame that keeps its order. */
  int minLatencyMs;

  @Nullable Filter filter;

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final Map<Link, Long> lastArrivalMs = new HashMap<>();
  private final List<Frame> withheldFrames = new ArrayList<>();

  Network(Cluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.scheduler;
  }

  void sendFrame(Link link, byte[] bytes) {
    Filter currentFilter = filter;
    if (currentFilter == null) {
      routeFrame(
          new Frame(link, bytes),
          blockedLinks.contains(link)
              ? Action.DROP
              : stalledLinks.contains(link) ? Action.WITHHOLD : Action.DELIVER);
      return;
    }
    for (GroupMessage message : FrameCodec.decodeFrame(ByteBuffer.wrap(bytes))) {
      routeFrame(
          new Frame(link, FrameCodec.encodeFrame(List.of(message))),
          currentFilter.selectAction(link, message.message()));
    }
  }

  /** Delivers a node's withheld frames and returns their number. */
  int releaseFrames(long senderId) {
    List<Frame> frames =
        withheldFrames.stream().filter(frame -> frame.link().senderId() == senderId).toList();
    withheldFrames.removeIf(frame -> frame.link().senderId() == senderId);
    frames.forEach(frame -> scheduleDelivery(frame, 0));
    return frames.size();
  }

  private void routeFrame(Frame frame, Action action) {
    if (action == Action.WITHHOLD) {
      withheldFrames.add(frame);
    } else if (action == Action.DELIVER && !drawFault(Path.FRAME_LOST)) {
      if (drawFault(Path.FRAME_DUPLICATED)) {
        scheduleDelivery(frame, scheduler.drawDuration(5_000));
      }
      scheduleDelivery(frame, drawLatency(frame.link()));
    }
  }

  private long drawLatency(Link link) {
    if (drawFault(Path.FRAME_DELAYED)) {
      return scheduler.drawDuration(5_000);
    }
    if (drawFault(Path.FRAME_REORDERED)) {
      return scheduler.drawDuration(50);
    }
    long now = scheduler.getTimeMillis();
    return lastArrivalMs.merge(
            link, now + minLatencyMs + 1 + scheduler.random.nextInt(maxLatencyMs), Math::max)
        - now;
  }

  private boolean drawFault(Path path) {
    boolean drawn = scheduler.drawBoolean(faultProbability);
    if (drawn) {
      cluster.coverage.incrementCount(path);
    }
    return drawn;
  }

  private void scheduleDelivery(Frame frame, long delayMillis) {
    scheduler.scheduleTask(
        delayMillis,
        () -> {
          NodeProcess receiver = cluster.getNode(frame.link().receiverId()).process;
          if (receiver != null) {
            receiver.receiveFrame(frame.link().senderId(), frame.bytes());
          }
        });
  }
}
