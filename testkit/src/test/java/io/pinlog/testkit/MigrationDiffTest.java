package io.pinlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.FieldChanges;
import io.pinlog.api.v1.FieldChange;
import io.pinlog.engine.Inputs;
import io.pinlog.engine.MigrationDiff;
import io.pinlog.engine.WorkflowDefinition;
import io.pinlog.engine.WorkflowInstance;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MigrationDiffTest {
  private record Item(int price, int count) {}

  /** The values of a state of either layout. Only the new one has {@code cents}. */
  private record Order(int total, int cents, boolean hasNote, List<Item> items, String fees) {
    List<Integer> listValues(Function<Item, Integer> field) {
      return items.stream().map(field).toList();
    }

    String formatJson(String itemsName, String priceName, String extraFields) {
      return "{%s%s'total':%d,'fees':%s,'%s':[%s]}"
          .formatted(
              extraFields,
              hasNote ? "'note':0," : "",
              total,
              fees,
              itemsName,
              items.stream()
                  .map(
                      item ->
                          "{'%s':%d,'count':%d}".formatted(priceName, item.price(), item.count()))
                  .collect(Collectors.joining(",")));
    }
  }

  private static final List<Map.Entry<String, String>> MOVES =
      List.of(
          Map.entry("total", "cents"),
          Map.entry("items", "lines"),
          Map.entry("items.price", "lines.cost"));

  @Test
  void everyPairOfSmallStatesIsAcceptedExactlyIfEachDifferenceIsNamed() {
    WorkflowDefinition oldLogic =
        compileLogic("long total, Optional<Long> note, List<Item> items, Map<String, Long> fees");
    WorkflowDefinition newLogic =
        compileLogic(
            "long total, long cents, Optional<Long> note, List<Line> lines, Map<String, Long> fees");
    Map<Order, WorkflowInstance> newStates =
        listOrders(List.of(0, 1)).stream()
            .collect(
                Collectors.toMap(
                    order -> order,
                    order ->
                        createState(
                            newLogic,
                            order.formatJson("lines", "cost", "'cents':" + order.cents() + ","))));
    for (Order oldOrder : listOrders(List.of(0))) {
      WorkflowInstance oldState = createState(oldLogic, oldOrder.formatJson("items", "price", ""));
      newStates.forEach(
          (newOrder, newState) -> {
            MigrationDiff diff = new MigrationDiff(oldState, newState);
            for (int moveBits = 0; moveBits < 1 << MOVES.size(); moveBits++) {
              checkFlags(diff, oldOrder, newOrder, selectMoves(moveBits));
            }
          });
    }
  }

  private static Map<String, String> selectMoves(int moveBits) {
    return IntStream.range(0, MOVES.size())
        .filter(index -> (moveBits >> index & 1) == 1)
        .mapToObj(MOVES::get)
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private static void checkFlags(
      MigrationDiff diff, Order oldOrder, Order newOrder, Map<String, String> moves) {
    List<String> expected = List.copyOf(predictUnnamedPaths(oldOrder, newOrder, moves.keySet()));
    assertThat(listUnnamedPaths(diff, List.of(), moves))
        .as(() -> "%s -> %s with %s".formatted(oldOrder, newOrder, moves))
        .isEqualTo(expected);
    assertThat(listUnnamedPaths(diff, expected, moves)).isEmpty();
    for (String omittedPath : expected) {
      List<String> acceptedPaths = new ArrayList<>(expected);
      acceptedPaths.remove(omittedPath);
      assertThat(listUnnamedPaths(diff, acceptedPaths, moves)).isEqualTo(List.of(omittedPath));
    }
  }

  private static Set<String> predictUnnamedPaths(Order old, Order next, Set<String> movedPaths) {
    Set<String> paths = new TreeSet<>();
    if (old.total() != next.total()
        || (movedPaths.contains("total") && old.total() != next.cents())) {
      paths.add("total");
    }
    if (old.hasNote() != next.hasNote()) {
      paths.add("note");
    }
    if (!old.fees().equals(next.fees())) {
      paths.add("fees");
    }
    boolean movesPrices = movedPaths.contains("items.price");
    if (movesPrices && !old.listValues(Item::price).equals(next.listValues(Item::price))) {
      paths.add("items.price");
    }
    if (!movedPaths.contains("items")) {
      if (!movesPrices) {
        paths.add("items");
      } else if (!old.items().isEmpty()) {
        paths.add("items.count");
      }
    } else if (old.items().size() != next.items().size()) {
      paths.add("items");
    } else {
      if (!movesPrices && !old.items().isEmpty()) {
        paths.add("items.price");
      }
      if (!old.listValues(Item::count).equals(next.listValues(Item::count))) {
        paths.add("items.count");
      }
    }
    return paths;
  }

  private static List<Order> listOrders(List<Integer> centsValues) {
    Item first = new Item(0, 1);
    Item second = new Item(1, 0);
    List<Order> orders = new ArrayList<>();
    for (List<Item> items :
        List.<List<Item>>of(
            List.of(),
            List.of(first),
            List.of(new Item(1, 1)),
            List.of(new Item(0, 0)),
            List.of(first, second),
            List.of(second, first))) {
      for (String fees : List.of("{}", "{'a':0}", "{'a':1}", "{'b':0}")) {
        for (int cents : centsValues) {
          for (int bits = 0; bits < 4; bits++) {
            orders.add(new Order(bits % 2, cents, bits >= 2, items, fees));
          }
        }
      }
    }
    return orders;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          long a, long b      | {'a':1,'b':2}                    | long a, long b        | {'a':2,'b':1}                  | a=b,b=a            | ""   | ""
          long a, long b      | {'a':1,'b':2}                    | long a, long b        | {'a':0,'b':1}                  | a=b                | ""   | a,b
          long a              | {'a':1}                          | long a, long b        | {'a':0,'b':1}                  | a=b                | ""   | a
          long a              | {'a':1}                          | long a, long b        | {'a':1,'b':1}                  | a=b                | ""   | ""
          long a              | {'a':1}                          | Optional<Long> a, long b | {'b':1}                     | a=b                | ""   | a
          long a              | {'a':1}                          | Item a                | {'a':{'price':1,'count':0}}    | a=a.price          | ""   | ""
          long price, long count | {'price':1,'count':2}         | Item item, long price | {'item':{'price':1,'count':2},'price':0} | .=item   | ""   | price
          List<Item> a        | {'a':[{'price':1,'count':1}]}    | List<Item> b          | {'b':[{'price':0,'count':1}]}  | a=b,a.price=b.count | ""  | a.price
          Item a              | {'a':{'price':1,'count':2}}      | Item a, Item b        | {'a':{'price':1,'count':0},'b':{'price':1,'count':2}} | a=b | "" | a.count
          long a              | {'a':1}                          | long b                | {'b':2}                        | a=b                | .    | a
          long a              | {'a':0}                          | long b                | {'b':0}                        | a=typo             | ""   | a
          String iban         | {'iban':null}                    | String iban           | {'iban':'none'}                | ""                 | ""   | iban
          Long a              | {'a':null}                       | Optional<Long> b      | {}                             | a=b                | ""   | ""
          Optional<Long> a    | {}                               | long b                | {'b':0}                        | a=b                | ""   | a
          long price, long count | {'price':1,'count':2}         | Item item             | {'item':{'price':1,'count':2}} | .=item             | ""   | ""
          long price, long tax | {'price':1,'tax':2}             | Item item             | {'item':{'price':1,'count':2}} | .=item             | ""   | tax
          Item item           | {'item':{'price':1,'count':2}}   | long price, long count | {'price':1,'count':2}         | item=.             | ""   | ""
          Item item           | {'item':{'price':1,'count':2}}   | long price            | {'price':1}                    | item.price=price   | ""   | item.count
          Item item           | {'item':null}                    | Long price            | {'price':null}                 | item.price=price   | ""   | ""
          Map<String, Item> m | {'m':{'k':{'price':1,'count':2}}} | Map<String, Long> p  | {'p':{'k':1}}                  | m.price=p          | m.count | ""
          Map<String, Item> m | {'m':{'k':{'price':1,'count':2}}} | Map<String, Long> p  | {'p':{'j':1}}                  | m.price=p          | m    | m.price
          JsonValue rows      | {'rows':{'a.b':1}}               | Optional<Long> n      | {}                             | rows.a.b=n         | ""   | rows.a.b
          Stage stage         | {'stage':{'Frozen':{}}}          | Stage stage           | {'stage':{'Draft':{}}}         | ""                 | ""   | stage.Draft,stage.Frozen
          """)
  void moveIsCheckedAndNamesOnlyItsOwnPath(
      String oldFields,
      String oldJson,
      String newFields,
      String newJson,
      String moves,
      String acceptedPath,
      String expectedPaths) {
    MigrationDiff diff =
        new MigrationDiff(
            createState(compileLogic(oldFields), oldJson),
            createState(compileLogic(newFields), newJson));
    Map<String, String> newPaths =
        Stream.of(moves.split(",", -1))
            .filter(move -> !move.isEmpty())
            .map(move -> move.split("=", -1))
            .collect(Collectors.toMap(paths -> paths[0], paths -> paths[1]));
    assertThat(String.join(",", listUnnamedPaths(diff, List.of(acceptedPath), newPaths)))
        .isEqualTo(expectedPaths);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a.", ".a", "a..b"})
  void malformedPathIsRefused(String path) {
    assertThatThrownBy(() -> FieldChanges.validateMoves(Map.of(path, "a")))
        .hasMessageContaining("expected two field paths");
    assertThatThrownBy(() -> FieldChanges.validateMoves(Map.of("a", path)))
        .hasMessageContaining("expected two field paths");
  }

  private static List<String> listUnnamedPaths(
      MigrationDiff diff, List<String> acceptedPaths, Map<String, String> moves) {
    return FieldChanges.listUnnamed(diff.listChanges(acceptedPaths, moves)).stream()
        .map(FieldChange::getPath)
        .sorted()
        .toList();
  }

  /** Migrates from the logic whose state is the JSON of its start event, which may have nulls. */
  private static WorkflowInstance createState(WorkflowDefinition logic, String json) {
    String start = "{'json':%s}".formatted(json).replace('\'', '"');
    return logic
        .getRelease()
        .getWorkflow("order", 1)
        .createInstance("order/1")
        .executeInput(Inputs.createSignal("start", Ledgers.createPayload("Start", 1, start), 0))
        .requireAccepted()
        .instance()
        .migrateTo(logic, "migration", 0)
        .requireAccepted()
        .instance();
  }

  private static WorkflowDefinition compileLogic(String fields) {
    String source =
        """
        import io.pinlog.sdk.*;
        import java.util.*;

        record Item(long price, long count) {}
        record Line(long cost, long count) {}
        sealed interface Stage {}
        record Draft() implements Stage {}
        record Frozen() implements Stage {}
        record State(%s) {}
        record Start(JsonValue json) {}

        @Workflow(type = "order", version = 1, startsOn = Start.class)
        class JsonLogic implements Logic<JsonValue, Start> {
          public JsonValue applyEvent(JsonValue state, Start start, Context context) { return start.json(); }
        }

        @Workflow(type = "order", version = 2, startsOn = Start.class)
        class OrderLogic implements Logic<State, Start> {
          public State applyEvent(State state, Start start, Context context) { return state; }
          @Migration(from = 1) static State migrateState(State state) { return state; }
        }
        """
            .formatted(fields);
    return EngineTest.compileRelease(source).getWorkflow("order", 2);
  }
}
