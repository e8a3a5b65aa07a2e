package io.pinlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.FieldChange;
import io.pinlog.engine.Inputs;
import io.pinlog.engine.StateComparison;
import io.pinlog.engine.StepResult;
import io.pinlog.engine.WorkflowDefinition;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.engine.check.MigrationChecks;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StateComparisonTest {
  private static final String ORDER_METHODS =
      """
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
      """;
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          order.total *= 100;                                                               | CHANGED total
          order.total -= 250;                                                               | CHANGED total
          order.status = Status.HELD;                                                       | CHANGED status
          order.total = 0; order.due = null;                                                | DROPPED due, DROPPED total
          order.status = new Order().status;                                                | DROPPED status
          order.items = order.items.stream().map(i -> { i.name().strip(); return new Item("", i.price()); }).toList(); | DROPPED items.name
          order.fees = Map.of();                                                            | DROPPED fees
          order.due.toString(); order.due = null;                                           | DROPPED due
          order.status.name(); order.status = null;                                         | DROPPED status
          if (order.status == Status.HELD) throw new IllegalStateException(); order.status = null; | DROPPED status
          order.total += order.status.equals(Status.NEW) ? 1 : 0; order.status = null;      | CHANGED status
          order.total += order.due.getEpochSecond() % 60; order.due = null;                 | CHANGED due, CHANGED total
          order.items = order.items.stream().map(i -> new Item(null, i.price())).toList();  | DROPPED items.name
          """)
  void migrationDropsTheFieldsThatItResets(String statement, String expectedChanges) {
    WorkflowDefinition target =
        compileLogic(
            "",
            2,
            "Order",
            ORDER_METHODS.formatted("")
                + "@Migration(from = 1) static Order migrateState(Order order) { %s return order; }"
                    .formatted(statement));
    assertThat(migrateOrder(target)).isEqualTo(expectedChanges);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          long code = 1;  | long code = 1;      | false
          long code = 1;  | long code = -1;     | true
          Long code = 1L; | Long code;          | true
          long code = 1;  | long renamed = 2;   | false
          long code = 1;  | String code = "a";  | false
          Optional<Long> code = Optional.of(1L);  | Optional<Long> code = Optional.empty();   | true
          Optional<Long> code = Optional.empty(); | Optional<Long> code = Optional.of(1L);    | true
          Optional<Long> code = Optional.of(1L);  | Optional<Long> renamed = Optional.of(1L); | false
          Optional<Long> code = Optional.empty(); | Long code;                                | false
          Stage code = new Draft();               | Stage code = new Frozen();                | true
          Stage code = new Draft();               | Stage code = new Draft();                 | false
          Stage code = new Draft();               | Item code = new Item("a", 1);             | false
          List<Long> code = List.of(1L);          | List<Long> code = List.of(1L, 2L);        | true
          List<Long> code = List.of(1L);          | List<Long> code = List.of(2L);            | true
          Map<Long, Long> code = Map.of(1L, 1L);  | Map<Long, Long> code = Map.of(2L, 1L);    | true
          """)
  void statesAreComparedOnlyInTheirCommonFields(String oldField, String newField, boolean differ) {
    assertThat(
            StateComparison.differInCommonField(startOrder(oldField, ""), startOrder(newField, "")))
        .isEqualTo(differ);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Set<Status>  | EnumSet.of(Status.HELD, Status.NEW)  | Set<Status> | order.code                       | false
          Set<Status>  | EnumSet.of(Status.HELD, Status.NEW)  | boolean     | order.code.contains(Status.PAID) | false
          Set<Status>  | EnumSet.of(Status.HELD, Status.NEW)  | long        | 1                                | true
          Set<Status>  | EnumSet.allOf(Status.class)          | Set<Status> | order.code                       | false
          Set<Status>  | EnumSet.allOf(Status.class)          | long        | 1                                | true
          Set<Side>    | EnumSet.allOf(Side.class)            | Set<Side>   | order.code                       | false
          Set<Side>    | EnumSet.allOf(Side.class)            | long        | 1                                | true
          Stage        | new Frozen()                         | Stage       | order.code                       | false
          Stage        | new Frozen()                         | boolean     | order.code instanceof Rejected   | false
          Stage        | new Frozen()                         | boolean     | order.code != null               | false
          Stage        | new Frozen()                         | long        | order.code instanceof Rejected r ? r.cents() : 0 | false
          Stage        | new Frozen()                         | Stage       | new Draft()                      | true
          """)
  void migrationDropsASetOrVariantOnlyIfItsResultIsIndependent(
      String oldType, String oldValue, String newType, String newValue, boolean isDropped) {
    String field = "%s code = %s;".formatted(oldType, oldValue);
    String methods =
        """
        record Target(%s renamed) {}
        public Target applyEvent(Target state, Start start, Context context) { return state; }
        @Migration(from = 1) static Target migrateState(Order order) { return new Target(%s); }
        """
            .formatted(newType, newValue);
    String changes =
        migrateOrder(startOrder(field, ""), compileLogic(field, 2, "OrderLogic.Target", methods));
    assertThat(changes.contains("DROPPED code")).as(changes).isEqualTo(isDropped);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          long code = 7;                       | long renamed = -7;                         | true
          long code = 7;                       | String code = "8";                         | true
          long code = 7;                       | Item code = new Item("a", 8);              | true
          List<Long> code = List.of(7L, 8L);   | List<Long> renamed = List.of(7L, 9L);      | true
          List<Long> code = List.of(7L);       | List<Long> renamed = List.of();            | true
          List<Long> code = List.of(7L);       | Map<String, Long> code = Map.of();         | true
          Long code = 7L;                      | Long renamed = null;                       | true
          long code = 0;                       | List<Long> renamed = List.of();            | false
          Long code = null;                    | long renamed = 7;                          | false
          Long code = null; long removed = 8;  | Long renamed = null;                       | false
          ''                                   | List<Long> added = List.of();              | false
          long code = 7;                       | long renamed = 7; long added = 8;          | false
          long code = 7; long removed = 8;     | long renamed = 7;                          | false
          long code = 70;                      | double renamed = 70;                       | false
          long code = 7;                       | String code = "7";                         | false
          long code = 7;                       | Item code = new Item("a", 7);              | false
          List<String> code = List.of("k");    | Map<String, Long> code = Map.of("k", 1L);  | false
          long code = 7;                       | ''                                         | false
          ''                                   | long added = 7;                            | false
          """)
  void replacedFieldDiffersOnlyIfItsValueIsLostAndOutsideTheView(
      String oldField, String newField, boolean differ) {
    String view =
        "return order; } public Object createView(Order order) { if (true) return order.total;";
    assertThat(
            StateComparison.differInReplacedField(
                startOrder(oldField, view), startOrder(newField, view)))
        .isEqualTo(differ);
    assertThat(
            StateComparison.differInReplacedField(
                startOrder(oldField, ""), startOrder(newField, "")))
        .isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          List<Long>              | List.of()              | List.of(1L)       | INITIAL                                     | true
          List<Long>              | List.of()              | List.of(1L)       | order.code.isEmpty() ? INITIAL : order.code | false
          List<Item>              | List.of()              | List.of(new Item("a", 1)) | INITIAL                             | true
          List<Iban>              | List.of()              | List.of(new Iban("DE")) | order.code.isEmpty() ? INITIAL : order.code | false
          Optional<Long>          | Optional.empty()       | Optional.of(1L)   | INITIAL                                     | true
          Optional<Boolean>       | Optional.empty()       | Optional.of(true) | order.code.or(() -> INITIAL)                | false
          String                  | null                   | "voucher"         | INITIAL                                     | true
          String                  | null                   | "voucher"         | order.code == null ? INITIAL : order.code   | false
          String                  | null                   | null              | INITIAL                                     | false
          String                  | null                   | "none"            | order.code != null && order.code.matches(".+@.+") ? order.code : INITIAL | false
          Integer                 | null                   | 3                 | order.code != null && order.code >= 3 ? order.code : INITIAL | false
          Optional<Long>          | Optional.empty()       | Optional.of(9L)   | order.code.filter(value -> value > 9).or(() -> INITIAL) | false
          String                  | null                   | "none"            | new Target().code                           | true
          Quantity                | null                   | new Quantity(9)   | order.code == null ? INITIAL : order.code   | false
          Quantity                | null                   | new Quantity(9)   | INITIAL                                     | true
          Quantity                | new Quantity(5)        | null              | INITIAL                                     | true
          LocalDate               | null                   | LocalDate.EPOCH   | INITIAL                                     | true
          LocalDate               | null                   | LocalDate.EPOCH   | Objects.requireNonNullElse(order.code, INITIAL) | false
          Map<String, Line>       | Map.of("a", new Line(0)) | Map.of()        | INITIAL                                     | true
          Map<String, Line>       | Map.of("a", new Line(0)) | Map.of()        | order.code.values().stream().allMatch(line -> line.cost() == 0) ? INITIAL : order.code | false
          Status                  | null                   | Status.NEW        | INITIAL                                     | true
          Status                  | null                   | Status.NEW        | order.code == Status.PAID ? Status.PAID : INITIAL | false
          Stage                   | new Rejected("", 0, false) | new Draft()       | INITIAL                                     | true
          Stage                   | new Rejected("", 0, false) | new Draft()       | order.code instanceof Rejected r && r.cents() == 0 ? INITIAL : order.code | false
          Map<String, List<Long>> | Map.of("a", List.of()) | Map.of()          | INITIAL                                     | true
          Map<String, List<Long>> | Map.of("a", List.of()) | Map.of()          | order.code.values().stream().allMatch(List::isEmpty) ? INITIAL : order.code | false
          """)
  void migrationDropsAnEmptyValueOnlyIfItsResultIsIndependent(
      String type, String oldValue, String initialValue, String newValue, boolean isDropped) {
    String field = "%s code = %s;".formatted(type, oldValue);
    String methods =
        """
        static final %1$s INITIAL = %2$s;
        static class Target { %1$s code = INITIAL; }
        public Target createInitialState() { return new Target(); }
        public Target applyEvent(Target state, Start start, Context context) { return state; }
        @Migration(from = 1) static Target migrateState(Order order) { Target target = new Target(); target.code = %3$s; return target; }
        """
            .formatted(type, initialValue, newValue);
    String changes =
        migrateOrder(startOrder(field, ""), compileLogic(field, 2, "OrderLogic.Target", methods));
    assertThat(changes.contains("DROPPED code")).as(changes).isEqualTo(isDropped);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Review          | new Waived() | new Pending()                                       | true
          Review          | new Waived() | box.value() instanceof Failed ? box.value() : new Pending() | false
          UUID            | null         | new UUID(7, 7)                                      | true
          UUID            | null         | box.value() == null ? new UUID(7, 7) : box.value()  | false
          String          | null         | box.value() != null && box.value().contains("@") ? box.value() : "none" | false
          Map<Side, Long> | Map.of()     | Map.of(Side.RIGHT, 7L)                              | true
          """)
  void migrationDropsAnEmptyValueOfAnElementOnlyIfItsResultIsIndependent(
      String type, String oldValue, String newValue, boolean isDropped) {
    String field = "List<Box<%s>> code = List.of(new Box<>(%s, 1));".formatted(type, oldValue);
    String methods =
        """
        record Target(List<Box<%1$s>> code) {}
        public Target createInitialState() { return migrateState(new Order()); }
        public Target applyEvent(Target state, Start start, Context context) { return state; }
        @Migration(from = 1) static Target migrateState(Order order) {
          return new Target(order.code.stream().map(box -> new Box<%1$s>(%2$s, box.count())).toList());
        }
        """
            .formatted(type, newValue);
    String changes =
        migrateOrder(startOrder(field, ""), compileLogic(field, 2, "OrderLogic.Target", methods));
    assertThat(changes.contains("DROPPED code")).as(changes).isEqualTo(isDropped);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Order     | Ibans.checkIban(old.code);                                                    | true
          Order     | Ibans.checkIban(old.code); old.code = null; order = old;                      | true
          JsonValue | Ibans.checkIban(old.getField("code").asString());                             | true
          JsonValue | order.total = Long.parseLong(Ibans.checkIban(old.getField("code").asString()).substring(4)); | false
          JsonValue | order.note = Optional.of(Ibans.checkIban(old.asMap().get("code").asString())); | false
          Order     | order.note = Optional.of(old).map(value -> value.code).map(Ibans::checkIban); | false
          Order     | Ibans.checkIban(old.code); order.note = Optional.of(new Wrapper(old).order().code); | false
          Order     | var text = new StringBuilder(); text.append(Ibans.checkIban(old.code)); order.note = Optional.of(text.toString()); | false
          Order     | char[] text = new char[4]; Ibans.checkIban(old.code).getChars(4, 8, text, 0); order.total = text[0]; | false
          Order     | int bank = Ibans.checkIban(old.code).charAt(4); bank++; order.total = bank;   | false
          Order     | if (Ibans.checkIban(old.code).endsWith("7")) order.total = 1;                 | false
          """)
  void migrationDropsAFieldThatItOnlyValidates(String type, String statements, boolean isDropped) {
    String methods =
        ORDER_METHODS.formatted("")
            + "@Migration(from = 1) static Order migrateState(%s old) { Order order = new Order(); %s return order; }"
                .formatted(type, statements);
    String changes =
        migrateOrder(
            startOrder("String code = \"NO9386011117947\";", ""),
            compileLogic("String code;", 2, "Order", methods));
    assertThat(changes.contains("DROPPED code")).as(changes).isEqualTo(isDropped);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          if (old.code != null && old.code < 0) throw new IllegalStateException();   ~ true
          if (old.code != null) Objects.checkIndex(old.code, 900);                   ~ true
          if (Optional.ofNullable(old.code).filter(code -> code < 0).isPresent()) throw new IllegalStateException(); ~ true
          if (old.code != null) Objects.checkIndex(old.code, 900); old.code = 500L; order = old; ~ true
          var errors = new ArrayList<String>(); if (old.code != null && old.code < 0) errors.add("Negative " + old.code); if (!errors.isEmpty()) throw new IllegalStateException(); ~ true
          record Violation(Long value) {} var errors = new ArrayList<Violation>(); if (old.code != null && old.code < 0) errors.add(new Violation(old.code)); if (!errors.isEmpty()) throw new IllegalStateException(); ~ true
          if (old.code != null && old.code > 9) order.code = old.code;               ~ false
          if (old.code == null || old.code < 9) old.code = 500L; order = old;        ~ false
          """)
  void migrationDropsANullThatItOnlyValidates(String statements, boolean isDropped) {
    String methods =
        ORDER_METHODS.formatted("")
            + "@Migration(from = 1) static Order migrateState(Order old) { Order order = new Order(); %s return order; }"
                .formatted(statements);
    String changes =
        migrateOrder(
            startOrder("Long code;", ""), compileLogic("Long code = 500L;", 2, "Order", methods));
    assertThat(changes.contains("DROPPED code")).as(changes).isEqualTo(isDropped);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          order.note = Optional.of(reader.readCode(old));      | false
          order.note = Optional.of(old).map(reader::readCode); | false
          Ibans.checkIban(old.getCode());                      | true
          """)
  void migrationKeepsAFieldThatAnOverrideCopies(String statements, boolean isDropped) {
    String methods =
        ORDER_METHODS.formatted("")
            + """
            static class Reader { String readCode(Order old) { return ""; } }
            static class IbanReader extends Reader { String readCode(Order old) { return Ibans.checkIban(old.code); } }
            @Migration(from = 1) static Order migrateState(Order old) {
              Order order = new Order(); Reader reader = new IbanReader(); %s return order;
            }
            """
                .formatted(statements);
    String changes =
        migrateOrder(
            startOrder("String code = \"NO9386011117947\";", ""),
            compileLogic("String code; String getCode() { return code; }", 2, "Order", methods));
    assertThat(changes.contains("DROPPED code")).as(changes).isEqualTo(isDropped);
  }

  @Test
  void migrationDropsNeitherRenamedNorConvertedNorEmptyFields() {
    String changes =
        migrateOrderTo(
            "Invoice",
            "new Invoice(100 * order.total, order.status, order.due.toEpochMilli(), order.items.stream().map(i -> new Line(i.price())).toList(), order.fees)");
    assertThat(changes)
        .containsOnlyOnce("DROPPED")
        .contains("DROPPED items.name", "REMOVED total", "REMOVED refunds", "ADDED cents");
    assertThat(migrateOrderTo("Wrapper", "new Wrapper(order)"))
        .contains("ADDED order")
        .doesNotContain("DROPPED");
  }

  @Test
  void baselineViewThatThrowsAnErrorHasNoResultToPreserve() {
    WorkflowInstance baseline =
        startOrder(
            "",
            "return order; } public Object createView(Order order) { if (true) throw new AssertionError();");
    assertThat(StateComparison.compareViews(baseline, ORIGINAL)).isEmpty();
  }

  private static String migrateOrderTo(String stateClass, String expression) {
    String methods =
        """
        public %1$s applyEvent(%1$s state, Start start, Context context) { return state; }
        @Migration(from = 1) static %1$s migrateState(Order order) { return %2$s; }
        """
            .formatted(stateClass, expression);
    return migrateOrder(compileLogic("", 2, stateClass, methods));
  }

  private static String migrateOrder(WorkflowDefinition target) {
    return migrateOrder(ORIGINAL, target);
  }

  private static String migrateOrder(WorkflowInstance source, WorkflowDefinition target) {
    var migration = (StepResult.Accepted) source.migrateTo(target, "migration", 0);
    return formatChanges(MigrationChecks.compareMigration(source, migration.instance()));
  }

  private static WorkflowInstance startOrder(String field, String statement) {
    StepResult result =
        compileLogic(field, 1, "Order", ORDER_METHODS.formatted(statement))
            .createInstance("order/1")
            .executeInput(Inputs.createSignal("start", Ledgers.createPayload("Start", 1, "{}"), 0));
    return ((StepResult.Accepted) result).instance();
  }

  private static WorkflowDefinition compileLogic(
      String field, int version, String stateClass, String methods) {
    String source =
        """
      import io.pinlog.sdk.*;
      import java.time.*;
      import java.util.*;

      record Start() {}
      enum Status { NEW, PAID, HELD }
      record Item(String name, long price) {}
      enum Side { LEFT, RIGHT }
      sealed interface Stage {}
      record Draft() implements Stage {}
      record Frozen() implements Stage {}
      record Rejected(String reason, long cents, boolean isFinal) implements Stage {}
      record Iban(String text) { Iban { if (text.length() < 2) throw new IllegalArgumentException(); } }
      record Line(long cost) {}
      record Quantity(int count) { Quantity { if (count < 5) throw new AssertionError(); } }
      sealed interface Review {}
      record Pending() implements Review {}
      record Waived() implements Review {}
      record Failed(List<String> reasons, Instant time, Map<UUID, Item> items, Review previous) implements Review {}
      record Box<T>(T value, long count) {}
      class Ibans {
        static String checkIban(String iban) {
          if (!iban.startsWith("NO") || new java.math.BigInteger(iban.substring(4) + "2324" + iban.substring(2, 4)).mod(java.math.BigInteger.valueOf(97)).intValue() != 1) {
            throw new IllegalArgumentException("Invalid " + iban);
          }
          for (char digit : iban.toCharArray()) if (digit == ' ') throw new IllegalArgumentException();
          return iban;
        }
      }
      record Invoice(long cents, Status stage, long dueMs, List<Line> lines, Map<String, Long> fees) {}
      record Wrapper(Order order) {}
      class Order {
        long total;
        long refunds;
        Status status = Status.NEW;
        Instant due;
        List<Item> items = List.of();
        Map<String, Long> fees = Map.of();
        Optional<String> note = Optional.empty();
        %s
      }

      @Workflow(type = "order", version = %d, startsOn = Start.class)
      class OrderLogic implements Logic<%s, Start> {
        %s
      }
      """
            .formatted(field, version, stateClass, methods);
    return EngineTest.compileRelease(source).getWorkflow("order", version);
  }

  private static String formatChanges(List<FieldChange> changes) {
    return changes.stream()
        .map(change -> change.getKind().name().replace("FIELD_", "") + " " + change.getPath())
        .collect(Collectors.joining(", "));
  }
}
