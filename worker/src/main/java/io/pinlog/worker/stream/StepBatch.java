package io.pinlog.worker.stream;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.FindRecordResponse;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import io.pinlog.client.Futures;
import io.pinlog.engine.StepResult;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.worker.stream.Operation.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Executes the steps that were queued for one stream, with as few appends as their size allows.
 *
 * <p>Request IDs are not cached. A step is executed as if it were new, and the store refuses the
 * append if it is not. A refusal is answered only after a lookup, which finds the original response
 * of a retry and confirms that the refusal was computed from the current state.
 */
final class StepBatch {
  private static final int MAX_RECORD_COUNT = 4096;
  private static final int MAX_BYTES = 1 << 20;

  private record Acceptance(Step step, SignalResponse response) {}

  private record Refusal(Step step, Failure failure) {}

  private final StreamSession session;
  private final List<Step> pending;
  private final Supplier<List<Step>> queuedSignals;
  private int maxStepCount = MAX_RECORD_COUNT;

  /** {@code queuedSignals} removes and returns the signals that arrived after {@code steps}. */
  StepBatch(StreamSession session, List<Step> steps, Supplier<List<Step>> queuedSignals) {
    this.queuedSignals = queuedSignals;
    this.session = session;
    this.pending = steps;
  }

  static SignalResponse createResponse(long position, long epoch, Pin pin, ByteString digest) {
    return SignalResponse.newBuilder()
        .setPosition(position)
        .setEpoch(epoch)
        .setLogicVersion(pin.getLogicVersion())
        .setDigest(digest)
        .build();
  }

  static SignalResponse createOriginalResponse(FindRecordResponse found) {
    return createOriginalResponse(found.getRecord(), found.getPin());
  }

  private static SignalResponse createOriginalResponse(StreamRecord record, Pin pin) {
    return createResponse(record.getPosition(), record.getEpoch(), pin, record.getDigest());
  }

  void executeSteps() {
    boolean hasPending = true;
    while (hasPending) {
      hasPending = session.runOperation(this::executeRound);
    }
  }

  /** Makes at most one append, and returns whether steps remain. */
  private boolean executeRound() {
    try {
      executePendingSteps();
    } catch (ParkingRequiredException e) {
      // A retry of a stored signal must not park the stream.
      if (!answerDuplicates()) {
        throw e;
      }
    } finally {
      pending.removeIf(step -> step.result().isDone());
    }
    return !pending.isEmpty();
  }

  private void executePendingSteps() {
    if (!session.isOpen() && !hasPendingTask()) {
      // Needs no release, so a signal neither rehydrates nor parks a closed stream.
      String message =
          "Stream %s: expected an open workflow, found %s"
              .formatted(session.streamId, session.getHead().getStatus());
      refuseAllSteps(
          Failure.newBuilder()
              .setCode(ErrorCode.REJECTED)
              .setReason("WORKFLOW_CLOSED")
              .setMessage(message)
              .build());
      return;
    }
    if (session.stream.confirmedEpoch != session.getEpoch() && hasPendingTask()) {
      // An outdated state would drop the task without an append that reveals it.
      session.confirmHead();
    }
    StepExecution execution = StepExecution.beginUnlessParked(session);
    if (execution == null) {
      refuseAllSteps(session.createParkedFailure());
      return;
    }
    List<StreamRecord> tail = session.findRehydratedTail();
    if (tail != null) {
      // These are newer than the head, but an append or a lookup confirms each of their results.
      pending.addAll(queuedSignals.get());
      answerDuplicatesInTail(tail);
    }
    execution.completeImport();
    List<Acceptance> acceptances = new ArrayList<>();
    List<Refusal> refusals = new ArrayList<>();
    Set<String> acceptedIds = new HashSet<>();
    for (Step step : pending) {
      if (acceptances.size() == maxStepCount || execution.getByteCount() >= MAX_BYTES) {
        break;
      }
      if (acceptedIds.contains(step.requestId())) {
        continue;
      }
      Task task = step.task();
      if (task != null && !execution.getInstance().isTaskPending(task)) {
        // If an uncommitted step has cancelled the task, the next round decides.
        if (execution.getRecordCount() == 0) {
          step.result().complete(SignalResponse.getDefaultInstance());
        }
        continue;
      }
      try {
        switch (executeStep(execution, step)) {
          case StepResult.Accepted(StreamRecord record, WorkflowInstance instance) -> {
            acceptedIds.add(step.requestId());
            acceptances.add(
                new Acceptance(
                    step,
                    createResponse(
                        instance.getNextPosition() - 1,
                        session.getEpoch(),
                        instance.getPin(),
                        record.getDigest())));
          }
          case StepResult.Refused(Failure failure) -> refusals.add(new Refusal(step, failure));
        }
      } catch (ParkingRequiredException e) {
        if (acceptances.isEmpty() && refusals.isEmpty()) {
          throw e;
        }
        // The earlier steps finish first. This one fails again in the next round.
        break;
      }
    }
    if (acceptances.isEmpty() || commitSteps(execution, acceptances)) {
      answerRefusals(refusals);
    }
  }

