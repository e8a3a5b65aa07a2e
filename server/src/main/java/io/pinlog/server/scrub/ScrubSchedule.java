package io.pinlog.server.scrub;

import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Gives each subject, such as a group, one time in every interval of the wall clock. The time
 * depends only on the subject, so it survives restarts and changes of leader without stored state,
 * and the scrubs of a cluster are spread over the interval. Thread-safe.
 */
final class ScrubSchedule {
  /** A starting node, and a failed scrub, wait for this fraction of the interval. */
  private static final int DELAY_DIVISOR = 100;

  private final long intervalMillis;
  private final long startMillis;
  private final Map<Long, Long> dueMsBySubject = new ConcurrentHashMap<>();

  ScrubSchedule(long intervalMillis, long startMillis) {
    this.intervalMillis = intervalMillis;
    this.startMillis = startMillis;
  }

  boolean isDue(long subject, long nowMs) {
    long dueMs = dueMsBySubject.computeIfAbsent(subject, _ -> findNextTime(subject, nowMs));
    return nowMs >= Math.max(dueMs, startMillis + intervalMillis / DELAY_DIVISOR);
  }

  void recordSuccess(long subject, long nowMs) {
    dueMsBySubject.put(subject, findNextTime(subject, nowMs));
  }

  void recordFailure(long subject, long nowMs) {
    dueMsBySubject.put(subject, nowMs + intervalMillis / DELAY_DIVISOR);
  }

  private long findNextTime(long subject, long nowMs) {
    long offsetMs = new SplittableRandom(subject).nextLong(intervalMillis);
    return nowMs + intervalMillis - Math.floorMod(nowMs - offsetMs, intervalMillis);
  }
}
