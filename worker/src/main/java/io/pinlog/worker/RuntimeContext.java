package io.pinlog.worker;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.Assignment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.LoadStreamResponse;
import io.pinlog.api.v1.Pin;
import io.pinlog.client.Futures;
import io.pinlog.engine.Release;
import io.pinlog.worker.environment.WorkerEnvironment;
import io.pinlog.worker.extension.OwnedApplication;
import io.pinlog.worker.extension.ReplaySummary;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.HydratedState;
import io.pinlog.worker.logic.LogicWatchdog;
import io.pinlog.worker.logic.ReleaseCache;
import io.pinlog.worker.ownership.OwnedPartition;
import io.pinlog.worker.stream.StreamService;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;

/** Implements the services that the runtime offers to extensions. */
final class RuntimeContext implements WorkerContext {
  private final WorkerEnvironment environment;
  private final RequestExecutor executor;
  private final String owner;
  private final AssignedPartitions partitions;
  private final ReleaseCache releases;
  private final LogicWatchdog watchdog;
  private final StreamService streams;
  // Has permits of its own, so rehydration for a waiting request never queues behind it.
  private final HistoryReplayer replayer;

  RuntimeContext(
      WorkerEnvironment environment,
      RequestExecutor executor,
      String owner,
      AssignedPartitions partitions,
      ReleaseCache releases,
      LogicWatchdog watchdog,
      StreamService streams,
      HistoryReplayer replayer) {
    this.environment = environment;
    this.executor = executor;
    this.owner = owner;
    this.partitions = partitions;
    this.releases = releases;
    this.watchdog = watchdog;
    this.streams = streams;
    this.replayer = replayer;
  }

  @Override
  public RequestExecutor getExecutor() {
    return executor;
  }

  @Override
  public WorkerEnvironment getEnvironment() {
    return environment;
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
  public <T> T runLogic(Supplier<T> logic) {
    return watchdog.runLogicOnce(logic);
  }

  @Override
  public ReplaySummary verifyStream(String streamId, Function<Pin, ByteString> releaseByPin) {
    HistoryReplayer.Replay replay = replayer.startVerification(streamId, releaseByPin);
    return new ReplaySummary(replay.getHead(), replay.replayToHead().getTailRecordCount(), null);
  }

  @Override
  public ReplaySummary prepareStream(String streamId, int logicVersion, ByteString release) {
    LoadStreamResponse loaded = replayer.loadStream(streamId, release);
    if (loaded.getHead().getPin().getLogicVersion() != logicVersion) {
      return new ReplaySummary(loaded.getHead(), 0, null);
    }
    HistoryReplayer.Replay replay = replayer.startRehydration(loaded, release);
    HydratedState state = replay.replayToHead();
    long recordCount = state.getTailRecordCount();
    return new ReplaySummary(
        replay.getHead(),
        recordCount,
        recordCount == 0 ? null : watchdog.runLogic(state.getInstance()::createSnapshot));
  }

  @Override
  public void warmStreams(int groupId, ByteString release, BiPredicate<String, Pin> filter) {
    releases.getRelease(release);
    streams.warmStreams(partitions.getPartition(groupId), release, filter, replayer);
  }

  @Override
  public void cancelWarming(ByteString release) {
    partitions.listPartitions().forEach(partition -> streams.dropStates(partition, release));
  }

  @Override
  public boolean migrateStream(
      String streamId,
      String requestId,
      Set<Integer> sourceVersions,
      int targetVersion,
      boolean dryRun) {
    return Futures.await(
        streams.migrateStream(
            partitions.getPartitionOfSlot(Slots.computeSlot(streamId)),
            streamId,
            requestId,
            sourceVersions,
            targetVersion,
            dryRun));
  }
}
