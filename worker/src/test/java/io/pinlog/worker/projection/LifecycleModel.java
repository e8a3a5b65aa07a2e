package io.pinlog.worker.projection;

import static io.pinlog.client.Futures.await;
import static io.pinlog.worker.projection.ModelRelease.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.ProjectionBuilds;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.DeployedProjection;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.ProjectionBuild;
import io.pinlog.api.v1.ProjectionCheckpoint;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.ProjectionRow;
import io.pinlog.api.v1.ProjectionView;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.StreamInspection;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.client.ProjectionClient;
import io.pinlog.worker.deploy.builds.BuildPlanner;
import io.pinlog.worker.deploy.builds.BuildSwitches;
import io.pinlog.worker.deploy.builds.DeletedStreams;
import io.pinlog.worker.deploy.plan.Plan;
import io.pinlog.worker.ownership.OwnedApplication;
import io.pinlog.worker.retention.ProjectionCheck;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Drives the real planner, coordinator rule, runners and client, and checks each read. */
final class LifecycleModel implements BuildPlanner.Environment {
  enum Action {
    /** Each is a handoff to the last generation or, if the partition has it, one page. */
    ADVANCE_LOWER,
    ADVANCE_UPPER,
    /** One page of only the live build, also in a generation that has been replaced. */
    ADVANCE_UPPER_LIVE,
    POLL_COORDINATOR,
    /** Commits the deletion that {@link #CHECK_DELETION} has allowed, however much later. */
    COMMIT_DELETION,
    /** The actions from here on are commands and faults, of which a run has a limited number. */
    CHECK_DELETION,
    WRITE_HISTORIES,
    DEPLOY_FIXED,
    DEPLOY_FORGETTING,
    DEPLOY_SECOND,
    ROLL_BACK,
    REBUILD,
    SPLIT,
    FAIL_OVER,
    RESTORE;

    boolean isCommand() {
      return compareTo(CHECK_DELETION) >= 0;
    }
  }

  private record StoredRecord(String streamId, long position, long logIndex) {
    String getRowKey() {
      return streamId + "@" + position;
    }
  }

  private static final List<RecordKind> HISTORY =
      List.of(RecordKind.SIGNAL, RecordKind.MIGRATED, RecordKind.RESET, RecordKind.CANCELLED);

  final List<Action> actions;
  final ModelCluster cluster;
  Deployment deployment;

  /** The releases of the deploys that are in effect, oldest first. */
  private final List<ModelRelease> deployedReleases;

  private final List<StoredRecord> records;

  /** The rows of the last successful read, and its watermarks by stream. */
  private Map<String, String> lastRows = Map.of();

  private Map<String, Long> lastWatermarks = Map.of();
  private long lastBuildId;
  private String checkedStreamId = "";
  private String deletedStreamId = "";

  /** Starts with one projected history in each partition. Level 3 deploys no builds. */
  LifecycleModel(int featureLevel) {
    actions = new ArrayList<>();
    deployedReleases = new ArrayList<>(List.of(ModelRelease.FIRST));
    records = new ArrayList<>();
    cluster = new ModelCluster();
    cluster.featureLevel = featureLevel;
    StreamTypeDeployment.Builder type =
        StreamTypeDeployment.newBuilder().setStreamType(NAME).setStartVersion(1);
    for (int version = 1; version <= 2; version++) {
      type.addVersionsBuilder()
          .setLogicVersion(version)
          .setSchemaVersion(1)
          .setRelease(ModelRelease.FIRST.getId());
    }
    deployment = Deployment.newBuilder().setApplication(NAME).addStreamTypes(type).build();
    deployRelease(ModelRelease.FIRST, RolloutRequest.newBuilder());
    cluster.listGroupIds().forEach(groupId -> cluster.handOff(groupId, deployment));
    writeHistories();
    cluster.listGroupIds().forEach(this::advancePartition);
    checkRead();
  }

