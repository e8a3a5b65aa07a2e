package io.pinlog.worker;

import static io.pinlog.worker.AccountReleases.DIVERGENT;
import static io.pinlog.worker.AccountReleases.FIXED;
import static io.pinlog.worker.TestPartition.GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.JobRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.RolloutPhase;
import io.pinlog.api.v1.VersionChangeKind;
import io.pinlog.client.Futures;
import io.pinlog.worker.deploy.job.PartitionJobs;
import io.pinlog.worker.deploy.plan.RolloutJobs;
import io.pinlog.worker.logic.FirstPage;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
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

  private static final int LONG_RECORD_COUNT = 30_000;
  private static final int SHORT_STREAM_COUNT = 300;

  /** Longer than a round of {@code SnapshotAdvancer}. */
  private static final long PAGE_DELAY_MS = 1_100;

  private final List<JobProgress> replicaReports = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Boolean> readsAllowed = new CompletableFuture<>();
  private volatile ApplicationState application = ApplicationState.getDefaultInstance();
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
    leaderJobs.setLedGroups(Set.of());
    replicaJobs.setLedGroups(Set.of());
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
    replicaJobs.setLedGroups(Set.of());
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
      map.addGroupsBuilder().setGroupId(GROUP_ID).addAllReplicaNodeIds(List.of(1L, 2L));
      map.addGroupsBuilder().setGroupId(HOST_GROUP_ID).addAllReplicaNodeIds(List.of(2L, 1L));
      return CompletableFuture.completedFuture(response.build());
    } else if (request.hasDeploy()) {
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
    sendDeposits(IntStream.range(0, SHORT_STREAM_COUNT).mapToObj(key -> "account/" + key).toList());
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
