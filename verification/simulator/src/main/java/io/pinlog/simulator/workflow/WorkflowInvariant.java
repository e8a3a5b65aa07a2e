package io.pinlog.simulator.workflow;

import io.pinlog.simulator.kernel.Violation;
import java.util.function.Supplier;

/** The properties that a workflow run checks, in addition to those of replication. */
enum WorkflowInvariant {
  /** P2: only the current epoch's owner appends, with the release that its generation assigns. */
  ONE_RELEASE_PER_EPOCH,
  /**
   * P3: a history replays on both releases of the generation that extends it, and on the verified
   * release of the latest generation: the shadow until finalization, then the serving release.
   */
  HISTORY_REPLAYS,
  /** P7: a snapshot equals its release's own replay, and reaches only that release. */
  SNAPSHOT_RELEASE,
  /** P10: a stream stores a request ID at most once. */
  AT_MOST_ONCE,
  /** P10: every attempt at a request gets its first final refusal, and none stores a record. */
  ONE_OUTCOME_PER_REQUEST,
  /** P1, P10: an acknowledgement describes a record that every replica holds in the end. */
  NO_ACKNOWLEDGED_SIGNAL_LOST,
  /** P10: a query or a rejection reflects a state that the stream had during the request. */
  LINEARIZABLE_QUERY,
  /** Generations never regress, and partitions use only those that the metadata group committed. */
  GENERATION_ORDER,
  /** No thread ends with an exception, and no request fails with a code that it cannot have. */
  NO_UNEXPECTED_FAILURE,
  /** After the faults end, rollouts, requests and tasks finish, and served streams are unparked. */
  LIVENESS;

  void checkCondition(boolean condition, Supplier<String> description) {
    if (!condition) {
      throw new Violation(this, description.get());
    }
  }
}
