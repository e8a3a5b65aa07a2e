package io.pinlog.worker.stream;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.FieldChanges;
import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.FieldChange;
import io.pinlog.api.v1.FieldChangeKind;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.engine.StateComparison;
import io.pinlog.engine.StepResult;
import io.pinlog.engine.WorkflowDefinition;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.worker.logic.Baselines;
import io.pinlog.worker.logic.HistoryReplayer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the fields of the state in a reset's or migration's record that a takeover's release may
 * misread, such as one whose unit it changes. Digests and query results do not cover a field
 * outside the view, so both releases compute it again. Blocks.
 */
final class ResetComparison {
  /** The throttle counts each replay as a whole page, and a bulk reset leaves thousands. */
  private static final long MAX_FOREGROUND_RECORD_COUNT = 400;

  /** The estimated cost of a comparison's requests, in replayed records. */
  private static final long OVERHEAD_RECORD_COUNT = 50;

  /**
   * What one release makes of the record.
   *
   * @param computedState null if the release cannot repeat the reset's later inputs
   * @param decodedState the stored state, as the release encodes it after its upcasters
   * @param targetState the state at a reset's target position
   */
  private record Restoration(
      WorkflowDefinition definition,
      @Nullable Payload computedState,
      Supplier<Payload> decodedState,
      Supplier<Payload> targetState) {}

  private final StreamServices services;
  private final HistoryReplayer backgroundReplayer;
  private final Deployment deployment;
  private final StoredStates storedStates;
  private final String streamId;
  private final StreamRecord start;
  private final Supplier<StreamHead> sourceHead;

  ResetComparison(
      StreamServices services,
      HistoryReplayer backgroundReplayer,
      Deployment deployment,
      String streamId,
      StreamRecord start) {
    this.services = services;
    this.deployment = deployment;
    this.streamId = streamId;
    this.start = start;
    this.backgroundReplayer = backgroundReplayer;
    HistoryReplayer replayer = isForeground() ? services.replayer() : backgroundReplayer;
    storedStates = new StoredStates(services, replayer, deployment);
    sourceHead = Suppliers.memoize(() -> storedStates.findSourceHead(streamId, start));
  }

  /** Returns the fields that {@code release} may misread, and that no takeover has named. */
  List<FieldChange> listUnacceptedChanges(ByteString release, Baselines baselines) {
    if (isForeground()) {
      backgroundReplayer.chargeThrottle(OVERHEAD_RECORD_COUNT + start.getPosition());
    }
    Restoration restoration;
    try {
      restoration =
          isMigration()
              ? repeatMigration(release, /* isTarget= */ true, baselines)
              : repeatReset(release);
      Payload computed = restoration.computedState();
      if (computed != null
          && (computed.equals(start.getPayload())
              || computed.equals(restoration.decodedState().get()))) {
        return List.of();
      }
    } catch (PinlogException e) {
      if (!HistoryReplayer.isDivergence(e)) {
        throw e;
      }
      // The replay of that segment decides: it refuses the finalization, or reports the stream.
      return List.of();
    }
    Baselines.Baseline<Restoration> baseline =
        baselines.selectBaseline(
            streamId,
            older ->
                isMigration()
                    ? repeatMigration(older, /* isTarget= */ false, baselines)
                    : repeatReset(older),
            this::listMisreadFields);
    return baseline == null
        ? List.of()
        : FieldChanges.listUnaccepted(
            listMisreadFields(baseline.state(), restoration), baseline.acceptedFields());
  }

  /** Throws a replay failure if {@code release} cannot replay the history up to the target. */
  private Restoration repeatReset(ByteString release) {
    Supplier<Payload> targetState =
        Suppliers.memoize(
            () -> encodeState(storedStates.replayResetTarget(streamId, start, release)));
    Payload computed = null;
    try {
      computed = storedStates.computeReset(streamId, start, release, deployment);
    } catch (PinlogException e) {
      if (!StoredStates.isRefusal(e)) {
        throw e;
      }
    }
    if (computed == null) {
      var _ = targetState.get();
    }
    return new Restoration(
        getDefinition(release),
        computed,
        Suppliers.memoize(() -> encodeState(storedStates.decodeState(streamId, start, release))),
        targetState);
  }

