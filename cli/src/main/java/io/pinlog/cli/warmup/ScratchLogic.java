package io.pinlog.cli.warmup;

import io.pinlog.sdk.Context;
import io.pinlog.sdk.Logic;
import io.pinlog.sdk.Workflow;
import java.util.Optional;

/** The workflow of a warm-up. This class and its members are a whole release. */
@Workflow(type = "scratch", version = 1, startsOn = ScratchLogic.Add.class)
public final class ScratchLogic implements Logic<ScratchLogic.Sum, ScratchLogic.Add> {
  /** The only signal. */
  public record Add(long amount, Optional<String> note) {}

  /** The state. */
  public record Sum(long total) {}

  /** The emitted event. */
  public record Added(long total) {}

  @Override
  public Sum createInitialState() {
    return new Sum(0);
  }

  @Override
  public Sum applyEvent(Sum sum, Add add, Context context) {
    long total = sum.total() + add.amount();
    context.emitEvent(new Added(total));
    return new Sum(total);
  }
}
