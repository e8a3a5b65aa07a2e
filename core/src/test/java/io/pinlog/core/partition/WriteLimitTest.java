package io.pinlog.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each timer stores the ID of its stream three times. */
class WriteLimitTest extends PartitionFixture {
  private static final String LONG_ID = "claim/" + "\u8d27".repeat(1_000);
  private static final int MAX_TASK_COUNT = (64 << 20) / (3_009 + 32);

  private final long epoch = deployApplication();

  @Test
  void pendingTasksAreLimitedAcrossSteps() {
    setFeatureLevel(FeatureLevels.THIRD_LEVEL);
    applySuccessfully(createTimerStep(LONG_ID, 0, MAX_TASK_COUNT, index -> "t" + index));

    assertRefused(ErrorCode.LIMIT_EXCEEDED, createTimerStep(LONG_ID, 1, 1, _ -> "another"));

    applySuccessfully(createTimerStep(LONG_ID, 1, 1, _ -> "t0"));
    assertThat(loadStream(LONG_ID).getHead().getNextPosition()).isEqualTo(2);
  }

  @Test
  void replacementsInOneCommandAreLimitedOnlyFromTheThirdLevel() {
    setFeatureLevel(FeatureLevels.SECOND_LEVEL);
    applySuccessfully(createTimerStep(LONG_ID, 0, MAX_TASK_COUNT + 1, _ -> "t"));

    setFeatureLevel(FeatureLevels.THIRD_LEVEL);
    assertRefused(
        ErrorCode.LIMIT_EXCEEDED, createTimerStep(LONG_ID, 1, MAX_TASK_COUNT + 1, _ -> "t"));
  }

  @Test
  void anEntryPastItsBudgetDefersItsOtherCommands() {
    setFeatureLevel(FeatureLevels.THIRD_LEVEL);
    Request second = createTimerStep(CLAIM, 0, 1, _ -> "t");

    assertSecondIsDeferred(createTimerStep(LONG_ID, 0, 10_000, _ -> "t"), second);

    applySuccessfully(second);
  }

  private Request createTimerStep(
      String streamId, long position, int timerCount, IntFunction<String> nameFactory) {
    Decision[] decisions =
        IntStream.range(0, timerCount)
            .mapToObj(
                index -> createDecision(DecisionKind.START_TIMER, nameFactory.apply(index), 1))
            .toArray(Decision[]::new);
    return createAppend(streamId, epoch, position, createStep("step-" + position, decisions));
  }

  private void setFeatureLevel(int level) {
    RequestBatch.Builder entry =
        RequestBatch.newBuilder().setFormatVersion(Protocol.FORMAT_VERSION).setFeatureLevel(level);
    machine.applyCommand(machine.getAppliedIndex() + 1, entry.build().toByteArray());
  }
}
