package io.pinlog.server.dispatch;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.TextFormat;
import io.pinlog.api.Attempts;
import io.pinlog.api.Failures;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RefusalFenceTest {
  private long nowMs;
  private int localDelayMs;
  private final RefusalFence fence = new RefusalFence(() -> nowMs, () -> localDelayMs);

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
    fence.recordResponse(
        Attempts.findKey(request), Failures.createResponse(ErrorCode.NOT_FOUND, ""));
    fence.recordResponse(
        Attempts.findKey(other), Failures.createResponse(ErrorCode.NOT_LEADER, ""));
    nowMs += 1_000;

    fence.checkAttempt(request.toBuilder().setAgeMs(1_000).build());
    assertSuperseded(request.toBuilder().setAgeMs(1_001).build());
    assertSuperseded(request.toBuilder().setAgeMs(500).setMaxDelayMs(501).build());
    localDelayMs = 1_001;
    assertSuperseded(request);
    fence.checkAttempt(other);
  }

  private void assertSuperseded(Request request) {
    assertThatThrownBy(() -> fence.checkAttempt(request))
        .hasMessage(Attempts.SUPERSEDED_FAILURE.getMessage());
  }
}
