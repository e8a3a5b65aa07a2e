package io.pinlog.worker.deploy;

import com.google.common.base.Splitter;
import com.google.common.collect.Streams;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.FieldChange;
import io.pinlog.api.v1.GenerationRecord;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.ShadowMismatch;
import io.pinlog.api.v1.StreamFailure;
import io.pinlog.api.v1.VersionChange;
import io.pinlog.client.Futures;
import io.pinlog.worker.deploy.plan.RolloutTransitions;
import io.pinlog.worker.deploy.plan.Transition;
import java.util.function.Predicate;

/**
 * Removes the IDs and the data of deleted streams from the stored reports of rollouts. A report
 * that quotes a stream without naming it may quote a deleted one. Blocks.
 */
public final class ReportRedactor {
  private static final String REPLACEMENT =
      "The report was removed by a purge, because it may quote a deleted stream";

  /** Marks a rollout whose jobs may hold reports that a purge could not reach. */
  private static final String PURGE_NOTE =
      "A purge ran during this rollout, so its reports omit deleted streams";

  private final ApplicationRepository repository;
  private final Predicate<String> isDeleted;

  public ReportRedactor(RequestExecutor executor) {
    this(executor, streamId -> hasTombstone(executor, streamId));
  }

  ReportRedactor(RequestExecutor executor, Predicate<String> isDeleted) {
    repository = new ApplicationRepository(executor);
    this.isDeleted = streamId -> !streamId.isEmpty() && isDeleted.test(streamId);
  }

  public void redactReports() {
    repository.addNoteToRunningRollouts(PURGE_NOTE);
    repository.updateReports(this::redactState, this::redactGeneration, this::redactRollout);
  }

  static boolean hasOverlappedPurge(Rollout rollout) {
    return rollout.getNotesList().contains(PURGE_NOTE);
  }

  Transition redactTransition(Transition transition) {
    GenerationRecord generation = transition.generation();
    return new Transition(
        redactState(transition.state()),
        transition.finishedRollouts().stream().map(this::redactRollout).toList(),
        generation == null ? null : redactGeneration(generation));
  }

  private static boolean hasTombstone(RequestExecutor executor, String streamId) {
    Request.Builder request = Request.newBuilder().setSlot(Slots.computeSlot(streamId));
    request
        .getStoreQueryBuilder()
        .getRetentionBuilder()
        .getInspectStreamBuilder()
        .setStreamId(streamId);
    return Futures.await(executor.execute(request.build()))
        .getStore()
        .getInspections()
        .getStreams(0)
        .hasTombstone();
  }

  private ApplicationState redactState(ApplicationState state) {
    return state.hasRollout()
        ? state.toBuilder().setRollout(redactRollout(state.getRollout())).build()
        : state;
  }

  private GenerationRecord redactGeneration(GenerationRecord generation) {
    return generation.hasRequest()
        ? generation.toBuilder().setRequest(redactRequest(generation.getRequest())).build()
        : generation;
  }

  private RolloutRequest redactRequest(RolloutRequest request) {
    String streamId = request.getShadowMismatch().getStreamId();
    if (!request.hasShadowMismatch() || !(streamId.isEmpty() || isDeleted.test(streamId))) {
      return request;
    }
    ShadowMismatch.Builder mismatch = request.getShadowMismatch().toBuilder();
    return request.toBuilder()
        .setShadowMismatch(mismatch.clearStreamId().setDescription(REPLACEMENT))
        .build();
  }

  private Rollout redactRollout(Rollout rollout) {
    Rollout.Builder redacted = rollout.toBuilder().setRequest(redactRequest(rollout.getRequest()));
    // A failure quotes the first stream that its job lists, or the mismatch that aborted it.
    // If the handoff was unfinished, a message about that precedes the reversal's.
    boolean quotesDeletedStream =
        rollout.getFailure().getMessage().contains(RolloutTransitions.REVERSAL_MESSAGE_PREFIX);
    if (rollout.getPreparation().getFailuresCount() + rollout.getVerification().getFailuresCount()
        == 0) {
      // The error of a whole job names no stream.
      quotesDeletedStream |= countStreamIds(rollout, rollout.getFailure()) > 0;
    }
    if (rollout.hasPreparation()) {
      quotesDeletedStream |= redactProgress(rollout, redacted.getPreparationBuilder());
    }
    if (rollout.hasVerification()) {
      quotesDeletedStream |= redactProgress(rollout, redacted.getVerificationBuilder());
    }
    if (rollout.hasParking()) {
      redactProgress(rollout, redacted.getParkingBuilder());
    }
    if (quotesDeletedStream && rollout.hasFailure()) {
      redacted.getFailureBuilder().setMessage(REPLACEMENT);
    }
    // Such a note does not always name its stream.
    return redacted
        .clearNotes()
        .addAllNotes(
            rollout.getNotesList().stream()
                .map(
                    note ->
                        note.startsWith(RolloutTransitions.PARKING_NOTE_PREFIX)
                            ? REPLACEMENT
                            : note)
                .toList())
        .build();
  }

  /** A key may contain any character, so only the start of an ID can be recognized. */
  private static long countStreamIds(Rollout rollout, Failure failure) {
    return rollout.getChangesList().stream()
        .map(VersionChange::getStreamType)
        .distinct()
        .mapToLong(type -> Splitter.on(type + "/").splitToStream(failure.getMessage()).count() - 1)
        .sum();
  }

  /** Drops the examples if one may be of a deleted stream, and returns whether it has. */
  private boolean redactProgress(Rollout rollout, JobProgress.Builder progress) {
    // The failure of a gate quotes several streams, and names only the first.
    if (progress.getFailuresList().stream()
            .allMatch(failure -> countStreamIds(rollout, failure.getFailure()) <= 1)
        && Streams.concat(
                progress.getFailuresList().stream().map(StreamFailure::getStreamId),
                progress.getFieldChangesList().stream().map(FieldChange::getStreamId),
                progress.getUnreplayableStreamIdsList().stream(),
                progress.getDivergedStreamIdsList().stream())
            .noneMatch(isDeleted)) {
      return false;
    }
    progress.clearFailures().clearUnreplayableStreamIds().clearDivergedStreamIds();
    progress
        .getFieldChangesBuilderList()
        .forEach(change -> change.clearStreamId().clearOldValue().clearNewValue());
    return true;
  }
}
