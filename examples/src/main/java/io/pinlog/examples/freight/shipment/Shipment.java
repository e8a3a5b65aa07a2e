package io.pinlog.examples.freight.shipment;

/** The state of a shipment, as an immutable record. */
public record Shipment(
    Status status, String customer, long valueCents, String location, int scanCount) {
  public enum Status {
    NEW,
    BOOKING,
    IN_TRANSIT,
    DELIVERED,
    DAMAGED,
    LOST,
    NOT_BOOKED
  }

  static Shipment createEmpty() {
    return new Shipment(Status.NEW, "", 0, "", 0);
  }

  Shipment withStatus(Status next) {
    return new Shipment(next, customer, valueCents, location, scanCount);
  }

  Shipment withScan(String scanLocation) {
    return new Shipment(Status.IN_TRANSIT, customer, valueCents, scanLocation, scanCount + 1);
  }
}
