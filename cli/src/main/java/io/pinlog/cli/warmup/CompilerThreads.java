package io.pinlog.cli.warmup;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Observes and places the JVM's compiler threads, for which it has no interface. It finds none
 * except on Linux. Not thread-safe.
 */
final class CompilerThreads {

  private final Map<Integer, String> namesById = new HashMap<>();

  /** Returns whether C1 has work, or the JVM is still queueing trained methods. */
  boolean isFirstTierBusy() {
    return listThreadIds("C1 Compiler", "Training replay").stream()
        .anyMatch(threadId -> KernelThreads.readThreadFile(threadId, "stat").contains(") R "));
  }

  /**
   * Confines the C2 threads to the process's last core, which all nodes of a machine then share.
   * Repeat it, because the JVM adds threads on demand.
   */
  void confineOptimizers() {
    findNewThreads();
    BitSet cores = KernelThreads.readProcessCores();
    cores.clear(0, Math.max(0, cores.length() - 1));
    listThreadIds("C2 Compiler").forEach(threadId -> KernelThreads.setCores(threadId, cores));
  }

  /** Includes the C1 threads, because one that a C2 thread has started inherits its affinity. */
  void releaseOptimizers() {
    BitSet cores = KernelThreads.readProcessCores();
    do {
      listThreadIds("C1 Compiler", "C2 Compiler")
          .forEach(threadId -> KernelThreads.setCores(threadId, cores));
    } while (findNewThreads());
  }

  /** Returns whether a compiler thread has been added. */
  private boolean findNewThreads() {
    List<Integer> knownIds = listThreadIds("C1 Compiler", "C2 Compiler");
    // A new thread has its parent's name at first, and the ID of an exited one may be reused.
    knownIds.forEach(namesById::remove);
    KernelThreads.listThreadIds()
        .forEach(id -> namesById.computeIfAbsent(id, KernelThreads::readName));
    return !knownIds.containsAll(listThreadIds("C1 Compiler", "C2 Compiler"));
  }

  private List<Integer> listThreadIds(String... namePrefixes) {
    return namesById.entrySet().stream()
        .filter(thread -> Arrays.stream(namePrefixes).anyMatch(thread.getValue()::startsWith))
        .map(Map.Entry::getKey)
        .toList();
  }
}
