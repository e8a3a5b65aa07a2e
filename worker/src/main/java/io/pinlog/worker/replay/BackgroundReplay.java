package io.pinlog.worker.replay;

import static io.pinlog.client.Futures.await;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.PartitionState;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.ReadChangesResponse;
import io.pinlog.api.v1.ReplayCounts;
import io.pinlog.api.v1.ReplayMismatch;
import io.pinlog.api.v1.ReplicaReport;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.environment.RuntimeIdentity;
import io.pinlog.worker.environment.WorkerEnvironment;
import io.pinlog.worker.link.StoreLink;
import io.pinlog.worker.logic.FirstPage;
import io.pinlog.worker.logic.LogicWatchdog;
import io.pinlog.worker.logic.ReleaseCache;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the partitions that this node replicates but does not lead, and verifies their new
 * records. A mismatch is only reported: this node may be the faulty one, and must not park the
 * streams of a correct owner. Not thread-safe; one thread calls {@link #runRound}.
 */
public final class BackgroundReplay {
  public static final Duration ROUND_INTERVAL = Duration.ofSeconds(5);

  private static final Logger LOG = LoggerFactory.getLogger(BackgroundReplay.class);

  /** The percentage of the node's cores for the replay. 0 disables it. */
  public static final int CPU_PERCENT = Integer.getInteger("pinlog.backgroundReplayPercent", 2);

  /** A partition that is further behind is skipped, so that new records are always sampled. */
  private static final Duration MAX_LAG = Duration.ofSeconds(30);

  /** The rest of a page is skipped after this, so that every partition has its turn. */
  private static final Duration MAX_PAGE_DURATION = Duration.ofSeconds(5);

  private static final Duration REPORT_INTERVAL = Duration.ofMinutes(1);
  private static final int PAGE_RECORD_COUNT = 2_048;
  private static final int BATCH_STREAM_COUNT = 64;

  /** A new cursor starts this far before the applied index. */
  private static final long LOOKBACK_ENTRY_COUNT = 128;

  /** {@code appliedIndex} is the replica's if the cursor has reached it, and otherwise -1. */
  private record Progress(SubscriptionCursor cursor, long appliedIndex, long caughtUpNanos) {}

  private record LogicKey(String streamType, int logicVersion, ByteString release) {}

  private final StoreLink link;
  private final WorkerEnvironment environment;
  private final ReplayMismatches mismatches;
  private final StreamVerifier verifier;
  private final DutyCycle dutyCycle;
  private final Random random;
  private final Map<Integer, Progress> progressByGroupId = new HashMap<>();
  private final Map<LogicKey, Long> reportNanosByLogic = new HashMap<>();
  private final List<LogicKey> unstoredMismatches = new ArrayList<>();
  private final ReplayCounts.Builder counts = ReplayCounts.newBuilder();
  private String nodeAddress = "";

  public BackgroundReplay(
      StoreLink link,
      RequestExecutor cluster,
      ReleaseCache releases,
      LogicWatchdog watchdog,
      WorkerEnvironment environment,
      long cacheBytes) {
    this.link = link;
    this.environment = environment;
    mismatches = new ReplayMismatches(cluster, environment);
    verifier = new StreamVerifier(releases, watchdog, cacheBytes, new Results());
    dutyCycle =
        new DutyCycle(
            environment, CPU_PERCENT / 100.0 * Runtime.getRuntime().availableProcessors());
    random = new Random(environment.createUniqueId().getLeastSignificantBits());
  }

  /** Verifies a page of each partition of {@code node}, and returns the delay of the next round. */
  public Duration runRound(NodeStatus node) {
    dutyCycle.startWork();
    nodeAddress = node.getNode().getAddress();
    List<ReplicaReport> replicas =
        new ArrayList<>(
            node.getReplicasList().stream().filter(BackgroundReplay::isFollowed).toList());
    progressByGroupId.keySet().retainAll(Lists.transform(replicas, ReplicaReport::getGroupId));
    replicas.removeIf(this::isUnchanged);
    Collections.shuffle(replicas, random);
    List<String> streamTypes =
        replicas.isEmpty() ? List.of() : listStreamTypes(readState(replicas.getFirst()));
    boolean isCaughtUp = true;
    for (ReplicaReport replica : streamTypes.isEmpty() ? List.<ReplicaReport>of() : replicas) {
      isCaughtUp &= followPartition(replica, streamTypes);
      dutyCycle.pauseIfDue();
    }
    reportResults();
    return isCaughtUp ? ROUND_INTERVAL : Duration.ZERO;
  }

  /** A group of one replica has no other node, so its leader at least restores and replays. */
  private static boolean isFollowed(ReplicaReport replica) {
    return replica.getGroupId() != Protocol.METADATA_GROUP_ID
        && !replica.getRecovering()
        && (replica.getServing()
            ? replica.getVoterNodeIdsCount() == 1
            : replica.getLeaderNodeId() != 0);
  }

  private boolean isUnchanged(ReplicaReport replica) {
    Progress progress = progressByGroupId.get(replica.getGroupId());
    if (progress == null || progress.appliedIndex() != replica.getAppliedIndex()) {
      return false;
    }
    progressByGroupId.put(
        replica.getGroupId(),
        new Progress(progress.cursor(), progress.appliedIndex(), environment.getNanoTime()));
    return true;
  }

  /** Returns whether the cursor has reached the replica's applied index. */
  private boolean followPartition(ReplicaReport replica, List<String> streamTypes) {
    long nowNanos = environment.getNanoTime();
    Progress progress = progressByGroupId.get(replica.getGroupId());
    if (progress == null || nowNanos - progress.caughtUpNanos() > MAX_LAG.toNanos()) {
      progress = skipToRecentEntries(replica, LOOKBACK_ENTRY_COUNT);
    }
    StoreClient store = createStore(replica);
    ReadChangesRequest request =
        ReadChangesRequest.newBuilder()
            .setCursor(progress.cursor())
            .addAllStreamTypes(streamTypes)
            .setMaxRecordCount(PAGE_RECORD_COUNT)
            .setSerialized(true)
            .build();
    ReadChangesResponse page;
    try {
      page = await(store.readChanges(request));
    } catch (PinlogException e) {
      // The cursor may precede a restore, a split or the oldest deletion notice.
      LOG.debug("Partition {}: restarting its background replay", replica.getGroupId(), e);
      skipToRecentEntries(replica, 0);
      return true;
    }
    progressByGroupId.put(
        replica.getGroupId(),
        page.getCaughtUp()
            ? new Progress(page.getCursor(), replica.getAppliedIndex(), nowNanos)
            : new Progress(page.getCursor(), -1, progress.caughtUpNanos()));
    for (List<StreamVerifier.Change> batch :
        Lists.partition(listChanges(page), BATCH_STREAM_COUNT)) {
      if (environment.getNanoTime() - nowNanos > MAX_PAGE_DURATION.toNanos()) {
        countSkip();
        break;
      }
      try {
        verifier.verifyChanges(store, batch, dutyCycle);
      } catch (PinlogException e) {
        // One of the streams may have been deleted.
        LOG.debug("Partition {}: skipping {} streams", replica.getGroupId(), batch.size(), e);
        countSkip();
      }
      reportResults();
    }
    return page.getCaughtUp();
  }

  /**
   * Omits the streams in whose new records no release ran logic, such as those of a running import.
   */
  private static List<StreamVerifier.Change> listChanges(ReadChangesResponse page) {
    return FirstPage.groupChanges(page).entrySet().stream()
        .map(stream -> StreamVerifier.Change.fromRecords(stream.getKey(), stream.getValue()))
        .filter(change -> !change.release().isEmpty())
        .toList();
  }

  private Progress skipToRecentEntries(ReplicaReport replica, long entryCount) {
    long index = Math.max(0, readState(replica).getAppliedIndex() - entryCount);
    Progress progress =
        new Progress(
            SubscriptionCursor.newBuilder().setLowIndex(index).setHighIndex(index).build(),
            -1,
            environment.getNanoTime());
    if (progressByGroupId.put(replica.getGroupId(), progress) != null) {
      countSkip();
    }
    return progress;
  }

  private void countSkip() {
    counts.setSkipCount(counts.getSkipCount() + 1);
  }

  private StoreClient createStore(ReplicaReport replica) {
    return new StoreClient(
        query -> dutyCycle.awaitResponse(link.queryReplica(replica.getGroupId(), query)));
  }

  private PartitionState readState(ReplicaReport replica) {
    return await(createStore(replica).getPartitionConfiguration(replica.getGroupId()));
  }

  private static List<String> listStreamTypes(PartitionState state) {
    return state.getApplicationsList().stream()
        .flatMap(
            application -> application.getDeploymentsList().getLast().getStreamTypesList().stream())
        .map(StreamTypeDeployment::getStreamType)
        .toList();
  }

  /** If the metadata group is unavailable, the next call stores the remaining mismatches. */
  private void reportResults() {
    if (counts.getRecordCount() + counts.getSkipCount() > 0) {
      link.sendReplayCounts(counts.build());
      counts.clear();
    }
    while (!unstoredMismatches.isEmpty()) {
      LogicKey logic = unstoredMismatches.getLast();
      mismatches.putMismatch(
          ReplayMismatch.newBuilder()
              .setStreamType(logic.streamType())
              .setLogicVersion(logic.logicVersion())
              .setRelease(logic.release())
              .setNodeAddress(nodeAddress)
              .setTimeMs(environment.getTimeMs())
              .build());
      unstoredMismatches.removeLast();
    }
  }

  private final class Results implements StreamVerifier.Listener {
    @Override
    public void onVerified(long recordCount) {
      counts.setRecordCount(counts.getRecordCount() + recordCount);
    }

    @Override
    public void onSkipped() {
      countSkip();
    }

    @Override
    public void onMismatch(StreamHead head, ByteString release, PinlogException error) {
      LogicKey logic =
          new LogicKey(
              StreamIds.getType(head.getStreamId()), head.getPin().getLogicVersion(), release);
      long nowNanos = environment.getNanoTime();
      reportNanosByLogic.values().removeIf(nanos -> nowNanos - nanos > REPORT_INTERVAL.toNanos());
      if (reportNanosByLogic.putIfAbsent(logic, nowNanos) == null) {
        LOG.error(
            "Version {} of {} is not deterministic: this node, on runtime {}, cannot reproduce its records. {}",
            logic.logicVersion(),
            logic.streamType(),
            RuntimeIdentity.HEX_ID,
            error.getMessage());
        if (!unstoredMismatches.contains(logic)) {
          unstoredMismatches.add(logic);
        }
      }
    }
  }
}
