package io.pinlog.core.step;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RoundSchedulerTest implements RoundScheduler.Loop {
  private static final long MS = 1_000_000;

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final RoundScheduler rounds =
      new RoundScheduler(this, new RoundScheduler.Pacing(MS, 5 * MS));
  private final List<Long> roundTimesMs = new ArrayList<>();
  private final List<CompletableFuture<Boolean>> entries = new ArrayList<>();
  private @Nullable Runnable timerTask;
  private long timerNanos;
  private long nowNanos;
  private int callCount;

  @BeforeEach
  void setDispatcher() {
    rounds.setDispatcher(
        () -> {
          roundTimesMs.add(nowNanos / MS);
          return callCount;
        });
  }

  @Test
  void singleCoreLengthensItsRoundsUntilItsCpuUseHasFallenWell() {
    RoundScheduler.Pacing idle = RoundScheduler.Pacing.forNode(1, 8);
    RoundScheduler.Pacing busy = idle.adaptToLoad(1, 8, 80);

    assertThat(busy.computeIntervalNanos(50)).isEqualTo(2 * idle.computeIntervalNanos(50));
    assertThat(busy.computeIntervalNanos(1)).isZero();
    assertThat(idle.adaptToLoad(1, 8, 65)).isEqualTo(idle);
    assertThat(busy.adaptToLoad(1, 8, 65)).isEqualTo(busy);
    assertThat(busy.adaptToLoad(1, 8, 50)).isEqualTo(idle);
    assertThat(idle.adaptToLoad(1, 2, 100)).isEqualTo(RoundScheduler.Pacing.forNode(1, 2));
    assertThat(idle.adaptToLoad(2, 8, 100)).isEqualTo(RoundScheduler.Pacing.forNode(2, 8));
  }

  @Test
  void loneCallerNeverWaits() {
    for (int index = 0; index < 3; index++) {
      runRound(1);
    }

    assertThat(roundTimesMs).containsExactly(0L, 0L, 0L);
  }

  @Test
  void intervalGrowsWithTheCallsUpToItsLimit() {
    runRound(5);
    runRound(100);
    runRound(100);

    assertThat(roundTimesMs).containsExactly(0L, 2L, 7L);
  }

  @Test
  void proposalWaitsForTheWorkerAndThenForTheNextRound() {
    startRound(10);
    addProposer();
    assertThat(entries).isEmpty();
    rounds.finishExecution(/* isAwaited= */ false);
    assertThat(entries).hasSize(1);

    addProposer();
    rounds.finishExecution(/* isAwaited= */ false);
    assertThat(entries).hasSize(1);
    rounds.finishExecution(/* isAwaited= */ true);
    assertThat(entries).hasSize(2);
  }

  @Test
  void silentWorkerDelaysAProposalByOneRound() {
    startRound(1);
    addProposer();

    runTimer();

    assertThat(entries).hasSize(1);
    assertThat(nowNanos).isEqualTo(RoundScheduler.MIN_OVERRUN_NANOS);
  }

  @Test
  void stalledEntryDelaysOnlyOneRoundAndAFailedOneNone() {
    addProposer();
    addProposer();
    assertThat(entries).hasSize(1);
    runTimer();
    addProposer();
    assertThat(entries).hasSize(2);

    entries.getLast().completeExceptionally(new IllegalStateException("Not the leader"));
    runTasks();

    assertThat(entries).hasSize(3);
    assertThat(nowNanos).isEqualTo(RoundScheduler.MIN_OVERRUN_NANOS);
  }

  @Override
  public long getNanoTime() {
    return nowNanos;
  }

  @Override
  public void runOnLoop(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void setTimer(long delayNanos, Runnable task) {
    timerNanos = nowNanos + delayNanos;
    timerTask = task;
  }

  private void runRound(int count) {
    startRound(count);
    addProposer();
    rounds.finishExecution(/* isAwaited= */ true);
    entries.getLast().complete(true);
    runTasks();
  }

  private void startRound(int count) {
    int previousCount = roundTimesMs.size();
    callCount = count;
    rounds.requestRound();
    runTasks();
    if (roundTimesMs.size() == previousCount) {
      runTimer();
    }
  }

  private void addProposer() {
    rounds.addProposer(
        () -> {
          entries.add(new CompletableFuture<>());
          rounds.addEntry(entries.getLast());
        });
    runTasks();
  }

  private void runTimer() {
    nowNanos = timerNanos;
    tasks.add(requireNonNull(timerTask));
    runTasks();
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
