package io.pinlog.local.cluster;

import io.pinlog.api.JvmOptions;
import java.util.ArrayList;
import java.util.List;

/**
 * JVM options for processes that are short-lived or share few cores. They give up peak throughput,
 * because the optimizing compiler would use most of the CPU time (journal/failover.md).
 */
public final class SmallJvms {
  public static final List<String> COMMAND_OPTIONS = List.of("-XX:TieredStopAtLevel=1");

  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  private SmallJvms() {}

  /** Returns whether {@code nodeCount} local nodes have at most one core each. */
  public static boolean isOversubscribed(int nodeCount) {
    return CORE_COUNT <= nodeCount;
  }

  /** Returns whether {@code nodeCount} local nodes have less than one core for each process. */
  public static boolean isRecommended(int nodeCount) {
    return CORE_COUNT < 2 * nodeCount;
  }

  /** Returns the options of each store and worker among {@code nodeCount} local nodes. */
  static List<String> createNodeOptions(int nodeCount) {
    List<String> options = new ArrayList<>(COMMAND_OPTIONS);
    options.add("-XX:ActiveProcessorCount=" + Math.max(2, CORE_COUNT / nodeCount));
    // After a restart, more compiler threads delay every thread wakeup of a request.
    options.add("-XX:CICompilerCount=2");
    // Inlining less makes each compilation cheaper.
    options.addAll(List.of("-XX:C1MaxInlineSize=10", "-XX:C1MaxInlineLevel=3"));
    // Class loading would otherwise trigger several collections during startup.
    options.add("-XX:MetaspaceSize=128m");
    options.add("-XX:-UseTransparentHugePages");
    // A warm-up would take its CPU time from the nodes that are serving.
    options.add("-D" + JvmOptions.WARM_UP_SECONDS_PROPERTY + "=0");
    if (isOversubscribed(nodeCount)) {
      options.add("-XX:+UseSerialGC");
    }
    return options;
  }
}