  LifecycleModel(LifecycleModel original) {
    actions = new ArrayList<>(original.actions);
    cluster = new ModelCluster(original.cluster);
    deployment = original.deployment;
    deployedReleases = new ArrayList<>(original.deployedReleases);
    records = new ArrayList<>(original.records);
    lastRows = original.lastRows;
    lastWatermarks = original.lastWatermarks;
    lastBuildId = original.lastBuildId;
    checkedStreamId = original.checkedStreamId;
    deletedStreamId = original.deletedStreamId;
  }

  /** Returns false, and changes nothing, if the action is refused or has no subject. */
  boolean applyAction(Action action) {
    boolean isApplied =
        switch (action) {
          case ADVANCE_LOWER -> advancePartition(1);
          case ADVANCE_UPPER -> {
            cluster.listGroupIds().stream().skip(1).forEach(this::advancePartition);
            yield true;
          }
          case ADVANCE_UPPER_LIVE -> {
            for (int groupId : Iterables.skip(cluster.listGroupIds(), 1)) {
              RowProjectionRunner runner = cluster.createRunner(groupId);
              runner.loadBuilds();
              runner.advanceBuild(BuildTargets.Role.LIVE);
            }
            yield true;
          }
          case POLL_COORDINATOR -> pollCoordinator();
          case CHECK_DELETION -> checkDeletion();
          case COMMIT_DELETION -> commitDeletion();
          case WRITE_HISTORIES -> writeHistories();
          case DEPLOY_FIXED -> deployRelease(ModelRelease.FIXED);
          case DEPLOY_FORGETTING -> deployRelease(ModelRelease.FORGETTING);
          case DEPLOY_SECOND -> deployRelease(ModelRelease.SECOND);
          case ROLL_BACK -> rollBack();
          case REBUILD -> startRebuild();
          case SPLIT -> splitPartition();
          case FAIL_OVER -> failOver();
          case RESTORE -> restoreCluster();
        };
    if (isApplied) {
      actions.add(action);
    }
    return isApplied;
  }

  private boolean advancePartition(int groupId) {
    if (cluster.getOwnership(groupId).deployment().equals(deployment)) {
      RowProjectionRunner runner = cluster.createRunner(groupId);
      runner.runIteration();
      assertThat(runner.findFailure(BuildTargets.Role.LIVE)).isEmpty();
      assertThat(runner.findFailure(BuildTargets.Role.PENDING)).isEmpty();
    } else {
      cluster.handOff(groupId, deployment);
    }
    return true;
  }

  private boolean pollCoordinator() {
    Deployment previous = deployment;
    if (getBuilds().hasPending()) {
      new BuildSwitches()
          .decideBuild(deployment, readStatus(NAME))
          .ifPresent(decision -> deployment = decision.deployment());
    }
    return !deployment.equals(previous);
  }

  private boolean checkDeletion() {
    String streamId = records.getLast().streamId();
    OwnedApplication ownership = getOwnership(streamId);
    if (!checkedStreamId.isEmpty()) {
      return false;
    }
    try {
      LedGroup.Builder group =
          LedGroup.newBuilder().setGroupId(ownership.groupId()).setSlots(ownership.slots());
      new ProjectionCheck(cluster, group.build())
          .checkDeletable(
              StreamInspection.newBuilder()
                  .setHead(await(cluster.store.loadHead(streamId)).getHead())
                  .build());
    } catch (PinlogException e) {
      assertThat(e.getFailure().getReason()).isEqualTo("PROJECTION_REBUILDING");
      return false;
    }
    checkedStreamId = streamId;
    return true;
  }

