package io.pinlog.server.transport;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ThreadFactory;
import java.util.function.IntSupplier;

/** Creates daemon threads with short {@link TimeSlices}, which preempt background work. */
public final class ShortSliceThreadFactory extends DefaultThreadFactory {
  /** A tenth of the weight of another thread, which still lets it release its locks. */
  private static final int BACKGROUND_NICENESS = 10;

  private static volatile int yieldingNiceness = TimeSlices.UNCHANGED_NICENESS;

  private final long sliceNanos;
  private final IntSupplier minNiceness;

  public ShortSliceThreadFactory(String name) {
    this(name, TimeSlices.SHORT_SLICE_NANOS, () -> TimeSlices.UNCHANGED_NICENESS);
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
    return new ShortSliceThreadFactory(
        name, TimeSlices.DEFAULT_SLICE_NANOS, () -> BACKGROUND_NICENESS);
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
          TimeSlices.requestSlice(TimeSlices.CURRENT_THREAD_ID, sliceNanos, minNiceness.getAsInt());
          task.run();
        });
  }
}
