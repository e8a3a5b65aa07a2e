package io.pinlog.worker.stream;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.Failures;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.FindRequestsRequest;
import io.pinlog.api.v1.FindRequestsResponse;
import io.pinlog.api.v1.LoadStreamResponse;
import io.pinlog.api.v1.Ownership;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.client.Futures;
import io.pinlog.worker.link.StoreLink;
import io.pinlog.worker.logic.FirstPage;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.HydratedState;
import io.pinlog.worker.logic.LogicRunner;
import io.pinlog.worker.ownership.OwnedApplication;
import io.pinlog.worker.ownership.OwnedPartition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Exclusive access to one stream: its ownership, its head and its states. Methods block. One that
 * finds the cache or the ownership outdated throws {@code STALE_EPOCH} or {@code WRONG_POSITION},
 * and {@link #runOperation} starts the operation again.
 */
final class StreamSession {
  private static final int MAX_ATTEMPT_COUNT = 16;

  /** A snapshot's size understates the heap use of a state that has many small values. */
  private static final int MAX_UNMEASURED_BYTES = 4 << 10;

  final String streamId;
  final String streamType;
  final StreamServices services;
  final CachedStream stream;
  final LogicRunner runner;

  /** Null unless the batch has queries that an append or a check may answer. */
  @Nullable GuardedQueries queries;

  final int slot;
  final StreamWriter writer = new StreamWriter(this);
  final OwnedPartition partition;

  private OwnedApplication application;
  private final StreamLoader loader;

  private boolean suspended;
  private int attemptCount;
  private boolean hasRequiredParking;
  // The store has confirmed the head during this session, which began after its requests arrived.
  private boolean headConfirmed;

  StreamSession(
      StreamServices services,
      OwnedPartition partition,
      CachedStream stream,
      int slot,
      String streamType,
      OwnedApplication application,
      LogicRunner runner) {
    this.services = services;
    this.partition = partition;
    this.stream = stream;
    this.slot = slot;
    this.runner = runner;
    this.loader = new StreamLoader(services, stream);
    this.streamId = stream.streamId;
    this.streamType = streamType;
    this.application = application;
  }

  /**
   * Runs {@code operation} until it has used a current head and epoch. If it requires parking
   * twice, the stream parks and it runs again on the parked stream. The first failure is not
   * trusted, because another stream's logic may have exhausted the heap.
   */
  <T> T runOperation(Supplier<T> operation) {
    return runOperation(
        operation,
        failure -> {
          throw new PinlogException(failure);
        });
  }

  /** A stream without records cannot park, so {@code startFailureHandler} gets the cause. */
  <T> T runOperation(Supplier<T> operation, Function<Failure, T> startFailureHandler) {
    if (!suspended) {
      attemptCount = 0;
      hasRequiredParking = false;
    }
    for (; attemptCount < MAX_ATTEMPT_COUNT; attemptCount++) {
      try {
        if (!suspended) {
          refreshHead();
        }
        suspended = false;
        try {
          return operation.get();
        } catch (ParkingRequiredException e) {
          if (hasRequiredParking) {
            StreamParking.parkStream(this, e);
            if (!hasRecords()) {
              return startFailureHandler.apply(e.getFailure());
            }
          }
          hasRequiredParking = true;
          stream.invalidated = true;
        }
      } catch (PinlogException e) {
        if (e.getCode() != ErrorCode.STALE_EPOCH && e.getCode() != ErrorCode.WRONG_POSITION) {
          throw e;
        }
        stream.invalidated = true;
      } finally {
        loader.dropPages();
      }
    }
    throw new PinlogException(
        ErrorCode.UNAVAILABLE,
        "Stream %s: the epoch or the position changed in each of %d attempts"
            .formatted(streamId, MAX_ATTEMPT_COUNT));
  }

  /** Makes the next {@link #runOperation} continue the running attempt, with its head and epoch. */
  void suspendOperation() {
    suspended = true;
  }

  /** Starts the load that a step would begin with. Returns null if none is needed. */
  @Nullable CompletableFuture<?> startPrefetch() {
    return needsPages() && isOpen() && !getHead().hasParking()
        ? loader.startPrefetch(StreamLoader.Mode.SPECULATIVE_PAGES)
        : null;
  }

  /** Starts the linearizable load that a query would begin with. */
  CompletableFuture<?> startConfirmation() {
    return loader.startPrefetch(needsPages() ? StreamLoader.Mode.PAGES : StreamLoader.Mode.HEAD);
  }

  private boolean needsPages() {
    VersionAssignment assignment = findAssignment();
    return isCachedInAnotherTerm()
        || (assignment != null
            && (stream.lacksState(assignment.getRelease())
                || stream.lacksState(assignment.getShadowRelease())));
  }

  /**
   * Applies the completed prefetch, and predicts whether steps can execute without waiting. A wrong
   * prediction only delays other streams briefly.
   */
  boolean prepareSteps(boolean includesTask) {
    CompletableFuture<LoadStreamResponse> prefetch = loader.findPrefetch();
    if (prefetch != null) {
      stream.invalidated = true;
      LoadStreamResponse response =
          prefetch.state() == Future.State.SUCCESS ? prefetch.resultNow() : null;
      if (response == null
          || response.getImporting()
          || !isOwnEpoch(response.getOwnership(), response.getMinimumEpoch())) {
        loader.dropSpeculativePrefetch();
        return false;
      }
      confirmHead();
    }
    VersionAssignment assignment = findAssignment();
    return !stream.invalidated
        && !isCachedInAnotherTerm()
        && !partition.isRevoked()
        && !partition.isHandoffPending()
        && isOpen()
        && !getHead().hasParking()
        && (!includesTask || stream.confirmedEpoch == getEpoch())
        && assignment != null
        && !needsStoredStateCheck(assignment.getRelease())
        && loader.canComputeState(assignment.getRelease())
        && loader.canComputeState(assignment.getShadowRelease());
  }

  boolean isImporting() {
    return loader.isImporting();
  }

  OwnedPartition getPartition() {
    return partition;
  }

  StreamHead getHead() {
    return stream.getHead();
  }

  boolean hasRecords() {
    return getHead().getNextPosition() > 0;
  }

  boolean isOpen() {
    return getHead().getStatus() == StreamStatus.STREAM_OPEN;
  }

  Deployment getDeployment() {
    return application.deployment();
  }

  @Nullable Standby findStandby() {
    return services.standbys().findStandby(partition, streamType);
  }

  int getFeatureLevel() {
    return partition.getFeatureLevel();
  }

  boolean canStoreStateSamples() {
    return partition.getFeatureLevel() >= FeatureLevels.FOURTH_LEVEL;
  }

  /** Returns the time of a new record, from which close times and due times follow. */
  long getTimeMs() {
    return partition.getEnvironment().getRecordTimeMs(streamId);
  }

  long getEpoch() {
    return Math.max(application.epoch(), stream.minimumEpoch);
  }

  /** Returns the releases of the stream's logic version, or of the one it would start on. */
  @Nullable VersionAssignment findAssignment() {
    return hasRecords()
        ? Deployments.findAssignment(
            getDeployment(), streamType, getHead().getPin().getLogicVersion())
        : Deployments.findStartAssignment(getDeployment(), streamType, slot);
  }

  /** Reads the head through the partition, unless this session has already read or written it. */
  void confirmHead() {
    if (isHeadConfirmed()) {
      return;
    }
    StreamLoader.Mode mode =
        loader.resolveMode(
            !stream.getStates().isEmpty() && !isCachedInAnotherTerm()
                ? StreamLoader.Mode.HEAD
                : StreamLoader.Mode.PAGES);
    LoadStreamResponse response = loader.loadStream(mode);
    if (!isOwnEpoch(response.getOwnership(), response.getMinimumEpoch())) {
      if (partition.awaitApplication(streamType).epoch() == application.epoch()) {
        partition.awaitReconciliation();
      }
      throw createOutdatedException();
    }
    stream.replaceHead(response.getHead());
    stream.minimumEpoch = response.getMinimumEpoch();
    markHeadConfirmed();
    headConfirmed = mode != StreamLoader.Mode.SPECULATIVE_PAGES;
    loader.dropPages();
    VersionAssignment assignment = findAssignment();
    if (mode != StreamLoader.Mode.HEAD && assignment != null) {
      loader.retainPages(response, assignment);
    }
  }

  /** Checks the cached head against the result of a linearizable read. */
  void checkHead(Ownership ownership, long nextPosition) {
    if (!isOwnEpoch(ownership, stream.minimumEpoch)
        || stream.confirmedEpoch != getEpoch()
        || nextPosition != getHead().getNextPosition()) {
      throw createOutdatedException();
    }
  }

  /** Reads nothing, but restores a cached snapshot, for which it may have to load the release. */
  @Nullable HydratedState findCachedState(ByteString release) {
    HydratedState state = stream.findState(release);
    Snapshot snapshot = state == null ? stream.findSnapshot(release) : null;
    if (snapshot != null) {
      state = services.replayer().restoreSnapshot(snapshot, getHead(), release, runner);
      if (state != null) {
        stream.addState(state);
      }
    }
    return state;
  }

  /** Returns the state of an existing stream at its head, rehydrating it if necessary. */
  HydratedState getState(ByteString release) {
    if (needsStoredStateCheck(release)) {
      new StoredStates(services, getDeployment()).checkState(getHead(), release);
      stream.recordStoredStateCheck(getDeployment().getGeneration(), release);
    }
    HydratedState state = findCachedState(release);
    if (state == null) {
      state = loader.resumeStandbyState(release);
      if (state == null) {
        FirstPage page = loader.getFirstPage(release);
        if (!page.head().equals(getHead())) {
          throw createOutdatedException();
        }
        state = services.replayer().startRehydration(page, release, runner).replayToHead();
      }
      cacheState(state);
    }
    return state;
  }

  /** A snapshot proves nothing, because its release may have built it before a rollback. */
  private boolean needsStoredStateCheck(ByteString release) {
    return !release.isEmpty()
        && StoredStates.mayNeedCheck(getDeployment(), getHead())
        && !stream.hasStoredStateCheck(getDeployment().getGeneration(), release);
  }

  /** Like {@link #getState}, but returns null if the history has diverged from {@code release}. */
  @Nullable HydratedState findState(ByteString release) {
    try {
      return getState(release);
    } catch (PinlogException e) {
      if (HistoryReplayer.isDivergence(e)) {
        return null;
      }
      throw e;
    }
  }

  /** Caches a state that was replayed to the head, and writes its snapshot if one is due. */
  void cacheState(HydratedState state) {
    if (state.getTailRecordCount() > 0 || state.getSnapshotBytes() > MAX_UNMEASURED_BYTES) {
      var key = new LogicRunner.CallKey(LogicRunner.CallKind.REPLAY, state.getRelease());
      state.advanceTo(runner.runLogic(key, state.getInstance()::measureState), 0);
    }
    stream.addState(state);
    Snapshot snapshot = services.snapshots().createIfDue(state, state.getInstance(), 0, runner);
    if (snapshot != null) {
      services.snapshots().writeSnapshot(state, snapshot);
    }
    if (stream.findSnapshot(state.getRelease()) == null) {
      Snapshot small = SnapshotWriter.createIfSmall(state, state.getInstance(), runner);
      if (small != null) {
        stream.addSnapshot(small);
      }
    }
  }

  /** Returns whether the head includes everything that committed before the session began. */
  boolean isHeadConfirmed() {
    return headConfirmed && !stream.invalidated && stream.confirmedEpoch == getEpoch();
  }

  FindRequestsResponse findRequests(List<String> requestIds) {
    return Futures.await(startLookup(requestIds));
  }

  CompletableFuture<FindRequestsResponse> startLookup(List<String> requestIds) {
    return services
        .store()
        .findRequests(
            FindRequestsRequest.newBuilder()
                .setStreamId(streamId)
                .addAllRequestIds(requestIds)
                .build());
  }

  /** Returns whether reads can run on the cached head, which {@link #startHeadCheck} confirms. */
  boolean canCheckHead() {
    return !stream.invalidated && stream.confirmedEpoch == getEpoch() && !needsPages();
  }

  /** Requires {@link #prepareSteps}. The next action must be {@link #finishHeadCheck}. */
  CompletableFuture<?> startHeadCheck() {
    StoreLink.GuardedResponse responses = StoreLink.GuardedResponse.NONE;
    if (queries != null) {
      HydratedState state = findCachedState(requireNonNull(findAssignment()).getRelease());
      responses =
          queries.computeResponses(this, getHead(), state == null ? null : state.getInstance());
    }
    return services.link().checkHead(slot, describeHead().build(), responses);
  }

  void finishHeadCheck(boolean isConfirmed) {
    stream.invalidated = !isConfirmed;
    headConfirmed = isConfirmed;
    if (isConfirmed && queries != null) {
      queries.answerQueries(/* hasStoreAnswered= */ true);
    }
  }

  AppendRequest.Builder describeHead() {
    return AppendRequest.newBuilder()
        .setStreamId(streamId)
        .setEpoch(getEpoch())
        .setExpectedPosition(getHead().getNextPosition());
  }

  /** Follows the commit of a record that may have closed a workflow with links. */
  void reportDueLinks() {
    services.listener().onStreamResumed(partition.getGroupId());
  }

  Failure createUnservedFailure(String subject) {
    return Failures.createFailure(
        ErrorCode.UNKNOWN_VERSION,
        "Stream %s: expected a release for %s, found none in generation %d"
            .formatted(streamId, subject, getDeployment().getGeneration()));
  }

  PinlogException createOutdatedException() {
    return new PinlogException(
        ErrorCode.WRONG_POSITION, "Stream " + streamId + ": the cached head is outdated");
  }

  private void refreshHead() {
    application = partition.awaitApplication(streamType);
    // The cache may hold an epoch of a later term, which a revoked deployment must not use.
    if (isCachedInAnotherTerm()) {
      stream.invalidated = true;
    }
    if (stream.invalidated || getHead().hasParking() || partition.isRevoked()) {
      confirmHead();
    }
  }

  /** Another owner has probably appended since, so trying the cached state wastes round trips. */
  boolean isCachedInAnotherTerm() {
    return stream.confirmedTerm != partition.getTerm();
  }

  /** Precedes a write, whose outcome decides whether the head is current. */
  void invalidateHead() {
    stream.invalidated = true;
    loader.dropPages();
  }

  void fenceEpoch() {
    partition.fenceEpoch(application);
  }

  void markHeadConfirmed() {
    stream.confirmedTerm = partition.getTerm();
    stream.confirmedEpoch = getEpoch();
    stream.invalidated = false;
    headConfirmed = true;
  }

  boolean hasFourthLevel() {
    return partition.getFeatureLevel() >= FeatureLevels.FOURTH_LEVEL;
  }

  /** The owner is compared too, because another owner's migration also raises the minimum epoch. */
  private boolean isOwnEpoch(Ownership ownership, long minimumEpoch) {
    return ownership.getEpoch() == Math.max(application.epoch(), minimumEpoch)
        && ownership.getGeneration() == getDeployment().getGeneration()
        && ownership.getOwner().equals(partition.getOwner());
  }
}
