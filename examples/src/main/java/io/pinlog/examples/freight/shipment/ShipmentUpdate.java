package io.pinlog.examples.freight.shipment;

import io.pinlog.sdk.Internal;
import java.util.Optional;

/** The events that both logic versions share. */
public sealed interface ShipmentUpdate extends ShipmentEventV1, ShipmentEventV2 {
  record Booked(String customer, String origin, String destination, long valueCents)
      implements ShipmentUpdate {}

  record Delivered(Optional<Long> damageCents) implements ShipmentUpdate {}

  @Internal
  record TrackingTimedOut() implements ShipmentUpdate {}

  sealed interface BookingResult extends ShipmentUpdate {}

  @Internal
  record CarrierConfirmed(String reference) implements BookingResult {}

  @Internal
  record CarrierDeclined(String message) implements BookingResult {}
}
