package io.pinlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.FieldChange;
import io.pinlog.engine.Inputs;
import io.pinlog.engine.StateComparison;
import io.pinlog.engine.StepResult;
import io.pinlog.engine.WorkflowDefinition;
import io.pinlog.engine.WorkflowInstance;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StateComparisonTest {
  private static final WorkflowInstance ORIGINAL = startOrder("", "");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''           | order.total = 100 + 150;                                        | ''
          long extra;  | order.extra = 1;                                                | ADDED extra
          ''           | order.total = -250;                                             | CHANGED total
          ''           | order.note = Optional.of("new");                                | CHANGED note
          ''           | order.fees = Map.of("card", 3L, "cash", 0L);                    | CHANGED fees
          ''           | order.items = List.of(new Item("a", 100));                      | CHANGED items
          ''           | order.items = List.of(new Item("a", 100), new Item("b", 151));  | CHANGED items.price
          """)
  void viewsDifferInEveryValueExceptANewField(
      String field, String statement, String expectedChanges) {
    assertThat(formatChanges(StateComparison.compareViews(ORIGINAL, startOrder(field, statement))))
        .isEqualTo(expectedChanges);
  }

  @Test
  void baselineViewThatThrowsAnErrorHasNoResultToPreserve() {
    WorkflowInstance baseline =
        startOrder(
            "",
            "return order; } public Object createView(Order order) { if (true) throw new AssertionError();");
    assertThat(StateComparison.compareViews(baseline, ORIGINAL)).isEmpty();
  }

  private static WorkflowInstance startOrder(String field, String statement) {
    StepResult result =
        compileLogic(field, statement)
            .createInstance("order/1")
            .executeInput(Inputs.createSignal("start", Ledgers.createPayload("Start", 1, "{}"), 0));
    return ((StepResult.Accepted) result).instance();
  }

  private static WorkflowDefinition compileLogic(String field, String statement) {
    String source =
        """
      import io.pinlog.sdk.*;
      import java.time.*;
      import java.util.*;

      record Start() {}
      enum Status { NEW, PAID, HELD }
      record Item(String name, long price) {}
      class Order {
        long total;
        Status status = Status.NEW;
        Instant due;
        List<Item> items = List.of();
        Map<String, Long> fees = Map.of();
        Optional<String> note = Optional.empty();
        %s
      }

      @Workflow(type = "order", version = 1, startsOn = Start.class)
      class OrderLogic implements Logic<Order, Start> {
        public Order createInitialState() { return new Order(); }
        public Order applyEvent(Order order, Start start, Context context) {
          order.total = 250;
          order.status = Status.PAID;
          order.due = Instant.ofEpochMilli(5000);
          order.items = List.of(new Item("a", 100), new Item("b", 150));
          order.fees = Map.of("card", 3L);
          %s
          return order;
        }
      }
      """
            .formatted(field, statement);
    return EngineTest.compileRelease(source).getWorkflow("order", 1);
  }

  private static String formatChanges(List<FieldChange> changes) {
    return changes.stream()
        .map(change -> change.getKind().name().replace("FIELD_", "") + " " + change.getPath())
        .collect(Collectors.joining(", "));
  }
}
