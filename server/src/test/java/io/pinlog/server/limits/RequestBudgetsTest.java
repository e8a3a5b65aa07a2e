package io.pinlog.server.limits;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RequestBudgetsTest {
  private final RequestBudgets budgets =
      new RequestBudgets(new MemoryBudget(64 << 20), new MemoryBudget(64 << 20));

  @Test
  void onlyLargeRequestsLeaveTheCallingThread() {
    assertThat(budgets.executeRequest(1000, Thread::currentThread))
        .isSameAs(Thread.currentThread());
    assertThat(budgets.executeRequest(4 << 20, Thread::currentThread))
        .isNotSameAs(Thread.currentThread());
  }

  @Test
  void readsTakeTurnsWhileTheirResponsesAreLarge() {
    budgets.executeRead("large", () -> true, _ -> 4 << 20);

    assertThat(budgets.executeRead("other", Thread::currentThread, _ -> 100))
        .isSameAs(Thread.currentThread());
    assertThat(budgets.executeRead("large", Thread::currentThread, _ -> 100))
        .isNotSameAs(Thread.currentThread());
    for (int index = 0; index < 5; index++) {
      budgets.recordRead("large", 100);
    }
    assertThat(budgets.isReadLarge("large")).isFalse();
  }
}
