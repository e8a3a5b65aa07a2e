package io.pinlog.cli.warmup;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Observes the JVM's compiler threads, for which it has no interface. It finds none except on
 * Linux. Not thread-safe.
 */
final class CompilerThreads {

  private final Map<Integer, String> namesById = new HashMap<>();

  /** Returns whether C1 has work, or the JVM is still queueing trained methods. */
  boolean isFirstTierBusy() {
    return listThreadIds("C1 Compiler", "Training replay").stream()
        .anyMatch(threadId -> KernelThreads.readThreadFile(threadId, "stat").contains(") R "));
  }

  /** Repeat it, because the JVM adds threads on demand. */
  void findNewThreads() {
    // A new thread has its parent's name at first, and the ID of an exited one may be reused.
    listThreadIds("C1 Compiler", "C2 Compiler").forEach(namesById::remove);
    KernelThreads.listThreadIds()
        .forEach(id -> namesById.computeIfAbsent(id, KernelThreads::readName));
  }

  private List<Integer> listThreadIds(String... namePrefixes) {
    return namesById.entrySet().stream()
        .filter(thread -> Arrays.stream(namePrefixes).anyMatch(thread.getValue()::startsWith))
        .map(Map.Entry::getKey)
        .toList();
  }
}
