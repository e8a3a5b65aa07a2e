package io.pinlog.testkit;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ResetTask;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.sdk.Context;
import io.pinlog.sdk.Logic;
import io.pinlog.sdk.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;

/**
 * Undoes one signal in random histories with cancelled, periodic, replaced and tied timers. The
 * oracles are a workflow that never gets that signal, and a model of a timer queue.
 */
class ResetTimerPropertyTest {
  private static final String STREAM = "timers/reset";
  private static final String ORACLE_STREAM = "timers/oracle";
  private static final int SEED_COUNT = 1000;

  // Inputs are numbered: first the timers, then the signals in the order of their arrival.
  private static final int TIMER_COUNT = 4;
  private static final int INPUT_COUNT = TIMER_COUNT + 5;

  private enum Outcome {
    EQUAL_TO_ORACLE,
    NAMED_TIMER_IS_LATE
  }

  enum Operation {
    START,
    CANCEL,
    COMPLETE
  }

  record Action(Operation operation, int timer, long delayMs) {}

  sealed interface Event {
    int input();
  }

  /** {@code program} has the actions of each input. */
  record Valid(int input, List<List<Action>> program) implements Event {}

  record Undone(int input) implements Event {}

  record Fired(int input, int origin) implements Event {}

  /** {@code origin} is the signal that has caused the step, through any number of timers. */
  record Step(int input, long timeMs, int origin) {}

  record State(List<List<Action>> program, List<Step> steps) {}

  @Workflow(type = "timers", version = 1, startsOn = Valid.class)
  static class ProgramLogic implements Logic<State, Event> {
    @Override
    public State createInitialState() {
      return new State(List.of(), List.of());
    }

    @Override
    public State applyEvent(State state, Event event, Context context) {
      long timeMs = context.getTime().toEpochMilli();
      int origin = event instanceof Fired fired ? fired.origin() : event.input();
      Step step = new Step(event.input(), timeMs, origin);
      List<Step> steps = new ArrayList<>(state.steps());
      steps.add(step);
      State next =
          new State(event instanceof Valid valid ? valid.program() : state.program(), steps);
      for (Action action : next.program().get(step.input())) {
        String name = "t" + action.timer();
        switch (action.operation()) {
          case START ->
              context.startTimer(
                  name,
                  Duration.ofMillis(action.delayMs()),
                  new Fired(action.timer(), step.origin()));
          case CANCEL -> context.cancelTimer(name);
          case COMPLETE -> {
            return context.completeWorkflow(next);
          }
        }
      }
      return next;
    }
  }

