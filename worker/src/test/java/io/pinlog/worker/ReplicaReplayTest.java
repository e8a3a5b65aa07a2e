package io.pinlog.worker;

import static io.pinlog.worker.AccountReleases.DIVERGENT;
import static io.pinlog.worker.AccountReleases.FIXED;
import static io.pinlog.worker.TestPartition.GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.Assignment;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.JobRequest;
import io.pinlog.api.v1.ReplayJob;
import io.pinlog.api.v1.ReplicaReplayJob;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.RolloutPhase;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.VersionChangeKind;
import io.pinlog.client.Futures;
import io.pinlog.worker.deploy.job.PartitionJobs;
import io.pinlog.worker.deploy.plan.RolloutJobs;
import io.pinlog.worker.logic.FirstPage;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Prepares takeovers on a leader whose reads are slow, beside the worker of another replica. */
class ReplicaReplayTest extends WorkerTestBase {
  /** The partition that the other replica's node leads. */
  private static final int HOST_GROUP_ID = 2;

  /** A stalled leader lists 17 batches of 128 streams, which leaves several shares. */
  private static final int SPLIT_STREAM_COUNT = 5_000;

  private static final int LONG_RECORD_COUNT = 30_000;
  private static final int SHORT_STREAM_COUNT = 300;

  /** Longer than a round of {@code SnapshotAdvancer}. */
  private static final long PAGE_DELAY_MS = 1_100;

  private final List<JobProgress> replicaReports = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Boolean> readsAllowed = new CompletableFuture<>();
  private volatile ApplicationState application = ApplicationState.getDefaultInstance();
  private final CopyOnWriteArrayList<SlotRange> copiedSlots = new CopyOnWriteArrayList<>();
  private volatile int featureLevel;
  private JobRequest preparation;
  private TestWorker replica;
  private PartitionJobs replicaJobs;
  private PartitionJobs leaderJobs;

  @BeforeEach
  void startReplica() {
    replica =
        new TestWorker(partition, new WorkerConfig("replica", Duration.ofSeconds(30), 256 << 20));
    replicaJobs = new PartitionJobs(replica.runtime.getContext(), List::of);
    replicaJobs.setLedGroups(Set.of(HOST_GROUP_ID));
  }

  @AfterEach
  void stopJobs() {
    readsAllowed.complete(true);
    if (leaderJobs != null) {
      leaderJobs.close();
    }
    replicaJobs.close();
    replica.runtime.close();
  }

  @Test
  void preparationAndStandbyShareOneReplayOfAnActiveHistory() {
    sendDeposits(Collections.nCopies(LONG_RECORD_COUNT, STREAM));
    interceptReads(_ -> true, () -> readsAllowed);
    startPreparation(FIXED);
    sendDeposits(Collections.nCopies(100, STREAM));
    worker.readRecordCount.set(0);
    readsAllowed.complete(true);

    assertThat(awaitPreparation().getFailuresList()).isEmpty();
    assertThat(worker.readRecordCount).hasValueLessThan(7 * LONG_RECORD_COUNT / 4);
  }

  @Test
  void longHistoryHasSnapshotsBeforeItsEnd() {
    sendDeposits(Collections.nCopies(LONG_RECORD_COUNT, STREAM));
    replicaJobs.close();
    interceptReads(ReplicaReplayTest::isLaterPage, ReplicaReplayTest::startDelay);
    startPreparation(FIXED);

    waitUntil(() -> partition.loadStream(STREAM, FIXED).hasSnapshot());
    assertThat(measureLag(FIXED)).isGreaterThan(LONG_RECORD_COUNT / 2);

    // The other replica has refused the job, so the leader must finish alone.
    worker.network = this::routeRequest;
    assertThat(awaitPreparation().getRecordCount()).isEqualTo(LONG_RECORD_COUNT);
    assertThat(replica.readRecordCount).hasValue(0);
  }

