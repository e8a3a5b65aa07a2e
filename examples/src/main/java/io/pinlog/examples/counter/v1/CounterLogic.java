package io.pinlog.examples.counter.v1;

import io.pinlog.examples.counter.Add;
import io.pinlog.examples.counter.Counter;
import io.pinlog.examples.counter.TotalChanged;
import io.pinlog.sdk.Context;
import io.pinlog.sdk.Logic;
import io.pinlog.sdk.Workflow;

/** Adds up the amounts that it receives. */
@Workflow(type = "counter", version = 1, startsOn = Add.class)
public final class CounterLogic implements Logic<Counter, Add> {
  @Override
  public Counter createInitialState() {
    return new Counter(0);
  }

  @Override
  public Counter applyEvent(Counter counter, Add add, Context context) {
    long total = Math.addExact(counter.total(), add.amount());
    context.emitEvent(new TotalChanged(total));
    return new Counter(total);
  }
}
