package com.example.order;

/** The state of one order. */
public record Order(Status status, long dueCents) {
  public enum Status {
    AWAITING_PAYMENT,
    PAID,
    EXPIRED
  }
}