  @Test
  void otherReplicaReplaysALongHistoryForASlowLeader() {
    sendDeposits(Collections.nCopies(LONG_RECORD_COUNT, STREAM));
    interceptReads(ReplicaReplayTest::isLaterPage, ReplicaReplayTest::startDelay);
    startPreparation(FIXED);

    assertThat(awaitPreparation().getRecordCount()).isEqualTo(LONG_RECORD_COUNT);
    assertThat(measureLag(FIXED)).isLessThan(256);
    assertThat(replica.readRecordCount).hasValueGreaterThan(LONG_RECORD_COUNT / 4);
  }

  @Test
  void otherReplicaCompletesTheScanOfASlowLeader() {
    createShortStreams();
    interceptReads(_ -> true, () -> readsAllowed);
    startPreparation(FIXED);

    JobProgress outcome = awaitPreparation();

    assertThat(outcome.getStreamCount()).isEqualTo(SHORT_STREAM_COUNT);
    assertThat(outcome.getFailuresList()).isEmpty();
    assertThat(replica.readRecordCount).hasValueGreaterThanOrEqualTo(SHORT_STREAM_COUNT);
  }

  @Test
  void leaderReplaysTheStreamThatAReplicaFailsOnBeforeItRefuses() {
    createShortStreams();
    worker.sendDeposit(STREAM, 13);
    CompletableFuture<Boolean> checkAllowed = new CompletableFuture<>();
    worker.network =
        request ->
            switch (request.getStoreQuery().getReadHistories().getStartsCount()) {
              case 0 -> routeRequest(request);
              case 1 -> checkAllowed.thenCompose(_ -> partition.execute(request));
              default -> readsAllowed.thenCompose(_ -> partition.execute(request));
            };
    startPreparation(DIVERGENT);

    waitUntil(() -> replicaReports.stream().anyMatch(JobProgress::getFinished));
    assertThat(replicaReports.getLast().getFailureCount()).isOne();
    for (int count = 0; count < 5; count++) {
      assertThat(pollPreparation().getFinished()).isFalse();
    }
    checkAllowed.complete(true);

    assertThat(awaitPreparation().getFailuresList())
        .singleElement()
        .satisfies(
            failure ->
                assertThat(failure.getFailure().getCode()).isEqualTo(ErrorCode.DIGEST_MISMATCH));
  }

  @Test
  void failureOfAReplicaAloneRefusesNothing() {
    createShortStreams();
    replica.network =
        request ->
            request.getStoreQuery().hasReadHistories()
                ? TestWorker.createFailure(ErrorCode.INTERNAL)
                : partition.execute(request);
    interceptReads(
        read -> read.getStoreQuery().getReadHistories().getStartsCount() > 1, () -> readsAllowed);
    worker.readRecordCount.set(0);
    startPreparation(FIXED);

    waitUntil(() -> worker.readRecordCount.get() > 0);
    assertThat(replicaReports.getLast().getFailureCount()).isPositive();
    readsAllowed.complete(true);

    JobProgress outcome = awaitPreparation();
    assertThat(outcome.getFailuresList()).isEmpty();
    assertThat(outcome.getStreamCount()).isEqualTo(SHORT_STREAM_COUNT);
  }

  @Test
  void laggingReplicaVerifiesNothing() {
    createShortStreams();
    List<Request> staleQueries = new CopyOnWriteArrayList<>();
    try (TestPartition emptyReplica = new TestPartition()) {
      replica.network =
          request ->
              request.getStoreQuery().hasListStreams() && staleQueries.add(request)
                  ? emptyReplica.execute(request)
                  : partition.execute(request);
      interceptReads(_ -> true, () -> readsAllowed);
      startPreparation(FIXED);

      waitUntil(() -> staleQueries.size() > 3);
      assertThat(replicaReports).noneMatch(JobProgress::getFinished);
      replica.network = partition;
      assertThat(awaitPreparation().getStreamCount()).isEqualTo(SHORT_STREAM_COUNT);
    }
  }

