package io.pinlog.simulator.imports;

import io.pinlog.simulator.kernel.Violation;

/** The properties that an import run checks. */
enum ImportInvariant {
  /** P8: every committed legacy change is in its stream once and in order. */
  EXACTLY_ONCE,
  /** No claim is writable in both systems, and none returns to the source after an append. */
  SINGLE_WRITER,
  /** A bucket becomes live only with a fence that a failover of the source keeps. */
  FENCE_SURVIVES_FAILOVER,
  /** A worker has folded every change of a bucket before the bucket becomes live. */
  FOLDED_BEFORE_CUTOVER,
  /** The store confirms no state that a worker has cached before a rollback. */
  ROLLBACK_INVALIDATES_CACHE,
  /** No command removes the feed of a later generation that an importer has resumed. */
  GENERATION_FENCES_SOURCE,
  /** An importer stops only if it was killed or taken over, or its slot was dropped. */
  NO_UNEXPECTED_FAILURE,
  /** After the faults end, the cutover completes. */
  LIVENESS;

  void checkCondition(boolean condition, String description) {
    if (!condition) {
      throw new Violation(this, description);
    }
  }
}
