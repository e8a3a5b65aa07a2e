package io.pinlog.worker.stream;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.pinlog.api.Outcomes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.Replies;
import io.pinlog.api.Retries;
import io.pinlog.api.TaskKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.FindRequestsResponse;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.ReplyStatus;
import io.pinlog.api.v1.RequestOutcome;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StoredRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.Task;
import io.pinlog.client.Futures;
import io.pinlog.engine.StepResult;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.engine.task.Links;
import io.pinlog.worker.link.StoreLink;
import io.pinlog.worker.logic.LogicRunner.CallKey;
import io.pinlog.worker.logic.LogicRunner.CallKind;
import io.pinlog.worker.logic.LogicWatchdog;
import io.pinlog.worker.stream.Operation.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Executes the steps that were queued for one stream, with as few appends as their size allows.
 *
 * <p>Request IDs are not cached. A step is executed as if it were new, and the store refuses the
 * append if it is not. A refusal is answered only after a lookup, which finds the original response
 * of a retry. That lookup, or a later append, confirms that the refusal was computed from the
 * current state.
 */
final class StepBatch {
  /** The result of a step whose call needs no response from the worker. */
  static final SignalResponse ANSWERED_BY_STORE =
      SignalResponse.newBuilder().setPosition(-1).build();

  private static final int MAX_RECORD_COUNT = 4096;
  private static final int MAX_BYTES = 1 << 20;

  private static final int MIN_EARLY_LOOKUP_COUNT = 8;

  private record Acceptance(Step step, SignalResponse response) {
    boolean isRetriedBy(Step other) {
      return Retries.isRetry(other.inputFactory().apply(0), step.inputFactory().apply(0));
    }
  }

  private record Refusal(Step step, Failure failure) {
    void failStep() {
      step.result().completeExceptionally(new PinlogException(failure));
    }
  }

  private record Round(
      StepExecution execution, List<Acceptance> acceptances, List<Refusal> refusals) {}

  private record Lookup(
      List<String> requestIds, CompletableFuture<FindRequestsResponse> response) {}

  private final StreamSession session;
  private final List<Step> pending;
  private int maxStepCount = MAX_RECORD_COUNT;

  // A backlog probably holds a stored request, which would get the append refused.
  private @Nullable Lookup earlyLookup;

  // For each request ID that was not found, the stream's next position at that lookup.
  private @Nullable Map<String, Long> lookupPositionsById;

  // The steps that have been executed, but not yet answered.
  private @Nullable Round round;

  // The step, if any, whose execution made the last phase require parking.
  private @Nullable Step failedStep;

  StepBatch(StreamSession session, List<Step> steps) {
    this.session = session;
    this.pending = steps;
    if (steps.size() >= MIN_EARLY_LOOKUP_COUNT
        && (session.isCachedInAnotherTerm() || session.stream.expectsRetries)) {
      earlyLookup =
          startLookup(steps.subList(0, Math.min(steps.size(), Protocol.MAX_LOOKUP_COUNT)));
    }
    session.stream.expectsRetries = false;
  }

  static SignalResponse createResponse(long position, long epoch, Pin pin, ByteString digest) {
    return SignalResponse.newBuilder()
        .setPosition(position)
        .setEpoch(epoch)
        .setLogicVersion(pin.getLogicVersion())
        .setDigest(digest)
        .build();
  }

  static SignalResponse createOriginalResponse(StoredRequest stored) {
    SignalResponse.Builder response = SignalResponse.newBuilder();
    if (stored.getHasReply()) {
      // The replies of many retries would not fit in one lookup, so the client reads each.
      response.setReplyStatus(ReplyStatus.REPLY_PENDING);
    }
    return response
        .setPosition(stored.getPosition())
        .setEpoch(stored.getEpoch())
        .setLogicVersion(stored.getLogicVersion())
        .setDigest(stored.getDigest())
        .build();
  }

