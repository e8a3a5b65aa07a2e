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

  private final long intervalMs;
  private final long startMs;
  private final Map<Long, Long> dueMsBySubject = new ConcurrentHashMap<>();

  ScrubSchedule(long intervalMs, long startMs) {
    this.intervalMs = intervalMs;
    this.startMs = startMs;
  }

  boolean isDue(long subject, long nowMs) {
    long dueMs = dueMsBySubject.computeIfAbsent(subject, _ -> findNextTime(subject, nowMs));
    return nowMs >= Math.max(dueMs, startMs + intervalMs / DELAY_DIVISOR);
  }

  void recordSuccess(long subject, long nowMs) {
    dueMsBySubject.put(subject, findNextTime(subject, nowMs));
  }

  void requestScrub(long subject) {
    dueMsBySubject.put(subject, 0L);
  }

  void recordFailure(long subject, long nowMs) {
    dueMsBySubject.put(subject, nowMs + intervalMs / DELAY_DIVISOR);
  }

  private long findNextTime(long subject, long nowMs) {
    long offsetMs = new SplittableRandom(subject).nextLong(intervalMs);
    return nowMs + intervalMs - Math.floorMod(nowMs - offsetMs, intervalMs);
  }
}
