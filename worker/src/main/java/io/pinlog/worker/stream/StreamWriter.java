package io.pinlog.worker.stream;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Tasks;
import io.pinlog.api.Traces;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Parking;
import io.pinlog.api.v1.RecordAttemptsRequest;
import io.pinlog.api.v1.SetParkingRequest;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.client.Futures;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.worker.link.StoreLink;
import io.pinlog.worker.logic.HydratedState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends a session's appends and parkings, and advances the cached head when they commit. */
final class StreamWriter {
  /** Whatever reads the records is computed before the append, while they are in the CPU cache. */
  private record PendingAppend(
      List<StreamRecord> records,
      StreamHead nextHead,
      ByteString headSnapshots,
      boolean migrates,
      boolean unparks,
      boolean createsTasks,
      CompletableFuture<StoreLink.AppendOutcome> response) {}

  private final StreamSession session;
  private @Nullable PendingAppend pendingAppend;
  private boolean storeAnswered;
  private long appendCost;

  StreamWriter(StreamSession session) {
    this.session = session;
  }

  /**
   * Appends {@code records}, advances the head and drops the cached states. Returns false, with
   * nothing appended, if one of the request IDs is already stored.
   */
  boolean appendRecords(List<StreamRecord> records) {
    startAppend(records, ByteString.EMPTY, List.of(), null);
    return finishAppend(List::of);
  }

  /** Lets {@code Baselines} order the append and a takeover without a clock. */
  private List<StreamRecord> addGeneration(List<StreamRecord> records) {
    StreamRecord first = records.getFirst();
    Deployment deployment = session.getDeployment();
    VersionAssignment assignment =
        first.hasPin()
            ? Deployments.findAssignment(
                deployment, session.streamType, first.getPin().getLogicVersion())
            : session.findAssignment();
    if (assignment == null || !assignment.getStoresGeneration()) {
      return records;
    }
    List<StreamRecord> result = new ArrayList<>(records);
    result.set(0, first.toBuilder().setGeneration(deployment.getGeneration()).build());
    return result;
  }

  /** Sends an append without waiting. The operation's next action must be {@link #finishAppend}. */
  void startAppend(
      List<StreamRecord> steps,
      ByteString headSnapshots,
      List<StoreLink.Answer> answers,
      @Nullable WorkflowInstance nextInstance) {
    List<StreamRecord> records =
        session.hasFourthLevel()
            ? addGeneration(steps)
            : steps.stream().map(Traces::removeFourthLevelFields).toList();
    StreamHead nextHead = session.stream.computeNextHead(records);
    StoreLink.GuardedResponse responses =
        session.queries == null
            ? StoreLink.GuardedResponse.NONE
            : session.queries.computeResponses(session, nextHead, nextInstance);
    AppendRequest request =
        session.describeHead().addAllRecords(records).setHeadSnapshots(headSnapshots).build();
    pendingAppend =
        new PendingAppend(
            records,
            nextHead,
            headSnapshots,
            Tasks.replacesState(records.getLast().getKind()),
            session.getHead().hasParking(),
            Tasks.createsTasks(records),
            startWrite(
                () ->
                    session
                        .services
                        .link()
                        .appendRecords(session.slot, request, answers, responses)));
    appendCost += BatchWindows.computeAppendCost(request);
  }

  /** Returns whether the store has sent the answers of the last committed append. */
  boolean hasStoreAnswered() {
    return storeAnswered;
  }

  /** Returns the sum of {@link BatchWindows#computeAppendCost} over this session's appends. */
  long getAppendCost() {
    return appendCost;
  }

  @Nullable CompletableFuture<StoreLink.AppendOutcome> findPendingAppend() {
    return pendingAppend == null ? null : pendingAppend.response();
  }

  /** Fences the append, if any, whose outcome an error has prevented the session from reading. */
  void abandonAppend() {
    if (pendingAppend != null) {
      session.fenceEpoch();
    }
  }

  /**
   * Waits like {@link #appendRecords}. If the append has committed, {@code nextStates} supplies the
   * states after it.
   */
  boolean finishAppend(Supplier<List<HydratedState>> nextStates) {
    PendingAppend append = requireNonNull(pendingAppend);
    pendingAppend = null;

    StoreLink.AppendOutcome response;
    try {
      response = awaitWrite(append.response());
    } catch (PinlogException e) {
      if (e.getCode() == ErrorCode.CONFLICT || e.isFinal()) {
        // Nothing was written, so the head need not be read again.
        session.stream.invalidated = false;
        if (!e.isFinal()) {
          return false;
        }
      }
      throw e.getCode() == ErrorCode.STREAM_PARKED ? session.createOutdatedException() : e;
    }
    if (response.duplicate()) {
      return false;
    }
    storeAnswered = response.answered();
    session.stream.advanceHead(append.nextHead(), append.headSnapshots(), nextStates);
    if (append.migrates()) {
      session.stream.minimumEpoch = response.logIndex();
    }
    session.markHeadConfirmed();
    session.services.listener().onAppend(session.streamId, append.records());
    if (session.queries != null) {
      session.queries.answerQueries(storeAnswered);
    }
    if (append.createsTasks()) {
      session
          .services
          .listener()
          .onRecordsCommitted(session.partition.getGroupId(), session.streamId, append.records());
    }
    if (append.unparks()) {
      session.services.listener().onStreamResumed(session.partition.getGroupId());
    }
    return true;
  }

  void setParking(@Nullable Parking parking, @Nullable RecordAttemptsRequest keptResult) {
    var request =
        SetParkingRequest.newBuilder()
            .setStreamId(session.streamId)
            .setEpoch(session.getEpoch())
            .setExpectedPosition(session.getHead().getNextPosition());
    if (keptResult != null) {
      request.setKeptResult(keptResult);
    }
    StreamHead.Builder head = session.getHead().toBuilder().clearParking();
    if (parking != null) {
      request.setParking(parking);
      head.setParking(parking);
    }
    session.stream.replaceHead(
        awaitWrite(
            startWrite(
                () ->
                    session
                        .services
                        .store()
                        .setParking(request.build())
                        .thenApply(_ -> head.build()))));
    session.markHeadConfirmed();
  }

  /** Leaves the head invalidated. */
  private <T> CompletableFuture<T> startWrite(Supplier<CompletableFuture<T>> write) {
    session.invalidateHead();
    try {
      return write.get();
    } catch (RuntimeException | OutOfMemoryError e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /**
   * A write with an unknown outcome ends the epoch: otherwise it could commit after a retry of one
   * of its signals had been rejected.
   */
  private <T> T awaitWrite(CompletableFuture<T> write) {
    try {
      return Futures.await(write);
    } catch (RuntimeException | OutOfMemoryError e) {
      PinlogException failure = PinlogException.from(e);
      if (failure.getCode() != ErrorCode.UNAVAILABLE && failure.getCode() != ErrorCode.INTERNAL) {
        throw failure;
      }
      session.fenceEpoch();
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "Stream %s: the outcome of a write is unknown: %s"
              .formatted(session.streamId, failure.getMessage()),
          failure);
    }
  }
}
