package io.pinlog.worker.stream;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.TaskKind;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.MigrationCheck;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.TaskPage;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.client.Futures;
import io.pinlog.engine.MigrationDiff;
import io.pinlog.engine.Mismatches;
import io.pinlog.engine.StepResult;
import io.pinlog.engine.WorkflowDefinition;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.engine.task.TaskRecords;
import io.pinlog.worker.logic.HydratedState;
import io.pinlog.worker.logic.InputConversion;
import io.pinlog.worker.logic.LogicWatchdog;
import io.pinlog.worker.ownership.OwnedPartition;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves one open stream to another logic version. A parked stream that can be replayed is migrated
 * too, which unparks it.
 */
final class StreamMigration {
  private static final Logger LOG = LoggerFactory.getLogger(StreamMigration.class);

  private static final int PAGE_TASK_COUNT = 1000;
  private static final int MAX_SOURCE_BYTES = 1 << 20;

  private final String requestId;
  private final Set<Integer> sourceVersions;
  private final int targetVersion;
  private final boolean dryRun;
  private final Consumer<MigrationDiff> changeCheck;
  private boolean importIncomplete;

  StreamMigration(
      String requestId,
      Set<Integer> sourceVersions,
      int targetVersion,
      boolean dryRun,
      Consumer<MigrationDiff> changeCheck) {
    this.requestId = requestId;
    this.sourceVersions = sourceVersions;
    this.targetVersion = targetVersion;
    this.dryRun = dryRun;
    this.changeCheck = changeCheck;
  }

  /** Returns false if the stream is closed or is not on a source version. */
  boolean migrateStream(OwnedPartition partition, StreamSession session) {
    StreamActions.requireRecords(session);

    int version = session.getHead().getPin().getLogicVersion();
    if (!session.isOpen() || version == targetVersion || !sourceVersions.contains(version)) {

      return false;
    }
    StreamActions.requireNoQuarantine(session);
    StateChangeChecks.checkProjectors(partition, session, RecordKind.MIGRATED);
    VersionAssignment target =
        Deployments.findAssignment(session.getDeployment(), session.streamType, targetVersion);
    if (target == null || target.getRetiring()) {
      throw new PinlogException(session.createUnservedFailure("logic version " + targetVersion));
    }
    // The epoch of the append fences a migration that read the deployment before a rollback.
    MigrationTargets.requireNotWithdrawn(
        requireNonNull(Deployments.findStreamType(session.getDeployment(), session.streamType)),
        targetVersion);
    // The sweep finds only streams whose last record is an imported one.
    if (!dryRun && StreamActions.replayInstance(session).needsImportCompleted()) {
      importIncomplete = !StreamActions.resumeStream(session);
    }
    HydratedState state = StreamActions.replayState(session);
    WorkflowInstance source = restoreDueTimes(session, state.getInstance());
    StreamRecord record = createRecord(session, source, state.getRelease(), target);
    if (record.getDecisionsCount() > 0) {
      FeatureLevels.requireFourthLevel(partition.getFeatureLevel(), "A migration of timers");
    }
    if (dryRun) {
      return true;
    }
    record = addSourceSnapshot(session, source, record, target);
    if (session.writer.appendRecords(List.of(record))) {
      ReplacedStates.cacheStates(session, source, record, target);
    } else {
      checkCommitted(session, record);
    }
    return true;
  }

  /**
   * Stores the source that {@link StoredStates} needs after a rollback to the previous releases. It
   * uses only the states that the migration has loaded, so it runs no code that was replaced.
   */
  private static StreamRecord addSourceSnapshot(
      StreamSession session,
      WorkflowInstance source,
      StreamRecord record,
      VersionAssignment target) {
    VersionAssignment assignment = StreamActions.findReplayAssignment(session);
    if (target.getPreviousRelease().isEmpty()
        || assignment == null
        || !assignment.getPreviousRelease().equals(assignment.getShadowRelease())
        || session.getFeatureLevel() < FeatureLevels.FIFTH_LEVEL) {
      return record;
    }
    ByteString shadow = assignment.getShadowRelease();
    HydratedState shadowState = shadow.isEmpty() ? null : session.findState(shadow);
    WorkflowInstance instance = shadowState == null ? source : shadowState.getInstance();
    Snapshot snapshot;
    try {
      snapshot = session.services.watchdog().runLogic(instance::createSnapshot);
    } catch (PinlogException e) {
      LOG.debug("Stream {}: cannot store the source of the migration", session.streamId, e);
      return record;
    }
    return snapshot.getState().size() > MAX_SOURCE_BYTES
        ? record
        : record.toBuilder()
            .setMigrationCheck(
                MigrationCheck.newBuilder()
                    .setSourceVersion(assignment.getLogicVersion())
                    .setSourceSnapshot(snapshot))
            .build();
  }

