package io.pinlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.sdk.Context;
import io.pinlog.sdk.Effect;
import io.pinlog.sdk.EffectContext;
import io.pinlog.sdk.EffectHandler;
import io.pinlog.sdk.Logic;
import io.pinlog.sdk.Workflow;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A reminder is due after 3 s. A poll fires every 4 s, and its effect's result restarts it. */
class ResetPeriodicTimerTest {
  private static final String STREAM = "shipment/a";

  enum Dependency {
    NONE,
    RESULT_CANCELS_POLL,
    REMINDER_STORES_POLL_COUNT,
    REMINDER_REQUESTS_POLL_COUNT,
    REMINDER_EMITS_POLL_COUNT,
    REMINDER_REQUESTS_RESULT_COUNT,
    REMINDER_CANCELS_POLL,
    REMINDER_COMPLETES,
    POLL_REQUESTS_REMINDER_COUNT,
    POLL_CANCELS_REMINDER,
    NOTE_CANCELS_REMINDER,
    NOTE_IS_REJECTED_AFTER_REMINDER,
    BOTH_START_ONE_TIMER,
    BOTH_CALL_ONE_HANDLER,
    BOTH_SIGNAL_ONE_RECEIVER
  }

  sealed interface Event {}

  record Open(Dependency dependency) implements Event {}

  record Mute() implements Event {}

  record Note() implements Event {}

  record RestartReminder() implements Event {}

  record Remind() implements Event {}

  record Poll() implements Event {}

  record Call(boolean isPoll, int number) implements Event {}

  static final class State {
    Dependency dependency = Dependency.NONE;
    int reminderCount;
    int pollCount;
    int resultCount;
    long updateTimeMs;
  }

  @Workflow(type = "shipment", version = 1, startsOn = Open.class)
  static class ShipmentLogic implements Logic<State, Event> {
    @Override
    public State createInitialState() {
      return new State();
    }

    @Override
    public State applyEvent(State state, Event event, Context context) {
      state.updateTimeMs = context.getTime().toEpochMilli();
      if (event instanceof Open || event instanceof RestartReminder) {
        context.startTimer("remind", Duration.ofSeconds(3), new Remind());
      }
      if (event instanceof Open open) {
        state.dependency = open.dependency();
        context.startTimer("poll", Duration.ofSeconds(4), new Poll());
      } else if (event instanceof Call call && call.isPoll()) {
        state.resultCount++;
        if (state.dependency == Dependency.RESULT_CANCELS_POLL) {
          context.cancelTimer("poll");
        } else {
          context.startTimer("poll", Duration.ofSeconds(4), new Poll());
        }
      } else if (event instanceof Mute
          || (event instanceof Note && state.dependency == Dependency.NOTE_CANCELS_REMINDER)) {
        context.cancelTimer("remind");
      } else if (event instanceof Note
          && state.dependency == Dependency.NOTE_IS_REJECTED_AFTER_REMINDER
          && state.reminderCount > 0) {
        throw context.rejectSignal("REMINDED");
      } else if (event instanceof Poll) {
        applyPoll(state, context);
      } else if (event instanceof Remind) {
        applyReminder(state, context);
        if (state.dependency == Dependency.REMINDER_COMPLETES) {
          return context.completeWorkflow(state);
        }
      }
      return state;
    }

    private static void applyPoll(State state, Context context) {
      state.pollCount++;
      context.scheduleEffect("call", new Call(true, state.pollCount));
      context.emitEvent(new Call(true, state.reminderCount));
      switch (state.dependency) {
        case POLL_REQUESTS_REMINDER_COUNT ->
            context.scheduleEffect("call", new Call(false, state.reminderCount));
        case RESULT_CANCELS_POLL -> context.startTimer("poll", Duration.ofSeconds(4), new Poll());
        case POLL_CANCELS_REMINDER -> context.cancelTimer("remind");
        default -> addSharedDecision(state, context);
      }
    }

    private static void applyReminder(State state, Context context) {
      state.reminderCount++;
      context.scheduleEffect(
          state.dependency == Dependency.BOTH_CALL_ONE_HANDLER ? "call" : "notify",
          new Call(false, -1));
      switch (state.dependency) {
        case REMINDER_STORES_POLL_COUNT -> state.reminderCount += state.pollCount;
        case REMINDER_REQUESTS_POLL_COUNT ->
            context.scheduleEffect("notify", new Call(false, state.pollCount));
        case REMINDER_EMITS_POLL_COUNT -> context.emitEvent(new Call(false, state.pollCount));
        case REMINDER_REQUESTS_RESULT_COUNT ->
            context.scheduleEffect("notify", new Call(false, state.resultCount));
        case REMINDER_CANCELS_POLL -> context.cancelTimer("poll");
        default -> addSharedDecision(state, context);
      }
    }

