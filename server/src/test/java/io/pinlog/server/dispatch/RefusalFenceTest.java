package io.pinlog.server.dispatch;

import static io.pinlog.api.Protocol.ATTEMPT_OUTDATED_REASON;
import static io.pinlog.api.Protocol.ATTEMPT_SUPERSEDED_REASON;
import static io.pinlog.server.dispatch.RefusalFence.NO_ECHOED_TIME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.pinlog.api.Failures;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class RefusalFenceTest {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final Response REJECTION = Failures.createResponse(ErrorCode.REJECTED, "funds");
  private static final Response SUCCESS = Response.getDefaultInstance();

  private long nowNanos;
  private long term = 1;
  private final RefusalFence fence = new RefusalFence(() -> nowNanos);
  private final List<Response> responses = new ArrayList<>();

  @Test
  void onlyACallThatBeganAfterTheRefusalIsANewDecision() {
    admitAttempt(createSignal("a"), NO_ECHOED_TIME).accept(REJECTION);
    nowNanos += SECOND_NANOS;

    assertRefused(createSignal("a").setAgeMs(1_001), NO_ECHOED_TIME, ATTEMPT_SUPERSEDED_REASON);
    assertRefused(createSignal("a").setMaxDelayMs(1_001), nowNanos, ATTEMPT_SUPERSEDED_REASON);
    admitAttempt(createSignal("b").setAgeMs(5_000), nowNanos).accept(SUCCESS);
    admitAttempt(createSignal("a").setAgeMs(999), nowNanos).accept(SUCCESS);
    assertThat(responses).containsExactly(REJECTION, SUCCESS, SUCCESS);
  }

  @Test
  void attemptMustHaveBeenSentAfterTheRefusalAndTheElection() {
    assertRefused(createSignal("a"), nowNanos, ATTEMPT_OUTDATED_REASON);
    long sendNanos = ++nowNanos;
    nowNanos++;
    admitAttempt(createSignal("a"), nowNanos).accept(REJECTION);
    nowNanos++;
    assertRefused(createSignal("a"), sendNanos, ATTEMPT_OUTDATED_REASON);
    admitAttempt(createSignal("b"), sendNanos).accept(SUCCESS);

    term++;
    assertRefused(createSignal("c"), sendNanos, ATTEMPT_OUTDATED_REASON);
  }

  @Test
  void attemptsDoNotOverlapAndARetryableFailureIsNoRefusal() {
    Consumer<Response> first = admitAttempt(createSignal("a"), NO_ECHOED_TIME);
    assertRefused(createSignal("a"), NO_ECHOED_TIME, "");

    first.accept(Failures.createResponse(ErrorCode.OVERLOADED, "full"));
    admitAttempt(createSignal("a").setAgeMs(1_000), NO_ECHOED_TIME).accept(SUCCESS);
    assertThat(responses).hasSize(2);
  }

  @Test
  void evictedRefusalStillOutdatesEarlierAttempts() {
    admitAttempt(createSignal("first"), NO_ECHOED_TIME).accept(SUCCESS);
    long sendNanos = ++nowNanos;
    for (int index = 0; index <= RefusalFence.MAX_REFUSAL_COUNT; index++) {
      nowNanos++;
      admitAttempt(createSignal("id" + index), NO_ECHOED_TIME).accept(REJECTION);
    }

    assertRefused(createSignal("id0"), sendNanos, ATTEMPT_OUTDATED_REASON);
  }

  private Consumer<Response> admitAttempt(Request.Builder request, long echoedNanos) {
    return fence.admitAttempt(request.build(), echoedNanos, 1, term, responses::add);
  }

  private void assertRefused(Request.Builder request, long echoedNanos, String expectedReason) {
    PinlogException refusal =
        catchThrowableOfType(PinlogException.class, () -> admitAttempt(request, echoedNanos));
    assertThat(refusal.isRetryable()).isTrue();
    assertThat(refusal.getFailure().getReason()).isEqualTo(expectedReason);
  }

  private static Request.Builder createSignal(String requestId) {
    Request.Builder request = Request.newBuilder();
    request.getWorkflowBuilder().getSignalBuilder().setStreamId("a/b").setRequestId(requestId);
    return request;
  }
}
