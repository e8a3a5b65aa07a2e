package io.pinlog.worker.deploy.job;

import static io.pinlog.client.Futures.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.pinlog.api.Deployments;
import io.pinlog.api.FieldChanges;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FieldChange;
import io.pinlog.api.v1.FindRecordRequest;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.MigrationJob;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.client.StoreClient;
import io.pinlog.engine.MigrationDiff;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.stream.MigrationTargets;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Migrates the open streams of a range of logic versions. */
final class MigrationTask implements StreamTask {
  private static final Pattern RELEASE_PREFIX = Pattern.compile("[0-9a-fA-F]{8,64}");

  private final WorkerContext context;
  private final MigrationJob job;
  private final Set<String> streamIds;
  private final List<String> acceptedPaths;
  private final Set<Integer> sourceVersions = new HashSet<>();

  /** The same after a failover, so that the job recognizes the streams that it has migrated. */
  private final String requestId;

  /** Ends the job, even if a later deploy passes the withdrawn target. */
  private volatile @Nullable PinlogException withdrawal;

  MigrationTask(WorkerContext context, String jobId, MigrationJob job) {
    requestId =
        Tasks.RESERVED_REQUEST_ID_PREFIX
            + "migration:"
            + UUID.nameUUIDFromBytes(jobId.getBytes(UTF_8));
    this.context = context;
    this.job = job;
    streamIds = Set.copyOf(job.getStreamIdsList());
    acceptedPaths =
        Stream.concat(job.getAcceptedFieldsList().stream(), job.getDroppedFieldsList().stream())
            .toList();
    FieldChanges.validateMoves(job.getMovedFieldsMap());
    for (String prefix : job.getAcceptedSourceReleasesList()) {
      if (!RELEASE_PREFIX.matcher(prefix).matches()) {
        throw new PinlogException(
            ErrorCode.INVALID_ARGUMENT,
            "--accept-state-of: expected 8 to 64 hexadecimal digits of a release's hash, found \"%.200s\""
                .formatted(prefix));
      }
    }
  }

  void migrateStreams(StreamScan scan) {
    StreamTypeDeployment type =
        scan.readPartitionState().getApplicationsList().stream()
            .flatMap(
                application ->
                    application.getDeploymentsList().getLast().getStreamTypesList().stream())
            .filter(candidate -> candidate.getStreamType().equals(job.getStreamType()))
            .findFirst()
            .orElseThrow(
                () ->
                    new PinlogException(
                        ErrorCode.NOT_FOUND,
                        "No deployed application has the stream type " + job.getStreamType()));
    if (Deployments.findAssignment(type, job.getTargetVersion()) == null) {
      throw new PinlogException(
          ErrorCode.UNKNOWN_VERSION,
          "Version %d of stream type %s is not deployed"
              .formatted(job.getTargetVersion(), job.getStreamType()));
    }
    MigrationTargets.requireNotWithdrawn(type, job.getTargetVersion());
    Deployments.listAssignments(type).stream()
        .map(VersionAssignment::getLogicVersion)
        .filter(
            version ->
                version >= job.getMinSourceVersion()
                    && version <= job.getMaxSourceVersion()
                    && version != job.getTargetVersion())
        .forEach(sourceVersions::add);
    if (sourceVersions.isEmpty()) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Stream type %s has no version from %d to %d other than the target version"
              .formatted(
                  job.getStreamType(), job.getMinSourceVersion(), job.getMaxSourceVersion()));
    }
    scan.processStreams(
        ListStreamsRequest.newBuilder()
            .setStreamType(job.getStreamType())
            .setStreamIdPrefix(job.getStreamIdPrefix())
            .setParkedOnly(job.getParkedOnly())
            .setFailingOnly(job.getFailingOnly())
            .addAllLogicVersions(sourceVersions)
            .addLogicVersions(job.getTargetVersion())
            .build(),
        this);
  }

  @Override
  public boolean selectsStream(StreamHead head) {
    if (!streamIds.isEmpty() && !streamIds.contains(head.getStreamId())) {
      return false;
    }
    return isOnTargetVersion(head)
        ? head.getMigrated()
        : head.getStatus() == StreamStatus.STREAM_OPEN;
  }

  @Override
  public StreamResult processStream(StreamHead head) {
    PinlogException failure = withdrawal;
    if (failure != null && !isOnTargetVersion(head)) {
      throw failure;
    }
    String streamId = head.getStreamId();
    AtomicReference<List<FieldChange>> fieldChanges = new AtomicReference<>(List.of());
    try {
      if (!isOnTargetVersion(head)
          && context.migrateStream(
              streamId,
              requestId,
              sourceVersions,
              job.getTargetVersion(),
              job.getDryRun(),
              diff -> {
                List<FieldChange> changes =
                    diff.listChanges(acceptedPaths, job.getMovedFieldsMap());
                List<FieldChange> timers =
                    diff.listTimerChanges(context.getEnvironment().getTimeMs());
                fieldChanges.set(Stream.concat(changes.stream(), timers.stream()).toList());
                refuseWithdrawnState(streamId, diff);
                refuseUnnamedChanges(streamId, changes);
              })) {
        return StreamResult.createSuccess(1).withFieldChanges(requireNonNull(fieldChanges.get()));
      }
    } catch (PinlogException e) {
      if (MigrationTargets.isWithdrawal(e)) {
        withdrawal = e;
      }
      List<FieldChange> changes = requireNonNull(fieldChanges.get());
      if (FieldChanges.listUnnamed(changes).isEmpty()) {
        throw e;
      }
      return StreamResult.createFailure(e.getFailure()).withFieldChanges(changes);
    }
    FindRecordRequest request =
        FindRecordRequest.newBuilder().setStreamId(streamId).setRequestId(requestId).build();
    boolean migrated =
        !job.getDryRun()
            && await(new StoreClient(context.getExecutor()).findRecord(request)).hasRecord();
    return StreamResult.createSuccess(migrated ? 1 : 0);
  }

  @Override
  public boolean stopsOnFailure() {
    return withdrawal != null;
  }

  /**
   * The serving release computes no state for a diverged stream, so no comparison can show that a
   * field has the meaning that the migration function expects.
   */
  private void refuseWithdrawnState(String streamId, MigrationDiff diff) {
    String release = Hashes.formatHex(diff.getWithdrawnRelease());
    if (!release.isEmpty()
        && job.getAcceptedSourceReleasesList().stream()
            .noneMatch(prefix -> release.startsWith(prefix.toLowerCase(Locale.ROOT)))) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Stream %s is not migrated: only release %.12s, which a rollback withdrew, computes its state %.500s. If the migration expects the fields and units of that release, pass --accept-state-of %.12s"
              .formatted(streamId, release, diff.getWithdrawnState(), release));
    }
  }

  private static void refuseUnnamedChanges(String streamId, List<FieldChange> changes) {
    List<FieldChange> unnamed = FieldChanges.listUnnamed(changes);
    if (!unnamed.isEmpty()) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Stream %s is not migrated: the migration changes %s. If that is intended, pass --accept-change %s"
              .formatted(
                  streamId,
                  FieldChanges.describeChanges(unnamed),
                  FieldChanges.joinPaths(unnamed)));
    }
  }

  private boolean isOnTargetVersion(StreamHead head) {
    return head.getPin().getLogicVersion() == job.getTargetVersion();
  }
}
