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

  /** The leg crosses a border, so a broker must clear its goods. */
  record CustomsRequested(String goods) implements LegEvent {}

  /** The outcome of a customs declaration. */
  sealed interface CustomsResult extends LegEvent {}

  @Internal
  record CustomsCleared(String reference) implements CustomsResult {}

  @Internal
  record CustomsFailed(String message) implements CustomsResult {}

  @Internal
  record ReleaseRequested() implements LegEvent {}
}
