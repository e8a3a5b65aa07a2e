package io.pinlog.cli.node;

import io.pinlog.cli.warmup.KernelThreads;
import io.pinlog.server.transport.ShortSliceThreadFactory;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.slf4j.LoggerFactory;

/**
 * Gives the worker its share of a single core. Linux divides a core equally between threads, so the
 * worker's only step thread would get about an eighth, and the store's would spend the rest on
 * small batches (journal/fleet.md). A new thread or process inherits its creator's priority.
 */
final class ThreadPriorities {
  /** About a quarter of the default weight. */
  private static final int NICENESS = 6;

  /**
   * The collector, the thread that starts workers, and those that heartbeats, acknowledgements and
   * redirects wait for (journal/slow-machines.md). Linux truncates the names.
   */
  private static final List<String> EXEMPT_PREFIXES =
      List.of("VM Thread", "worker-super", "pinlog-loop", "pinlog-io", "pinlog-wal");

  private ThreadPriorities() {}

  static void lowerStoreThreads() {
    lowerThreads(name -> EXEMPT_PREFIXES.stream().noneMatch(name::startsWith));
  }

  static void lowerCompilerThreads() {
    lowerThreads(name -> name.contains("Compiler"));
  }

  private static void lowerThreads(Predicate<String> nameFilter) {
    if (Runtime.getRuntime().availableProcessors() > 1) {
      return;
    }
    ShortSliceThreadFactory.setYieldingNiceness(NICENESS);
    List<String> command = new ArrayList<>(List.of("renice", Integer.toString(NICENESS), "-p"));
    KernelThreads.listThreadIds().stream()
        .filter(threadId -> nameFilter.test(KernelThreads.readName(threadId)))
        .forEach(threadId -> command.add(threadId.toString()));
    try {
      new ProcessBuilder(command)
          .redirectErrorStream(true)
          .redirectOutput(Redirect.DISCARD)
          .start()
          .onExit()
          .join();
    } catch (IOException e) {
      LoggerFactory.getLogger(ThreadPriorities.class)
          .warn("Cannot set thread priorities: {}", e.toString());
    }
  }
}
