package io.pinlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.Deliveries;
import io.pinlog.api.ResetActions;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import io.pinlog.engine.Inputs;
import io.pinlog.engine.StepResult;
import io.pinlog.engine.WorkflowDefinition;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.engine.reset.ResetPlanner;
import io.pinlog.engine.reset.ResetTarget;
import io.pinlog.engine.task.TaskRecords;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The histories in which a reset that guessed has repeated or lost a task. */
class ResetPlannerTest {
  private static final String RUN_OR_SKIP = "--run %1$s or --skip %1$s";
  private static final String STREAM = "invoice/1";
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      sealed interface Event {}
      record Open() implements Event {}
      record Hold() implements Event {}
      record Resume() implements Event {}
      record Approve() implements Event {}
      record Pay(long reference) {}
      class State { boolean held, approved, paid; long stepCount; }
      @Workflow(type = "invoice", version = 1, startsOn = Open.class)
      class InvoiceLogic implements Logic<State, Event> {
        public State createInitialState() { return new State(); }
        public State applyEvent(State state, Event event, Context context) {
          state.stepCount += event instanceof Resume ? 10 : 1;
          state.held = event instanceof Hold || state.held && !(event instanceof Resume);
          state.approved |= event instanceof Approve || event instanceof Resume;
          if (state.approved && !state.held && !state.paid) {
            context.scheduleEffect("pay", new Pay(REFERENCE));
            state.paid = true;
          }
          return state;
        }
      }
      """;

  /** Each event after the first sends its number to a receiver, unless the stream is muted. */
  private static final String SENDER_SOURCE =
      """
      import io.pinlog.sdk.*;
      sealed interface Event {}
      record Open() implements Event {}
      record Mute() implements Event {}
      record Unmute() implements Event {}
      record Send() implements Event {}
      record SendToOther() implements Event {}
      record Address(long number) {}
      class State { boolean muted; long sendCount; }
      @Workflow(type = "invoice", version = 1, startsOn = Open.class)
      class SenderLogic implements Logic<State, Event> {
        public State createInitialState() { return new State(); }
        public State applyEvent(State state, Event event, Context context) {
          state.muted = event instanceof Mute || state.muted && !(event instanceof Unmute);
          if (event instanceof Send || event instanceof SendToOther) {
            state.sendCount++;
            if (!state.muted) {
              context.sendSignal(event instanceof Send ? "shipment/a" : "shipment/b", new Address(state.sendCount));
            }
          }
          return state;
        }
      }
      """;

  /** Hold starts a timer, whose effect's result decides a second effect. */
  private static final String REMINDER_SOURCE =
      """
      import io.pinlog.sdk.*;
      sealed interface Event {}
      record Open() implements Event {}
      record Hold() implements Event {}
      record Ship() implements Event {}
      record Remind() implements Event {}
      record Sent() implements Event {}
      record Email(String text) {}
      class State { boolean held; }
      @Workflow(type = "invoice", version = 1, startsOn = Open.class)
      class ReminderLogic implements Logic<State, Event> {
        public State createInitialState() { return new State(); }
        public State applyEvent(State state, Event event, Context context) {
          state.held |= event instanceof Hold;
          if (event instanceof Hold) context.startTimer("remind", java.time.Duration.ZERO, new Remind());
          if (event instanceof Remind) context.scheduleEffect("email", new Email("on hold"));
          if (event instanceof Sent) context.scheduleEffect("email", new Email("still on hold"));
          if (event instanceof Ship && !state.held) context.scheduleEffect("email", new Email("shipped"));
          return state;
        }
      }
      """;

  /** Hold cancels the timer pay, which precedes the timer close. Their order changes the state. */
  private static final String TIMER_SOURCE =
      """
      import io.pinlog.sdk.*;
      import java.time.Duration;
      sealed interface Event {}
      record Open() implements Event {}
      record Hold() implements Event {}
      record Note() implements Event {}
      record Pay() implements Event {}
      record Close() implements Event {}
      record Email() {}
      @Workflow(type = "invoice", version = 1, startsOn = Open.class)
      class TimerLogic implements Logic<String, Event> {
        public String createInitialState() { return ""; }
        public String applyEvent(String state, Event event, Context context) {
          if (event instanceof Open) {
            context.startTimer("pay", Duration.ofSeconds(%d), new Pay());
            context.startTimer("close", Duration.ofSeconds(15), new Close());
          }
          if (event instanceof Hold) context.cancelTimer("pay");
          if (event instanceof Close) { %s }
          return event instanceof Pay ? "paid" : event instanceof Close ? "closed" : state;
        }
      }
      """;

  /** Restart starts the timer again. Its step pays a refund. */
  private static final String EXPIRY_SOURCE =
      """
      import io.pinlog.sdk.*;
      sealed interface Event {}
      record Open() implements Event {}
      record Restart() implements Event {}
      record Expire(int count) implements Event {}
      record Refund() {}
      @Workflow(type = "invoice", version = 1, startsOn = Open.class)
      class ExpiryLogic implements Logic<String, Event> {
        public String createInitialState() { return ""; }
        public String applyEvent(String state, Event event, Context context) {
          if (event instanceof Expire) {
            context.scheduleEffect("refund", new Refund());
            return context.completeWorkflow(state);
          }
          context.startTimer("expiry", java.time.Duration.ofSeconds(event instanceof Open ? 10 : SECONDS), new Expire(event instanceof Open ? 0 : COUNT));
          return state;
        }
      }
      """;

  @ParameterizedTest
  @CsvSource({"5, Open Hold closed", "15, Open Hold closed", "16, Open Hold closed Note"})
  void timerThatTheUndoneSignalCancelledNeedsAnAction(int paySeconds, String inputs) {
    assertFlags(TIMER_SOURCE.formatted(paySeconds, ""), inputs, RUN_OR_SKIP.formatted("timer:pay"));
  }

  @Test
  void overtakenTimerThatALaterFiringWouldDropCanOnlyBeSkipped() {
    assertFlags(
        TIMER_SOURCE.formatted(5, "return context.completeWorkflow(state);"),
        "Open Hold closed",
        "--skip timer:pay:overdue");
  }

  @Test
  void timerThatTheUndoneSignalRestartedWithEqualBytesIsAnotherTask() {
    String source =
        TIMER_SOURCE
            .formatted(15, "")
            .replace(
                "cancelTimer(\"pay\")", "startTimer(\"pay\", Duration.ofSeconds(15), new Pay())");
    assertFlags(source, "Open Hold closed", RUN_OR_SKIP.formatted("timer:pay"));
  }

  @Test
  void overdueTimerThatAReappliedSignalCancelsCanOnlyBeSkipped() {
    String source =
        TIMER_SOURCE
            .formatted(5, "")
            .replace("instanceof Hold)", "instanceof Hold || event instanceof Note)");
    assertFlags(source, "Open Hold Note@4999");
    assertFlags(source, "Open Hold Note@5000", "--skip timer:pay:overdue");
    assertThatThrownBy(
            () -> planReset(source, "Open Hold Note@5000", createUndo().addRun("timer:pay")))
        .hasMessageContaining("--skip timer:pay:overdue");
    assertThat(
            planReset(source, "Open Hold Note@5000", createUndo().addSkip("timer:pay"))
                .getDecisionsList())
        .extracting(Decision::getName)
        .containsExactly("close");
  }

  @ParameterizedTest
  @CsvSource({"15, 0", "5, 0", "10, 0", "10, 1"})
  void timerWhoseReplacementHasFiredNeedsAnAction(String restartSeconds, String eventValue) {
    String source = EXPIRY_SOURCE.replace("SECONDS", restartSeconds).replace("COUNT", eventValue);
    for (var request :
        List.of(
            createUndo(),
            ResetWorkflowRequest.newBuilder().setToPosition(0),
            ResetWorkflowRequest.newBuilder().setToPosition(0).setExact(true))) {
      assertThatThrownBy(() -> planReset(source, "Open Restart fired", request))
          .hasMessageContainingAll(RUN_OR_SKIP.formatted("timer:expiry"), "fired at position 2");
      assertThat(
              planReset(source, "Open Restart fired", request.clone().addSkip("timer:expiry"))
                  .getDecisionsList())
          .extracting(Decision::getKind)
          .containsExactly(DecisionKind.CANCEL_TASK);
      assertThat(
              planReset(source, "Open Restart fired", request.addRun("timer:expiry"))
                  .getDecisionsList())
          .extracting(Decision::getKind)
          .containsExactly(DecisionKind.CANCEL_TASK, DecisionKind.START_TIMER);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "Open Hold fired Ship, effect:3:0",
    "Open Hold fired finished Ship, effect:4:0",
    "Open Hold Ship fired, effect:2:0"
  })
  void newEffectNeedsAnAction(String inputs, String taskId) {
    assertFlags(REMINDER_SOURCE, inputs, RUN_OR_SKIP.formatted(taskId));
  }

  @ParameterizedTest
  @CsvSource({
    "1, Open Hold Approve Resume",
    "state.stepCount, Open Hold Approve Resume",
    "1, Open Approve Approve",
    "state.stepCount, Open Approve Resume"
  })
  void effectThatMovesToAnotherStepNeedsAnAction(String reference, String signals) {
    assertThatThrownBy(
            () -> planReset(SOURCE.replace("REFERENCE", reference), signals, createUndo()))
        .hasMessageContainingAll(RUN_OR_SKIP.formatted("effect:2:0"), "may have run", "pay");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " delivered"})
  void signalThatWouldArriveAfterItsSuccessorCanOnlyBeSkipped(String outcome) {
    String inputs = "Open Mute Send Unmute Send" + outcome;
    assertFlags(SENDER_SOURCE, inputs, "--skip signal:2:0");
    assertThatThrownBy(() -> planReset(SENDER_SOURCE, inputs, createUndo().addRun("signal:2:0")))
        .hasMessageContainingAll("shipment/a", "signal:4:0");
  }

  @ParameterizedTest
  @CsvSource({
    "Open Mute Send Unmute Send refused, 1",
    "Open Mute Send Unmute SendToOther delivered, 1",
    "Open Mute Send Send, 2"
  })
  void signalThatKeepsItsOrderCanBeSent(String inputs, int expectedCount) {
    assertThat(
            planReset(SENDER_SOURCE, inputs, createUndo().addRun("signal:shipment"))
                .getDecisionsList())
        .hasSize(expectedCount)
        .allMatch(decision -> decision.getKind() == DecisionKind.SEND_SIGNAL)
        .map(decision -> decision.getPayload().getData().toStringUtf8())
        .isSorted();
  }

  @Test
  void idOfATaskPrecedesItsName() {
    var request = createUndo().addRun("signal:shipment").addSkip("signal:2:0");

    assertThat(planReset(SENDER_SOURCE, "Open Mute Send Send", request).getDecisionsList())
        .map(decision -> decision.getPayload().getData().toStringUtf8())
        .containsExactly("{\"number\":2}");
  }

  @Test
  void selectorWithoutATaskFailsUnlessTheResetIgnoresIt() {
    String source = TIMER_SOURCE.formatted(5, "");
    var request = createUndo().addSkip("timer:pay");

    assertThatThrownBy(() -> planReset(source, "Open Note", request))
        .hasMessageContaining("found timer:pay");
    assertThat(planReset(source, "Open Note", request.setIgnoreUnmatched(true)).getDecisionsList())
        .extracting(Decision::getName)
        .containsExactly("pay", "close");
  }

  private static void assertFlags(String source, String inputs, String... expectedFlags) {
    assertThat(planReset(source, inputs, createUndo().setDryRun(true)).getReset().getTasksList())
        .map(task -> ResetActions.formatFlags(task, /* isBulk= */ false))
        .containsExactly(expectedFlags);
  }

  private static ResetWorkflowRequest.Builder createUndo() {
    return ResetWorkflowRequest.newBuilder().setUndoSignal("second input");
  }

  /**
   * Undoes the second input. A lowercase input ends a task that a step has decided, and a signal
   * may end with {@code @TIME_MS}.
   */
  private static StreamRecord planReset(
      String source, String inputs, ResetWorkflowRequest.Builder request) {
    WorkflowDefinition definition = EngineTest.compileRelease(source).getWorkflow("invoice", 1);
    WorkflowInstance instance = definition.createInstance(STREAM);
    List<StepResult.Accepted> steps = new ArrayList<>();
    for (String type : inputs.split(" ", -1)) {
      StreamRecord input =
          switch (type) {
            case "delivered" -> TaskRecords.createSignalSent(getLastTask(steps), null, 0);
            case "refused" ->
                TaskRecords.createSignalSent(
                    getLastTask(steps), Deliveries.createOperatorRefusal(""), 0);
            case "fired" ->
                TaskRecords.createTimerFired(getLastTask(steps), getLastTask(steps).getDueTimeMs());
            case "closed" ->
                TaskRecords.createTimerFired(
                    Tasks.createTask(STREAM, 0, 1, steps.get(0).record().getDecisions(1)), 15_000);
            case "finished" ->
                TaskRecords.createEffectFinished(
                    getLastTask(steps), Ledgers.createPayload("Sent", 1, "{}"), 0);
            default -> {
              String[] parts = (type + "@0").split("@", -1);
              yield Inputs.createSignal(
                  "request-" + steps.size(),
                  Ledgers.createPayload(parts[0], 1, "{}"),
                  Long.parseLong(parts[1]));
            }
          };
      steps.add((StepResult.Accepted) instance.executeInput(input));
      instance = steps.get(steps.size() - 1).instance();
    }
    var planner =
        new ResetPlanner(
            request.setStreamId(STREAM).build(),
            new ResetTarget(0, definition.getPin(), 0, Set.of(1L)),
            steps.get(0).instance(),
            WorkflowInstance::reapplyInput);
    steps.forEach(step -> planner.addRecord(step.record()));
    return planner.createRecord(instance, 20_000);
  }

  private static Task getLastTask(List<StepResult.Accepted> steps) {
    StreamRecord last =
        steps.stream()
            .map(StepResult.Accepted::record)
            .filter(record -> record.getDecisionsCount() > 0)
            .reduce((earlier, later) -> later)
            .orElseThrow();
    return Tasks.createTask(STREAM, last.getPosition(), 0, last.getDecisions(0));
  }
}