  private boolean commitDeletion() {
    if (checkedStreamId.equals(deletedStreamId)) {
      return false;
    }
    Request.Builder request =
        Request.newBuilder().setGroupId(getOwnership(checkedStreamId).groupId());
    request
        .getStoreCommandBuilder()
        .getRetentionBuilder()
        .getDeleteStreamsBuilder()
        .addTargetsBuilder()
        .setStreamId(checkedStreamId)
        .setRecordCount(HISTORY.size());
    assertThat(
            await(cluster.execute(request.build()))
                .getStore()
                .getInspections()
                .getStreams(0)
                .hasTombstone())
        .isTrue();
    deletedStreamId = checkedStreamId;
    return true;
  }

  /** Writes a stream in each half. Those of the upper half alternate between its two quarters. */
  private boolean writeHistories() {
    int streamCount = records.size() / HISTORY.size();
    for (int quarter : List.of(0, 3 - streamCount / 2 % 2)) {
      String streamId =
          IntStream.iterate(0, key -> key + 1)
              .mapToObj(key -> NAME + "/" + streamCount + "-" + key)
              .filter(id -> 4 * Slots.computeSlot(id) / Slots.COUNT == quarter)
              .findFirst()
              .orElseThrow();
      for (int position = 0; position < HISTORY.size(); position++) {
        await(
            cluster.store.appendRecords(
                AppendRequest.newBuilder()
                    .setStreamId(streamId)
                    .setEpoch(await(cluster.store.loadHead(streamId)).getOwnership().getEpoch())
                    .setExpectedPosition(position)
                    .addRecords(createRecord(HISTORY.get(position)))
                    .build()));
      }
      cluster
          .store
          .scanRecords(streamId, 0)
          .forEach(
              stored ->
                  records.add(
                      new StoredRecord(streamId, stored.getPosition(), stored.getLogIndex())));
    }
    return true;
  }

  private static StreamRecord createRecord(RecordKind kind) {
    ByteString json =
        ByteString.copyFromUtf8(kind == RecordKind.CANCELLED ? "{\"reason\":\"\"}" : "{}");
    StreamRecord.Builder record =
        StreamRecord.newBuilder()
            .setKind(kind)
            .setRequestId(kind.name())
            .setRelease(ModelRelease.FIRST.getId())
            .setPreviousState(json);
    record.getPayloadBuilder().setType("Pay").setSchemaVersion(1).setData(json);
    if (kind != RecordKind.CANCELLED) {
      record
          .getPinBuilder()
          .setLogicVersion(kind == RecordKind.MIGRATED ? 2 : 1)
          .setSchemaVersion(1)
          .setEngineVersion(1);
    }
    if (kind == RecordKind.RESET) {
      record.getResetBuilder().setReason("model").setPreviousState(json);
    }
    return record.build();
  }

  private boolean deployRelease(ModelRelease release) {
    RolloutRequest.Builder request = RolloutRequest.newBuilder();
    request.getDeployBuilder().setRelease(release.getId());
    return release != deployedReleases.getLast()
        && deployRelease(release, request)
        && deployedReleases.add(release);
  }

  private boolean rollBack() {
    if (deployedReleases.size() == 1) {
      return false;
    }
    deployedReleases.removeLast();
    RolloutRequest.Builder request = RolloutRequest.newBuilder();
    request.getRollbackBuilder();
    assertThat(deployRelease(deployedReleases.getLast(), request)).as("a rollback").isTrue();
    return true;
  }

  private boolean startRebuild() {
    RolloutRequest.Builder request = RolloutRequest.newBuilder();
    request.getChangeBuildBuilder().setProjection(NAME);
    return deployRelease(deployedReleases.getLast(), request);
  }

  /** Commits a generation with the builds that the planner gives {@code request}. */
  boolean deployRelease(ModelRelease release, RolloutRequest.Builder request) {
    Deployment next =
        deployment.toBuilder()
            .setGeneration(deployment.getGeneration() + 1)
            .setCurrentRelease(release.getId())
            .clearProjections()
            .addProjections(release.getManifest())
            .build();
    try {
      deployment =
          cluster.featureLevel < FeatureLevels.FOURTH_LEVEL
              ? next
              : BuildPlanner.planBuilds(
                      this, deployment, request.build(), new Plan(next, 0, List.of(), List.of()))
                  .deployment();
      return true;
    } catch (PinlogException e) {
      assertThat(deletedStreamId).as(e.getMessage()).isNotEmpty();
      assertThat(e).hasMessageContaining("forgetsDeletedStreams");
      return false;
    }
  }

