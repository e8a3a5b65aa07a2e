package io.pinlog.worker.standby;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ApplicationOwnership;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HistoryStart;
import io.pinlog.api.v1.PartitionState;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.ReadChangesResponse;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.worker.logic.FirstPage;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.HydratedState;
import io.pinlog.worker.logic.LogicRunner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the changes of one partition in the local replica, and keeps the states of its active
 * streams at their heads. It writes nothing and runs no effects. The duration of each round tells
 * the store whether this node can keep up with the partition.
 */
final class PartitionStandby {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionStandby.class);
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(200);
  private static final int PAGE_RECORD_COUNT = 4_096;

  /**
   * Large states take long enough to load at this rate to hold back the move. Small ones cost the
   * new leader little, so loading them all would only waste CPU time.
   */
  private static final int MAX_LOADS_PER_ROUND = 128;

  /** The states of one batch are in memory before the size limit applies to them. */
  private static final int LOAD_BATCH_STREAM_COUNT = 16;

  /** The new records of one stream, and the serving release followed by its shadow, if any. */
  private record Activity(String streamId, List<ByteString> releases, List<StreamRecord> records) {}

  private final int groupId;
  private final StandbyService service;
  private final StoreClient replica;
  private final HistoryReplayer replayer;
  private final Map<ByteString, ByteString> shadowsByRelease = new HashMap<>();
  private volatile boolean stopped;

  PartitionStandby(int groupId, StandbyService service) {
    this.groupId = groupId;
    this.service = service;
    replica = service.createStore(groupId);
    replayer = service.createReplayer(groupId);
  }

  void stopFollowing() {
    stopped = true;
  }

  /** Returns after {@link #stopFollowing}. */
  void followPartition() throws InterruptedException {
    while (!stopped) {
      try {
        ReadChangesRequest.Builder request = readDeployments();
        while (!stopped) {
          long startNanos = service.environment.getNanoTime();
          if (request.getStreamTypesCount() > 0) {
            runRound(request);
          }
          service.link.sendStandbyRound(groupId, service.environment.getNanoTime() - startNanos);
          service.environment.sleepFor(ROUND_INTERVAL);
        }
      } catch (RuntimeException | OutOfMemoryError e) {
        // A split, for example, invalidates the cursor.
        LOG.debug("Partition {}: restarting its standby", groupId, e);
        service.environment.sleepFor(ROUND_INTERVAL);
      }
    }
  }

  /** Reads the shadow releases, and returns a request for the changes that follow. */
  private ReadChangesRequest.Builder readDeployments() {
    PartitionState state = Futures.await(replica.getPartitionConfiguration(groupId));
    var request =
        ReadChangesRequest.newBuilder()
            .setMaxRecordCount(PAGE_RECORD_COUNT)
            .setSerialized(true)
            .setCursor(
                SubscriptionCursor.newBuilder()
                    .setSlots(state.getSlots())
                    .setLowIndex(state.getAppliedIndex())
                    .setHighIndex(state.getAppliedIndex()));
    shadowsByRelease.clear();
    for (ApplicationOwnership application : state.getApplicationsList()) {
      Deployment deployment = application.getDeploymentsList().getLast();
      for (StreamTypeDeployment type : deployment.getStreamTypesList()) {
        request.addStreamTypes(type.getStreamType());
        type.getVersionsList().stream()
            .filter(version -> !version.getShadowRelease().isEmpty())
            .forEach(
                version -> shadowsByRelease.put(version.getRelease(), version.getShadowRelease()));
      }
    }
    return request;
  }

  private List<ByteString> listReleases(ByteString servingRelease) {
    return Stream.of(
            servingRelease, shadowsByRelease.getOrDefault(servingRelease, ByteString.EMPTY))
        .filter(release -> !release.isEmpty())
        .toList();
  }

  /** Returns when it has reached the replica's applied index. */
  private void runRound(ReadChangesRequest.Builder request) {
    int remainingLoadCount = MAX_LOADS_PER_ROUND;
    ReadChangesResponse page;
    do {
      page = Futures.await(replica.readChanges(request.build()));
      request.setCursor(page.getCursor());
      List<Activity> followed = new ArrayList<>();
      List<Activity> missing = new ArrayList<>();
      for (Activity activity : groupChanges(page)) {
        (listContinuableStates(activity).isEmpty() ? missing : followed).add(activity);
      }
      missing.sort(Comparator.comparingInt(activity -> -activity.records().size()));
      List<Activity> loaded = missing.subList(0, Math.min(missing.size(), remainingLoadCount));
      remainingLoadCount -= loaded.size();
      runInParallel(followed, this::advanceStreams);
      runInParallel(
          loaded,
          part -> Lists.partition(part, LOAD_BATCH_STREAM_COUNT).forEach(this::loadStreams));
    } while (!page.getCaughtUp() && !stopped);
  }

  /** Omits the streams whose last record no release wrote, such as those of a running import. */
  private List<Activity> groupChanges(ReadChangesResponse page) {
    List<Activity> activities = new ArrayList<>();
    FirstPage.groupChanges(page)
        .forEach(
            (streamId, records) -> {
              ByteString release = records.getLast().getRelease();
              if (!release.isEmpty()) {
                // A state keeps its release's ID, and this slice would keep the whole page in
                // memory.
                activities.add(
                    new Activity(
                        streamId,
                        listReleases(ByteString.copyFrom(release.toByteArray())),
                        records));
              }
            });
    return activities;
  }

  /** Returns none if a state is missing, lacks earlier records or ends at a migration or reset. */
  private List<HydratedState> listContinuableStates(Activity activity) {
    List<HydratedState> states = service.states.listStates(activity.streamId());
    long firstPosition = activity.records().getFirst().getPosition();
    return Lists.transform(states, HydratedState::getRelease).equals(activity.releases())
            && states.stream()
                .allMatch(state -> state.getInstance().getNextPosition() >= firstPosition)
            && activity.records().stream().noneMatch(StreamRecord::hasPin)
        ? states
        : List.of();
  }

  private void advanceStreams(List<Activity> activities) {
    service.watchdog.runCalls(
        runner -> {
          for (Activity activity : activities) {
            try {
              service.states.putStates(
                  activity.streamId(),
                  listContinuableStates(activity).stream()
                      .map(state -> advanceState(state.copyState(), activity.records(), runner))
                      .toList());
            } catch (PinlogException e) {
              skipStream(activity, e);
            }
          }
          return activities;
        });
  }

  private static HydratedState advanceState(
      HydratedState state, List<StreamRecord> records, LogicRunner runner) {
    WorkflowInstance instance = state.getInstance();
    // A load reads up to the head, which may be ahead of the cursor.
    List<StreamRecord> tail =
        records.stream()
            .filter(record -> record.getPosition() >= instance.getNextPosition())
            .toList();
    var key = new LogicRunner.CallKey(LogicRunner.CallKind.REPLAY, state.getRelease());
    state.advanceTo(
        runner.runLogicPerItem(key, tail, page -> instance.replayRecords(page, _ -> null)),
        HydratedState.computeCost(tail));
    return assumeSnapshot(state, runner);
  }

  /** Resets the replay cost of {@code state} once it calls for a snapshot. */
  static HydratedState assumeSnapshot(HydratedState state, LogicRunner runner) {
    var key = new LogicRunner.CallKey(LogicRunner.CallKind.REPLAY, state.getRelease());
    if (state.getReplayCost()
        >= Math.max(HydratedState.MIN_SNAPSHOT_COST, state.getSnapshotBytes())) {
      // The leader has stored one meanwhile, so the next leader need not.
      state.advanceTo(runner.runLogic(key, state.getInstance()::measureState), 0);
      state.recordSnapshot(state.getStateBytes());
    }
    return state;
  }

  private void loadStreams(List<Activity> activities) {
    List<HistoryStart> starts = new ArrayList<>();
    for (Activity activity : activities) {
      for (ByteString release : activity.releases()) {
        starts.add(HistoryReplayer.createStart(activity.streamId(), release));
      }
    }
    try {
      Iterator<HistoryReplayer.Replay> replays =
          replayer
              .startReplays(
                  starts,
                  (index, page, runner) ->
                      replayer.startRehydration(page, starts.get(index).getRelease(), runner))
              .iterator();
      for (Activity activity : activities) {
        service.states.putStates(
            activity.streamId(),
            activity.releases().stream().map(_ -> replays.next().replayToHead()).toList());
      }
    } catch (PinlogException e) {
      if (activities.size() == 1) {
        skipStream(activities.getFirst(), e);
      } else {
        activities.forEach(activity -> loadStreams(List.of(activity)));
      }
    }
  }

  /** Only a stream's owner may park it. Any other failure must keep the round from passing. */
  private static void skipStream(Activity activity, PinlogException error) {
    if (!HistoryReplayer.isReplayFailure(error)
        && error.getCode() != ErrorCode.NOT_FOUND
        && error.getCode() != ErrorCode.STREAM_DELETED) {
      throw error;
    }
    LOG.debug("The standby skips stream {}", activity.streamId(), error);
  }

  private void runInParallel(List<Activity> activities, Consumer<List<Activity>> action) {
    int partSize = Math.max(1, Math.ceilDiv(activities.size(), service.threadCount));
    CompletableFuture.allOf(
            Lists.partition(activities, partSize).stream()
                .map(
                    part ->
                        CompletableFuture.runAsync(
                            () -> action.accept(part), Thread::startVirtualThread))
                .toArray(CompletableFuture<?>[]::new))
        .join();
  }
}
