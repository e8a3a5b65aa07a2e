package io.pinlog.worker.task;

import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.StreamRecord;
import java.time.Duration;
import java.util.function.LongFunction;

/** The result of one attempt to run a task. */
sealed interface TaskOutcome {
  /** The task is over, and {@code inputFactory} creates its record for a given time. */
  record Finished(LongFunction<StreamRecord> inputFactory) implements TaskOutcome {}

  /** The timer needs no further attempt, and has no record left to append. */
  record Fired() implements TaskOutcome {}

  /** The attempt failed, and the next one is due after {@code backoff}. */
  record Failed(Failure failure, Duration backoff) implements TaskOutcome {}

  /** The task did not run. If it is still pending, a later scan finds it. */
  record Skipped() implements TaskOutcome {}
}
