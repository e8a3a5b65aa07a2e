package io.pinlog.examples.freight.transport;

import io.pinlog.sdk.Internal;

/** The inputs of a leg. */
public sealed interface LegEvent {
  record LegOrdered(String transportId, String origin, String destination) implements LegEvent {}

  record Arrived() implements LegEvent {}

  /** The outcome of a reservation. */
  sealed interface ReservationResult extends LegEvent {}

  @Internal
  record Reserved(String reference) implements ReservationResult {}

  @Internal
  record ReservationFailed(String message) implements ReservationResult {}

  @Internal
  record ReleaseRequested() implements LegEvent {}
}