  @Test
  void replicaScansOnlyTheSlotsThatTheLeaderHasNotListedBeforeItRepeatsTheOthers() {
    featureLevel = FeatureLevels.FIFTH_LEVEL;
    createStreams(SPLIT_STREAM_COUNT);
    interceptReads(_ -> true, () -> readsAllowed);
    replica.readRecordCount.set(0);
    startPreparation(FIXED);

    JobProgress outcome = awaitPreparation();

    assertThat(outcome.getFailuresList()).isEmpty();
    assertThat(outcome.getStreamCount()).isEqualTo(SPLIT_STREAM_COUNT);
    assertThat(outcome.getEstimatedScanCount()).isEqualTo(SPLIT_STREAM_COUNT);
    assertThat(replica.readRecordCount).hasValue(SPLIT_STREAM_COUNT);
    // From the end of the partition to its start, without a gap.
    assertThat(copiedSlots).hasSizeGreaterThan(2);
    int endSlot = Slots.COUNT;
    for (SlotRange slots : copiedSlots) {
      assertThat(slots.getEnd()).isEqualTo(endSlot);
      endSlot = slots.getStart();
    }
    assertThat(endSlot).isZero();
  }

  @Test
  void leaderScansTheShareOfAStalledReplicaAndFindsItsMismatch() {
    featureLevel = FeatureLevels.FIFTH_LEVEL;
    createStreams(SPLIT_STREAM_COUNT);
    String lastStreamId =
        IntStream.range(0, SPLIT_STREAM_COUNT)
            .mapToObj(key -> "account/" + key)
            .max(Comparator.comparingInt(Slots::computeSlot))
            .orElseThrow();
    worker.sendDeposit(lastStreamId, 13);
    replica.network =
        request ->
            request.getStoreQuery().hasReadHistories()
                ? new CompletableFuture<>()
                : partition.execute(request);
    interceptReads(_ -> true, () -> readsAllowed);
    startPreparation(DIVERGENT);

    waitUntil(() -> !copiedSlots.isEmpty());
    assertThat(copiedSlots.getFirst().getStart()).isPositive();
    readsAllowed.complete(true);

    assertThat(awaitPreparation().getFailuresList())
        .singleElement()
        .satisfies(failure -> assertThat(failure.getStreamId()).isEqualTo(lastStreamId));
  }

  @Test
  void replicaWithItsOwnReplayGetsNoShare() {
    featureLevel = FeatureLevels.FIFTH_LEVEL;
    createStreams(SPLIT_STREAM_COUNT);
    replica.network = _ -> new CompletableFuture<>();
    // Every partition's job has the same ID.
    replicaJobs.pollJob(
        HOST_GROUP_ID,
        SlotRange.getDefaultInstance(),
        JobRequest.newBuilder()
            .setJobId("preparation")
            .setReplay(ReplayJob.getDefaultInstance())
            .build());
    interceptReads(_ -> true, () -> readsAllowed);
    startPreparation(FIXED);

    waitUntil(() -> replicaReports.size() >= 2);

    assertThat(replicaReports).containsOnly(JobProgress.getDefaultInstance());
    assertThat(copiedSlots).isEmpty();
  }

  @Test
  void leaderSplitsNoPartitionBelowFeatureLevelFive() {
    featureLevel = FeatureLevels.FOURTH_LEVEL;
    createStreams(SPLIT_STREAM_COUNT);
    interceptReads(_ -> true, () -> readsAllowed);
    startPreparation(FIXED);

    assertThat(awaitPreparation().getStreamCount()).isEqualTo(SPLIT_STREAM_COUNT);
    assertThat(copiedSlots).containsExactly(Slots.ALL);
  }

