package io.pinlog.examples.freight.shipment;

import io.pinlog.examples.freight.PartnerApi;
import io.pinlog.examples.freight.shipment.ShipmentUpdate.BookingResult;
import io.pinlog.sdk.Effect;
import io.pinlog.sdk.EffectContext;
import io.pinlog.sdk.EffectHandler;
import io.pinlog.sdk.Secrets;
import java.io.IOException;
import java.util.Optional;

/** Books transport with the carrier whose URL is the secret {@code CARRIER_URL}. */
@Effect(type = "shipment", name = "book-carrier")
public final class CarrierBookingHandler implements EffectHandler<BookCarrier, BookingResult> {
  private PartnerApi carrier = new PartnerApi(Optional.empty());

  @Override
  public void open(Secrets secrets) {
    carrier = new PartnerApi(secrets.findSecret("CARRIER_URL"));
  }

  @Override
  public BookingResult runEffect(BookCarrier request, EffectContext context)
      throws IOException, InterruptedException {
    String order = request.origin() + " -> " + request.destination();
    return new ShipmentUpdate.CarrierConfirmed(
        carrier.submitOrder(context.getIdempotencyKey(), order));
  }

  @Override
  public BookingResult createFailureEvent(BookCarrier request, String message) {
    return new ShipmentUpdate.CarrierDeclined(message);
  }

  @Override
  public void close() {
    carrier.close();
  }
}
