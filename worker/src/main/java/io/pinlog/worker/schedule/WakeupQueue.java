package io.pinlog.worker.schedule;

import io.pinlog.engine.schedule.ScheduleMachine;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The time of each schedule's next step. A schedule is in at most one step, and a time that is set
 * during that step holds if it is the earlier one. Thread-safe.
 */
final class WakeupQueue {
  private record Wakeup(long timeMs, String name) {}

  private final NavigableSet<Wakeup> wakeups =
      new TreeSet<>(Comparator.comparingLong(Wakeup::timeMs).thenComparing(Wakeup::name));
  private final Map<String, Long> timesByName = new HashMap<>();
  private final Set<String> runningNames = new HashSet<>();

  /** A step that comes too early does nothing, so this never delays one. */
  synchronized void addWakeup(String name, long timeMs) {
    long knownMs = timesByName.getOrDefault(name, ScheduleMachine.NEVER);
    if (timeMs < knownMs) {
      wakeups.remove(new Wakeup(knownMs, name));
      timesByName.put(name, timeMs);
      if (!runningNames.contains(name)) {
        wakeups.add(new Wakeup(timeMs, name));
      }
    }
  }

  /** Returns a schedule that is due, whose step must be finished. */
  synchronized @Nullable String startStep(long timeMs) {
    if (getNextTimeMs() > timeMs) {
      return null;
    }
    String name = wakeups.removeFirst().name();
    timesByName.remove(name);
    runningNames.add(name);
    return name;
  }

  synchronized void finishStep(String name, long timeMs) {
    runningNames.remove(name);
    Long requestedMs = timesByName.remove(name);
    addWakeup(name, requestedMs == null ? timeMs : Math.min(timeMs, requestedMs));
  }

  synchronized long getNextTimeMs() {
    return wakeups.isEmpty() ? ScheduleMachine.NEVER : wakeups.getFirst().timeMs();
  }

  synchronized int countSchedules() {
    return wakeups.size() + runningNames.size();
  }
}