  @Test
  void followerThatLeadsNothingCompletesTheScanOfASlowLeader() {
    createShortStreams();
    replicaJobs.setLedGroups(Set.of());
    interceptReads(_ -> true, () -> readsAllowed);
    startPreparation(FIXED);

    assertThat(awaitPreparation().getStreamCount()).isEqualTo(SHORT_STREAM_COUNT);
  }

  @Test
  void followerThatLeadsNothingChecksTheStateOfAReset() {
    createShortStreams();
    sendDeposits(List.of(STREAM, STREAM));
    Futures.await(
        worker.client.resetWorkflow(
            ResetWorkflowRequest.newBuilder()
                .setStreamId(STREAM)
                .setRequestId("reset")
                .setToPosition(0)
                .build()));
    replica.sendAssignment(Assignment.getDefaultInstance());
    replicaJobs.setLedGroups(Set.of());
    interceptReads(_ -> true, () -> readsAllowed);
    startPreparation(FIXED);

    JobProgress outcome = awaitPreparation();

    assertThat(outcome.getFailuresList()).isEmpty();
    assertThat(outcome.getStreamCount()).isEqualTo(SHORT_STREAM_COUNT + 1);
  }

  /** The replica's first page never completes, but it reports more streams at every poll. */
  @Test
  void leaderFinishesBesideAReplicaThatIsAheadWithoutACheckpoint() {
    createShortStreams();
    AtomicLong pollCount = new AtomicLong();
    worker.network =
        request -> {
          if (request.getDeploy().getJob().hasReplicaReplay()) {
            Response.Builder response = Response.newBuilder();
            response
                .getDeployBuilder()
                .getJobBuilder()
                .setEstimatedScanCount(SHORT_STREAM_COUNT)
                .setUncheckpointedStreamCount(SHORT_STREAM_COUNT + pollCount.incrementAndGet());
            return new CompletableFuture<Response>()
                .completeOnTimeout(response.build(), 200, TimeUnit.MILLISECONDS);
          } else if (request.getStoreQuery().hasReadHistories()) {
            // Several reports arrive during each read of the resumed scan.
            return (pollCount.get() == 0 ? readsAllowed : startDelay())
                .thenCompose(_ -> partition.execute(request));
          }
          return routeRequest(request);
        };
    startPreparation(FIXED);

    JobProgress outcome = awaitPreparation();

    assertThat(outcome.getFailuresList()).isEmpty();
    assertThat(outcome.getStreamCount()).isEqualTo(SHORT_STREAM_COUNT);
    assertThat(pollCount).hasValueGreaterThan(1);
  }

  @Test
  void storePassesOnlyTheJobsForFollowersToAWorkerThatDoesNotLead() {
    replica.sendAssignment(Assignment.getDefaultInstance());
    Request.Builder request = Request.newBuilder().setGroupId(GROUP_ID);
    JobRequest.Builder job = request.getDeployBuilder().getJobBuilder().setJobId("copy");

    assertThat(Futures.await(replica.host.handleRequest(request.build())).getFailure().getCode())
        .isEqualTo(ErrorCode.NOT_LEADER);

    // This worker has no extension for jobs, so it fails the request.
    job.setForFollower(true);
    assertThat(Futures.await(replica.host.handleRequest(request.build())).getFailure().getCode())
        .isEqualTo(ErrorCode.INTERNAL);
  }

  @Test
  void followerStartsNoJobOfALeader() {
    JobRequest job =
        JobRequest.newBuilder()
            .setJobId("preparation")
            .setForFollower(true)
            .setReplay(ReplayJob.getDefaultInstance())
            .build();

    assertThatThrownBy(() -> replicaJobs.pollJob(GROUP_ID, Slots.ALL, job))
        .hasMessageContaining("does not lead group");
  }

  private static boolean isLaterPage(Request read) {
    return read.getStoreQuery().getReadHistories().getStarts(0).getFromPosition() > 0;
  }

