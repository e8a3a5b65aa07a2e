package io.pinlog.examples.freight.shipment;

import io.pinlog.examples.freight.shipment.ShipmentEventV1.ScannedV1;
import io.pinlog.examples.freight.shipment.ShipmentEventV2.Scanned;
import io.pinlog.sdk.Context;
import io.pinlog.sdk.Downcaster;
import io.pinlog.sdk.Logic;
import io.pinlog.sdk.Migration;
import io.pinlog.sdk.Upcaster;
import io.pinlog.sdk.Workflow;
import java.util.List;
import java.util.Optional;

/** Receives scans one by one, and reports those that show a broken cold chain. */
@Workflow(
    application = "freight",
    type = "shipment",
    version = 2,
    startsOn = ShipmentUpdate.Booked.class)
public final class ShipmentLogicV2 implements Logic<Shipment, ShipmentEventV2> {
  private static final int MAX_TEMPERATURE_CELSIUS = 8;

  record TemperatureExceeded(String location, int temperatureCelsius) {}

  @Override
  public Shipment createInitialState() {
    return Shipment.createEmpty();
  }

  @Override
  public Shipment applyEvent(Shipment shipment, ShipmentEventV2 event, Context context) {
    return switch (event) {
      case Scanned scan -> {
        scan.temperatureCelsius()
            .filter(celsius -> celsius > MAX_TEMPERATURE_CELSIUS)
            .ifPresent(
                celsius -> context.emitEvent(new TemperatureExceeded(scan.location(), celsius)));
        ShipmentRules.restartTrackingTimer(context);
        yield shipment.withScan(scan.location());
      }
      case ShipmentUpdate update -> ShipmentRules.applyUpdate(shipment, update, context);
    };
  }

  /** For carriers that still upload batches. */
  @Upcaster
  static List<Scanned> splitBatch(ScannedV1 batch) {
    return batch.locations().stream()
        .map(location -> new Scanned(location, Optional.empty()))
        .toList();
  }

  /** For shipments that are still on version 1. */
  @Downcaster
  static ScannedV1 createBatch(Scanned scan) {
    return new ScannedV1(List.of(scan.location()));
  }

  @Migration(from = 1)
  static Shipment migrateState(Shipment shipment) {
    return shipment;
  }
}
