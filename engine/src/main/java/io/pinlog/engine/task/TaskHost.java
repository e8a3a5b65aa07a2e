package io.pinlog.engine.task;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.HandlerResponse;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.TaskAttempts;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongFunction;

/**
 * The clock, storage and user code that {@link TaskMachine} needs for one attempt at one task. A
 * host decides nothing: the worker's uses the cluster, and the test kit's uses memory. Any method
 * may block.
 */
public interface TaskHost {
  /** The effect handler that the stream's release is bound to. */
  interface Handler {
    EffectDefinition getDefinition();

    boolean isRemote();

    /** Returns a value that is not empty, and that marks a kept result. */
    ByteString getFingerprint();

    /** Returns nothing if the task stopped being runnable while it waited for its turn. */
    Optional<HandlerResponse> runEffect(int attempt) throws InterruptedException;

    Optional<Payload> createFailureEvent(String message) throws InterruptedException;
  }

  long getTimeMs();

  /** Fires the timer, after its stream's earlier ones. Returns false if it is not due after all. */
  boolean fireTimer();

  /**
   * Returns whether the task is pending, its stream is not parked, and it waits for no earlier
   * task. It is called before the methods below.
   */
  boolean prepareTask();

  /** Returns the IDs of the links whose terminations wait behind the task, which is a signal. */
  List<String> listTerminatedLinks();

  /** Returns whether the workflow has accepted a cancellation request since it decided the task. */
  boolean isCancellationRequested();

  /** Returns whether the workflow is completed or cancelled now. */
  boolean isWorkflowClosed();

  /** Creates the record that ends a child's link to its parent. */
  interface ResultReporter {
    /** {@code state} is the query result; empty if the history cannot be replayed. */
    StreamRecord createInput(StreamStatus status, ByteString state, long timeMs);
  }

  /**
   * Queries the workflow and stores the record of {@code reporter}, with no step in between. Does
   * nothing if the workflow is open, or the task has finished.
   */
  void reportResult(ResultReporter reporter) throws InterruptedException;

  /** Returns the latest attempts, which may be newer than the task's own. */
  TaskAttempts loadAttempts();

  void storeAttempts(TaskAttempts attempts) throws InterruptedException;

  /**
   * Stores a successor from {@link Leases}, unless the task has changed. Whichever is stored runs
   * again at its due time, or waits for a poll.
   */
  void replaceTask(Task next) throws InterruptedException;

  /** Throws {@code UNKNOWN_VERSION} if there is none. */
  Handler findHandler();

  /** Returns the receiver's failure, or nothing if it has applied {@code signal}. */
  Optional<Failure> sendSignal(SignalRequest signal) throws InterruptedException;

  /**
   * Makes {@code refusal} the outcome of the current {@link TaskSet#listSignalsAfterStart} of the
   * task, which is a start. Does nothing if their receiver exists.
   */
  void refuseSignalsAfterStart(Failure refusal);

  /** Returns whether an operator's refusal is final, and withdraws that of an interrupted reset. */
  boolean confirmRefusal();

  /** Returns the time since the sender's partition last changed its owner or its deployment. */
  long getHandoffAgeMs();

  /** Executes and stores the record that {@code inputFactory} creates for a given time. */
  void appendOutcome(LongFunction<StreamRecord> inputFactory) throws InterruptedException;

  /**
   * Like {@link #appendOutcome}. If the step fails, the host stores the attempts that {@code
   * keptResultFactory} creates for that failure, no later than the parking, and throws. It stores
   * none if a migration or a rollout during the attempt has made the event unreadable.
   */
  void appendResult(
      LongFunction<StreamRecord> inputFactory, Function<Failure, TaskAttempts> keptResultFactory)
      throws InterruptedException;

  /** Parks the stream if {@code cause} is a fault of its release, and otherwise throws it. */
  void parkStream(PinlogException cause);
}
