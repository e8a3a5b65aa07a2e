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
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This process's threads as Linux sees them, the JVM's own included. Elsewhere there are none. */
public final class KernelThreads {
  private static final Logger LOG = LoggerFactory.getLogger(KernelThreads.class);
  private static final String THREAD_DIRECTORY = "/proc/self/task";
  private static final int CPU_MASK_WORD_COUNT = 128;

  private KernelThreads() {}

  public static List<Integer> listThreadIds() {
    String[] names = new File(THREAD_DIRECTORY).list();
    return names == null ? List.of() : Arrays.stream(names).map(Integer::valueOf).toList();
  }

  /** Returns the first 15 characters of the name. A new thread has its parent's at first. */
  public static String readName(int threadId) {
    return readThreadFile(threadId, "comm").strip();
  }

  /** Returns "" if the thread has exited. */
  public static String readThreadFile(int threadId, String fileName) {
    try {
      return Files.readString(
          Path.of(THREAD_DIRECTORY, Integer.toString(threadId), fileName),
          StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      return "";
    }
  }

  /** Returns no core after a failure. */
  public static BitSet readProcessCores() {
    return callAffinityFunction("sched_getaffinity", /* threadId= */ 0, new BitSet());
  }

  public static void setCores(int threadId, BitSet cores) {
    callAffinityFunction("sched_setaffinity", threadId, cores);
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
