package io.pinlog.transfers;

import java.util.function.Supplier;

/** The properties that the {@link JobWorkload} checks. */
public enum JobInvariant {
  /** P10: only the last lease ends a remote effect, and exactly that completion is acknowledged. */
  REMOTE_EFFECT_HAS_ONE_OUTCOME,
  /** P10: each time of a schedule starts one workflow once, unless a pause has covered it. */
  SCHEDULE_STARTS_EACH_TIME_ONCE;

  /** Receives each evaluation of an invariant. */
  public interface Checker {
    void checkCondition(JobInvariant invariant, boolean condition, Supplier<String> description);

    default void checkEqual(JobInvariant invariant, String subject, Object expected, Object found) {
      checkCondition(
          invariant,
          expected.equals(found),
          () -> "%s: expected %s, found %s".formatted(subject, expected, found));
    }
  }
}
