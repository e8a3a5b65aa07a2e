package io.pinlog.examples.counter.v2;

import io.pinlog.examples.counter.Add;
import io.pinlog.sdk.Context;
import io.pinlog.sdk.JsonValue;
import io.pinlog.sdk.Migration;
import io.pinlog.sdk.Workflow;

/**
 * Also announces when the total passes a multiple of 1,000. A new decision needs a new logic
 * version.
 */
@Workflow(type = "counter", version = 2, startsOn = Add.class)
public final class CounterLogicV2 extends CounterLogicV1 {
  record MilestoneReached(long total) {}

  @Override
  public Tally applyEvent(Tally tally, Add add, Context context) {
    Tally next = super.applyEvent(tally, add, context);
    if (next.sum() / 1000 > tally.sum() / 1000) {
      context.emitEvent(new MilestoneReached(next.sum()));
    }
    return next;
  }

  /** Reads both layouts of version 1, so that it can run before the takeover is finalized. */
  @Migration(from = 1)
  static Tally migrateState(JsonValue old) {
    return new Tally(old.findField("sum").orElseGet(() -> old.getField("total")).asLong());
  }
}
