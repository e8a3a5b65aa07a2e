package com.example.order;

import com.example.order.Order.Status;
import com.example.order.OrderEvent.PaymentReceived;
import com.example.order.OrderEvent.PaymentTimedOut;
import com.example.order.OrderEvent.Placed;
import io.pinlog.sdk.Context;
import io.pinlog.sdk.Logic;
import io.pinlog.sdk.Workflow;
import java.time.Duration;

/** An order expires unless it is paid in time. Raise the version whenever the behavior changes. */
@Workflow(type = "order", version = 1, startsOn = Placed.class)
public final class OrderLogic implements Logic<Order, OrderEvent> {
  static final Duration PAYMENT_TIMEOUT = Duration.ofDays(30);

  @Override
  public Order applyEvent(Order order, OrderEvent event, Context context) {
    Order next;
    if (event instanceof Placed placed) {
      next = placeOrder(order, placed, context);
    } else if (event instanceof PaymentReceived payment) {
      next = applyPayment(order, payment, context);
    } else {
      next = new Order(Status.EXPIRED, order.dueCents());
    }
    context.emitEvent(next);
    return next.status() == Status.AWAITING_PAYMENT ? next : context.completeWorkflow(next);
  }

  /** The state is null before the first event. */
  private static Order placeOrder(Order order, Placed placed, Context context) {
    if (order != null) {
      throw context.rejectSignal("ALREADY_PLACED");
    }
    context.startTimer("payment", PAYMENT_TIMEOUT, new PaymentTimedOut());
    return new Order(Status.AWAITING_PAYMENT, placed.cents());
  }

  private static Order applyPayment(Order order, PaymentReceived payment, Context context) {
    long dueCents = Math.subtractExact(order.dueCents(), payment.cents());
    if (dueCents < 0) {
      // The business key keeps the refund's idempotency key, even after a restore from a backup.
      context.scheduleEffect("refund", new RefundHandler.Refund(-dueCents), "overpayment");
    }
    return new Order(dueCents > 0 ? Status.AWAITING_PAYMENT : Status.PAID, dueCents);
  }
}