    private static void addSharedDecision(State state, Context context) {
      if (state.dependency == Dependency.BOTH_START_ONE_TIMER) {
        context.startTimer("shared", Duration.ofHours(1), new Note());
      } else if (state.dependency == Dependency.BOTH_SIGNAL_ONE_RECEIVER) {
        context.sendSignal("shipment/b", new Open(Dependency.NONE));
      }
    }
  }

  @Effect(type = "shipment", name = "call")
  static class CallHandler implements EffectHandler<Call, Call> {
    @Override
    public Call runEffect(Call call, EffectContext context) {
      return call;
    }

    @Override
    public Call createFailureEvent(Call call, String message) {
      return call;
    }
  }

  @Effect(type = "shipment", name = "notify")
  static class NotifyHandler extends CallHandler {}

  private final WorkflowTester tester =
      WorkflowTester.fromClasses(ShipmentLogic.class, CallHandler.class, NotifyHandler.class);

  @AfterEach
  void closeTester() {
    tester.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredTimerFiresBesideAnUnrelatedPeriodicTimer(boolean hasPosition) {
    runHistory(Dependency.NONE);

    tester.resetWorkflow(
        (hasPosition ? createRequest().setToPosition(0) : createRequest().setUndoSignal("Mute"))
            .build());
    tester.advanceTime(Duration.ofSeconds(4));
    // This history has the reminder's firing after those of the poll.
    tester.resetWorkflow(createRequest().setToPosition(0).build());
    tester.advanceTime(Duration.ofSeconds(4));

    assertThat(getState().reminderCount).isEqualTo(1);
    assertThat(getState().pollCount).isEqualTo(4);
    assertThat(listEffects()).hasSize(5).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"NONE", "RESULT_CANCELS_POLL"})
  void restoredTimerWhoseOrderMattersFailsTheReset(Dependency dependency) {
    runHistory(dependency);
    List<StreamRecord> history = tester.getHistory(STREAM);

    assertThatThrownBy(() -> tester.resetWorkflow(createRequest().setUndoSignal("Mute").build()))
        .hasMessageContainingAll("timer:remind", "timer:poll", "position 2");
    assertThat(tester.getHistory(STREAM)).isEqualTo(history);
  }

  /** A periodic timer cannot be told from the retry of a payment that has since succeeded. */
  @Test
  void exactResetDoesNotRepeatAFiredTimerThatRestartedItself() {
    runHistory(Dependency.NONE);

    tester.resetWorkflow(createRequest().setToPosition(0).setExact(true).build());
    tester.advanceTime(Duration.ofSeconds(8));

    assertThat(getState().pollCount).isZero();
    assertThat(listEffects()).hasSize(3).doesNotHaveDuplicates();
  }

  @Test
  void exactResetDoesNotRepeatAFiredTimerThatADiscardedSignalRestarted() {
    tester.sendSignal(STREAM, new Open(Dependency.NONE));
    tester.advanceTime(Duration.ofSeconds(3));
    tester.sendSignal(STREAM, new RestartReminder());

    tester.resetWorkflow(createRequest().setToPosition(0).setExact(true).build());
    tester.advanceTime(Duration.ofSeconds(4));

    assertThat(getState().reminderCount).isZero();
  }

  @Test
  void exactResetDoesNotRestoreARetryThatItsResultCancelled() {
    runHistory(Dependency.RESULT_CANCELS_POLL);

    tester.resetWorkflow(createRequest().setToPosition(0).setExact(true).build());
    tester.advanceTime(Duration.ofSeconds(4));

    assertThat(getState().pollCount).isZero();
  }

  private void runHistory(Dependency dependency) {
    tester.sendSignal(STREAM, new Open(dependency));
    tester.sendSignal(STREAM, new Mute());
    tester.advanceTime(Duration.ofSeconds(9));
    tester.sendSignal(STREAM, new Note());
  }

  private ResetWorkflowRequest.Builder createRequest() {
    return ResetWorkflowRequest.newBuilder()
        .setStreamId(STREAM)
        .setRequestId("reset-" + tester.getHistory(STREAM).size());
  }

  private State getState() {
    return tester.getState(STREAM, State.class);
  }

  private List<Decision> listEffects() {
    return tester.getHistory(STREAM).stream()
        .flatMap(record -> record.getDecisionsList().stream())
        .filter(decision -> decision.getKind() == DecisionKind.SCHEDULE_EFFECT)
        .map(decision -> decision.toBuilder().clearDueTimeMs().build())
        .toList();
  }
}
