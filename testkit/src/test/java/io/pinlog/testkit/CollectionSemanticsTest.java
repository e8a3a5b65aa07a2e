package io.pinlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.EngineVersions;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.engine.EventConverter;
import io.pinlog.engine.Inputs;
import io.pinlog.engine.Release;
import io.pinlog.engine.StepResult;
import io.pinlog.engine.WorkflowDefinition;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.engine.json.JsonValueCodec;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs one program on the JDK's collections without the engine, in live steps, from snapshots and
 * in replays. All four must observe the same.
 */
class CollectionSemanticsTest {
  private static final String STREAM = "sample/1";
  private static final int STEP_COUNT = 150;

  /** A collection is shared from 16 elements. These stay below, cross, and stay above that size. */
  private static final List<Integer> KEY_COUNTS = List.of(6, 24, 120);

  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      import java.math.*;
      import java.time.*;
      import java.util.*;
      import java.util.stream.*;
      record Run(long seed, int keyCount) {}
      record Observed(String text) {}
      enum Kind { TOLL, FUEL, STORAGE, CUSTOMS }
      class Invoice {
        int attemptCount; int id;
        Invoice() {} Invoice(int id, int attemptCount) { this.id = id; this.attemptCount = attemptCount; }
        public boolean equals(Object other) { return other instanceof Invoice invoice && invoice.id == id; }
        public int hashCode() { return id % 7; }
        public String toString() { return id + ":" + attemptCount; }
      }
      class Parcel {
        int weight;
        Parcel() {} Parcel(int weight) { this.weight = weight; }
        public String toString() { return "" + weight; }
      }
      record Leg(int cents, int id) {
        public final boolean equals(Object other) { return other instanceof Leg leg && leg.id == id; }
        public final int hashCode() { return id; }
      }
      record Stop(int id, Kind kind) {}
      record Route(Leg leg) {}
      record Load(Parcel parcel) {}
      class State { FIELDS }
      @Workflow(type = "sample", version = 1, startsOn = Run.class)
      class Sample implements Logic<State, Run> {
        public State createInitialState() { return new State(); }
        public State applyEvent(State state, Run run, Context context) {
          context.emitEvent(new Observed(runStep(state, run.seed(), run.keyCount())));
          return state;
        }
        static List<String> sortTexts(Collection<?> items) { return items.stream().map(String::valueOf).sorted().toList(); }
        static String runStep(State state, long seed, int keyCount) {
          Random random = new Random(seed);
          List<String> log = new ArrayList<>();
          for (int count = 1 + random.nextInt(5); count > 0; count--) {
            int n = random.nextInt(keyCount), m = random.nextInt(3);
            BODY
          }
          return log.toString();
        }
      }
      @Workflow(type = "sample", version = 2, startsOn = Run.class)
      class Successor extends Sample {
        @Migration(from = 1) static State migrateState(State old) { return old; }
      }
      """;

  /** No observation depends on the order of a hash table. */
  private static final String SET_OPERATIONS =
      """
      var set = state.items;
      var item = VALUE;
      switch (random.nextInt(24)) {
        case 0 -> log.add("" + set.remove(item));
        case 1, 2 -> log.add(set.contains(item) + " " + set.size());
        case 3 -> { set.remove(item); set.add(item); }
        case 4 -> { for (var other : set) if (other.toString().hashCode() % 3 == m) { MUTATION; } }
        case 5 -> { for (var other : List.copyOf(set)) if (other.toString().equals(item.toString())) { MUTATION; log.add("" + set.remove(other)); } }
        case 6 -> { for (var iterator = set.iterator(); iterator.hasNext(); ) { var other = iterator.next(); if (other.toString().hashCode() % 23 == n % 23) { MUTATION; iterator.remove(); } } }
        case 7 -> log.add(IS_SORTED ? set.toString() : sortTexts(set).toString());
        case 8 -> log.add(set.equals(new HashSet<>(set)) + " " + set.containsAll(List.copyOf(set)) + " " + set.addAll(List.copyOf(set)));
        case 9 -> { var copy = state.items; state.items = CREATION; state.items.addAll(copy); }
        case 10 -> log.add(IS_SORTED ? "" : set.contains(new Observed("")) + " " + set.remove(null));
        default -> log.add("" + set.add(item));
      }
      """;

  private static final String MAP_OPERATIONS =
      """
      var map = state.items;
      var key = KEY;
      var value = VALUE;
      List<String> texts = new ArrayList<>();
      switch (random.nextInt(36)) {
        case 0 -> log.add("" + map.remove(key));
        case 1, 2 -> log.add(map.get(key) + " " + map.containsKey(key) + " " + map.size());
        case 3 -> log.add("" + map.merge(key, value, (old, next) -> old.toString().length() % 2 == 0 ? null : next));
        case 4 -> log.add(map.computeIfAbsent(key, other -> value) + " " + map.replace(key, value) + " " + map.putIfAbsent(key, value));
        case 5 -> { var other = map.get(key); if (other != null) { MUTATION; } }
        case 6 -> log.add(IS_SORTED ? map.toString() : sortTexts(map.entrySet()).toString());
        case 7 -> log.add(map.keySet().remove(key) + " " + map.equals(new HashMap<>(map)));
        case 8 -> { state.items = CREATION; state.items.putAll(map); }
        case 9 -> map.entrySet().stream().filter(entry -> entry.getKey().equals(key)).forEach(entry -> entry.setValue(value));
        case 10 -> map.values().removeIf(other -> other.toString().hashCode() % 23 == n % 23);
        case 11 -> { if (IS_TREE && map instanceof TreeMap tree) log.add(tree.floorEntry(key) + " " + tree.headMap(key) + " " + tree.tailMap(key, false).descendingMap().pollFirstEntry()); }
        case 12 -> { if (IS_TREE) state.items = new TreeMap<>((SortedMap) map); }
        // Only a hash table defines what an entry holds after a removal.
        case 13, 14 -> {
          for (var iterator = map.entrySet().iterator(); !IS_SORTED && iterator.hasNext(); ) {
            var entry = iterator.next();
            if (entry.getKey().toString().hashCode() % 11 == n % 11) { iterator.remove(); texts.add(entry.toString()); }
          }
        }
        case 15, 16 -> {
          if (IS_SORTED) break;
          var entries = List.copyOf(map.entrySet());
          map.put(key, value);
          map.remove(key);
          if (m == 0) map.put(key, VALUE);
          entries.forEach(entry -> texts.add(entry.toString()));
          entries.stream().filter(entry -> entry.getKey().toString().hashCode() % 2 == 0).forEach(entry -> entry.setValue(VALUE));
          texts.addAll(sortTexts(map.entrySet()));
        }
        case 17 -> log.add(IS_SORTED ? "" : map.get(new Observed("")) + " " + map.containsKey(null));
        default -> log.add("" + map.put(key, value));
      }
      log.addAll(sortTexts(texts));
      """;

  @ParameterizedTest(name = "Set<{0}> = {1}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Invoice       | new HashSet<>() | new Invoice(n, m)                          | other.attemptCount++
          Parcel        | new HashSet<>() | new Parcel(n % 5)                          | other.weight++
          Leg           | new HashSet<>() | new Leg(m, n)                              |
          Route         | new HashSet<>() | new Route(new Leg(m, n))                   |
          Load          | new HashSet<>() | new Load(new Parcel(n % 5))                | other.parcel().weight++
          Optional<Leg> | new HashSet<>() | Optional.of(new Leg(m, n))                 |
          List<Invoice> | new HashSet<>() | List.of(new Invoice(n, m))                 | other.get(0).attemptCount++
          Stop          | new HashSet<>() | new Stop(n / 3, Kind.values()[m])          |
          String        | new TreeSet<>() | "k" + n                                    |
          BigDecimal    | new HashSet<>() | BigDecimal.valueOf(n / 2).setScale(m % 2)  |
          BigDecimal    | new TreeSet<>() | BigDecimal.valueOf(n).setScale(m)          |
          Kind          | new HashSet<>() | Kind.values()[n % 4]                       |
          DayOfWeek     | new TreeSet<>() | DayOfWeek.MONDAY.plus(n)                   |
          Kind          | EnumSet.noneOf(Kind.class) | Kind.values()[n % 4]            |
          """)
  void setBehavesAsDeclared(String type, String creation, String value, String mutation)
      throws ReflectiveOperationException {
    assertEquivalentExecutions(
        "Set<%s> items = %s;".formatted(type, creation),
        fillOperations(SET_OPERATIONS, creation, value, mutation));
  }

  @ParameterizedTest(name = "Map<{0}> = {1}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          String, Integer      | new HashMap<>() | "k" + n                                   | n + m             |
          String, Invoice      | new HashMap<>() | "k" + n                                   | new Invoice(n, m) | other.attemptCount++
          Long, Set<Leg>       | new HashMap<>() | (long) n                                  | new HashSet<>(Set.of(new Leg(m, 1))) | other.add(new Leg(n, 1))
          Integer, Parcel      | new TreeMap<>() | n                                         | new Parcel(m)     | other.weight++
          BigDecimal, Integer  | new HashMap<>() | BigDecimal.valueOf(n / 2).setScale(m % 2) | n + m             |
          BigDecimal, Integer  | new TreeMap<>() | BigDecimal.valueOf(n).setScale(m)         | n + m             |
          BigDecimal, Parcel   | new TreeMap<>() | BigDecimal.valueOf(n).setScale(m)         | new Parcel(m)     | other.weight++
          Kind, Integer        | new HashMap<>() | Kind.values()[n % 4]                      | n + m             |
          Month, Integer       | new TreeMap<>() | Month.MAY.plus(n)                         | n + m             |
          Kind, Integer        | new EnumMap<>(Kind.class) | Kind.values()[n % 4]            | n + m             |
          """)
  void mapBehavesAsDeclared(
      String types, String creation, String key, String value, String mutation)
      throws ReflectiveOperationException {
    assertEquivalentExecutions(
        "Map<%s> items = %s;".formatted(types, creation),
        fillOperations(MAP_OPERATIONS, creation, value, mutation)
            .replace("IS_TREE", "Boolean.valueOf(" + creation.contains("Tree") + ")")
            .replace("KEY", key));
  }

  private static String fillOperations(
      String operations, String creation, String value, String mutation) {
    return operations
        .replace("IS_SORTED", "Boolean.valueOf(" + !creation.contains("Hash") + ")")
        .replace("CREATION", creation)
        .replace("VALUE", value)
        .replace("MUTATION", mutation == null ? "" : mutation);
  }

  private static void assertEquivalentExecutions(String fields, String body)
      throws ReflectiveOperationException {
    Release release = compileRelease(fields, body);
    Class<?> logicClass = release.getWorkflow("sample", 1).getRootClasses().get(0);
    Class<?> stateClass = logicClass.getClassLoader().loadClass("State");
    Method runStep = logicClass.getDeclaredMethod("runStep", stateClass, long.class, int.class);
    runStep.setAccessible(true);
    var constructor = stateClass.getDeclaredConstructor();
    constructor.setAccessible(true);

    for (int keyCount : KEY_COUNTS) {
      Random random = new Random(keyCount);
      Object jdkState = constructor.newInstance();
      WorkflowInstance resident = release.getWorkflow("sample", 1).createInstance(STREAM);
      WorkflowInstance restored = resident;
      WorkflowInstance replayed = WorkflowInstance.createEmpty(STREAM);
      List<StreamRecord> records = new ArrayList<>();
      for (int step = 0; step < STEP_COUNT; step++) {
        long seed = random.nextLong();
        StepResult.Accepted result = runStep(resident, seed, keyCount).requireAccepted();
        assertThat(getObservation(result))
            .as("step %d with %d keys", step, keyCount)
            .isEqualTo(runStep.invoke(null, jdkState, seed, keyCount));
        resident = result.instance();
        restored = runStep(restored, seed, keyCount).requireAccepted().instance();
        records.add(result.record());
        if (step == STEP_COUNT * 2 / 3) {
          WorkflowDefinition successor = release.getWorkflow("sample", 2);
          result = resident.migrateTo(successor, "migration", 0).requireAccepted();
          resident = result.instance();
          restored = restored.migrateTo(successor, "migration", 0).requireAccepted().instance();
          records.add(result.record());
        }
        assertThat(restored.createSnapshot()).isEqualTo(resident.createSnapshot());
        if (random.nextInt(8) == 0) {
          // A live step continues from a replayed page, or from a snapshot.
          replayed =
              replayRecords(
                  release,
                  replayed,
                  records.subList((int) replayed.getNextPosition(), records.size()));
          restored = replayed;
        } else if (random.nextBoolean()) {
          restored = release.restoreSnapshot(restored.createSnapshot());
        }
      }
      assertThat(
              replayRecords(release, WorkflowInstance.createEmpty(STREAM), records)
                  .createSnapshot())
          .isEqualTo(resident.createSnapshot());
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Set<Leg> items = new HashSet<>();                   | state.items.add(new Leg(keyCount, 1))                  | [2] | [1]
          Set<Parcel> items = new HashSet<>();                | state.items.add(new Parcel(5))                         | [1] | [2]
          Map<BigDecimal, Integer> items = new TreeMap<>();   | state.items.put(BigDecimal.ONE.setScale(keyCount), 1)  | [2] | [1]
          """)
  void pinSelectsTheSemantics(String fields, String statement, String first, String second) {
    Release release =
        compileRelease(fields, statement + "; log.add(\"\" + state.items.size()); break;");
    WorkflowDefinition definition = release.getWorkflow("sample", 1);
    for (int version = 1; version <= EngineVersions.LATEST_VERSION; version++) {
      Pin pin = definition.getPin().toBuilder().setEngineVersion(version).build();
      var start = runStep(definition.createInstance(STREAM, pin), 1, 1).requireAccepted();
      var next =
          runStep(release.restoreSnapshot(start.instance().createSnapshot()), 1, 2)
              .requireAccepted();

      assertThat(getObservation(next)).isEqualTo(version == 1 ? first : second);
      assertThat(
              replayRecords(
                      release,
                      WorkflowInstance.createEmpty(STREAM),
                      List.of(start.record(), next.record()))
                  .createSnapshot())
          .isEqualTo(next.instance().createSnapshot());
    }
  }

  /** Decisions can depend on these orders, and a migration's digest covers this text. */
  @Test
  void secondEngineVersionHasAFixedOrderAndText() {
    Release release =
        compileRelease(
            """
            Set<Invoice> invoices = Set.of(new Invoice(9, 0), new Invoice(10, 0));
            Set<Parcel> parcels = Set.of(new Parcel(5), new Parcel(5));
            Set<Kind> named = Set.of(Kind.TOLL, Kind.FUEL), declared = EnumSet.copyOf(named);
            Map<BigDecimal, Integer> tariffs = new TreeMap<>(Map.of(BigDecimal.TEN, 1));
            """,
            """
            state.invoices.iterator().next().attemptCount++;
            state.invoices.addAll(Arrays.asList(new Invoice(2, 0), null));
            log.add(state.invoices + " " + state.named + " " + state.declared);
            break;
            """);
    StepResult.Accepted step = runFirstStep(release).requireAccepted();

    assertThat(getObservation(step))
        .isEqualTo("[[null, 10:1, 2:0, 9:0] [FUEL, TOLL] [TOLL, FUEL]]");
    assertThat(step.instance().encodeState().getData().toStringUtf8().replace('"', '\''))
        .isEqualTo(
            "{'declared':  ['TOLL','FUEL'],'invoices':[null,{'attemptCount':0,'id':2},{'attemptCount':0,'id':9},{'attemptCount':1,'id':10}],"
                + "'named':['FUEL','TOLL'],'parcels':[{'weight':5},{'weight':5}],'tariffs': {'10':1}}");
  }

  @Test
  void readOnlyTreeOfDecimalsKeepsItsLookups() {
    Release release =
        compileRelease(
            "Map<BigDecimal, Integer> items = Collections.unmodifiableMap(new TreeMap<>(Map.of(new BigDecimal(\"2.5\"), 7)));",
            "log.add(\"\" + state.items.get(new BigDecimal(\"2.50\"))); break;");
    assertThat(getObservation(runFirstStep(release).requireAccepted())).isEqualTo("[7]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Set<Parcel> a = new HashSet<>(); Parcel b;                      | state.a.add(state.b = new Parcel(1));                 | define equals and hashCode
          Set<Load> a = new HashSet<>(); List<Load> b = List.of();        | state.a.add(new Load(new Parcel(1))); state.b.addAll(state.a); | define equals and hashCode
          Set<Parcel> a = Set.of(new Parcel(1)), b = a;                   |                                                       | define equals and hashCode
          Set<Invoice> a = Set.of(new Invoice(1, 0), new Invoice(2, 0));  | state.a.forEach(invoice -> invoice.id = 1);           | expected distinct elements
          Set<Invoice> a = new HashSet<>(); Invoice b;                    | state.a.add(state.b = new Invoice(1, 0));             |
          Truck a = new Truck(), b; static class Truck { Set<Parcel> parcels = Set.of(new Parcel(1)); } | state.b = state.a; |
          Set<Load> a = new HashSet<>(); Parcel b;                        | state.a.add(new Load(state.b = new Parcel(1)));       |
          Set<Parcel> a = Set.of(new Parcel(1)); Parcel b, c;             | state.b = state.c = new Parcel(1);                    |
          """)
  void stepFailsOnlyIfACopyWouldChangeAMembership(String fields, String body, String message) {
    StepResult result = runFirstStep(compileRelease(fields, body == null ? "" : body));
    if (message == null) {
      assertThat(result).isInstanceOf(StepResult.Accepted.class);
    } else {
      assertThat(result)
          .isInstanceOfSatisfying(
              StepResult.Refused.class,
              refused -> assertThat(refused.failure().getMessage()).contains(message));
    }
  }

  @Test
  void migrationReadsTheSetOfItsSourceAndRefusesToMergeElements() {
    Release release =
        compileRelease(
            "Set<Leg> items = new HashSet<>();",
            "state.items.addAll(List.of(new Leg(1, 1), new Leg(2, 1)));");
    WorkflowDefinition source = release.getWorkflow("sample", 1);
    WorkflowInstance instance =
        runStep(source.getVariant(EngineVersions.FIRST_VERSION).createInstance(STREAM), 1, 1)
            .requireAccepted()
            .instance();
    WorkflowDefinition target = release.getWorkflow("sample", 2);

    assertThat(instance.migrateTo(target.getVariant(EngineVersions.FIRST_VERSION), "migration", 0))
        .isInstanceOf(StepResult.Accepted.class);
    assertThat(instance.migrateTo(target, "migration", 0))
        .isInstanceOfSatisfying(
            StepResult.Refused.class,
            refused ->
                assertThat(refused.failure().getMessage()).contains("expected distinct elements"));
  }

  @Test
  void eventsHandlersAndProjectorsKeepEqualLookingElements() {
    String source =
        """
        import io.pinlog.sdk.*;
        import java.util.*;
        class Parcel { int weight; }
        sealed interface Event {}
        record Loaded(Set<Parcel> parcels) implements Event {}
        record Weighed(Set<Parcel> parcels) implements Event {}
        record Count(int count) {}
        @Workflow(type = "sample", version = 1, startsOn = Loaded.class)
        class Sample implements Logic<Count, Event> {
          public Count applyEvent(Count state, Event event, Context context) {
            if (event instanceof Weighed weighed) return new Count(weighed.parcels().size());
            context.scheduleEffect("weigh", event);
            return new Count(0);
          }
        }
        @Effect(type = "sample", name = "weigh")
        class Scale implements EffectHandler<Loaded, Weighed> {
          public Weighed runEffect(Loaded loaded, EffectContext context) { return new Weighed(new HashSet<>(loaded.parcels())); }
          public Weighed createFailureEvent(Loaded loaded, String message) { return new Weighed(Set.of()); }
        }
        @Projection(type = "sample", name = "counts")
        class Counts implements Projector<Event, Count> {
          public Count mergeRows(Count left, Count right) { return right; }
          public void applyEvent(Event event, RecordInfo record, Rows<Count> rows) {
            if (event instanceof Loaded loaded) rows.putRow("loaded", new Count(loaded.parcels().size()));
          }
        }
        """;
    try (WorkflowTester tester = WorkflowTester.fromRelease(EngineTest.compileRelease(source))) {
      tester.sendSignal(
          STREAM, Ledgers.createPayload("Loaded", 1, "{'parcels':[{'weight':5},{'weight':5}]}"));
      tester.runDueTasks();

      assertThat(tester.getState(STREAM, ParcelCount.class).count()).isEqualTo(2);
      assertThat(tester.readProjection("counts", ParcelCount.class).values())
          .containsExactly(new ParcelCount(2));
    }
  }

  private static final String PARCEL_SOURCE =
      """
      import io.pinlog.sdk.*;
      import java.util.*;
      class Parcel { int weight; }
      record Leg(int cents, int id) {
        public final boolean equals(Object other) { return other instanceof Leg leg && leg.id == id; }
        public final int hashCode() { return id; }
      }
      sealed interface Event {}
      record Loaded(Set<Parcel> parcels, Set<Leg> legs) implements Event {}
      record Checked(Set<Parcel> parcels) implements Event {}
      record Counted(int count) implements Event {}
      record Inspected(Set<Parcel> parcels) {}
      record Count(int count) {}
      @Workflow(type = "sample", version = 1, startsOn = Event.class)
      class Sample implements Logic<Count, Event> {
        public Count applyEvent(Count state, Event event, Context context) {
          if (event instanceof Loaded loaded) return new Count(loaded.parcels().size() + loaded.legs().size());
          if (event instanceof Counted counted) return new Count(counted.count());
          context.scheduleEffect("check", event);
          return new Count(-1);
        }
        static Counted countMatches(Set<Parcel> parcels) { return new Counted(parcels.contains(new Parcel()) ? 1 : 0); }
        // CONVERTER
      }
      @Effect(type = "sample", name = "check")
      class Checker implements EffectHandler<Checked, Counted> {
        public Counted runEffect(Checked checked, EffectContext context) { return Sample.countMatches(checked.parcels()); }
        public Counted createFailureEvent(Checked checked, String message) { return new Counted(-2); }
      }
      """;

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 0"})
  void handlersAndConvertersHaveTheSetsOfTheirStream(int engineVersion, int matchCount) {
    String data = "{'parcels':[{'weight':0}]}";
    Release release = EngineTest.compileRelease(PARCEL_SOURCE);
    try (WorkflowTester tester = WorkflowTester.fromRelease(release)) {
      tester.setEngineVersion(engineVersion);
      tester.sendSignal(STREAM, Ledgers.createPayload("Checked", 1, data));
      tester.runDueTasks();

      assertThat(tester.getState(STREAM, ParcelCount.class).count()).isEqualTo(matchCount);
    }
    Release converterRelease =
        EngineTest.compileRelease(
            PARCEL_SOURCE.replace(
                "// CONVERTER",
                "@Upcaster static Counted upcastEvent(Inspected old) { return countMatches(old.parcels()); }"));
    StreamRecord converted =
        EventConverter.fromReleases("sample", List.of(converterRelease))
            .convertInput(
                Inputs.createSignal("request", Ledgers.createPayload("Inspected", 1, data), 0),
                List.of(release.getWorkflow("sample", 1).getVariant(engineVersion)));

    assertThat(converted.getDeliveredPayload())
        .isEqualTo(Ledgers.createPayload("Counted", 1, "{'count':%d}".formatted(matchCount)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          1 | {'legs':[],'parcels':[{'weight':5},{'weight':5}]}             | 1
          2 | {'legs':[{'cents':1,'id':1},{'cents':2,'id':1}],'parcels':[]} | 2
          """)
  void workflowReceivesTheSetOfAnotherEngineVersion(int engineVersion, String data, int count) {
    Release release = EngineTest.compileRelease(PARCEL_SOURCE);
    WorkflowInstance empty =
        release.getWorkflow("sample", 1).getVariant(engineVersion).createInstance(STREAM);
    StreamRecord signal =
        Inputs.createSignal("request", Ledgers.createPayload("Loaded", 1, data), 0);
    assertThat(empty.executeInput(signal))
        .as("a client's signal")
        .isInstanceOf(StepResult.Refused.class);

    StreamRecord.Builder delivery = signal.toBuilder();
    delivery.getDeliveryIdBuilder();
    StepResult.Accepted step = empty.executeInput(delivery.build()).requireAccepted();

    assertThat(step.record().getPayload()).isEqualTo(signal.getPayload());
    assertThat(step.instance().encodeState().getData().toStringUtf8())
        .isEqualTo("{\"count\":%d}".formatted(count));
    assertThat(
            replayRecords(release, WorkflowInstance.createEmpty(STREAM), List.of(step.record()))
                .createSnapshot())
        .isEqualTo(step.instance().createSnapshot());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "Map<BigDecimal, Integer> items = new TreeMap<>();",
        "Set<BigDecimal> items = new TreeSet<>();"
      })
  void migrationMustCopyACollectionOfDecimals(String field) {
    Release release = compileRelease(field, "");
    WorkflowInstance instance =
        runStep(release.getWorkflow("sample", 1).getVariant(1).createInstance(STREAM), 1, 1)
            .requireAccepted()
            .instance();

    assertThat(instance.migrateTo(release.getWorkflow("sample", 2), "migration", 0))
        .isInstanceOfSatisfying(
            StepResult.Refused.class,
            refused ->
                assertThat(refused.failure().getMessage()).contains("the migration must copy"));
  }

  record ParcelCount(int count) {}

  private static Release compileRelease(String fields, String body) {
    return EngineTest.compileRelease(SOURCE.replace("FIELDS", fields).replace("BODY", body));
  }

  private static StepResult runFirstStep(Release release) {
    return runStep(release.getWorkflow("sample", 1).createInstance(STREAM), 1, 1);
  }

  private static StepResult runStep(WorkflowInstance instance, long seed, int keyCount) {
    return instance.executeInput(
        Inputs.createSignal(
            "request-" + instance.getNextPosition(),
            Ledgers.createPayload("Run", 1, "{'seed':%d,'keyCount':%d}".formatted(seed, keyCount)),
            0));
  }

  private static String getObservation(StepResult.Accepted result) {
    return JsonValueCodec.parseJson(result.record().getDecisions(0).getPayload().getData())
        .asMap()
        .get("text")
        .asString();
  }

  private static WorkflowInstance replayRecords(
      Release release, WorkflowInstance instance, List<StreamRecord> records) {
    return instance.replayRecords(
        records, pin -> release.getWorkflow("sample", pin.getLogicVersion()));
  }
}
