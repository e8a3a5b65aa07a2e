package io.pinlog.testsupport.faults;

import static io.pinlog.local.cluster.Polling.sleepFor;

import io.pinlog.local.cluster.LocalNode;
import java.time.Duration;
import java.util.List;

/** Degrades a node that keeps running. No partition loses its quorum. */
final class GrayFaults {
  /** Added to a fault's duration, so that leadership has to leave the node, and to stay away. */
  private static final Duration DEGRADATION_TIME = Duration.ofSeconds(8);

  private GrayFaults() {}

  /** Each pause is shorter than the election timeout. */
  static Injection slowDownNode(FaultContext context) {
    LocalNode node = context.getLeaderNode();
    int pauseMs = context.random().nextInt(150, 480);
    repeatStep(
        () -> {
          node.pause();
          sleepFor(Duration.ofMillis(pauseMs));
          node.resume();
          sleepFor(Duration.ofMillis(20));
        });
    return createInjection(context, "in pauses of %d ms".formatted(pauseMs));
  }

  static Injection slowDownDisk(FaultContext context) {
    int delayMs = context.random().nextInt(100, 2_000);
    DiskFault.SYNC_DELAY_MS.setValue(context.getLeaderNode(), delayMs);
    sleepFor(DEGRADATION_TIME);
    return createInjection(context, "by %d ms for each fsync".formatted(delayMs));
  }

  static Injection fillDisk(FaultContext context) {
    DiskFault.WRITE_ERRNO.setValue(context.getLeaderNode(), DiskFault.ENOSPC);
    sleepFor(DEGRADATION_TIME);
    return createInjection(context, "");
  }

  static Injection slowDownLinks(FaultContext context) {
    int delayMs = context.random().nextInt(50, 250);
    context.network().delayTraffic(context.getLeaderIndex(), Duration.ofMillis(delayMs));
    sleepFor(DEGRADATION_TIME);
    return createInjection(context, "by %d ms each way".formatted(delayMs));
  }

  static Injection blockOneDirection(FaultContext context) {
    int leader = context.getLeaderIndex();
    int follower = context.target().listFollowers().getFirst();
    boolean outbound = context.random().nextBoolean();
    context.network().blockTraffic(outbound ? leader : follower, outbound ? follower : leader);
    sleepFor(DEGRADATION_TIME);
    return createInjection(context, (outbound ? "to " : "from ") + context.formatNode(follower));
  }

  static Injection flapLinks(FaultContext context) {
    repeatStep(
        () -> {
          NetworkFaults.isolateFromPeers(context, context.getLeaderIndex());
          sleepFor(Duration.ofMillis(context.random().nextInt(200, 1_200)));
          context.network().healPartitions();
          sleepFor(Duration.ofMillis(context.random().nextInt(50, 600)));
        });
    return createInjection(context, "");
  }

  private static void repeatStep(Runnable step) {
    long endNanos = System.nanoTime() + DEGRADATION_TIME.toNanos();
    while (System.nanoTime() - endNanos < 0) {
      step.run();
    }
  }

  private static Injection createInjection(FaultContext context, String details) {
    return new Injection(List.of(context.getLeaderIndex()), details);
  }
}