  private StepResult executeStep(StepExecution execution, Step step) {
    StepResult result = execution.executeInput(step.inputFactory().apply(session.getTimeMs()));
    if (step.task() != null && result instanceof StepResult.Refused(Failure failure)) {
      throw new ParkingRequiredException(failure, false);
    }
    return result;
  }

  private boolean commitSteps(StepExecution execution, List<Acceptance> acceptances) {
    try {
      if (execution.commitRecords()) {
        acceptances.forEach(
            acceptance -> acceptance.step().result().complete(acceptance.response()));
        return true;
      }
    } catch (PinlogException e) {
      if (e.getCode() != ErrorCode.LIMIT_EXCEEDED && e.getCode() != ErrorCode.INVALID_ARGUMENT) {
        throw e;
      }
      isolateInvalidStep(acceptances, e);
      return false;
    }
    if (!answerDuplicates()) {
      throw session.createOutdatedException();
    }
    return false;
  }

  /** The store has refused a record, so only the step that produced it may fail. */
  private void isolateInvalidStep(List<Acceptance> acceptances, PinlogException error) {
    Step step = acceptances.getFirst().step();
    if (acceptances.size() > 1) {
      maxStepCount = 1;
    } else if (step.task() != null) {
      throw new ParkingRequiredException(error.getFailure(), false);
    } else {
      answerRefusals(List.of(new Refusal(step, error.getFailure())));
    }
  }

  /** Answers the pending steps that are already stored, and returns whether there were any. */
  private boolean answerDuplicates() {
    List<FindRecordResponse> lookups = findRecords(pending);
    for (int index = 0; index < lookups.size(); index++) {
      if (lookups.get(index).hasRecord()) {
        pending.get(index).result().complete(createOriginalResponse(lookups.get(index)));
      }
    }
    return lookups.stream().anyMatch(FindRecordResponse::hasRecord);
  }

  /** Signals whose responses a failover lost are among the newest records, so need no lookup. */
  private void answerDuplicatesInTail(List<StreamRecord> tail) {
    Map<String, StreamRecord> recordsByRequestId = new HashMap<>();
    for (StreamRecord record : tail.reversed()) {
      recordsByRequestId.put(record.getRequestId(), record);
      if (record.hasPin()) {
        // Earlier records do not have the head's pin.
        break;
      }
    }
    Pin pin = session.getHead().getPin();
    for (Step step : pending) {
      StreamRecord record = recordsByRequestId.get(step.requestId());
      if (record != null && step.task() == null) {
        step.result().complete(createOriginalResponse(record, pin));
      }
    }
    pending.removeIf(step -> step.result().isDone());
  }

  private boolean hasPendingTask() {
    return pending.stream().anyMatch(step -> step.task() != null);
  }

  private void refuseAllSteps(Failure failure) {
    answerRefusals(pending.stream().map(step -> new Refusal(step, failure)).toList());
  }

  private void answerRefusals(List<Refusal> refusals) {
    if (refusals.isEmpty()) {
      return;
    }
    List<FindRecordResponse> lookups = findRecords(refusals.stream().map(Refusal::step).toList());
    for (int index = 0; index < lookups.size(); index++) {
      FindRecordResponse found = lookups.get(index);
      Refusal refusal = refusals.get(index);
      if (found.hasRecord()) {
        refusal.step().result().complete(createOriginalResponse(found));
      } else {
        session.checkHead(found.getOwnership(), found.getNextPosition());
        refusal.step().result().completeExceptionally(new PinlogException(refusal.failure()));
      }
    }
  }

  private List<FindRecordResponse> findRecords(List<Step> steps) {
    var lookups = steps.stream().map(step -> session.findRecord(step.requestId())).toList();
    return lookups.stream().map(Futures::await).toList();
  }
}