  private boolean isForeground() {
    return start.getPosition() <= MAX_FOREGROUND_RECORD_COUNT;
  }

  private boolean isMigration() {
    return start.getKind() == RecordKind.MIGRATED;
  }

  /** The stored state counts as the result of a release that lacks or refuses the migration. */
  private Restoration repeatMigration(ByteString release, boolean isTarget, Baselines baselines) {
    Supplier<Payload> decodedState =
        Suppliers.memoize(() -> encodeState(storedStates.decodeState(streamId, start, release)));
    WorkflowDefinition definition = getDefinition(release);
    WorkflowInstance source =
        definition.listMigrations().isEmpty() ? null : findSource(release, isTarget, baselines);
    StepResult result =
        source == null ? null : storedStates.migrateSource(streamId, start, source, release);
    if (result instanceof StepResult.Refused(Failure failure)
        && failure.getCode() == ErrorCode.LOGIC_FAILED
        && !failure.getFromServingRelease()) {
      // It has lacked time or memory.
      throw new PinlogException(failure.toBuilder().setReason(Baselines.NOT_COMPARED).build());
    }
    return new Restoration(
        definition,
        result instanceof StepResult.Accepted accepted
            ? accepted.record().getPayload()
            : decodedState.get(),
        decodedState,
        decodedState);
  }

  /**
   * Replays the history before the migration. A release's own source version comes first only if it
   * takes that version over or shadows it, since a hotfix may have replaced any other. Returns null
   * if no release can replay it, as after the version's retirement.
   */
  private @Nullable WorkflowInstance findSource(
      ByteString release, boolean isTarget, Baselines baselines) {
    StreamHead head = sourceHead.get();
    VersionAssignment assignment = StoredStates.getAssignment(deployment, head);
    Set<ByteString> candidates = new LinkedHashSet<>();
    if (isTarget || Deployments.listShadows(assignment).contains(release)) {
      candidates.add(release);
    }
    candidates.add(assignment.getRelease());
    candidates.add(release);
    candidates.addAll(baselines.listShadows());
    candidates.remove(ByteString.EMPTY);
    for (ByteString candidate : candidates) {
      try {
        return storedStates.replaySource(head, candidate);
      } catch (PinlogException e) {
        if (!StoredStates.isRefusal(e)) {
          throw e;
        }
      }
    }
    return null;
  }

  private WorkflowDefinition getDefinition(ByteString release) {
    return services
        .releases()
        .getRelease(release)
        .getWorkflow(StreamIds.getType(streamId), start.getPin().getLogicVersion());
  }

  /**
   * Returns the fields that {@code newer} computes otherwise than {@code older}, and otherwise than
   * it reads them. So a difference that one takeover has named does not refuse the next. If either
   * cannot repeat the reset, their states at its target decide.
   */
  private List<FieldChange> listMisreadFields(Restoration older, Restoration newer) {
    Payload oldState = older.computedState();
    Payload newState = newer.computedState();
    if (oldState == null || newState == null) {
      return compareStates(older, older.targetState().get(), newer.targetState().get());
    }
    List<FieldChange> staleFields = compareStates(newer, newer.decodedState().get(), newState);
    return compareStates(older, oldState, newState).stream()
        .filter(change -> overlapsAny(change, staleFields))
        .toList();
  }

  private static boolean overlapsAny(FieldChange change, List<FieldChange> others) {
    return others.stream()
        .map(FieldChange::getPath)
        .anyMatch(
            path ->
                FieldChanges.coversPath(path, change.getPath())
                    || FieldChanges.coversPath(change.getPath(), path));
  }

  /**
   * Between two schema versions, the upcasters state what each field means. An empty {@code
   * Optional} is not encoded, so an added field has a value, and counts as changed.
   */
  private List<FieldChange> compareStates(Restoration owner, Payload oldState, Payload newState) {
    return oldState.getSchemaVersion() != newState.getSchemaVersion()
        ? List.of()
        : services
            .watchdog()
            .runLogic(() -> StateComparison.compareStates(owner.definition(), oldState, newState))
            .stream()
            .map(change -> change.toBuilder().setKind(FieldChangeKind.FIELD_CHANGED).build())
            .toList();
  }

  private Payload encodeState(WorkflowInstance instance) {
    return services.watchdog().runLogic(instance::encodeState);
  }
}