  /**
   * Returns a future that completes with {@code prefetch} and with any early lookup; null if there
   * is neither.
   */
  @Nullable CompletableFuture<?> combineWithLookup(@Nullable CompletableFuture<?> prefetch) {
    if (earlyLookup == null) {
      return prefetch;
    }
    return prefetch == null
        ? earlyLookup.response()
        : CompletableFuture.allOf(prefetch, earlyLookup.response());
  }

  boolean isFinished() {
    return pending.isEmpty();
  }

  /** Answers every step. It blocks, unless {@link #canFinishWithoutBlocking}. */
  void finishSteps() {
    while (!pending.isEmpty()) {
      advanceRound();
    }
  }

  /**
   * Executes the pending steps and sends their append, or answers those that have been executed.
   */
  void advanceRound() {
    session.runOperation(this::runPhase, this::refuseStart);
  }

  /** A mismatch quotes its step's data, so no other step gets it. Returns whether steps remain. */
  private boolean refuseStart(Failure failure) {
    if (failedStep == null) {
      refuseAllSteps(failure);
    } else {
      answerRefusals(List.of(new Refusal(failedStep, failure)));
    }
    pending.removeIf(step -> step.result().isDone());
    return !pending.isEmpty();
  }

  /**
   * Returns whether one append has committed every step. Answering them then calls no user code.
   */
  boolean canFinishWithoutBlocking() {
    CompletableFuture<StoreLink.AppendOutcome> append = session.writer.findPendingAppend();
    return pending.isEmpty()
        || (round != null
            && round.acceptances().size() == pending.size()
            && append != null
            && append.state() == Future.State.SUCCESS
            && !append.resultNow().duplicate());
  }

