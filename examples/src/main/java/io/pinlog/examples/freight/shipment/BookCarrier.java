package io.pinlog.examples.freight.shipment;

/** The request of the carrier booking effect. */
public record BookCarrier(String origin, String destination) {}
