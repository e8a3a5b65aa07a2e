package io.pinlog.worker;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.RequestValidator;
import io.pinlog.api.Slots;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.Assignment;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FieldChange;
import io.pinlog.api.v1.HistoryStart;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.VersionRelease;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.engine.MigrationDiff;
import io.pinlog.engine.Release;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.worker.deploy.job.Waits;
import io.pinlog.worker.environment.WorkerEnvironment;
import io.pinlog.worker.extension.ReplaySummary;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.handler.HandlerExecutor;
import io.pinlog.worker.handler.HandlerExecutors;
import io.pinlog.worker.link.CommitFeeds;
import io.pinlog.worker.link.StoreLink;
import io.pinlog.worker.logic.Baselines;
import io.pinlog.worker.logic.ComparingReplayer;
import io.pinlog.worker.logic.FirstPage;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.HistoryReplayer.Replay;
import io.pinlog.worker.logic.HydratedState;
import io.pinlog.worker.logic.LogicRunner;
import io.pinlog.worker.logic.LogicRunner.CallKey;
import io.pinlog.worker.logic.LogicRunner.CallKind;
import io.pinlog.worker.logic.LogicWatchdog;
import io.pinlog.worker.logic.ProjectorPermits;
import io.pinlog.worker.logic.ReleaseCache;
import io.pinlog.worker.logic.SegmentIndex;
import io.pinlog.worker.logic.VersionReleases;
import io.pinlog.worker.ownership.OwnedApplication;
import io.pinlog.worker.ownership.OwnedPartition;
import io.pinlog.worker.stream.SnapshotAdvancer;
import io.pinlog.worker.stream.Standby;
import io.pinlog.worker.stream.StreamService;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Implements the services that the runtime offers to extensions. */
final class RuntimeContext implements WorkerContext {
  private final WorkerEnvironment environment;
  private final RequestExecutor executor;
  private final StoreLink link;
  private final String owner;
  private final AssignedPartitions partitions;
  private final ReleaseCache releases;
  private final LogicWatchdog watchdog;
  private final ProjectorPermits projectorPermits = new ProjectorPermits();
  private final HandlerExecutors handlers;
  private final StreamService streams;
  // Has permits of its own, so rehydration for a waiting request never queues behind it.
  private final HistoryReplayer replayer;
  private final ComparingReplayer comparingReplayer;
  private final HistoryReplayer foregroundReplayer;
  private final SnapshotAdvancer advancer;

  /** The partition that a replay reads from the local replica, which need not be the leader. */
  private volatile OptionalInt replicaGroupId = OptionalInt.empty();

  private final Map<String, Deployment> replicaDeploymentsByType = new ConcurrentHashMap<>();

  RuntimeContext(
      WorkerEnvironment environment,
      RequestExecutor executor,
      StoreLink link,
      String owner,
      AssignedPartitions partitions,
      ReleaseCache releases,
      LogicWatchdog watchdog,
      HandlerExecutors handlers,
      StreamService streams,
      HistoryReplayer replayer,
      HistoryReplayer foregroundReplayer,
      SnapshotAdvancer advancer) {
    this.advancer = advancer;
    this.environment = environment;
    this.executor = executor;
    this.link = link;
    this.owner = owner;
    this.partitions = partitions;
    this.releases = releases;
    this.watchdog = watchdog;
    this.handlers = handlers;
    this.streams = streams;
    this.replayer = replayer;
    comparingReplayer = new ComparingReplayer(replayer, watchdog, this::checkStoredState);
    this.foregroundReplayer = foregroundReplayer;
  }

  @Override
  public RequestExecutor getExecutor() {
    return executor;
  }

  @Override
  public RequestExecutor getLinkedExecutor() {
    return link::executeRequest;
  }

  @Override
  public CommitFeeds getCommitFeeds() {
    return link.getCommitFeeds();
  }

  @Override
  public void yieldToFailoverBacklog() {
    try {
      for (OwnedPartition partition : partitions.listPartitions()) {
        streams.yieldToFailoverBacklog(partition);
      }
    } catch (InterruptedException e) {
      throw Waits.translateInterrupt(e);
    }
  }

  @Override
  public WorkerEnvironment getEnvironment() {
    return environment;
  }

  @Override
  public HandlerExecutor getHandlerExecutor(String application) {
    return handlers.getExecutor(application);
  }

  @Override
  public String getOwner() {
    return owner;
  }

  @Override
  public Assignment getAssignment() {
    return partitions.getAssignment();
  }

  @Override
  public List<OwnedApplication> getOwnedApplications() {
    return partitions.listPartitions().stream()
        .flatMap(partition -> partition.getApplications().stream())
        .toList();
  }

