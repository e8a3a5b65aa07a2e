package io.pinlog.worker.standby;

import static io.pinlog.client.Futures.await;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.HistoryStart;
import io.pinlog.api.v1.LoadStreamRequest;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.ReplicaReport;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.worker.logic.FirstPage;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.HydratedState;
import io.pinlog.worker.logic.KeptStates;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prepares for the failure of a partition's leader, from samples of the partition's changes. It
 * replays one stream of each active release, which loads and links that release's classes, and it
 * keeps the large states of the busiest streams near their heads. Not thread-safe.
 *
 * <p>Unlike a {@link PartitionStandby}, it runs all the time, so it does not read every change.
 */
final class SuccessorStandby {
  private static final Logger LOG = LoggerFactory.getLogger(SuccessorStandby.class);
  private static final int SAMPLE_ENTRY_COUNT = 64;
  private static final int SAMPLE_RECORD_COUNT = 1_024;
  private static final int MAX_MEASUREMENTS_PER_SAMPLE = 4;
  private static final int MAX_FOLLOWED_COUNT = 64;

  /** A smaller state's snapshot is restored sooner than the records since the last round. */
  private static final long MIN_FOLLOWED_STATE_BYTES = 256 << 10;

  private record Followed(int groupId, long nextPosition, long changeNanos) {}

  private final StandbyService service;
  private final Set<ByteString> executedReleases = new HashSet<>();
  private final Map<Integer, Long> sampledIndexes = new HashMap<>();
  private final Map<String, Followed> followedStreams = new HashMap<>();
  private final Cache<String, Boolean> measuredStreams;

  SuccessorStandby(StandbyService service) {
    this.service = service;
    measuredStreams =
        Caffeine.newBuilder()
            .expireAfterWrite(Duration.ofMinutes(2))
            .ticker(service.environment::getNanoTime)
            .executor(Runnable::run)
            .build();
  }

  /** Returns the count of releases that have run for the first time. */
  int samplePartition(ReplicaReport replica, List<String> streamTypes) {
    int groupId = replica.getGroupId();
    long appliedIndex = replica.getAppliedIndex();
    Long sampledIndex = sampledIndexes.put(groupId, appliedIndex);
    long lowIndex =
        Math.max(sampledIndex == null ? 0 : sampledIndex, appliedIndex - SAMPLE_ENTRY_COUNT);
    if (lowIndex >= appliedIndex || streamTypes.isEmpty()) {
      return 0;
    }
    ReadChangesRequest request =
        ReadChangesRequest.newBuilder()
            .setCursor(SubscriptionCursor.newBuilder().setLowIndex(lowIndex).setHighIndex(lowIndex))
            .addAllStreamTypes(streamTypes)
            .setMaxRecordCount(SAMPLE_RECORD_COUNT)
            .setSerialized(true)
            .build();
    List<Map.Entry<String, List<StreamRecord>>> streams =
        FirstPage.groupChanges(await(service.createStore(groupId).readChanges(request)))
            .entrySet()
            .stream()
            .sorted(Comparator.comparingInt(stream -> -stream.getValue().size()))
            .toList();
    int initialCount = executedReleases.size();
    int remainingCount = replica.getSuccessor() ? MAX_MEASUREMENTS_PER_SAMPLE : 0;
    for (Map.Entry<String, List<StreamRecord>> stream : streams) {
      // A slice would keep the whole page in memory.
      ByteString release =
          ByteString.copyFrom(stream.getValue().getLast().getRelease().toByteArray());
      String streamId = stream.getKey();
      if (service.releases.isLoaded(release)
          && (executedReleases.add(release)
              || (!followedStreams.containsKey(streamId)
                  && measuredStreams.getIfPresent(streamId) == null
                  && remainingCount-- > 0))) {
        loadStream(replica, streamId, release);
      }
    }
    return executedReleases.size() - initialCount;
  }

  /** Advances the kept states of the partitions in {@code groupIds}, and lets the others expire. */
  void advanceStates(Collection<Integer> groupIds) {
    for (Map.Entry<String, Followed> stream : Map.copyOf(followedStreams).entrySet()) {
      followedStreams.remove(stream.getKey());
      try {
        if (groupIds.contains(stream.getValue().groupId())) {
          advanceState(stream.getKey(), stream.getValue());
        }
      } catch (PinlogException e) {
        LOG.debug("The successor no longer follows stream {}", stream.getKey(), e);
      }
    }
    service.states.removeExpiredStates();
  }

  private void advanceState(String streamId, Followed followed) {
    List<HydratedState> states = service.states.listStates(streamId);
    LoadStreamRequest request =
        LoadStreamRequest.newBuilder().setStreamId(streamId).setHeadOnly(true).build();
    StreamHead head = await(service.createStore(followed.groupId()).loadStream(request)).getHead();
    if (states.isEmpty()
        || states.getFirst().getInstance().getNextPosition() <= head.getPinPosition()) {
      // The state was evicted, or precedes a migration or a reset.
      return;
    }
    if (head.getNextPosition() != followed.nextPosition()) {
      keepState(
          followed.groupId(),
          streamId,
          KeptStates.advanceState(
              service.createReplayer(followed.groupId()), states.getFirst(), head));
    } else if (service.environment.getNanoTime() - followed.changeNanos()
        < StandbyStates.RETENTION.toNanos()) {
      followedStreams.put(streamId, followed);
    }
  }

  private void loadStream(ReplicaReport replica, String streamId, ByteString release) {
    measuredStreams.put(streamId, true);
    HistoryReplayer replayer = service.createReplayer(replica.getGroupId());
    List<HistoryStart> starts = List.of(HistoryReplayer.createStart(streamId, release));
    try {
      HydratedState state =
          replayer
              .startReplays(
                  starts, (_, page, runner) -> replayer.startRehydration(page, release, runner))
              .getFirst()
              .replayToHead();
      state.advanceTo(service.watchdog.runLogic(state.getInstance()::measureState), 0);
      if (replica.getSuccessor()
          && state.getStateBytes() >= MIN_FOLLOWED_STATE_BYTES
          && followedStreams.size() < MAX_FOLLOWED_COUNT) {
        keepState(replica.getGroupId(), streamId, state);
      }
    } catch (PinlogException e) {
      // Only a stream's owner may park it.
      LOG.debug("The successor skips stream {}", streamId, e);
    }
  }

  private void keepState(int groupId, String streamId, HydratedState state) {
    service.watchdog.runCalls(runner -> PartitionStandby.assumeSnapshot(state, runner));
    service.states.putStates(streamId, List.of(state));
    followedStreams.put(
        streamId,
        new Followed(
            groupId, state.getInstance().getNextPosition(), service.environment.getNanoTime()));
  }
}
