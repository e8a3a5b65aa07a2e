package io.pinlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
    WorkflowDefinition definition =
        compileLogic("class State { " + fields + " }", statements + " context.emitEvent(state);");
    Random random = new Random(1);
    WorkflowInstance live = definition.createInstance(STREAM);
    List<StreamRecord> records = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      StepResult result = sendSignal(live, random.nextInt(50));
      assertThat(result).isInstanceOf(StepResult.Accepted.class);
      records.add(((StepResult.Accepted) result).record());
      live = ((StepResult.Accepted) result).instance();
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
