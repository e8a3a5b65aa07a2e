package io.pinlog.cli.node;

import static io.pinlog.server.transport.TimeSlices.SHORT_SLICE_NANOS;
import static io.pinlog.server.transport.TimeSlices.UNCHANGED_NICENESS;

import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.HotSpotDiagnosticMXBean;
import io.pinlog.cli.warmup.KernelThreads;
import io.pinlog.server.transport.TimeSlices;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * On several cores, tells the kernel which threads a request waits for, so that they preempt the
 * others (journal/tail-latency.md). It finds threads by their names, because the JVM starts its own
 * on demand and has no interface for them. Not thread-safe.
 */
final class ThreadClassifier {
  private static final Duration SCAN_INTERVAL = Duration.ofSeconds(1);

  /** The first scan may find a thread that still has its parent's name. */
  private static final int SCANS_PER_THREAD = 2;

  /** The longest that the kernel accepts. */
  private static final long LONG_SLICE_NANOS = 100_000_000;

  /** A third of the default weight. With less, a takeover's replay could starve the flushes. */
  private static final int STORAGE_NICENESS = 5;

  private static final String COLLECTOR_PREFIX = "GC Thread#";

  private record Rule(String namePrefix, long sliceNanos, int minNiceness) {
    Rule(String namePrefix, long sliceNanos) {
      this(namePrefix, sliceNanos, UNCHANGED_NICENESS);
    }
  }

  /**
   * Niceness cannot be undone, so only flushes and merges get it: writers wait when they are
   * behind, which frees the cores. Starved compilers or followers would slow a failover.
   */
  private static final List<Rule> RULES =
      List.of(
          new Rule(COLLECTOR_PREFIX, SHORT_SLICE_NANOS),
          new Rule("VM Thread", SHORT_SLICE_NANOS),
          new Rule("pinlog-link", SHORT_SLICE_NANOS),
          new Rule("C1 Compiler", LONG_SLICE_NANOS),
          new Rule("C2 Compiler", LONG_SLICE_NANOS),
          new Rule("G1 Conc", LONG_SLICE_NANOS),
          new Rule("G1 Refine", LONG_SLICE_NANOS),
          new Rule("pinlog-follow", LONG_SLICE_NANOS),
          new Rule("pinlog-scan", LONG_SLICE_NANOS),
          new Rule("pinlog-store", LONG_SLICE_NANOS, STORAGE_NICENESS));

  private final int collectorThreadCount;
  private Map<Integer, Integer> scanCountsByThreadId = Map.of();

  ThreadClassifier(int collectorThreadCount) {
    this.collectorThreadCount = collectorThreadCount;
  }

  /** Does nothing on one core, where {@link ThreadPriorities} applies. */
  static void startClassifier() {
    if (Runtime.getRuntime().availableProcessors() == 1) {
      return;
    }
    Thread.ofPlatform()
        .name("pinlog-classifier")
        .daemon()
        .start(
            () -> {
              ThreadClassifier classifier = new ThreadClassifier(readCollectorThreadCount());
              while (true) {
                try {
                  classifier.classifyNewThreads();
                } catch (OutOfMemoryError e) {
                  // Logic has exhausted the heap and is about to fail. The next scan catches up.
                }
                Uninterruptibles.sleepUninterruptibly(SCAN_INTERVAL);
              }
            });
  }

  void classifyNewThreads() {
    Map<Integer, Integer> scanCounts = new HashMap<>();
    for (int threadId : KernelThreads.listThreadIds()) {
      int scanCount = scanCountsByThreadId.getOrDefault(threadId, 0);
      if (scanCount < SCANS_PER_THREAD) {
        classifyThread(threadId, KernelThreads.readName(threadId));
        scanCount++;
      }
      scanCounts.put(threadId, scanCount);
    }
    scanCountsByThreadId = scanCounts;
  }

  private void classifyThread(int threadId, String name) {
    for (Rule rule : RULES) {
      if (name.startsWith(rule.namePrefix())) {
        TimeSlices.requestSlice(threadId, rule.sliceNanos(), rule.minNiceness());
      }
    }
    Integer collectorIndex =
        name.startsWith(COLLECTOR_PREFIX)
            ? Ints.tryParse(name.substring(COLLECTOR_PREFIX.length()))
            : null;
    if (collectorIndex != null) {
      pinCollectorThread(threadId, collectorIndex);
    }
  }

  /**
   * A pause wakes all its threads at once. Without idle cores, the kernel queues several of them on
   * one core, and balances them only after the pause. With spare cores, it chooses better than we.
   */
  private void pinCollectorThread(int threadId, int collectorIndex) {
    int[] cores = KernelThreads.readProcessCores().stream().toArray();
    if (cores.length == collectorThreadCount && collectorIndex < cores.length) {
      BitSet core = new BitSet();
      core.set(cores[collectorIndex]);
      KernelThreads.setCores(threadId, core);
    }
  }

  private static int readCollectorThreadCount() {
    return Integer.parseInt(
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
            .getVMOption("ParallelGCThreads")
            .getValue());
  }
}
