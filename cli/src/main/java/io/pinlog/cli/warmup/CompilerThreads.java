package io.pinlog.cli.warmup;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Observes and places the JVM's compiler threads, for which it has no interface. It finds none
 * except on Linux. Not thread-safe.
 */
final class CompilerThreads {
  private static final Logger LOG = LoggerFactory.getLogger(CompilerThreads.class);
  private static final String THREAD_DIRECTORY = "/proc/self/task";
  private static final int CPU_MASK_WORD_COUNT = 128;

  private final Map<Integer, String> namesById = new HashMap<>();

  /** Returns whether C1 has work, or the JVM is still queueing trained methods. */
  boolean isFirstTierBusy() {
    return listThreadIds("C1 Compiler", "Training replay").stream()
        .anyMatch(threadId -> readThreadFile(threadId, "stat").contains(") R "));
  }

  /**
   * Confines the C2 threads to the process's last core, which all nodes of a machine then share.
   * Repeat it, because the JVM adds threads on demand.
   */
  void confineOptimizers() {
    findNewThreads();
    BitSet cores = readProcessCores();
    cores.clear(0, Math.max(0, cores.length() - 1));
    listThreadIds("C2 Compiler")
        .forEach(threadId -> callAffinityFunction("sched_setaffinity", threadId, cores));
  }

  /** Includes the C1 threads, because one that a C2 thread has started inherits its affinity. */
  void releaseOptimizers() {
    BitSet cores = readProcessCores();
    do {
      listThreadIds("C1 Compiler", "C2 Compiler")
          .forEach(threadId -> callAffinityFunction("sched_setaffinity", threadId, cores));
    } while (findNewThreads());
  }

  /** Returns whether a compiler thread has been added. */
  private boolean findNewThreads() {
    List<Integer> knownIds = listThreadIds("C1 Compiler", "C2 Compiler");
    // A new thread has its parent's name at first, and the ID of an exited one may be reused.
    knownIds.forEach(namesById::remove);
    for (String name :
        Objects.requireNonNullElse(new File(THREAD_DIRECTORY).list(), new String[0])) {
      namesById.computeIfAbsent(
          Integer.valueOf(name), threadId -> readThreadFile(threadId, "comm"));
    }
    return !knownIds.containsAll(listThreadIds("C1 Compiler", "C2 Compiler"));
  }

  private List<Integer> listThreadIds(String... namePrefixes) {
    return namesById.entrySet().stream()
        .filter(thread -> Arrays.stream(namePrefixes).anyMatch(thread.getValue()::startsWith))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns "" if the thread has exited. */
  private static String readThreadFile(int threadId, String fileName) {
    try {
      return Files.readString(
          Path.of(THREAD_DIRECTORY, Integer.toString(threadId), fileName),
          StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      return "";
    }
  }

  private static BitSet readProcessCores() {
    return callAffinityFunction("sched_getaffinity", /* threadId= */ 0, new BitSet());
  }

  /** Returns the mask after the call. After a failure it is empty, which the kernel never sets. */
  @SuppressWarnings("restricted") // The launchers enable native access.
  private static BitSet callAffinityFunction(String name, int threadId, BitSet cores) {
    try (Arena arena = Arena.ofConfined()) {
      Linker linker = Linker.nativeLinker();
      MemorySegment mask =
          arena.allocateFrom(JAVA_LONG, Arrays.copyOf(cores.toLongArray(), CPU_MASK_WORD_COUNT));
      int result =
          (int)
              linker
                  .downcallHandle(
                      linker.defaultLookup().findOrThrow(name),
                      FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS))
                  .invokeExact(threadId, mask.byteSize(), mask);
      return result == 0 ? BitSet.valueOf(mask.toArray(JAVA_LONG)) : new BitSet();
    } catch (Throwable e) {
      LOG.debug("Cannot call {} for thread {}", name, threadId, e);
      return new BitSet();
    }
  }
}
