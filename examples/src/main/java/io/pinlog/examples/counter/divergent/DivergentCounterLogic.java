package io.pinlog.examples.counter.divergent;

import io.pinlog.examples.counter.Add;
import io.pinlog.examples.counter.Counter;
import io.pinlog.examples.counter.TotalChanged;
import io.pinlog.sdk.Context;
import io.pinlog.sdk.Logic;
import io.pinlog.sdk.Workflow;

/** Claims to be version 1, but emits a total that is off by one on every step. */
@Workflow(type = "counter", version = 1, startsOn = Add.class)
public final class DivergentCounterLogic implements Logic<Counter, Add> {
  @Override
  public Counter createInitialState() {
    return new Counter(0);
  }

  @Override
  public Counter applyEvent(Counter counter, Add add, Context context) {
    long total = Math.addExact(counter.total(), add.amount());
    context.emitEvent(new TotalChanged(total + 1));
    return new Counter(total);
  }
}
