package io.pinlog.examples.freight.shipment;

import io.pinlog.examples.freight.shipment.ShipmentEventV1.ScannedV1;
import io.pinlog.sdk.Context;
import io.pinlog.sdk.Logic;
import io.pinlog.sdk.Workflow;

/** Books a carrier, tracks the shipment, and files a claim if it is damaged or lost. */
@Workflow(
    application = "freight",
    type = "shipment",
    version = 1,
    startsOn = ShipmentUpdate.Booked.class)
public final class ShipmentLogicV1 implements Logic<Shipment, ShipmentEventV1> {
  @Override
  public Shipment createInitialState() {
    return Shipment.createEmpty();
  }

  @Override
  public Shipment applyEvent(Shipment shipment, ShipmentEventV1 event, Context context) {
    return switch (event) {
      case ScannedV1 batch -> {
        Shipment next = shipment;
        for (String location : batch.locations()) {
          next = next.withScan(location);
        }
        ShipmentRules.restartTrackingTimer(context);
        yield next;
      }
      case ShipmentUpdate update -> ShipmentRules.applyUpdate(shipment, update, context);
    };
  }
}
