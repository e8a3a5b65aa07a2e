package io.pinlog.simulator.load;

import io.pinlog.simulator.kernel.Violation;
import java.util.function.Supplier;

/** The properties that a load run checks. */
enum LoadInvariant {
  /** Below 90% of the capacity, every backlog drains. */
  BACKLOG_DRAINS,
  /** Under a constant load, whether the cluster can carry it or not, leadership settles. */
  NO_THRASHING,
  /** While the other nodes can carry its load, restarting a node delays no step by 2 s. */
  PLANNED_MOVE_LATENCY,
  /** The client completes every request. */
  NO_FAILED_REQUEST;

  void checkCondition(boolean condition, Supplier<String> description) {
    if (!condition) {
      throw new Violation(this, description.get());
    }
  }
}
