package io.pinlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.EngineVersions;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.engine.Inputs;
import io.pinlog.engine.StepResult;
import io.pinlog.engine.WorkflowDefinition;
import io.pinlog.engine.WorkflowInstance;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Live steps, restored snapshots and a replay must give the logic the same state. */
class ReplayEquivalenceTest {
  private static final String STREAM = "sample/1";
  private static final String RECURSION =
      """
      class State {
        long depth;
        static long countFrames(long count) { return count == 0 ? 0 : 1 + countFrames(count - 1); }
      }
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Set<Long> values = Set.of();          | state.values.add(n); state.values = ((SortedSet<Long>) state.values).tailSet(n - 10);
          Set<Long> values = Set.of();          | state.values.add(n); state.values = ((SortedSet<Long>) state.values).headSet(n + 10);
          Set<Long> a = Set.of(), b = Set.of(); | state.a.add(n); context.emitEvent(state); state.b = ((SortedSet<Long>) state.a).subSet(0L, 50L);
          Map<Long, Long> values = Map.of();    | state.values.put(n, n); state.values = ((SortedMap<Long, Long>) state.values).tailMap(n - 10);
          List<Long> values = List.of();        | state.values.add(n); state.values = state.values.subList(state.values.size() / 5, state.values.size());
          Map<Period, Long> values = Map.of();  | state.values.put(Period.of((int) n % 2, (int) n % 3, (int) n), n);
          Recent recent = new Recent(List.of()); record Recent(List<Long> ids) { Recent { while (ids.size() > 3) ids.removeFirst(); } } | state.recent.ids().addAll(List.of(n, n));
          """)
  void historyReplays(String fields, String statements) {
    WorkflowDefinition logic =
        compileLogic("class State { " + fields + " }", statements + " context.emitEvent(state);");
    assertEquivalentExecutions(logic.getVariant(EngineVersions.FIRST_VERSION), 50);
    assertEquivalentExecutions(logic.getVariant(EngineVersions.SECOND_VERSION), 50);
  }

  /** Each step aliases collections, stores views of them or changes them, and emits their order. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          String         | true  | "k" + n
          Boolean        | true  | n % 2 == 0
          Byte           | true  | (byte) n
          Short          | true  | (short) n
          Integer        | true  | n
          Long           | true  | (long) n << 40
          Float          | true  | n / 3 * (n % 2 == 0 ? 0.1f : -0.1f)
          Double         | true  | n / 3 * (n % 2 == 0 ? 0.1 : -0.1)
          BigInteger     | true  | BigInteger.valueOf(n).pow(21)
          BigDecimal     | true  | BigDecimal.valueOf(n / 3 * 100).setScale(n % 3)
          UUID           | true  | new UUID(n, -n)
          Currency       | true  | Currency.getInstance(List.of("USD", "EUR", "JPY", "NOK").get(n & 3))
          DayOfWeek      | true  | DayOfWeek.MONDAY.plus(n)
          Instant        | true  | Instant.ofEpochSecond(n / 3, n)
          Duration       | true  | Duration.ofMillis(n * 300)
          Period         | true  | Period.of(n % 2, n % 3, n)
          LocalDate      | true  | LocalDate.EPOCH.plusYears(n * 999)
          LocalTime      | true  | LocalTime.MIDNIGHT.plusNanos(n)
          LocalDateTime  | true  | LocalDate.EPOCH.atStartOfDay().plusSeconds(n * 30)
          OffsetDateTime | true  | Instant.ofEpochSecond(n / 3).atOffset(ZoneOffset.ofHours(n % 3))
          ZonedDateTime  | true  | Instant.ofEpochSecond(n / 4).atZone(ZoneId.of(List.of("Z", "UTC", "GMT+1", "+01:00").get(n & 3)))
          Add            | false | new Add(n)
          Event          | false | new Add(n)
          Optional<Long> | false | n % 3 == 0 ? Optional.empty() : Optional.of((long) n)
          List<Integer>  | false | List.of(n, -n)
          Set<Integer>   | false | Set.of(n, 99 - n)
          JsonValue      | false | JsonValue.of(Map.of("k" + n, JsonValue.of(n), "a", JsonValue.NULL))
          """)
  void randomCollectionOperationsReplay(String type, boolean isMapKey, String expression) {
    String classes =
        """
        class State {
          List<%1$s> list = List.of(), otherList = List.of();
          Set<%1$s> set = Set.of(), otherSet = Set.of();
          Map<%3$s, %1$s> map = Map.of(), otherMap = Map.of();
          Set<%3$s> keys = Set.of();
          Map<%3$s, List<%1$s>> lists = Map.of();
          Optional<Set<%1$s>> optional = Optional.empty();
          static %1$s createValue(int n) { return %2$s; }
          static %3$s createKey(int n) { return %4$s; }
        }
        record Observed(String text) {}
        """
            .formatted(type, expression, isMapKey ? type : "Integer", isMapKey ? expression : "n");
    String statements =
        """
        Random random = new Random(n);
        int number = random.nextInt(21) - 10;
        var value = State.createValue(number);
        var key = State.createKey(number);
        state.list.add(value);
        state.set.add(value);
        state.keys.add(key);
        state.map.put(key, value);
        state.lists.values().forEach(list -> list.remove(value));
        state.optional.ifPresent(set -> set.remove(value));
        context.emitEvent(new Observed(List.of(state.list, state.otherList, state.set, state.otherSet,
            state.map, state.otherMap, state.keys, state.lists, state.optional).toString()));
        var list = state.list;
        var set = (NavigableSet) state.set;
        var map = (NavigableMap) state.map;
        List[] lists = {list, state.otherList, list.reversed(), list.subList(1, list.size()),
            Collections.unmodifiableList(list), List.copyOf(list), new LinkedList(list)};
        Set[] sets = {set, state.otherSet, set.descendingSet(), set.headSet(value, true), set.tailSet(value),
            Collections.unmodifiableSet(set), Set.copyOf(set), new HashSet(set), new TreeSet(set), (Set) ((TreeSet) set).clone()};
        Map[] maps = {map, state.otherMap, map.descendingMap(), map.headMap(key, true), map.tailMap(key),
            Collections.unmodifiableMap(map), Map.copyOf(map), new HashMap(map), new TreeMap(map)};
        state.list = lists[random.nextInt(lists.length)];
        state.otherList = lists[random.nextInt(lists.length)];
        state.lists.put(key, lists[random.nextInt(lists.length)]);
        state.set = sets[random.nextInt(sets.length)];
        state.otherSet = sets[random.nextInt(sets.length)];
        state.optional = Optional.of(sets[random.nextInt(sets.length)]);
        state.map = maps[random.nextInt(maps.length)];
        state.otherMap = maps[random.nextInt(maps.length)];
        state.keys = maps[random.nextInt(maps.length)].keySet();
        """;
    WorkflowDefinition logic = compileLogic(classes, statements);
    assertEquivalentExecutions(logic.getVariant(EngineVersions.FIRST_VERSION), Integer.MAX_VALUE);
    // In engine version 2, a set of collections is no tree. CollectionSemanticsTest covers it.
    if (!type.matches("(List|Set)<.*")) {
      assertEquivalentExecutions(
          logic.getVariant(EngineVersions.SECOND_VERSION), Integer.MAX_VALUE);
    }
  }

  /** Compares an instance that stays in memory, one that is restored at random, and a replay. */
  private static void assertEquivalentExecutions(WorkflowDefinition definition, int numberBound) {
    Random random = new Random(1);
    WorkflowInstance resident = definition.createInstance(STREAM);
    WorkflowInstance live = definition.createInstance(STREAM);
    List<StreamRecord> records = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      int number = random.nextInt(numberBound);
      StepResult result = sendSignal(live, number);
      assertThat(result).isInstanceOf(StepResult.Accepted.class);
      records.add(((StepResult.Accepted) result).record());
      live = ((StepResult.Accepted) result).instance();
      resident = ((StepResult.Accepted) sendSignal(resident, number)).instance();
      assertThat(live.createSnapshot()).isEqualTo(resident.createSnapshot());
      if (random.nextBoolean()) {
        live = definition.getRelease().restoreSnapshot(live.createSnapshot());
      }
    }
    assertThat(replayRecords(definition, records).createSnapshot())
        .isEqualTo(live.createSnapshot());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          List<Long> ids        | if (ids.size() > 1) ids.removeFirst(); | List.of(1L, 2L, 3L, 4L)
          List<List<Long>> ids  | ids.forEach(list -> list.add(1L));     | List.of(new ArrayList<>())
          """)
  void stepFailsIfAConstructorChangesEachCopyInPlace(
      String component, String constructor, String addedValues) {
    WorkflowDefinition definition =
        compileLogic(
            "record Recent(%s) { Recent { %s } } class State { Recent recent = new Recent(List.of()); }"
                .formatted(component, constructor),
            "state.recent.ids().addAll(%s);".formatted(addedValues));
    assertThat(sendSignal(definition.createInstance(STREAM), 1))
        .isInstanceOfSatisfying(
            StepResult.Refused.class,
            refused -> assertThat(refused.failure().getMessage()).contains("constructor"));
  }

  @Test
  void replayHasMoreStackThanItsCaller() throws ExecutionException, InterruptedException {
    WorkflowDefinition definition = compileLogic(RECURSION, "state.depth = State.countFrames(n);");
    var step = new FutureTask<>(() -> sendSignal(definition.createInstance(STREAM), 200_000));
    new Thread(null, step, "step", 64 << 20).start();
    StreamRecord record = ((StepResult.Accepted) step.get()).record();

    var replay = new FutureTask<>(() -> replayRecords(definition, List.of(record)));
    new Thread(null, replay, "replay", 256 << 10).start();

    assertThat(replay.get().getStateJson().toStringUtf8()).isEqualTo("{\"depth\":200000}");
  }

  @Test
  void unboundedRecursionFailsTheReplay() {
    var step =
        (StepResult.Accepted) sendSignal(compileLogic(RECURSION, "").createInstance(STREAM), 1);
    WorkflowDefinition faulty = compileLogic(RECURSION, "State.countFrames(-1);");
    assertThatThrownBy(() -> replayRecords(faulty, List.of(step.record())))
        .hasMessageContaining("StackOverflowError");
  }

  @Test
  void internalAnnotationCoversTheRecordsOfAnInterface() {
    WorkflowDefinition definition =
        compileLogic(
            "class State {} @Internal sealed interface Result extends Event {} sealed interface Success extends Result {} record Paid() implements Success {}",
            "");
    var started = (StepResult.Accepted) sendSignal(definition.createInstance(STREAM), 1);
    assertThat(
            started
                .instance()
                .executeInput(
                    Inputs.createSignal("paid", Ledgers.createPayload("Paid", 1, "{}"), 0)))
        .isInstanceOfSatisfying(
            StepResult.Refused.class,
            refused ->
                assertThat(refused.failure().getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT));
  }

  private static WorkflowInstance replayRecords(
      WorkflowDefinition definition, List<StreamRecord> records) {
    return WorkflowInstance.createEmpty(STREAM).replayRecords(records, pin -> definition);
  }

  private static StepResult sendSignal(WorkflowInstance instance, long number) {
    return instance.executeInput(
        Inputs.createSignal(
            "request-" + instance.getNextPosition(),
            Ledgers.createPayload("Add", 1, "{\"n\":" + number + "}"),
            0));
  }

  private static WorkflowDefinition compileLogic(String classes, String statements) {
    String source =
        """
        import io.pinlog.sdk.*;
        import java.math.*;
        import java.time.*;
        import java.util.*;
        sealed interface Event {}
        record Add(long n) implements Event {}
        %s
        @Workflow(type = "sample", version = 1, startsOn = Add.class)
        class SampleLogic implements Logic<State, Event> {
          public State createInitialState() { return new State(); }
          public State applyEvent(State state, Event event, Context context) {
            long n = event instanceof Add add ? add.n() : 0;
            %s
            return state;
          }
        }
        """
            .formatted(classes, statements);
    return EngineTest.compileRelease(source).getWorkflow("sample", 1);
  }
}
