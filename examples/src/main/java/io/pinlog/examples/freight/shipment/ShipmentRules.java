package io.pinlog.examples.freight.shipment;

import io.pinlog.examples.freight.shipment.Shipment.Status;
import io.pinlog.examples.freight.shipment.ShipmentUpdate.Booked;
import io.pinlog.examples.freight.shipment.ShipmentUpdate.CarrierConfirmed;
import io.pinlog.examples.freight.shipment.ShipmentUpdate.CarrierDeclined;
import io.pinlog.examples.freight.shipment.ShipmentUpdate.Delivered;
import io.pinlog.examples.freight.shipment.ShipmentUpdate.TrackingTimedOut;
import io.pinlog.sdk.Context;
import io.pinlog.sdk.Schema;
import java.time.Duration;

/** The transitions that both logic versions share. */
final class ShipmentRules {
  /** A shipment without a scan for this long counts as lost. */
  private static final Duration TRACKING_TIMEOUT = Duration.ofDays(45);

  /** The signal that starts a claim. Newer claim logic upcasts it. */
  @Schema(name = "Filed", version = 1)
  record FileClaim(String shipmentId, String claimant, long amountCents) {}

  private ShipmentRules() {}

  static Shipment applyUpdate(Shipment shipment, ShipmentUpdate update, Context context) {
    return switch (update) {
      case Booked booked -> {
        if (shipment.status() != Status.NEW) {
          throw context.rejectSignal("ALREADY_BOOKED");
        }
        context.scheduleEffect(
            "book-carrier", new BookCarrier(booked.origin(), booked.destination()));
        yield new Shipment(
            Status.BOOKING, booked.customer(), booked.valueCents(), booked.origin(), 0);
      }
      case CarrierConfirmed _ -> {
        restartTrackingTimer(context);
        yield shipment.withStatus(Status.IN_TRANSIT);
      }
      // A scan proves that the carrier has the shipment, whatever its API answered.
      case CarrierDeclined _ ->
          shipment.status() == Status.BOOKING
              ? context.completeWorkflow(shipment.withStatus(Status.NOT_BOOKED))
              : shipment;
      case Delivered delivered -> {
        delivered.damageCents().ifPresent(cents -> fileClaim(shipment, cents, context));
        yield context.completeWorkflow(
            shipment.withStatus(
                delivered.damageCents().isPresent() ? Status.DAMAGED : Status.DELIVERED));
      }
      case TrackingTimedOut _ -> {
        fileClaim(shipment, shipment.valueCents(), context);
        yield context.completeWorkflow(shipment.withStatus(Status.LOST));
      }
    };
  }

  static void restartTrackingTimer(Context context) {
    context.startTimer("tracking", TRACKING_TIMEOUT, new TrackingTimedOut());
  }

  private static void fileClaim(Shipment shipment, long amountCents, Context context) {
    context.sendSignal(
        "claim/" + context.getKey(),
        new FileClaim(
            context.getKey(), shipment.customer(), Math.min(amountCents, shipment.valueCents())));
  }
}
