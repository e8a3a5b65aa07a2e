package io.pinlog.sdk;

import java.util.Optional;

/**
 * How a child of {@link Context#startChild} has ended.
 *
 * @param childId the child's {@code TYPE/KEY}
 * @param state the child's last query result. It is empty if the child has not started, if it is
 *     cancelled and cannot be replayed, and above 1 MiB
 * @param reason with {@link Status#START_FAILED}: {@code ALREADY_EXISTS}, {@code
 *     FAILED_BY_OPERATOR}, the reason of the child's rejection, or else the error's message.
 *     Otherwise it is empty
 */
public record ChildOutcome(
    String childId, Status status, Optional<JsonValue> state, String reason) {
  /** The child's final status. */
  public enum Status {
    COMPLETED,
    /** It was closed without its logic, by an operator. */
    CANCELLED,
    /** It never started. A workflow that already had its ID is unaffected. */
    START_FAILED
  }
}
