package io.pinlog.simulator.kernel;

import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The simulated clock, the event queue and the only source of randomness of a run. */
public final class Scheduler {
  private record Event(long timeMs, long sequence, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeMs != other.timeMs
          ? Long.compare(timeMs, other.timeMs)
          : Long.compare(sequence, other.sequence);
    }
  }

  private static final int MAX_EVENTS_PER_MILLISECOND = 100_000;

  public final SplittableRandom random;

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final @Nullable Consumer<String> traceOutput;
  private long timeMs;
  private long eventCount;

  public Scheduler(long seed, @Nullable Consumer<String> traceOutput) {
    this.traceOutput = traceOutput;
    random = new SplittableRandom(seed);
  }

  public long getTimeMillis() {
    return timeMs;
  }

  /** Tasks with the same due time run in the order of scheduling. */
  public void scheduleTask(long delayMillis, Runnable task) {
    events.add(new Event(timeMs + delayMillis, eventCount++, task));
  }

  public void runFor(long durationMs) {
    runUntil(() -> false, durationMs);
  }

  /** Evaluates {@code condition} after every event. Returns false after the timeout. */
  public boolean runUntil(BooleanSupplier condition, long timeoutMs) {
    long deadlineMs = timeMs + timeoutMs;
    int simultaneousCount = 0;
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.timeMs() > deadlineMs) {
        timeMs = deadlineMs;
        return false;
      }
      simultaneousCount = event.timeMs() == timeMs ? simultaneousCount + 1 : 0;
      if (simultaneousCount > MAX_EVENTS_PER_MILLISECOND) {
        throw new Violation(Invariant.LIVENESS, "tasks keep scheduling each other without delay");
      }
      timeMs = event.timeMs();
      events.remove().task().run();
    }
    return true;
  }

  public boolean drawBoolean(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  public <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Draws log-uniformly from 1 to {@code maxMs}, so that every time scale is likely. */
  public long drawDuration(long maxMs) {
    return (long) StrictMath.pow((double) maxMs, random.nextDouble());
  }

  public void writeTrace(Supplier<String> line) {
    if (traceOutput != null) {
      traceOutput.accept("%6d %s".formatted(timeMs, line.get()));
    }
  }
}
