package io.pinlog.cli.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maps the memory that the next collections will promote into, so that their pauses take no page
 * faults (journal/mix-speed.md). G1 takes old regions from the lowest free addresses. The advice
 * changes no byte, so a wrong address only costs memory. Not thread-safe.
 */
final class HeapPrefaulter {
  /** One huge page. The kernel holds the lock of the address space during each call. */
  static final long CHUNK_BYTES = 2 << 20;

  static final long MIN_MARGIN_BYTES = 32 << 20;
  static final long MAX_MARGIN_BYTES = 128 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(HeapPrefaulter.class);
  private static final Duration INTERVAL = Duration.ofMillis(500);

  /** A smaller old generation is that of a starting or an idle worker. */
  private static final long MIN_OLD_BYTES = 128 << 20;

  /** Since Linux 5.14. An earlier kernel refuses it. */
  private static final int MADV_POPULATE_WRITE = 23;

  private static final Pattern HEAP_RANGE = Pattern.compile("\\[0x(\\p{XDigit}+), 0x");

  private final long heapBytes;
  private final LongConsumer chunkMapper;
  private long lastOldBytes;

  /** {@code chunkMapper} gets the offset of a chunk in the heap. */
  HeapPrefaulter(long heapBytes, LongConsumer chunkMapper) {
    this.heapBytes = heapBytes;
    this.chunkMapper = chunkMapper;
  }

  /** Does nothing under another collector, or on one core, where the faults delay steps anyway. */
  static void startPrefaulter() {
    if (Runtime.getRuntime().availableProcessors() > 1
        && System.getProperty("os.name").equals("Linux")) {
      Thread.ofPlatform().name("pinlog-prefault").daemon().start(HeapPrefaulter::runPrefaulter);
    }
  }

  /** Maps the chunks that follow an old generation of {@code oldBytes}, if that has grown. */
  void mapNextChunks(long oldBytes) {
    long growthBytes = oldBytes - lastOldBytes;
    lastOldBytes = oldBytes;
    if (growthBytes > 0) {
      // A chunk that is mapped already costs a system call, and the JVM may have released it since.
      long marginBytes = Math.clamp(3 * growthBytes, MIN_MARGIN_BYTES, MAX_MARGIN_BYTES);
      for (long offset = oldBytes - oldBytes % CHUNK_BYTES;
          offset + CHUNK_BYTES <= Math.min(oldBytes + marginBytes, heapBytes);
          offset += CHUNK_BYTES) {
        chunkMapper.accept(offset);
      }
    }
  }

  static long readHeapAddress() throws JMException {
    String description =
        (String)
            ManagementFactory.getPlatformMBeanServer()
                .invoke(
                    new ObjectName("com.sun.management:type=DiagnosticCommand"),
                    "gcHeapInfo",
                    null,
                    null);
    Matcher range = HEAP_RANGE.matcher(description);
    if (!range.find()) {
      throw new JMException("Expected the heap's address range, found: " + description);
    }
    return Long.parseUnsignedLong(range.group(1), 16);
  }

  @SuppressWarnings("restricted") // The launchers enable native access.
  static LongConsumer createChunkMapper(long heapAddress) {
    Linker linker = Linker.nativeLinker();
    MethodHandle madvise =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("madvise"),
            FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    return offset -> {
      try {
        // It fails for a region that the JVM has not committed.
        int _ = (int) madvise.invokeExact(heapAddress + offset, CHUNK_BYTES, MADV_POPULATE_WRITE);
      } catch (Throwable e) {
        LOG.debug("Cannot map the heap at offset {}", offset, e);
      }
    };
  }

  private static void runPrefaulter() {
    MemoryPoolMXBean oldGeneration =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getName().equals("G1 Old Gen"))
            .findAny()
            .orElse(null);
    HeapPrefaulter prefaulter = null;
    while (oldGeneration != null) {
      Uninterruptibles.sleepUninterruptibly(INTERVAL);
      try {
        long oldBytes = oldGeneration.getUsage().getUsed();
        if (oldBytes >= MIN_OLD_BYTES) {
          if (prefaulter == null) {
            prefaulter =
                new HeapPrefaulter(
                    Runtime.getRuntime().maxMemory(), createChunkMapper(readHeapAddress()));
          }
          prefaulter.mapNextChunks(oldBytes);
        }
      } catch (OutOfMemoryError e) {
        // Logic has exhausted the heap and is about to fail. The next interval catches up.
      } catch (JMException e) {
        LOG.debug("Cannot find the heap, so collections take its page faults", e);
        return;
      }
    }
  }
}