  @Override
  public OwnedApplication awaitOwnership(int groupId, String application, long minGeneration) {
    OwnedPartition partition = partitions.getPartition(groupId);
    partition.awaitReconciliation();
    return partition.getApplications().stream()
        .filter(
            owned ->
                owned.deployment().getApplication().equals(application)
                    && owned.deployment().getGeneration() >= minGeneration)
        .findAny()
        .orElseThrow(
            () ->
                new PinlogException(
                    ErrorCode.UNAVAILABLE,
                    "Partition %d has not installed generation %d of %s"
                        .formatted(groupId, minGeneration, application)));
  }

  @Override
  public Release getRelease(ByteString release) {
    return releases.getRelease(release);
  }

  @Override
  public ReleaseCache getReleaseCache() {
    return releases;
  }

  @Override
  public byte[] downloadRelease(ByteString release) {
    return Futures.await(releases.downloadJar(release));
  }

  @Override
  public Release loadRelease(byte[] jar) {
    return releases.loadRelease(Hashes.computeSha256(jar), jar);
  }

  @Override
  public <T> T runLogic(Supplier<T> logic) {
    return watchdog.runLogicOnce(logic);
  }

  @Override
  public <T> T runProjector(ByteString release, Supplier<T> projector) {
    return projectorPermits.runWithPermit(release, () -> runLogic(projector));
  }

  @Override
  public <T> T runConverter(
      String streamType, long generation, Object conversionKey, Supplier<T> converter) {
    return projectorPermits.runConverter(
        streamType, generation, conversionKey, () -> runLogic(converter));
  }

  @Override
  public <T> List<T> inspectStreams(
      List<String> streamIds,
      int logicVersion,
      ByteString release,
      boolean urgent,
      BiFunction<StreamHead, HydratedState, T> inspection) {
    HistoryReplayer selected = urgent ? foregroundReplayer : replayer;
    List<Replay> replays =
        selected.replayStreams(
            createStarts(streamIds, release), createStarter(selected, logicVersion, release));
    CallKey key = new CallKey(CallKind.QUERY, release);
    return watchdog.runCalls(
        runner ->
            replays.stream()
                .map(
                    replay ->
                        runner.runLogic(
                            key, () -> inspection.apply(replay.getHead(), replay.replayToHead())))
                .toList());
  }

  @Override
  public <T> List<T> compareStreams(
      List<String> streamIds,
      int logicVersion,
      ByteString release,
      Function<StreamHead, Baselines> baselinesByHead,
      Function<ComparingReplayer.Result, T> inspection) {
    List<ComparingReplayer.Result> results =
        comparingReplayer.replayStreams(
            createStarts(streamIds, release),
            createStarter(replayer, logicVersion, release),
            head ->
                head.getPin().getLogicVersion() == logicVersion
                    ? baselinesByHead.apply(head)
                    : Baselines.NONE);
    CallKey key = new CallKey(CallKind.QUERY, release);
    return watchdog.runCalls(
        runner ->
            results.stream()
                .map(result -> runner.runLogic(key, () -> inspection.apply(result)))
                .toList());
  }

  private static List<HistoryStart> createStarts(List<String> streamIds, ByteString release) {
    return Lists.transform(streamIds, streamId -> HistoryReplayer.createStart(streamId, release));
  }

  private static HistoryReplayer.ReplayStarter createStarter(
      HistoryReplayer selected, int logicVersion, ByteString release) {
    return (_, page, runner) ->
        page.head().getPin().getLogicVersion() == logicVersion
            ? selected.startRehydration(page, release, runner)
            : selected.skipStream(page.head());
  }

  @Override
  public List<ReplaySummary> verifyStreams(
      List<String> streamIds,
      BiFunction<String, StreamRecord, ByteString> releaseBySegment,
      Function<StreamHead, Baselines> baselinesByHead) {
    return new HistoryVerifier(replayer, comparingReplayer, this::checkStoredState)
        .verifyStreams(streamIds, releaseBySegment, baselinesByHead);
  }

  @Override
  public List<ReplaySummary> prepareStreams(
      List<Preparation> preparations, Function<StreamHead, Baselines> baselinesByHead) {
    List<ComparingReplayer.Result> results =
        comparingReplayer.replayStreams(
            Lists.transform(
                preparations,
                stream -> HistoryReplayer.createStart(stream.streamId(), stream.release())),
            (index, page, runner) -> startPreparation(preparations.get(index), page, runner),
            baselinesByHead);
    return replayer.runFinalCalls(
        runner -> results.stream().map(result -> createSummary(result, runner)).toList());
  }

  @Override
  public List<FieldChange> compareResetState(
      Deployment deployment,
      SegmentIndex segments,
      StreamRecord reset,
      ByteString release,
      Baselines baselines) {
    return streams.compareResetState(
        replayer.withSegmentIndex(segments),
        deployment,
        segments.getStreamId(),
        reset,
        release,
        baselines);
  }

  @Override
  public SnapshotAdvancer getSnapshotAdvancer() {
    return advancer;
  }