  private boolean splitPartition() {
    if (actions.contains(Action.SPLIT)) {
      return false;
    }
    cluster.splitPartition(2);
    return true;
  }

  /** The previous owner continues beside the new one. */
  private boolean failOver() {
    RowProjectionRunner previous = cluster.createRunner(2);
    previous.loadBuilds();
    cluster.handOff(2, deployment);
    RowProjectionRunner next = cluster.createRunner(2);
    next.loadBuilds();
    List.of(previous, next, previous).forEach(RowProjectionRunner::runIteration);
    return true;
  }

  private boolean restoreCluster() {
    cluster.deleteRows();
    lastRows = Map.of();
    lastWatermarks = Map.of();
    return true;
  }

  /** Reads all rows, and returns whether that has succeeded. */
  boolean checkRead() {
    ProjectionView view;
    try {
      view = await(new ProjectionClient(cluster).listRows(NAME, null, 100));
    } catch (PinlogException e) {
      if (e.getFailure().getReason().equals(ProjectionBuilds.INCOMPLETE_REASON)) {
        assertThat(deletedStreamId).isNotEmpty();
        assertThat(actions).containsAnyOf(Action.RESTORE, Action.DEPLOY_FORGETTING);
      } else {
        assertThat(e.getCode()).as(e.getMessage()).isEqualTo(ErrorCode.UNAVAILABLE);
      }
      return false;
    }
    long buildId = view.getPartitions(0).getBuildId();
    Map<String, String> rows = new HashMap<>();
    for (ProjectionRow row : view.getRowsList()) {
      rows.put(row.getKey(), row.getValue().toStringUtf8().replace("\"", ""));
    }
    Map<String, Long> watermarks = new HashMap<>();
    for (StoredRecord record : records) {
      ProjectionResponse partition = findPartition(view, record.streamId());
      watermarks.put(record.streamId(), partition.getWatermark());
      assertThat(partition.getBuildId()).isEqualTo(buildId).isGreaterThanOrEqualTo(lastBuildId);
      assertThat(partition.getWatermark())
          .isGreaterThanOrEqualTo(lastWatermarks.getOrDefault(record.streamId(), 0L));
      checkRow(record, rows, partition);
    }
    if (buildId == lastBuildId
        && cluster.featureLevel >= FeatureLevels.FOURTH_LEVEL
        && buildId > 0) {
      assertThat(rows.entrySet().containsAll(lastRows.entrySet())).as("unchanged rows").isTrue();
    }
    lastRows = rows;
    lastWatermarks = watermarks;
    lastBuildId = buildId;
    return true;
  }

  private void checkRow(StoredRecord record, Map<String, String> rows, ProjectionResponse status) {
    String projector = rows.get(record.getRowKey());
    if (projector != null) {
      assertThat(projector).as(record.getRowKey()).doesNotContain(" and ");
      assertThat(ModelRelease.valueOf(projector).getManifest().getVersion())
          .isEqualTo(status.getVersion());
    } else if (record.logIndex() <= status.getWatermark()) {
      assertThat(record.streamId()).as("a stream without a row").isEqualTo(deletedStreamId);
      assertThat(status.getBuilds(0).getForgetsDeletedStreams()).as("forgetting").isTrue();
    }
  }

