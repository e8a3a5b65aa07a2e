package com.example.order;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import com.example.order.RefundHandler.Refund;
import com.example.order.Order.Status;
import com.example.order.OrderEvent.PaymentReceived;
import com.example.order.OrderEvent.Placed;
import io.pinlog.testkit.WorkflowTester;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class OrderLogicTest {
  @AutoClose private final WorkflowTester tester = WorkflowTester.fromClasses(OrderLogic.class);

  @Test
  void fullPaymentCompletesTheOrder() {
    tester.sendSignal("order/1", new Placed(500));
    tester.sendSignal("order/1", new PaymentReceived(getOrder().dueCents()));
    assertEquals(new Order(Status.PAID, 0), getOrder());
  }

  @Test
  void partlyPaidOrderExpires() {
    tester.sendSignal("order/1", new Placed(500));
    tester.sendSignal("order/1", new PaymentReceived(200));
    tester.advanceTime(OrderLogic.PAYMENT_TIMEOUT);
    assertEquals(Status.EXPIRED, getOrder().status());
  }

  @Test
  void overpaymentIsRefunded() {
    List<Refund> refunds = new ArrayList<>();
    tester.stubEffect(
        "refund",
        Refund.class,
        refund -> {
          refunds.add(refund);
          return null;
        });
    tester.sendSignal("order/1", new Placed(500));
    tester.sendSignal("order/1", new PaymentReceived(getOrder().dueCents() + 30));
    tester.runDueTasks();
    assertEquals(List.of(new Refund(30)), refunds);
  }

  private Order getOrder() {
    return tester.getState("order/1", Order.class);
  }
}
