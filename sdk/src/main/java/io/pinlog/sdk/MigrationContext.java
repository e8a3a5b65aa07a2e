package io.pinlog.sdk;

import java.time.Duration;
import java.time.Instant;
import java.util.SortedMap;

/**
 * The optional second parameter of a {@link Migration} method. Its decisions are stored and
 * digested together with the new state. A timer that the method leaves alone carries over.
 */
public interface MigrationContext {
  /** Returns {@code TYPE/KEY}. */
  String getStreamId();

  String getKey();

  /** Returns the time recorded with the migration, in millisecond precision. */
  Instant getTime();

  /** Returns the due time of each timer that was pending before the migration, sorted by name. */
  SortedMap<String, Instant> getTimers();

  default void startTimer(String name, Duration delay, Object event) {
    startTimer(name, getTime().plus(delay), event);
  }

  /**
   * Starts a timer with an event of the new version, replacing any timer of the same name. If
   * {@code dueTime} has passed, it fires right after the migration.
   */
  void startTimer(String name, Instant dueTime, Object event);

  /** Cancels the timer, if it is pending. */
  void cancelTimer(String name);
}
