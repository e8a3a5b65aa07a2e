package io.pinlog.server.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.Failures;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.server.limits.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PendingSignalsTest {
  private static final Response SUCCESS = Response.getDefaultInstance();

  private final MemoryBudget budget = new MemoryBudget(1 << 20);
  private final List<Consumer<Response>> dispatchedCalls = new ArrayList<>();
  private final List<Response> responses = new ArrayList<>();
  private final PendingSignals<Consumer<Response>> pending =
      new PendingSignals<>(budget, dispatchedCalls::addAll);

  @Test
  void retriesGetTheSuccessOfThePendingAttemptWithoutExecuting() {
    admitAttempt(createSignal());
    admitAttempt(createSignal());
    admitAttempt(createSignal().setTraceparent("another span"));
    assertThat(dispatchedCalls).hasSize(1);
    assertThat(budget.getUsedBytes()).isPositive();

    dispatchedCalls.removeFirst().accept(SUCCESS);
    assertThat(responses).containsExactly(SUCCESS, SUCCESS, SUCCESS);
    assertThat(budget.getUsedBytes()).isZero();

    admitAttempt(createSignal());
    assertThat(dispatchedCalls).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "UNRECOGNIZED")
  void retrySharesOnlyAFailureThatAsksForAnotherAttempt(ErrorCode code) {
    Response failure = Failures.createResponse(code, "first");
    admitAttempt(createSignal());
    admitAttempt(createSignal());

    dispatchedCalls.removeFirst().accept(failure);
    dispatchedCalls.forEach(call -> call.accept(SUCCESS));

    boolean isShared =
        Set.of(ErrorCode.NOT_LEADER, ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED).contains(code);
    assertThat(responses).containsExactly(failure, isShared ? failure : SUCCESS);
    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void signalsThatCanHaveAnotherResponseDoNotJoin() {
    SignalRequest.Builder otherType = createSignal();
    otherType.getPayloadBuilder().setType("Reset");
    admitAttempt(createSignal());
    admitAttempt(createSignal().setStreamId("counter/b"));
    admitAttempt(createSignal().setRequestId("2"));
    admitAttempt(createSignal().setCaller("another token"));
    admitAttempt(createSignal().setWaitMs(1));
    admitAttempt(otherType);

    assertThat(dispatchedCalls).hasSize(6);
  }

  @Test
  void retryExecutesByItselfIfMemoryIsScarce() {
    admitAttempt(createSignal());
    admitAttempt(createSignal());
    budget.chargeBytes(budget.getLimitBytes());
    admitAttempt(createSignal());
    assertThat(dispatchedCalls).hasSize(2);

    Response overloaded = Failures.createResponse(ErrorCode.OVERLOADED, "full");
    dispatchedCalls.getLast().accept(overloaded);
    dispatchedCalls.getFirst().accept(SUCCESS);
    assertThat(responses).containsExactly(overloaded, SUCCESS, SUCCESS);
  }

  @Test
  void invalidAttemptDoesNotBecomePending() {
    assertThatThrownBy(
            () ->
                pending.admitAttempt(
                    createRequest(createSignal()),
                    responses::add,
                    _ -> {
                      throw new IllegalArgumentException("invalid");
                    }))
        .hasMessage("invalid");

    admitAttempt(createSignal());
    assertThat(dispatchedCalls).hasSize(1);
  }

  private void admitAttempt(SignalRequest.Builder signal) {
    Request request = createRequest(signal);
    assertThat(PendingSignals.canJoin(request)).isTrue();
    pending.admitAttempt(request, responses::add, own -> own).ifPresent(dispatchedCalls::add);
  }

  private static Request createRequest(SignalRequest.Builder signal) {
    Request.Builder request = Request.newBuilder().setForwarded(true);
    request.getWorkflowBuilder().setSignal(signal);
    return request.build();
  }

  private static SignalRequest.Builder createSignal() {
    SignalRequest.Builder signal =
        SignalRequest.newBuilder().setStreamId("counter/a").setRequestId("1");
    signal.getPayloadBuilder().setType("Add");
    return signal;
  }
}
