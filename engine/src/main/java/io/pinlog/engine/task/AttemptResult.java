package io.pinlog.engine.task;

import io.pinlog.api.v1.TaskAttempts;

/** The state of a task after one attempt. */
public sealed interface AttemptResult {
  /** The task's outcome is stored. */
  record Finished() implements AttemptResult {}

  /** The attempt failed, and the next one is due after the backoff of {@code attempts}. */
  record Failed(TaskAttempts attempts) implements AttemptResult {}

  /** The task did not run, and has used no attempt. It may still be pending. */
  record Skipped() implements AttemptResult {}
}
