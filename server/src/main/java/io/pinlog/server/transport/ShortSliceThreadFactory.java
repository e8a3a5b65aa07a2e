package io.pinlog.server.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.concurrent.ThreadFactory;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates daemon threads that ask Linux (6.12 or later) for a short time slice. Such a thread
 * preempts background work when it wakes, but gets no more CPU time. Elsewhere nothing changes.
 */
public final class ShortSliceThreadFactory extends DefaultThreadFactory {
  private static final Logger LOG = LoggerFactory.getLogger(ShortSliceThreadFactory.class);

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

  /** A tenth of the weight of another thread, which still lets it release its locks. */
  private static final int BACKGROUND_NICENESS = 10;

  public static final long SHORT_SLICE_NANOS = 300_000;

  private static volatile int yieldingNiceness = Integer.MIN_VALUE;

  private final long sliceNanos;
  private final IntSupplier minNiceness;

  public ShortSliceThreadFactory(String name) {
    this(name, SHORT_SLICE_NANOS, () -> Integer.MIN_VALUE);
  }

  private ShortSliceThreadFactory(String name, long sliceNanos, IntSupplier minNiceness) {
    super(name, /* daemon= */ true);
    this.sliceNanos = sliceNanos;
    this.minNiceness = minNiceness;
  }

  /**
   * Returns the opposite: threads with the default slice and a low priority, which the others
   * preempt. They must start no thread, because it would inherit that priority.
   */
  public static ThreadFactory createBackgroundFactory(String name) {
    return new ShortSliceThreadFactory(name, /* sliceNanos= */ 0, () -> BACKGROUND_NICENESS);
  }

  /**
   * Returns threads that do not inherit the priority of an event loop that starts them, once {@link
   * #setYieldingNiceness} has been called. A {@code sliceNanos} of 0 selects the default slice.
   */
  public static ThreadFactory createYieldingFactory(String name, long sliceNanos) {
    return new ShortSliceThreadFactory(name, sliceNanos, () -> yieldingNiceness);
  }

  /** Applies to the threads that this process starts from now on. */
  public static void setYieldingNiceness(int niceness) {
    yieldingNiceness = niceness;
  }

  @Override
  public Thread newThread(Runnable task) {
    return super.newThread(
        () -> {
          requestSlice();
          task.run();
        });
  }

  @SuppressWarnings("restricted") // The launchers enable native access.
  private void requestSlice() {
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
      long result = (long) syscall.invokeExact(setNumber + 1, 0L, attributes, ATTRIBUTE_BYTES, 0L);
      if (result == 0 && attributes.get(JAVA_INT, POLICY_OFFSET) == SCHED_OTHER) {
        // Threads that this one starts must not inherit the slice.
        attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
        attributes.set(JAVA_LONG, RUNTIME_OFFSET, sliceNanos);
        attributes.set(
            JAVA_INT,
            NICE_OFFSET,
            Math.max(minNiceness.getAsInt(), attributes.get(JAVA_INT, NICE_OFFSET)));
        result = (long) syscall.invokeExact(setNumber.longValue(), 0L, attributes, 0L, 0L);
      }
      LOG.debug("Requesting a time slice of {} ns returned {}", sliceNanos, result);
    } catch (Throwable e) {
      LOG.debug("Cannot request a time slice", e);
    }
  }
}
