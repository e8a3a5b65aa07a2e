package io.pinlog.server.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets the time slices of Linux's scheduler (6.12 or later). A thread that wakes preempts one with
 * a longer slice, but gets no more CPU time. Older kernels apply only the niceness.
 */
public final class TimeSlices {
  public static final int CURRENT_THREAD_ID = 0;
  public static final long DEFAULT_SLICE_NANOS = 0;
  public static final long SHORT_SLICE_NANOS = 300_000;
  public static final int UNCHANGED_NICENESS = Integer.MIN_VALUE;

  private static final Logger LOG = LoggerFactory.getLogger(TimeSlices.class);

  /** The number of sched_setattr(2) by platform. That of sched_getattr(2) is the next one. */
  private static final Map<String, Long> SETATTR_NUMBERS =
      Map.of("Linux amd64", 314L, "Linux aarch64", 274L);

  // struct sched_attr
  private static final long ATTRIBUTE_BYTES = 48;
  private static final long POLICY_OFFSET = 4;
  private static final long FLAGS_OFFSET = 8;
  private static final long NICE_OFFSET = 16;
  private static final long RUNTIME_OFFSET = 24;
  private static final int SCHED_OTHER = 0;
  private static final long SCHED_FLAG_RESET_ON_FORK = 1;

  private TimeSlices() {}

  /**
   * Sets the slice of the kernel's thread {@code threadId}, and raises its niceness to {@code
   * minNiceness}. A thread that it starts inherits only the niceness. A failure changes nothing.
   */
  @SuppressWarnings("restricted") // The launchers enable native access.
  public static void requestSlice(long threadId, long sliceNanos, int minNiceness) {
    Long setNumber =
        SETATTR_NUMBERS.get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));
    if (setNumber == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      Linker linker = Linker.nativeLinker();
      MethodHandle syscall =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("syscall"),
              FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
              Linker.Option.firstVariadicArg(1));
      MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
      long result =
          (long) syscall.invokeExact(setNumber + 1, threadId, attributes, ATTRIBUTE_BYTES, 0L);
      if (result == 0 && attributes.get(JAVA_INT, POLICY_OFFSET) == SCHED_OTHER) {
        attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
        attributes.set(JAVA_LONG, RUNTIME_OFFSET, sliceNanos);
        attributes.set(
            JAVA_INT, NICE_OFFSET, Math.max(minNiceness, attributes.get(JAVA_INT, NICE_OFFSET)));
        result = (long) syscall.invokeExact(setNumber.longValue(), threadId, attributes, 0L, 0L);
      }
      LOG.debug("Requesting a time slice of {} ns returned {}", sliceNanos, result);
    } catch (Throwable e) {
      LOG.debug("Cannot request a time slice", e);
    }
  }
}
