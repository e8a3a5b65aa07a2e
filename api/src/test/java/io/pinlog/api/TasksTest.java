package io.pinlog.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.Task;
import org.junit.jupiter.api.Test;

class TasksTest {
  @Test
  void onlyEqualEffectsAtOnePositionShareAnIdempotencyKey() {
    assertThat(createEffectKey("payout", "{\"amount\":1}"))
        .isEqualTo(createEffectKey("payout", "{\"amount\":1}"))
        .isNotEqualTo(createEffectKey("payout", "{\"amount\":2}"))
        .isNotEqualTo(createEffectKey("refund", "{\"amount\":1}"));
  }

  private static String createEffectKey(String handlerName, String requestJson) {
    Task.Builder task =
        Task.newBuilder().setStreamId("claim/1").setPosition(3).setTaskId("effect:3:0");
    task.getDecisionBuilder()
        .setKind(DecisionKind.SCHEDULE_EFFECT)
        .setName(handlerName)
        .getPayloadBuilder()
        .setType("Pay")
        .setData(ByteString.copyFromUtf8(requestJson));
    return Tasks.createIdempotencyKey(task.build());
  }
}
