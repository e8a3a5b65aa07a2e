package io.pinlog.engine;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.StreamRecord;
import java.util.List;

/** The outcome of executing one input. The instance that executed it is unchanged either way. */
public sealed interface StepResult {
  /** The record to append, and the instance that is current once it has committed. */
  record Accepted(StreamRecord record, WorkflowInstance instance, List<LogMessage> logMessages)
      implements StepResult {}

  /** Nothing is to be stored. */
  record Refused(Failure failure) implements StepResult {}

  /** Returns the accepted step, or throws its failure. */
  default Accepted requireAccepted() {
    if (this instanceof Refused refused) {
      throw new PinlogException(refused.failure());
    }
    return (Accepted) this;
  }
}
