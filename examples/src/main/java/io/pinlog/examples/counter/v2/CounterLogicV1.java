package io.pinlog.examples.counter.v2;

import io.pinlog.examples.counter.Add;
import io.pinlog.examples.counter.Counter;
import io.pinlog.examples.counter.TotalChanged;
import io.pinlog.sdk.Context;
import io.pinlog.sdk.Logic;
import io.pinlog.sdk.Workflow;

/** Makes the same decisions as counter-v1.jar and shows the same view, with another state. */
@Workflow(type = "counter", version = 1, startsOn = Add.class)
public class CounterLogicV1 implements Logic<Tally, Add> {
  @Override
  public Tally createInitialState() {
    return new Tally(0);
  }

  @Override
  public Tally applyEvent(Tally tally, Add add, Context context) {
    Tally next = new Tally(Math.addExact(tally.sum(), add.amount()));
    context.emitEvent(new TotalChanged(next.sum()));
    return next;
  }

  @Override
  public Counter createView(Tally tally) {
    return new Counter(tally.sum());
  }
}
