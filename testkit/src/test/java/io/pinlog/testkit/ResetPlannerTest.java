package io.pinlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.Deliveries;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import io.pinlog.engine.Inputs;
import io.pinlog.engine.ResetPlanner;
import io.pinlog.engine.ResetTarget;
import io.pinlog.engine.StepResult;
import io.pinlog.engine.WorkflowDefinition;
import io.pinlog.engine.WorkflowInstance;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ResetPlannerTest {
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

  /** Restart starts the timer again with an equal event. Its step pays a refund. */
  private static final String EXPIRY_SOURCE =
      """
      import io.pinlog.sdk.*;
      sealed interface Event {}
      record Open() implements Event {}
      record Restart() implements Event {}
      record Expire() implements Event {}
      record Refund() {}
      @Workflow(type = "invoice", version = 1, startsOn = Open.class)
      class ExpiryLogic implements Logic<String, Event> {
        public String createInitialState() { return ""; }
        public String applyEvent(String state, Event event, Context context) {
          if (event instanceof Expire) {
            context.scheduleEffect("refund", new Refund());
            return context.completeWorkflow(state);
          }
          context.startTimer("expiry", java.time.Duration.ofSeconds(event instanceof Open ? 10 : %d), new Expire());
          return state;
        }
      }
      """;

  @ParameterizedTest
  @CsvSource({"5, ''", "15, ''", "5, return context.completeWorkflow(state);"})
  void firingThatWouldOvertakeAnEarlierTimerFailsTheReset(int paySeconds, String closeStatement) {
    assertThatThrownBy(
            () -> planUndo(TIMER_SOURCE.formatted(paySeconds, closeStatement), "Open Hold closed"))
        .hasMessageContainingAll("timer:pay", "timer:close", "position 2");
  }

  @Test
  void firingThatWouldOvertakeATiedTimerThatTheUndoneSignalRestartedFailsTheReset() {
    String source =
        TIMER_SOURCE
            .formatted(15, "")
            .replace(
                "cancelTimer(\"pay\")", "startTimer(\"pay\", Duration.ofSeconds(15), new Pay())");
    assertThatThrownBy(() -> planUndo(source, "Open Hold closed"))
        .hasMessageContainingAll("timer:pay", "timer:close", "position 2");
  }

  @Test
  void timersWithoutStateCommuteUnlessOneCompletesTheWorkflow() {
    String source = TIMER_SOURCE.replace("\"paid\"", "state").replace("\"closed\"", "state");

    assertThat(
            planUndo(
                    source.formatted(5, "context.emitEvent(new Email());"), "Open Hold closed Note")
                .getDecisionsList())
        .extracting(Decision::getName)
        .containsExactly("pay");
    assertThatThrownBy(
            () ->
                planUndo(
                    source.formatted(5, "return context.completeWorkflow(state);"),
                    "Open Hold closed"))
        .hasMessageContainingAll("timer:pay", "timer:close", "position 2");
  }

  @Test
  void firingThatWasStoredOutOfOrderKeepsThatOrder() {
    assertThat(planUndo(TIMER_SOURCE.formatted(5, ""), "Open Note closed").getDecisionsList())
        .extracting(Decision::getName)
        .containsExactly("pay");
  }

  @Test
  void firedTimerIsReappliedBeforeALaterTimer() {
    assertThat(planUndo(TIMER_SOURCE.formatted(16, ""), "Open Hold closed Note").getDecisionsList())
        .extracting(Decision::getName)
        .containsExactly("pay");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "context.scheduleEffect(\"email\", new Email()); | Open Hold closed",
        "context.emitEvent(new Email()); | Open Hold closed",
        "'' | Open Hold closed Note"
      })
  void timerThatCannotFireAgainBehindAnEarlierTimerFailsTheReset(
      String closeStatement, String inputs) {
    assertThatThrownBy(() -> planUndo(TIMER_SOURCE.formatted(5, closeStatement), inputs))
        .hasMessageContainingAll("timer:pay", "timer:close", "position 2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Open Hold fired Ship", "Open Hold fired finished Ship"})
  void differentRequestFollowsThatOfADiscardedOutcome(String inputs) {
    assertThat(planUndo(REMINDER_SOURCE, inputs).getDecisionsList())
        .extracting(Decision::getKind)
        .containsExactly(DecisionKind.CANCEL_TASK, DecisionKind.SCHEDULE_EFFECT);
  }

  @ParameterizedTest
  @CsvSource({"on hold, Open Hold fired Ship", "shipped, Open Hold Ship fired"})
  void requestThatADiscardedOutcomeMayHaveMadeFailsTheReset(String text, String inputs) {
    assertThatThrownBy(() -> planUndo(REMINDER_SOURCE.replace("shipped", text), inputs))
        .hasMessageContainingAll("may have run", "email");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " delivered"})
  void signalThatWouldArriveAfterItsSuccessorFailsTheReset(String outcome) {
    assertThatThrownBy(() -> planUndo(SENDER_SOURCE, "Open Mute Send Unmute Send" + outcome))
        .hasMessageContainingAll("shipment/a", "signal:4:0", "position 2");
  }

  @ParameterizedTest
  @CsvSource({
    "Open Mute Send Unmute Send refused, 1",
    "Open Mute Send Unmute SendToOther delivered, 1",
    "Open Mute Send Send, 2"
  })
  void signalThatKeepsItsOrderIsSent(String inputs, int expectedCount) {
    assertThat(planUndo(SENDER_SOURCE, inputs).getDecisionsList())
        .hasSize(expectedCount)
        .allMatch(decision -> decision.getKind() == DecisionKind.SEND_SIGNAL)
        .map(decision -> decision.getPayload().getData().toStringUtf8())
        .isSorted();
  }

  @ParameterizedTest
  @CsvSource({
    "1, Open Hold Approve Resume",
    "state.stepCount, Open Hold Approve Resume",
    "1, Open Approve Approve"
  })
  void effectThatMovesToAnotherStepFailsTheReset(String reference, String signals) {
    assertThatThrownBy(() -> undoSecondSignal(reference, signals))
        .hasMessageContainingAll("may have run", "pay");
  }

  @Test
  void differentRequestReplacesThatOfAnUndoneSignal() {
    assertThat(undoSecondSignal("state.stepCount", "Open Approve Resume").getDecisionsList())
        .extracting(Decision::getKind)
        .containsExactly(DecisionKind.CANCEL_TASK, DecisionKind.SCHEDULE_EFFECT);
  }

  @ParameterizedTest
  @CsvSource({"15, false", "15, true", "5, false", "5, true"})
  void overdueTimerWhoseEqualReplacementHasFiredIsDropped(int restartSeconds, boolean isExact) {
    var request = ResetWorkflowRequest.newBuilder().setToPosition(0).setExact(isExact);

    assertThat(
            planReset(
                    EXPIRY_SOURCE.formatted(restartSeconds), "Open Restart fired", request, 20_000)
                .getDecisionsList())
        .extracting(Decision::getKind)
        .containsExactly(DecisionKind.CANCEL_TASK);
  }

  @Test
  void timerThatFiredEarlyIsRestoredOnlyBeforeItsDueTime() {
    var request = ResetWorkflowRequest.newBuilder().setUndoSignal("Restart");
    String source = EXPIRY_SOURCE.formatted(5);

    assertThat(planReset(source, "Open Restart fired", request, 9_999).getDecisionsList())
        .extracting(Decision::getKind)
        .containsExactly(DecisionKind.CANCEL_TASK, DecisionKind.START_TIMER);
    assertThatThrownBy(() -> planReset(source, "Open Restart fired", request, 10_000))
        .hasMessageContainingAll("timer:expiry", "position 2");
  }

  private static StreamRecord undoSecondSignal(String reference, String signals) {
    return planUndo(SOURCE.replace("REFERENCE", reference), signals);
  }

  private static StreamRecord planUndo(String source, String inputs) {
    return planReset(
        source, inputs, ResetWorkflowRequest.newBuilder().setUndoSignal("request-1"), 0);
  }

  /** Undoes the second input. A lowercase input ends a task that a step has decided. */
  private static StreamRecord planReset(
      String source, String inputs, ResetWorkflowRequest.Builder request, long timeMs) {
    WorkflowDefinition definition = EngineTest.compileRelease(source).getWorkflow("invoice", 1);
    WorkflowInstance instance = definition.createInstance(STREAM);
    List<StepResult.Accepted> steps = new ArrayList<>();
    for (String type : inputs.split(" ", -1)) {
      StreamRecord input =
          switch (type) {
            case "delivered" -> Inputs.createSignalSent(getLastTask(steps), null, 0);
            case "refused" ->
                Inputs.createSignalSent(
                    getLastTask(steps), Deliveries.createOperatorRefusal(""), 0);
            case "fired" ->
                Inputs.createTimerFired(getLastTask(steps), getLastTask(steps).getDueTimeMs());
            case "closed" ->
                Inputs.createTimerFired(
                    Tasks.createTask(STREAM, 0, 1, steps.get(0).record().getDecisions(1)), 15_000);
            case "finished" ->
                Inputs.createEffectFinished(
                    getLastTask(steps), Ledgers.createPayload("Sent", 1, "{}"), 0);
            default ->
                Inputs.createSignal(
                    "request-" + steps.size(), Ledgers.createPayload(type, 1, "{}"), 0);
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
    return planner.createRecord(instance, timeMs);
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
