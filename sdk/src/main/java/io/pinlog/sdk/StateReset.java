package io.pinlog.sdk;

import java.util.Optional;

/**
 * An operator's reset of a workflow. The events of the discarded records have already been
 * projected, and the reset emits none.
 *
 * @param targetPosition the last record that {@code state} includes unchanged
 * @param previousState the state that was replaced; empty if it could not be replayed
 * @param state the state from which the workflow continues
 * @param wasCancelled whether the workflow was cancelled before the reset, which ends that status
 */
public record StateReset(
    long targetPosition, Optional<JsonValue> previousState, JsonValue state, boolean wasCancelled) {
  public StateReset(long targetPosition, Optional<JsonValue> previousState, JsonValue state) {
    this(targetPosition, previousState, state, /* wasCancelled= */ false);
  }
}
