package io.pinlog.examples.freight.shipment;

import io.pinlog.sdk.Schema;
import java.util.List;

/** The events of shipment logic version 1. */
public sealed interface ShipmentEventV1 permits ShipmentEventV1.ScannedV1, ShipmentUpdate {
  /** Carriers upload their scans in batches. */
  @Schema(name = "Scanned", version = 1)
  record ScannedV1(List<String> locations) implements ShipmentEventV1 {}
}
