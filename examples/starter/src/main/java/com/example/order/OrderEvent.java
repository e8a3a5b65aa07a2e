package com.example.order;

import io.pinlog.sdk.Internal;

/** The inputs of an order. A signal's type is the name of its record. */
public sealed interface OrderEvent {
  record Placed(long cents) implements OrderEvent {}

  record PaymentReceived(long cents) implements OrderEvent {}

  @Internal
  record PaymentTimedOut() implements OrderEvent {}
}
