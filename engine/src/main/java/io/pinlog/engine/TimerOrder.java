package io.pinlog.engine;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.TaskTable;
import io.pinlog.api.v1.Task;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Indexes the timers of a {@link TaskTable} by due time, and then in the order of their starts. */
final class TimerOrder {
  private record Entry(Task timer, long sequenceNumber) {}

  private final TaskTable tasks;
  private final Map<String, Entry> entriesByTaskId = new HashMap<>();
  private final NavigableSet<Entry> entries =
      new TreeSet<>(
          Comparator.<Entry>comparingLong(entry -> entry.timer().getDueTimeMs())
              .thenComparingLong(Entry::sequenceNumber));
  private long nextSequenceNumber;

  TimerOrder(TaskTable tasks) {
    this.tasks = tasks;
  }

  /** Must get each timer that the table gets. Deletions need no call. */
  void addTimer(Task timer) {
    Entry entry = new Entry(timer, nextSequenceNumber++);
    Entry replaced = entriesByTaskId.put(timer.getTaskId(), entry);
    if (replaced != null) {
      entries.remove(replaced);
    }
    entries.add(entry);
  }

  /** Returns the timer that fires next. The table must contain a timer. */
  Task getFirstTimer() {
    while (tasks.findTask(entries.first().timer().getTaskId()) == null) {
      entriesByTaskId.remove(requireNonNull(entries.pollFirst()).timer().getTaskId());
    }
    return entries.first().timer();
  }

  /** Returns the timers that precede {@code timer}, which the table must contain. */
  List<Task> listEarlierTimers(Task timer) {
    List<Task> timers = new ArrayList<>();
    Iterator<Entry> iterator =
        entries.headSet(requireNonNull(entriesByTaskId.get(timer.getTaskId()))).iterator();
    while (iterator.hasNext()) {
      Task earlier = iterator.next().timer();
      if (tasks.findTask(earlier.getTaskId()) == null) {
        iterator.remove();
        entriesByTaskId.remove(earlier.getTaskId());
      } else {
        timers.add(earlier);
      }
    }
    return timers;
  }
}
