package io.pinlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.engine.Release;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A parked stream keeps its tasks and their outcomes, as on a cluster. */
class TesterParkingTest {
  private static final String HANDLER =
      """
      @Effect(type = "order", name = "charge")
      class ChargeHandler implements EffectHandler<Charge, Finished> {
        public Finished runEffect(Charge charge, EffectContext context) {
          return new Finished(context.getSecret("status"));
        }
        public Finished createFailureEvent(Charge charge, String error) { return new Finished("FAILED"); }
      }
      """;

  record Charge() {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void effectRunsAgainOnlyIfItsResultIsDiscarded(boolean discardsResult) {
    try (WorkflowTester tester = WorkflowTester.fromRelease(compileOrder(1, HANDLER))) {
      tester.setSecret("status", "PAID");
      tester.sendSignal("order/1", "Place", 1, "{}");
      assertThatThrownBy(tester::runDueTasks).hasMessageContaining("defect");

      tester.setSecret("status", "DECLINED");
      if (discardsResult) {
        tester.discardKeptResults("order/1");
      }
      migrateToFix(tester, HANDLER.replace("FAILED", "UNPAID"));

      assertThat(tester.getStateJson("order/1")).contains(discardsResult ? "DECLINED" : "PAID");
    }
  }

  @Test
  void resetListsTheEffectWhoseResultIsKept() {
    try (WorkflowTester tester = WorkflowTester.fromRelease(compileOrder(1, HANDLER))) {
      tester.setSecret("status", "PAID");
      tester.sendSignal("order/1", "Open", 1, "{}");
      tester.sendSignal("order/1", "Place", 1, "{}");
      assertThatThrownBy(tester::runDueTasks).hasMessageContaining("defect");

      assertThat(tester.resetWorkflow("order/1", 0).getReset().getIrreversibleTaskIdsList())
          .containsExactly("effect:1:0");
    }
  }

  @Test
  void failedAssertionOfAStubParksNothing() {
    try (WorkflowTester tester = WorkflowTester.fromRelease(compileOrder(2, HANDLER))) {
      tester.stubEffect(
          "charge",
          Charge.class,
          charge -> {
            throw new AssertionError("unexpected");
          });
      tester.sendSignal("order/1", "Place", 1, "{}");
      assertThatThrownBy(tester::runDueTasks).hasMessage("unexpected");

      tester.sendSignal("order/1", "Open", 1, "{}");

      assertThat(tester.getHistory("order/1")).hasSize(2);
    }
  }

  @Test
  void refusalStaysFinalAfterItsReceiverIsCreated() {
    try (WorkflowTester tester = WorkflowTester.fromRelease(compileOrder(1, HANDLER))) {
      tester.sendSignal("order/1", "Transfer", 1, "{}");
      assertThatThrownBy(tester::runDueTasks).hasMessageContaining("defect");

      tester.sendSignal("order/2", "Open", 1, "{}");
      migrateToFix(tester, HANDLER);

      assertThat(tester.getStateJson("order/1")).contains("REFUNDED");
      assertThat(tester.getHistory("order/2")).hasSize(1);
    }
  }

  @Test
  void failedDeliveryWhoseStepThrowsParksItsSender() {
    try (WorkflowTester tester = WorkflowTester.fromRelease(compileOrder(1, HANDLER))) {
      tester.setSecret("status", "PAID");
      tester.sendSignal("order/2", "Place", 1, "{}");
      assertThatThrownBy(tester::runDueTasks).hasMessageContaining("defect");
      tester.sendSignal("order/1", "Transfer", 1, "{}");
      tester.runDueTasks();
      var id = tester.listPendingDeliveries().get(0).getId();

      assertThatThrownBy(() -> tester.failDelivery(id, "test")).hasMessageContaining("defect");

      assertThat(tester.listPendingDeliveries()).isEmpty();
      assertParked(tester);
      migrateToFix(tester, HANDLER, "order/2");
      assertThat(tester.getStateJson("order/1")).contains("REFUNDED");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void effectWithoutAHandlerWaitsForAStubOrARelease(boolean usesStub) {
    try (WorkflowTester tester = WorkflowTester.fromRelease(compileOrder(2, ""))) {
      tester.setSecret("status", "PAID");
      tester.sendSignal("order/1", "Place", 1, "{}");
      assertThatThrownBy(tester::runDueTasks).hasMessageContaining("expected a handler or stub");
      assertParked(tester);

      if (usesStub) {
        tester.stubEffect("charge", Charge.class, charge -> null);
      } else {
        tester.deployRelease(compileOrder(2, HANDLER));
      }
      tester.runDueTasks();

      assertThat(tester.getHistory("order/1")).hasSize(2);
    }
  }

  private static void assertParked(WorkflowTester tester) {
    assertThatThrownBy(() -> tester.sendSignal("order/1", "Open", 1, "{}"))
        .hasMessageContaining("parked");
  }

  private static void migrateToFix(WorkflowTester tester, String handler, String... otherIds) {
    tester.deployRelease(compileOrder(2, handler));
    tester.migrateWorkflow("order/1", 2);
    for (String streamId : otherIds) {
      tester.migrateWorkflow(streamId, 2);
    }
    tester.runDueTasks();
  }

  /** Version 1 throws in the step of every outcome. */
  private static Release compileOrder(int version, String handler) {
    return EngineTest.compileRelease(
        """
        import io.pinlog.sdk.*;
        sealed interface Event {}
        record Open() implements Event {}
        record Place() implements Event {}
        record Transfer() implements Event {}
        record Credit() implements Event {}
        record Finished(String status) implements Event {}
        record Charge() {}
        record Order(String status) {}
        @Workflow(type = "order", version = %1$d, startsOn = {Open.class, Place.class, Transfer.class})
        class OrderLogic implements Logic<Order, Event>, RefusalHandler<Event> {
          public Order applyEvent(Order order, Event event, Context context) {
            if (event instanceof Finished finished) {
              if (%1$d == 1) throw new IllegalStateException("defect");
              return new Order(finished.status());
            }
            if (event instanceof Place) context.scheduleEffect("charge", new Charge());
            if (event instanceof Transfer) context.sendSignal("order/2", new Credit());
            return new Order("OPEN");
          }
          public Event createRefusalEvent(SignalRefusal refusal) { return new Finished("REFUNDED"); }
          @Migration(from = 1) static Order migrateState(Order old) { return old; }
        }
        %2$s
        """
            .formatted(version, handler));
  }
}