  private static CompletableFuture<?> startDelay() {
    return new CompletableFuture<>().completeOnTimeout(true, PAGE_DELAY_MS, TimeUnit.MILLISECONDS);
  }

  /** Holds the leader's reads of histories that match {@code filter}, until their {@code delay}. */
  private void interceptReads(Predicate<Request> filter, Supplier<CompletableFuture<?>> delay) {
    worker.network =
        request ->
            request.getStoreQuery().hasReadHistories() && filter.test(request)
                ? delay.get().thenCompose(_ -> partition.execute(request))
                : routeRequest(request);
  }

  private CompletableFuture<Response> routeRequest(Request request) {
    Response.Builder response = Response.newBuilder();
    if (request.hasCluster()) {
      ClusterMap.Builder map = response.getClusterBuilder().getClusterMapBuilder();
      map.addNodesBuilder().setNodeId(1).setAddress("node0");
      map.addNodesBuilder().setNodeId(2).setAddress("replica");
      map.addGroupsBuilder()
          .setGroupId(GROUP_ID)
          .setLeaderNodeId(1)
          .addAllReplicaNodeIds(List.of(1L, 2L));
      map.setFeatureLevel(featureLevel);
      map.addGroupsBuilder().setGroupId(HOST_GROUP_ID).addAllReplicaNodeIds(List.of(2L, 1L));
      return CompletableFuture.completedFuture(response.build());
    } else if (request.hasDeploy()) {
      ReplicaReplayJob copy = request.getDeploy().getJob().getReplicaReplay();
      if (copy.hasScannedSlots()) {
        copiedSlots.addIfAbsent(copy.getScannedSlots());
      }
      return CompletableFuture.supplyAsync(
          () -> {
            JobProgress report =
                replicaJobs.pollJob(
                    request.getGroupId(),
                    request.getPartitionSlots(),
                    request.getDeploy().getJob());
            replicaReports.add(report);
            response.getDeployBuilder().setJob(report);
            return response.build();
          },
          Thread::startVirtualThread);
    }
    return partition.execute(request);
  }

  private void createShortStreams() {
    createStreams(SHORT_STREAM_COUNT);
  }

  private void createStreams(int streamCount) {
    sendDeposits(IntStream.range(0, streamCount).mapToObj(key -> "account/" + key).toList());
  }

  private void sendDeposits(List<String> streamIds) {
    for (List<String> batch : Lists.partition(streamIds, 200)) {
      batch.stream()
          .map(streamId -> worker.startDeposit(streamId, UUID.randomUUID().toString(), 1))
          .toList()
          .forEach(Futures::await);
    }
  }

  private long measureLag(ByteString release) {
    return FirstPage.from(partition.loadStream(STREAM, release)).getTailRecordCount();
  }

  private void startPreparation(ByteString release) {
    ApplicationState.Builder state = ApplicationState.newBuilder();
    state
        .getRolloutBuilder()
        .setPhase(RolloutPhase.ROLLOUT_PREPARING)
        .addChangesBuilder()
        .setKind(VersionChangeKind.VERSION_TAKEN_OVER)
        .setStreamType("account")
        .setLogicVersion(1)
        .setRelease(release);
    application = state.build();
    JobRequest.Builder job = JobRequest.newBuilder().setJobId("preparation");
    job.getReplayBuilder()
        .setWriteSnapshots(true)
        .setStopOnMismatch(true)
        .addAllTargets(RolloutJobs.listPreparedTargets(application.getRollout()));
    preparation = job.build();
    leaderJobs = new PartitionJobs(worker.runtime.getContext(), () -> List.of(application));
    leaderJobs.setLedGroups(Set.of(GROUP_ID));
    pollPreparation();
  }

  private JobProgress pollPreparation() {
    return leaderJobs.pollJob(GROUP_ID, Slots.ALL, preparation);
  }

  private JobProgress awaitPreparation() {
    waitUntil(() -> pollPreparation().getFinished());
    return pollPreparation();
  }
}