  private static WorkflowInstance restoreDueTimes(
      StreamSession session, WorkflowInstance instance) {
    return instance.restoreTimerOrder(
        position -> Futures.await(session.services.store().readRecord(session.streamId, position)));
  }

  /** Returns whether the source version could not complete the stream's import. */
  boolean isImportIncomplete() {
    return importIncomplete;
  }

  /** An append that stored nothing is a success only if an earlier attempt stored its record. */
  private void checkCommitted(StreamSession session, StreamRecord record) {
    if (session.findRequests(List.of(requestId)).getRequestsList().stream()
        .noneMatch(stored -> stored.getDigest().equals(record.getDigest()))) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Stream %s: the store refused migration %s to logic version %d; start a new migration"
              .formatted(session.streamId, requestId, targetVersion));
    }
  }

  private StreamRecord createRecord(
      StreamSession session,
      WorkflowInstance source,
      ByteString sourceRelease,
      VersionAssignment target) {
    LogicWatchdog watchdog = session.services.watchdog();
    ShadowQueries.requireSameResult(session);
    WorkflowDefinition definition =
        StepExecution.getDefinition(session, target, target.getRelease());
    Pin pin = StepExecution.selectPin(session, target);
    long timeMs = session.getTimeMs();
    StepResult.Accepted migration =
        switch (watchdog.runLogic(() -> source.migrateTo(definition, pin, requestId, timeMs))) {
          case StepResult.Accepted accepted -> accepted;
          case StepResult.Refused refused -> throw new PinlogException(refused.failure());
        };
    StreamRecord record = migration.record();
    checkKeptResults(session, migration.instance());
    VersionAssignment assignment = requireNonNull(StreamActions.findReplayAssignment(session));
    ByteString withdrawnRelease =
        sourceRelease.equals(assignment.getRelease()) ? ByteString.EMPTY : sourceRelease;
    changeCheck.accept(
        watchdog.runLogic(() -> new MigrationDiff(source, migration.instance(), withdrawnRelease)));
    Deployments.listShadows(assignment)
        .forEach(shadow -> checkSourceShadow(session, shadow, migration));
    if (!target.getShadowRelease().isEmpty()) {
      WorkflowDefinition shadow =
          StepExecution.getDefinition(session, target, target.getShadowRelease());
      WorkflowInstance restored;
      try {
        restored = watchdog.runLogic(() -> source.replayRecords(List.of(record), _ -> shadow));
      } catch (PinlogException e) {
        throw new PinlogException(ShadowComparison.createUnreadableFailure(e.getFailure()));
      }
      // A return to the shadow checks no stored state, so a comparison must precede the record.
      switch (watchdog.runLogic(
          () -> source.migrateTo(shadow, pin, requestId, record.getTimeMs()))) {
        case StepResult.Accepted expected -> {
          requireSameState(watchdog, shadow, expected.instance(), restored);
          requireSameDecisions(shadow, expected, record);
        }
        case StepResult.Refused refused ->
            throw new PinlogException(
                ErrorCode.CONFLICT,
                "Stream %s: expected shadow release %s to compute the migrated state too, found that it refuses; run `pinlog finalize` first. %s"
                    .formatted(
                        session.streamId, shadow.getRelease(), refused.failure().getMessage()));
      }
    }
    return record;
  }

  /** The engine checks the results of future attempts. A kept result is only in its task. */
  private void checkKeptResults(StreamSession session, WorkflowInstance migrated) {
    String prefix = TaskKind.EFFECT.getIdPrefix();
    String taskId = migrated.getPendingTaskCount() == 0 ? "" : prefix;
    while (taskId.startsWith(prefix)) {
      TaskPage page =
          Futures.await(
              session.services.store().listTasks(session.streamId, taskId, PAGE_TASK_COUNT));
      page.getTasksList().stream()
          .filter(task -> Tasks.hasKeptResult(task) && task.getAttempts().hasResult())
          .forEach(task -> requireReadableResult(session, migrated, task));
      taskId = page.getNextTaskId();
    }
  }

  private void requireReadableResult(StreamSession session, WorkflowInstance migrated, Task task) {
    Payload result = task.getAttempts().getResult();
    StreamRecord input =
        InputConversion.convertInput(
            TaskRecords.createEffectFinished(task, result, session.getTimeMs()),
            migrated,
            null,
            session.getDeployment(),
            session.services.releases(),
            session.runner);
    if (!migrated.getDefinition().canReadInput(input)) {
      throw new PinlogException(
          ErrorCode.UNKNOWN_VERSION,
          "Stream %s: expected logic version %d to read the kept result of %s, found no converter from %s with schema version %d. Add one, or discard that result"
              .formatted(
                  session.streamId,
                  targetVersion,
                  task.getTaskId(),
                  result.getType(),
                  result.getSchemaVersion()));
    }
  }

  /**
   * A view may omit a field that a takeover computes wrongly, and the migration would store it. The
   * two states may have different layouts, so only their migrations can be compared.
   */
  private void checkSourceShadow(
      StreamSession session, ByteString release, StepResult.Accepted migration) {
    HydratedState state = session.findState(release);
    if (state == null) {
      return;
    }
    LogicWatchdog watchdog = session.services.watchdog();
    WorkflowInstance shadow = restoreDueTimes(session, state.getInstance());
    WorkflowInstance found = migration.instance();
    StreamRecord record = migration.record();
    switch (watchdog.runLogic(
        () ->
            shadow.migrateTo(
                found.getDefinition(), record.getPin(), requestId, record.getTimeMs()))) {
      case StepResult.Accepted expected -> {
        requireSameState(watchdog, shadow.getDefinition(), expected.instance(), found);
        requireSameDecisions(shadow.getDefinition(), expected, record);
      }
      case StepResult.Refused refused ->
          throw new PinlogException(
              ErrorCode.CONFLICT,
              "The state of shadow release %s differs, and cannot be migrated; run `pinlog finalize` first. %s"
                  .formatted(shadow.getDefinition().getRelease(), refused.failure().getMessage()));
    }
  }

  /**
   * Both instances belong to one release, so a takeover may change the state's layout. A mismatch
   * reverts nothing: the job's other streams would then migrate with the code that was replaced.
   */
  private static void requireSameState(
      LogicWatchdog watchdog,
      WorkflowDefinition shadow,
      WorkflowInstance expected,
      WorkflowInstance found) {
    ByteString expectedJson = watchdog.runLogic(expected::encodeState).getData();
    ByteString foundJson = watchdog.runLogic(found::encodeState).getData();
    if (!expectedJson.equals(foundJson)) {
      throw new PinlogException(
          ErrorCode.DIGEST_MISMATCH,
          "Stream %s: expected the migrated state %.500s as in shadow release %s, found %.500s. If the takeover is meant to change that state, run `pinlog finalize` first"
              .formatted(
                  expected.getStreamId(),
                  expectedJson.toStringUtf8(),
                  shadow.getRelease(),
                  foundJson.toStringUtf8()));
    }
  }

  private static void requireSameDecisions(
      WorkflowDefinition shadow, StepResult.Accepted expected, StreamRecord found) {
    List<Decision> decisions = expected.record().getDecisionsList();
    if (!decisions.equals(found.getDecisionsList())) {
      throw new PinlogException(
          ErrorCode.DIGEST_MISMATCH,
          "Stream %s: expected the migration to decide %s as in shadow release %s, found %s. If the takeover is meant to change those timers, run `pinlog finalize` first"
              .formatted(
                  expected.instance().getStreamId(),
                  Mismatches.formatDecisions(decisions, 0),
                  shadow.getRelease(),
                  Mismatches.formatDecisions(found.getDecisionsList(), 0)));
    }
  }
}
