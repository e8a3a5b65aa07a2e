package io.pinlog.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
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
    applySuccessfully(createTimerStep(LONG_ID, 0, MAX_TASK_COUNT, index -> "t" + index));

    assertRefused(ErrorCode.LIMIT_EXCEEDED, createTimerStep(LONG_ID, 1, 1, _ -> "another"));

    applySuccessfully(createTimerStep(LONG_ID, 1, 1, _ -> "t0"));
    assertThat(loadStream(LONG_ID).getHead().getNextPosition()).isEqualTo(2);
  }

  @Test
  void replacementsInOneCommandAreLimited() {

    assertRefused(
        ErrorCode.LIMIT_EXCEEDED, createTimerStep(LONG_ID, 0, MAX_TASK_COUNT + 1, _ -> "t"));
  }

  @Test
  void anEntryPastItsBudgetDefersItsOtherCommands() {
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
}
