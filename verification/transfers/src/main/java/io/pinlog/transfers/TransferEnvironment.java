package io.pinlog.transfers;

import io.pinlog.api.v1.RetentionPolicy;
import java.util.function.Supplier;

/** The clock of a run, and the receiver of its results. Any client's thread may call it. */
public interface TransferEnvironment {
  /** Returns a monotonic time. */
  long getTimeMillis();

  void sleepFor(long durationMs);

  /** Receives one evaluation of {@code invariant}, which is violated unless {@code condition}. */
  void checkCondition(TransferInvariant invariant, boolean condition, Supplier<String> description);

  default void countPath(TransferPath path) {}

  /**
   * Returns the archive and the notice period of the tickets' policy. The default trims notices in
   * a short run.
   */
  default RetentionPolicy.Builder createPolicyTemplate() {
    return RetentionPolicy.newBuilder().setNoticePeriodMs(3_000);
  }

  /** Reports why the cluster has not drained for several seconds. */
  default void reportLongWait(String description) {}

  void writeTrace(Supplier<String> line);

  default void checkEqual(
      TransferInvariant invariant, Object subject, Object expected, Object found) {
    checkCondition(
        invariant,
        expected.equals(found),
        () -> "%s: expected %s, found %s".formatted(subject, expected, found));
  }
}
