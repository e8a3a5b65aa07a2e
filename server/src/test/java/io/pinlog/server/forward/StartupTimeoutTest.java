package io.pinlog.server.forward;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StartupTimeoutTest {
  private boolean isReady;
  private boolean onlyOthersLead;
  private final Queue<Runnable> timers = new ArrayDeque<>();
  private final CompletableFuture<Response> attempt = new CompletableFuture<>();
  private final StartupTimeout timeout =
      new StartupTimeout(() -> isReady, () -> onlyOthersLead, timers::add);

  @Test
  void slowSignalFailsWithAnUnknownOutcomeOnceOtherNodesLead() {
    CompletableFuture<Response> result = sendSignal();
    timers.remove().run();
    assertThat(result).isNotDone();

    onlyOthersLead = true;
    timers.remove().run();

    assertThat(PinlogException.from(result.exceptionNow()).getCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(attempt).isNotDone();
  }

  @Test
  void nodeThatHasBeenReadyWaitsForTheResponse() {
    onlyOthersLead = true;
    CompletableFuture<Response> earlier = sendSignal();
    isReady = true;
    assertThat(timeout.pollReadiness()).isTrue();
    isReady = false;
    CompletableFuture<Response> later = sendSignal();

    timers.remove().run();
    attempt.complete(Response.getDefaultInstance());

    assertThat(timers).isEmpty();
    assertThat(earlier).isCompletedWithValue(Response.getDefaultInstance());
    assertThat(later).isCompletedWithValue(Response.getDefaultInstance());
  }

  private CompletableFuture<Response> sendSignal() {
    Request.Builder request = Request.newBuilder();
    request.getWorkflowBuilder().getSignalBuilder().setStreamId("counter/a");
    return timeout.wrapExecutor(_ -> attempt).execute(request.build());
  }
}
