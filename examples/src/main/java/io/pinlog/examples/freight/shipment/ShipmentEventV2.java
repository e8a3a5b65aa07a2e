package io.pinlog.examples.freight.shipment;

import io.pinlog.sdk.Schema;
import java.util.Optional;

/** The events of shipment logic version 2. */
public sealed interface ShipmentEventV2 permits ShipmentEventV2.Scanned, ShipmentUpdate {
  @Schema(version = 2)
  record Scanned(String location, Optional<Integer> temperatureCelsius)
      implements ShipmentEventV2 {}
}