  /** Returns whether steps remain. */
  private boolean runPhase() {
    Round executed = round;
    round = null;
    failedStep = null;
    try {
      if (executed == null) {
        executePendingSteps();
      } else {
        answerRound(executed);
      }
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

  private void answerRound(Round executed) {
    long appendPosition = session.getHead().getNextPosition();
    if (executed.acceptances().isEmpty()) {
      commitImportCompletion(executed);
      answerRefusals(executed.refusals());
    } else if (commitSteps(executed.execution(), executed.acceptances())) {
      answerRefusals(answerConfirmedRefusals(executed, appendPosition));
      if (executed.acceptances().size() + executed.refusals().size() < pending.size()) {
        answerRepeatedSteps(executed.acceptances());
      }
    }
  }

  /**
   * A final refusal must not depend on an {@code IMPORT_COMPLETED} step that is not stored. That
   * step prevents the bucket's rollback, so it is committed only if a refusal can depend on it.
   */
  private void commitImportCompletion(Round executed) {
    StepExecution execution = executed.execution();
    if (execution.getRecordCount() > 0
        && executed.refusals().stream()
            .anyMatch(refusal -> canDependOnCompletion(refusal, execution.getInstance()))
        && !execution.commitRecords()) {
      throw session.createOutdatedException();
    }
  }

  private boolean canDependOnCompletion(Refusal refusal, WorkflowInstance completed) {
    ErrorCode code = refusal.failure().getCode();
    if (code != ErrorCode.REJECTED) {
      return Outcomes.isStoredRefusal(code) && code != ErrorCode.INVALID_ARGUMENT;
    }
    // An open workflow rejects these inputs before its logic reads the state.
    StreamRecord input = refusal.step().inputFactory().apply(session.getTimeMs());
    if (completed.getStatus() == StreamStatus.STREAM_OPEN
        && (Links.startsChild(input)
            || (input.getKind() == RecordKind.CANCEL_REQUESTED
                && refusal.failure().getReason().equals("NO_CANCELLATION_HANDLER")))) {
      return false;
    }
    // Logic cannot read its tasks, so a step that only adds some changes no rejection.
    WorkflowInstance stored = StreamActions.replayInstance(session);
    return completed.getStatus() != stored.getStatus()
        || session.runner.runLogic(
            new CallKey(CallKind.SNAPSHOT, ByteString.EMPTY),
            () -> !completed.encodeState().equals(stored.encodeState()));
  }

  /**
   * Answers the pending steps that have a request ID of {@code committed}. The store would refuse
   * the next round's whole append for any of them.
   */
  private void answerRepeatedSteps(List<Acceptance> committed) {
    Map<String, Acceptance> acceptancesById = new HashMap<>();
    committed.forEach(
        acceptance -> acceptancesById.putIfAbsent(acceptance.step().requestId(), acceptance));
    List<Step> conflictingSteps = new ArrayList<>();
    for (Step step : pending) {
      Acceptance original = acceptancesById.get(step.requestId());
      if (original == null || step.result().isDone()) {
        continue;
      }
      if (original.isRetriedBy(step)) {
        session.stream.expectsRetries = true;
        step.result().complete(original.response());
      } else {
        conflictingSteps.add(step);
      }
    }
    Lists.partition(conflictingSteps, Protocol.MAX_LOOKUP_COUNT).forEach(this::answerStoredSteps);
  }

  /**
   * The committed append has confirmed the epoch and the state. A refusal is therefore valid if its
   * request ID is neither in that append nor before it. Returns the other refusals.
   */
  private List<Refusal> answerConfirmedRefusals(Round committed, long appendPosition) {
    Map<String, Long> positionsById = lookupPositionsById;
    if (positionsById == null) {
      return committed.refusals();
    }
    committed
        .acceptances()
        .forEach(acceptance -> positionsById.remove(acceptance.step().requestId()));
    List<Refusal> unconfirmed = new ArrayList<>();
    for (Refusal refusal : committed.refusals()) {
      if (positionsById.getOrDefault(refusal.step().requestId(), -1L) == appendPosition) {
        refusal.failStep();
      } else {
        unconfirmed.add(refusal);
      }
    }
    return unconfirmed;
  }

  private void executePendingSteps() {
    if (!session.isOpen() && !hasPendingTask() && !hasChildOutcome()) {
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
      refuseAllSteps(StreamParking.createParkedFailure(session));
      return;
    }
    Lookup lookup = earlyLookup;
    earlyLookup = null;
    if (lookup != null) {
      answerFoundSteps(pending, lookup);
      pending.removeIf(step -> step.result().isDone());
    }
    execution.completeImport();
    List<Acceptance> acceptances = new ArrayList<>(pending.size());
    List<Refusal> refusals = new ArrayList<>();
    Map<String, Acceptance> acceptancesById = new HashMap<>();
    LogicWatchdog watchdog = session.services.watchdog();
    int startTickNumber = watchdog.getTickNumber();
    for (Step step : pending) {
      // A round of slow steps ends early, so that they are answered and a new release takes effect.
      if (acceptances.size() == maxStepCount
          || execution.getByteCount() >= MAX_BYTES
          || (acceptances.size() + refusals.size() > 0 && watchdog.hasRunLong(startTickNumber))) {
        break;
      }
      Acceptance original = acceptancesById.get(step.requestId());
      if (original != null) {
        session.stream.expectsRetries = true;
        // Any other use of the request ID is refused once the ID is stored.
        if (original.isRetriedBy(step)) {
          acceptances.add(new Acceptance(step, original.response()));
        }
        continue;
      }
      Task task = step.task();
      if (task != null && !admitTask(execution, step, task)) {
        continue;
      }
      try {
        switch (executeStep(execution, step)) {
          case StepResult.Accepted(StreamRecord record, WorkflowInstance instance, _) -> {
            SignalResponse response =
                createResponse(
                    instance.getNextPosition() - 1,
                    session.getEpoch(),
                    instance.getPin(),
                    record.getDigest());
            acceptances.add(new Acceptance(step, Replies.addOwnReply(response, record)));
            if (pending.size() > 1) {
              acceptancesById.put(step.requestId(), acceptances.getLast());
            }
          }
          case StepResult.Refused(Failure failure) -> refusals.add(new Refusal(step, failure));
        }
      } catch (ParkingRequiredException e) {
        if (acceptances.isEmpty() && refusals.isEmpty()) {
          failedStep = step;
          throw e.setFailedStep(step);
        }
        // The earlier steps finish first. This one fails again in the next round.
        break;
      }
    }
    if (!acceptances.isEmpty()) {
      List<StoreLink.Answer> answers = new ArrayList<>(acceptances.size());
      for (Acceptance acceptance : acceptances) {
        if (acceptance.step().callId() != 0) {
          answers.add(new StoreLink.Answer(acceptance.step().callId(), acceptance.response()));
        }
      }
      execution.startCommit(answers);
    }
    round = new Round(execution, acceptances, refusals);
    session.suspendOperation();
  }

  /**
   * Returns whether {@code task} may finish now, and answers {@code step} if it is certain not to.
   */
  private boolean admitTask(StepExecution execution, Step step, Task task) {
    // If an uncommitted step may be the cause, the next round decides.
    boolean isCommitted = execution.getRecordCount() == 0;
    if (!execution.getInstance().isTaskRunnable(task)) {
      if (isCommitted) {
        step.result().complete(SignalResponse.getDefaultInstance());
      }
      return false;
    }
    if (TaskKind.getKind(task).getOrder() == TaskKind.Order.DUE_TIME
        && execution.getInstanceWithTimerOrder().hasEarlierTimer(task)) {
      if (isCommitted) {
        String message =
            "Stream %s: another timer must fire before %s"
                .formatted(session.streamId, task.getTaskId());
        step.result().completeExceptionally(new PinlogException(ErrorCode.CONFLICT, message));
      }
      return false;
    }
    return true;
  }

  private StepResult executeStep(StepExecution execution, Step step) {
    StreamRecord input = step.inputFactory().apply(session.getTimeMs());
    StepResult result = execution.executeInput(input);
    // Like an effect's result, the outcome of a child cannot be refused.
    if ((step.task() != null || input.getKind() == RecordKind.CHILD_FINISHED)
        && result instanceof StepResult.Refused(Failure failure)) {
      if (step.inputFactory() instanceof EffectInputFactory effect
          && (effect.logicVersion() != execution.getInstance().getPin().getLogicVersion()
              || effect.generation() != session.getDeployment().getGeneration())) {
        // A migration or a rollout that overtook the attempt is no fault of the release.
        return new StepResult.Refused(EffectInputFactory.markOvertaken(failure));
      }
      throw new ParkingRequiredException(failure, false);
    }
    return result instanceof StepResult.Refused(Failure refusal)
        ? new StepResult.Refused(StartRefusals.resolveRefusal(session, input, refusal))
        : result;
  }

  private boolean commitSteps(StepExecution execution, List<Acceptance> acceptances) {
    try {
      if (execution.finishCommit()) {
        maxStepCount = Math.min(2 * maxStepCount, MAX_RECORD_COUNT);
        for (Acceptance acceptance : acceptances) {
          boolean answered = session.writer.hasStoreAnswered() && acceptance.step().callId() != 0;
          acceptance.step().result().complete(answered ? ANSWERED_BY_STORE : acceptance.response());
        }
        return true;
      }
    } catch (PinlogException e) {
      // A final failure is the stored outcome of one step, which the lookup finds.
      if (!e.isFinal()) {
        isolateInvalidStep(acceptances, e);
        return false;
      }
    }
    if (!answerDuplicates()) {
      throw session.createOutdatedException();
    }
    return false;
  }

  /**
   * The store has refused a record, so only the step that produced it may fail. Halving the round
   * finds that step in a logarithmic number of appends, and each commit doubles the round again.
   */
  private void isolateInvalidStep(List<Acceptance> acceptances, PinlogException error) {
    if (error.getCode() != ErrorCode.LIMIT_EXCEEDED
        && error.getCode() != ErrorCode.INVALID_ARGUMENT
        && error.getCode() != ErrorCode.REJECTED) {
      throw error;
    }
    Step step = acceptances.getFirst().step();
    if (acceptances.size() > 1) {
      maxStepCount = acceptances.size() / 2;
    } else if (step.task() != null) {
      throw new ParkingRequiredException(error.getFailure(), false).setFailedStep(step);
    } else {
      answerRefusals(List.of(new Refusal(step, error.getFailure())));
    }
  }

  /** Answers the pending steps that are already stored, and returns whether there were any. */
  private boolean answerDuplicates() {
    boolean found = false;
    for (List<Step> steps : Lists.partition(pending, Protocol.MAX_LOOKUP_COUNT)) {
      FindRequestsResponse stored = answerStoredSteps(steps);
      found |= stored.getRequestsCount() + stored.getOutcomesCount() > 0;
    }
    return found;
  }

  private FindRequestsResponse answerStoredSteps(List<Step> steps) {
    return answerFoundSteps(steps, startLookup(steps));
  }

  private Lookup startLookup(List<Step> steps) {
    List<String> requestIds = steps.stream().map(Step::requestId).distinct().toList();
    return new Lookup(requestIds, session.startLookup(requestIds));
  }

  private FindRequestsResponse answerFoundSteps(List<Step> steps, Lookup lookup) {
    FindRequestsResponse found = Futures.await(lookup.response());
    Map<String, StoredRequest> storedById =
        Maps.uniqueIndex(found.getRequestsList(), StoredRequest::getRequestId);
    for (Step step : steps) {
      StoredRequest stored = storedById.get(step.requestId());
      if (stored != null) {
        session.stream.expectsRetries = true;
        // Two attempts at one task can have different outcomes.
        Retries.findConflict(session.streamId, step.inputFactory().apply(0), stored)
            .filter(_ -> step.task() == null)
            .ifPresentOrElse(
                step.result()::completeExceptionally,
                () -> step.result().complete(createOriginalResponse(stored)));
      } else if (found.containsOutcomes(step.requestId())) {
        session.stream.expectsRetries = true;
        RequestOutcome outcome = found.getOutcomesOrThrow(step.requestId());
        new Refusal(step, Outcomes.createRetryFailure(session.streamId, step.requestId(), outcome))
            .failStep();
      }
    }
    if (lookupPositionsById == null) {
      lookupPositionsById = new HashMap<>();
    }
    for (String requestId : lookup.requestIds()) {
      if (!storedById.containsKey(requestId)) {
        lookupPositionsById.put(requestId, found.getNextPosition());
      }
    }
    return found;
  }

  private boolean hasChildOutcome() {
    return pending.stream()
        .anyMatch(step -> step.inputFactory().apply(0).getKind() == RecordKind.CHILD_FINISHED);
  }

  boolean hasPendingTask() {
    for (Step step : pending) {
      if (step.task() != null) {
        return true;
      }
    }
    return false;
  }

  private void refuseAllSteps(Failure failure) {
    answerRefusals(pending.stream().map(step -> new Refusal(step, failure)).toList());
  }

  private void answerRefusals(List<Refusal> refusals) {
    if (refusals.isEmpty()) {
      return;
    }
    for (List<Refusal> chunk : Lists.partition(refusals, Protocol.MAX_LOOKUP_COUNT)) {
      FindRequestsResponse found = answerStoredSteps(Lists.transform(chunk, Refusal::step));
      for (Refusal refusal : chunk) {
        if (!refusal.step().result().isDone()) {
          session.checkHead(found.getOwnership(), found.getNextPosition());
          refusal.failStep();
        }
      }
    }
  }
}