  @Test
  void undoAgreesWithTheOraclesUnlessANamedTimerIsLate() {
    Map<Outcome, Integer> counts = new EnumMap<>(Outcome.class);
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try (WorkflowTester tester = WorkflowTester.fromClasses(ProgramLogic.class)) {
        counts.merge(checkUndo(tester, new SplittableRandom(seed)), 1, Integer::sum);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("Seed " + seed, e);
      }
    }
    assertThat(counts).containsOnlyKeys(Outcome.values());
    assertThat(counts.values()).allMatch(count -> count >= SEED_COUNT / 20);
  }

  private static Outcome checkUndo(WorkflowTester tester, SplittableRandom random) {
    List<List<Action>> program = createProgram(random);
    int undoneInput = TIMER_COUNT + random.nextInt(1, 3);
    runHistory(tester, random, program, undoneInput);
    List<Step> storedSteps = getSteps(tester, STREAM);
    ResetWorkflowRequest request =
        ResetWorkflowRequest.newBuilder()
            .setStreamId(STREAM)
            .setRequestId("reset")
            .setUndoSignal("Undone")
            .build();
    List<ResetTask> tasks =
        tester.resetWorkflow(request.toBuilder().setDryRun(true).build()).getReset().getTasksList();
    StreamRecord reset =
        tester.resetWorkflow(
            ResetExhaustiveTest.addActions(request, tasks, /* prefersRun= */ true));
    tester.advanceTime(Duration.ofMillis(8));

    List<Step> steps = getSteps(tester, STREAM);
    assertThat(steps)
        .noneMatch(step -> step.origin() == undoneInput)
        .containsSubsequence(
            storedSteps.stream().filter(step -> step.origin() != undoneInput).toList());
    Set<String> namedTimers = tasks.stream().map(ResetTask::getName).collect(toSet());
    boolean hasOvertaking =
        checkTimerQueue(
            program,
            steps,
            tester.getTime().toEpochMilli(),
            (firing, overtaken) ->
                storedSteps.contains(firing)
                    && namedTimers.contains("timer:t" + overtaken.input()));
    // A timer that is not due yet runs as it would have without the undone signal.
    boolean isLate =
        tasks.stream().anyMatch(task -> !task.getCanRun() || !task.getCanSkip())
            || reset.getDecisionsList().stream()
                .filter(decision -> decision.getKind() == DecisionKind.START_TIMER)
                .anyMatch(timer -> timer.getDueTimeMs() <= reset.getTimeMs());
    if (!tasks.isEmpty() && isLate) {
      return Outcome.NAMED_TIMER_IS_LATE;
    }
    assertThat(hasOvertaking).isFalse();
    assertThat(steps).isEqualTo(getSteps(tester, ORACLE_STREAM));
    assertThat(tester.getStatus(STREAM)).isEqualTo(tester.getStatus(ORACLE_STREAM));
    return Outcome.EQUAL_TO_ORACLE;
  }

  /** The delays are short, so that due times are often equal. */
  private static List<List<Action>> createProgram(SplittableRandom random) {
    List<List<Action>> program = new ArrayList<>();
    for (int input = 0; input < INPUT_COUNT; input++) {
      List<Action> actions = new ArrayList<>();
      for (int timer = 0; timer < TIMER_COUNT; timer++) {
        if (input == TIMER_COUNT || (input == timer && random.nextInt(3) == 0)) {
          actions.add(new Action(Operation.START, timer, random.nextInt(2, 8)));
        }
      }
      for (int count = random.nextInt(3); count > 0; count--) {
        Operation operation = random.nextBoolean() ? Operation.START : Operation.CANCEL;
        actions.add(new Action(operation, random.nextInt(TIMER_COUNT), random.nextInt(2, 8)));
      }
      if ((input < TIMER_COUNT || input > TIMER_COUNT + 1) && random.nextInt(12) == 0) {
        actions.add(new Action(Operation.COMPLETE, 0, 0));
      }
      program.add(actions);
    }
    return program;
  }

  private static void runHistory(
      WorkflowTester tester, SplittableRandom random, List<List<Action>> program, int undoneInput) {
    int lastInput = random.nextInt(undoneInput, INPUT_COUNT);
    for (int input = TIMER_COUNT; input <= lastInput && !isClosed(tester, STREAM); input++) {
      if (input == undoneInput) {
        // No timer is due yet, so the workflow is still open.
        tester.advanceTime(Duration.ofMillis(random.nextInt(2)));
        tester.sendSignal(STREAM, new Undone(input));
      } else {
        tester.sendSignal(STREAM, new Valid(input, program));
        if (!isClosed(tester, ORACLE_STREAM)) {
          tester.sendSignal(ORACLE_STREAM, new Valid(input, program));
        }
      }
      if (input >= undoneInput) {
        tester.advanceTime(Duration.ofMillis(random.nextInt(7)));
      }
    }
  }

  /**
   * Each firing must be that of a due timer, and no due timer may remain. Returns whether a firing
   * has preceded an earlier timer of the queue, which {@code mayOvertake} must allow.
   */
  private static boolean checkTimerQueue(
      List<List<Action>> program,
      List<Step> steps,
      long endMs,
      BiPredicate<Step, Step> mayOvertake) {
    List<Step> queue = new ArrayList<>();
    boolean hasOvertaking = false;
    for (Step step : steps) {
      if (step.input() < TIMER_COUNT) {
        int index = queue.stream().map(Step::input).toList().indexOf(step.input());
        assertThat(index).as("index of the timer of %s in %s", step, queue).isNotNegative();
        assertThat(queue.subList(0, index)).allMatch(timer -> mayOvertake.test(step, timer));
        hasOvertaking |= index > 0;
        Step timer = queue.remove(index);
        assertThat(step)
            .isEqualTo(
                new Step(timer.input(), Math.max(timer.timeMs(), step.timeMs()), timer.origin()));
      }
      for (Action action : program.get(step.input())) {
        queue.removeIf(
            timer -> timer.input() == action.timer() || action.operation() == Operation.COMPLETE);
        if (action.operation() == Operation.START) {
          queue.add(new Step(action.timer(), step.timeMs() + action.delayMs(), step.origin()));
        }
      }
      queue.sort(Comparator.comparingLong(Step::timeMs));
    }
    assertThat(queue).allMatch(timer -> timer.timeMs() > endMs);
    return hasOvertaking;
  }

  private static boolean isClosed(WorkflowTester tester, String streamId) {
    return !tester.getHistory(streamId).isEmpty()
        && tester.getStatus(streamId) != StreamStatus.STREAM_OPEN;
  }

  private static List<Step> getSteps(WorkflowTester tester, String streamId) {
    return tester.getState(streamId, State.class).steps();
  }
}
