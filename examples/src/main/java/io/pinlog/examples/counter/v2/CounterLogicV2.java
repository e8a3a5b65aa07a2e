package io.pinlog.examples.counter.v2;

import io.pinlog.examples.counter.Add;
import io.pinlog.sdk.Context;
import io.pinlog.sdk.Migration;
import io.pinlog.sdk.Workflow;

/** Also announces every hundredth addition. A new decision needs a new logic version. */
@Workflow(type = "counter", version = 2, startsOn = Add.class)
public final class CounterLogicV2 extends CounterLogicV1 {
  record MilestoneReached(long addCount) {}

  @Override
  public Tally applyEvent(Tally tally, Add add, Context context) {
    Tally next = super.applyEvent(tally, add, context);
    if (next.addCount() % 100 == 0) {
      context.emitEvent(new MilestoneReached(next.addCount()));
    }
    return next;
  }

  @Migration(from = 1)
  static Tally migrateState(Tally tally) {
    return tally;
  }
}
