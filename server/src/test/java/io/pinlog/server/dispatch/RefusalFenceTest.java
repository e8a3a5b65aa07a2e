package io.pinlog.server.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.TextFormat;
import io.pinlog.api.Attempts;
import io.pinlog.api.Failures;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.core.step.Leadership;
import io.pinlog.server.dispatch.RefusalFence.PendingAttempts;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RefusalFenceTest {
  private static final Response REFUSAL = Failures.createResponse(ErrorCode.NOT_FOUND, "");
  private static final Response NOT_LEADER = Failures.createResponse(ErrorCode.NOT_LEADER, "");
  private static final Request SIGNAL = createSignal("withdrawal");

  private long nowMs = 10_000;
  private int localDelayMs;
  private long echoedNanos = Long.MAX_VALUE;
  private Leadership leadership = new Leadership(1, 1, 0);
  private final RefusalFence fence = new RefusalFence(this::getNanoTime, () -> localDelayMs);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "workflow { signal { stream_id: 'a/b' request_id: 'ID' } }",
        "workflow { cancel { stream_id: 'a/b' request_id: 'ID' } }",
        "store_command { append { stream_id: 'a/b' records { request_id: 'ID' } } }",
        "store_command { handoff { stream_id: 'a/ID' } }",
        "delivery { fail { id { sender_id: 'a/ID' } } }",
        "retention { delete_stream { stream_id: 'a/ID' } }",
        "retention { delete_workflow { stream_id: 'a/ID' } }",
        "deploy { rollout { request_id: 'ID' } }"
      })
  void dropsOnlyAttemptsThatMayPrecedeTheirOwnRefusal(String text) throws Exception {
    Request request = TextFormat.parse(text, Request.class);
    Request other = TextFormat.parse(text.replace("ID", "other"), Request.class);
    executeAttempt(request, REFUSAL);
    executeAttempt(other, NOT_LEADER);
    nowMs += 1_000;

    executeAttempt(request.toBuilder().setAgeMs(1_000).build(), NOT_LEADER);
    assertSuperseded(request.toBuilder().setAgeMs(1_001).build());
    assertSuperseded(request.toBuilder().setAgeMs(500).setMaxDelayMs(501).build());
    localDelayMs = 1_001;
    assertSuperseded(request);
    executeAttempt(other, NOT_LEADER);

    localDelayMs = 0;
    echoedNanos = getNanoTime() - 1_000_000_000;
    assertOutdated(request);
    executeAttempt(other, NOT_LEADER);
    echoedNanos++;
    executeAttempt(request, NOT_LEADER);
  }

  @Test
  void localPauseDoesNotSupersedeANewCallThatEchoesALaterTime() {
    executeAttempt(SIGNAL, REFUSAL);
    echoedNanos = getNanoTime();
    nowMs += 100;
    localDelayMs = 1_500;
    assertOutdated(SIGNAL);

    echoedNanos = getNanoTime();
    executeAttempt(SIGNAL, NOT_LEADER);
    assertSuperseded(SIGNAL.toBuilder().setAgeMs(50).build());
  }

  @Test
  void attemptMustFollowTheElection() {
    echoedNanos = getNanoTime();
    leadership = new Leadership(1, 2, getNanoTime());
    assertOutdated(SIGNAL);

    nowMs += 1_000;
    echoedNanos = getNanoTime();
    Request.Builder forwarded = SIGNAL.toBuilder().setAgeMs(2_000);
    executeAttempt(forwarded.build(), NOT_LEADER);
    assertSuperseded(forwarded.setCallerDisconnected(true).build());
    executeAttempt(forwarded.setAgeMs(999).build(), NOT_LEADER);
  }

  @Test
  void evictedRefusalStillFencesEarlierAttempts() {
    echoedNanos = getNanoTime();
    executeAttempt(SIGNAL, REFUSAL);
    echoedNanos++;
    nowMs++;
    for (int index = 0; index < RefusalTimes.MAX_REFUSAL_COUNT; index++) {
      executeAttempt(createSignal("other-" + index), REFUSAL);
    }

    executeAttempt(SIGNAL, NOT_LEADER);
    echoedNanos--;
    assertOutdated(SIGNAL);
  }

  @ParameterizedTest
  @CsvSource({
    "'workflow {}', UNAVAILABLE",
    "'failure { code: UNAVAILABLE }', UNAVAILABLE",
    "'failure { code: OVERLOADED }', NOT_FOUND",
    "'failure { code: REJECTED }', NOT_FOUND"
  })
  void refusalWaitsForAnAdmittedAttempt(String outcome, ErrorCode expectedCode) throws Exception {
    PendingAttempts admitted = fence.admitAttempt(SIGNAL, echoedNanos, leadership);
    CompletableFuture<Response> retry = executeAttempt(SIGNAL, REFUSAL);
    admitted.confirmResponse(TextFormat.parse(outcome, Response.class));
    assertThat(retry).isNotDone();

    admitted.endAttempt();

    assertThat(retry.resultNow().getFailure().getCode()).isEqualTo(expectedCode);
    assertThat(executeAttempt(SIGNAL, REFUSAL)).isCompletedWithValue(REFUSAL);
  }

  private static Request createSignal(String requestId) {
    Request.Builder request = Request.newBuilder();
    request.getWorkflowBuilder().getSignalBuilder().setStreamId("a/b").setRequestId(requestId);
    return request.build();
  }

  private long getNanoTime() {
    return nowMs * 1_000_000;
  }

  private CompletableFuture<Response> executeAttempt(Request request, Response response) {
    PendingAttempts attempts = fence.admitAttempt(request, echoedNanos, leadership);
    CompletableFuture<Response> confirmed = attempts.confirmResponse(response);
    attempts.endAttempt();
    return confirmed;
  }

  private void assertSuperseded(Request request) {
    assertThatThrownBy(() -> executeAttempt(request, NOT_LEADER))
        .hasMessage(Attempts.SUPERSEDED_FAILURE.getMessage());
  }

  private void assertOutdated(Request request) {
    assertThatThrownBy(() -> executeAttempt(request, NOT_LEADER))
        .hasMessage(Attempts.OUTDATED_FAILURE.getMessage());
  }
}