  @Override
  public WorkerContext withLocalReplica(int groupId, long minAppliedIndex) {
    RequestExecutor replica =
        request -> {
          if (!request.getStoreQuery().hasListStreams()
              && !request.getStoreQuery().hasReadHistories()) {
            return executor.execute(request);
          }
          Request.Builder query = request.toBuilder();
          query.getStoreQueryBuilder().setMinAppliedIndex(minAppliedIndex);
          return link.queryReplica(groupId, query.build());
        };
    RuntimeContext context =
        new RuntimeContext(
            environment,
            replica,
            link,
            owner,
            partitions,
            releases,
            watchdog,
            handlers,
            streams,
            replayer.withStore(new StoreClient(replica)),
            foregroundReplayer,
            advancer);
    context.replicaGroupId = OptionalInt.of(groupId);
    return context;
  }

  @Override
  public boolean resumeStream(String streamId) {
    return Futures.await(
        streams.resumeStream(partitions.getPartitionOfSlot(Slots.computeSlot(streamId)), streamId));
  }

  private Replay startPreparation(Preparation preparation, FirstPage page, LogicRunner runner) {
    return page.head().getPin().getLogicVersion() == preparation.logicVersion()
        ? replayer.startRehydration(page, preparation.release(), runner)
        : replayer.skipStream(page.head());
  }

  private static ReplaySummary createSummary(ComparingReplayer.Result result, LogicRunner runner) {
    HydratedState state = result.state();
    long recordCount = state.getTailRecordCount();
    CallKey key = new CallKey(CallKind.SNAPSHOT, state.getRelease());
    // Creating a snapshot checks that the state can be encoded, so it is never skipped.
    Snapshot snapshot =
        recordCount == 0 || !state.getInstance().hasDefinition()
            ? null
            : runner.runLogic(key, () -> createStorableSnapshot(state.getInstance())).orElse(null);
    boolean isDue = state.getReplayCost() >= HydratedState.MIN_SNAPSHOT_COST;
    return new ReplaySummary(
        result.head(),
        recordCount,
        isDue ? snapshot : null,
        result.fieldChanges(),
        HistoryVerifier.describeMismatch(result));
  }

  private void checkStoredState(StreamHead head, ByteString release) {
    if (head.getPinPosition() > 0) {
      streams.checkStoredState(getDeployment(head.getStreamId()), head, release);
    }
  }

  /** A copy of another node's job runs here too, even if this node leads no partition. */
  private Deployment getDeployment(String streamId) {
    String streamType = StreamIds.getType(streamId);
    int slot = Slots.computeSlot(streamId);
    List<OwnedPartition> owned = partitions.listPartitions();
    Optional<OwnedPartition> partition =
        owned.stream()
            .filter(candidate -> Slots.containsSlot(candidate.getSlots(), slot))
            .findAny();
    if (partition.isEmpty() && replicaGroupId.isPresent()) {
      return getReplicaDeployment(replicaGroupId.getAsInt(), streamType);
    }
    return partition
        .or(() -> owned.stream().findAny())
        .orElseGet(() -> partitions.getPartitionOfSlot(slot))
        .awaitApplication(streamType)
        .deployment();
  }

  /** Asks the partition's leader once for each job. */
  private Deployment getReplicaDeployment(int groupId, String streamType) {
    Deployment deployment = replicaDeploymentsByType.get(streamType);
    if (deployment == null) {
      deployment =
          Futures.await(new StoreClient(executor).getPartitionConfiguration(groupId))
              .getApplicationsList()
              .stream()
              .map(application -> application.getDeploymentsList().getLast())
              .filter(latest -> Deployments.findStreamType(latest, streamType) != null)
              .max(Comparator.comparingLong(Deployment::getGeneration))
              .orElseThrow(
                  () ->
                      new PinlogException(
                          ErrorCode.NOT_FOUND,
                          "No deployed application has the stream type " + streamType));
      replicaDeploymentsByType.put(streamType, deployment);
    }
    return deployment;
  }

  /** A state that is too large or has no round trip runs without snapshots under any release. */
  private static Optional<Snapshot> createStorableSnapshot(WorkflowInstance instance) {
    try {
      return Optional.of(instance.createSnapshot())
          .filter(snapshot -> snapshot.getSerializedSize() <= RequestValidator.MAX_SNAPSHOT_BYTES);
    } catch (PinlogException e) {
      if (e.getCause() instanceof Error || instance.measureState().getMeasuredStateBytes() == 0) {
        throw e;
      }
      return Optional.empty();
    }
  }

  @Override
  public Standby findOrStartStandby(int groupId, List<VersionRelease> targets) {
    return streams.findOrStartStandby(
        partitions.getPartition(groupId), new VersionReleases(targets));
  }

  @Override
  public boolean migrateStream(
      String streamId,
      String requestId,
      Set<Integer> sourceVersions,
      int targetVersion,
      boolean dryRun,
      Consumer<MigrationDiff> changeCheck) {
    return Futures.await(
        streams.migrateStream(
            partitions.getPartitionOfSlot(Slots.computeSlot(streamId)),
            streamId,
            requestId,
            sourceVersions,
            targetVersion,
            dryRun,
            changeCheck));
  }
}
