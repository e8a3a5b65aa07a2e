package io.pinlog.sdk;

import java.util.Optional;

/**
 * The migration of a workflow to another logic version. It emits no event.
 *
 * @param logicVersion the version that {@code state} belongs to
 * @param previousState the state that was replaced; empty if it could not be replayed
 * @param state the state from which the workflow continues
 */
public record StateMigration(int logicVersion, Optional<JsonValue> previousState, JsonValue state) {
  /** Returns a reset with the same states, which discards no record before {@code record}. */
  StateReset toReset(RecordInfo record) {
    return new StateReset(record.position() - 1, previousState, state);
  }
}