  /** Lets everything advance. Only a deleted stream may then keep a build pending or unreadable. */
  void checkConvergence() {
    for (int round = 0; !isSettled(); round++) {
      assertThat(round).as("rounds until the projection settles").isLessThan(20);
      cluster.listGroupIds().forEach(this::advancePartition);
      pollCoordinator();
      checkRead();
    }
    ProjectionView status = readStatus(NAME);
    assertThat(checkRead()).isNotEqualTo(status.getIsIncomplete());
    if (getBuilds().hasPending()) {
      assertThat(deletedStreamId).isNotEmpty();
    } else if (getBuilds().hasLive()) {
      assertThat(getBuilds().getLive().getManifest())
          .isEqualTo(deployedReleases.getLast().getManifest());
    }
  }

  private boolean isSettled() {
    List<ProjectionResponse> partitions = readStatus(NAME).getPartitionsList();
    return partitions.stream()
            .allMatch(
                status ->
                    status.getGeneration() == deployment.getGeneration()
                        && !status.getHasStaleRows()
                        && status.getBuildsList().stream()
                            .allMatch(build -> build.getLagMs() == 0 && build.getWatermark() > 0))
        && (!getBuilds().hasPending()
            || partitions.stream().anyMatch(status -> !status.getBuilds(1).getError().isEmpty()));
  }

  /**
   * Returns what later steps depend on, with log indexes reduced to the records that they cover.
   */
  List<Object> describeState() {
    List<Object> state = new ArrayList<>();
    state.add(actions.stream().filter(Action::isCommand).sorted().toList());
    state.addAll(
        List.of(deployment, List.copyOf(deployedReleases), deletedStreamId, checkedStreamId));
    state.addAll(List.of(lastBuildId, lastRows.keySet()));
    for (int groupId : cluster.listGroupIds()) {
      OwnedApplication ownership = cluster.getOwnership(groupId);
      ProjectionCheckpoint stored = cluster.createTables(groupId).readCheckpoint();
      state.addAll(
          List.of(
              ownership.deployment().getGeneration(),
              stored.getEpoch() == ownership.epoch(),
              stored.getObsoleteBuildIdsCount(),
              stored.getLive().getCursor().getLowIndex()
                  < Checkpoints.getReachedIndex(stored, ownership.slots())));
      for (ProjectionBuild build : List.of(stored.getLive(), stored.getPending())) {
        long watermark = build.getCursor().getLowIndex();
        state.addAll(
            List.of(
                build.getDeployedId(),
                build.getOmitsDeletedStreams(),
                build.getCursor().getLastKey(),
                build.getCursor().getDeletionIndex() > 0,
                watermark > 0,
                records.stream()
                    .filter(record -> getOwnership(record.streamId()).groupId() == groupId)
                    .filter(record -> record.logIndex() <= watermark)
                    .count()));
      }
    }
    return state;
  }

  DeployedProjection getBuilds() {
    return ProjectionBuilds.findProjection(deployment, NAME)
        .orElse(DeployedProjection.getDefaultInstance());
  }

  /** Returns the projectors that have computed the rows of the last successful read. */
  Set<ModelRelease> listProjectors() {
    return lastRows.values().stream().map(ModelRelease::valueOf).collect(Collectors.toSet());
  }

  private OwnedApplication getOwnership(String streamId) {
    return cluster.getOwnership(cluster.findGroupId(Slots.computeSlot(streamId)));
  }

  private static ProjectionResponse findPartition(ProjectionView view, String streamId) {
    return view.getPartitionsList().stream()
        .filter(status -> Slots.containsSlot(status.getSlots(), Slots.computeSlot(streamId)))
        .findAny()
        .orElseThrow();
  }

  @Override
  public ByteString getProjectorRelease(Deployment planned, ProjectionManifest declared) {
    return planned.getCurrentRelease();
  }

  @Override
  public boolean haveSameCode(String name, ByteString leftRelease, ByteString rightRelease) {
    return leftRelease.equals(rightRelease);
  }

  @Override
  public boolean wouldOmitDeletedStreams(String streamType) {
    return new DeletedStreams(cluster).wouldOmit(streamType);
  }

  @Override
  public ProjectionView readStatus(String name) {
    return await(new ProjectionClient(cluster).getStatus(name));
  }
}
