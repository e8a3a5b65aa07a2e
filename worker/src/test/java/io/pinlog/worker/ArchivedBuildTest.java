package io.pinlog.worker;

import static io.pinlog.client.Futures.await;
import static io.pinlog.worker.TestPartition.assignVersion;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.ArchiveLocation;
import io.pinlog.api.v1.DeleteStreamsCommand;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ListArchivedStreamsQuery;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.ProjectionRow;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RetentionCommand;
import io.pinlog.api.v1.RetentionPolicy;
import io.pinlog.api.v1.RetentionState;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.TrimNoticesCommand;
import io.pinlog.worker.archive.Archive;
import io.pinlog.worker.archive.HistoryArchiver;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.projection.ProjectionExtension;
import io.pinlog.worker.retention.RetentionExtension;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A new build gets each archived history in full, or shows why it does not. */
class ArchivedBuildTest extends WorkerTestBase {
  /** Completes at a deposit of 0. */
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      import java.util.*;
      record Deposit(long amount) {}
      record Batch(List<Long> amounts) {}
      record State(long balance) {}
      @Workflow(type = "account", version = %d, startsOn = Deposit.class)
      class Account implements Logic<State, Deposit> {
        public State createInitialState() { return new State(0); }
        public State applyEvent(State state, Deposit deposit, Context context) {
          return deposit.amount() == 0
              ? context.completeWorkflow(state) : new State(state.balance() + deposit.amount());
        }
        @Upcaster static List<Deposit> splitBatch(Batch batch) {
          return batch.amounts().stream().map(Deposit::new).toList();
        }
      }
      @Projection(type = "account", name = "totals", forgetsDeletedStreams = true)
      class Totals implements Projector<Deposit, Long> {
        public void applyEvent(Deposit deposit, RecordInfo record, Rows<Long> rows) {
          rows.mergeRow("events", 1L);
          // EVENT
        }
        public void applyDeletion(Deletion deletion, RecordInfo record, Rows<Long> rows) {
          rows.mergeRow("deletions", 1L);
        }
        public void applyReset(StateReset reset, RecordInfo record, Rows<Long> rows) {}
        public void applyCancellation(String reason, Optional<JsonValue> state, RecordInfo record, Rows<Long> rows) {}
        public Long mergeRows(Long left, Long right) { return left + right; }
      }
      """;

  private static final ByteString FIRST = AccountReleases.compileRelease(SOURCE.formatted(1));

  @TempDir Path directory;
  private volatile Consumer<Request> beforeRequest = _ -> {};
  private @Nullable ProjectionExtension projections;
  private @Nullable RetentionExtension retention;

  @BeforeEach
  void deployLogic() throws IOException {
    Files.createDirectory(directory.resolve("archive"));
    partition.deployVersions(assignVersion(1, FIRST));
  }

  @AfterEach
  void closeExtensions() {
    if (projections != null && retention != null) {
      projections.close();
      retention.close();
    }
  }

  @Test
  void outageInsideAHistoryStopsTheBuildInsteadOfOmittingTheDeletion() {
    IntStream.range(0, 1100)
        .mapToObj(index -> worker.startDeposit(STREAM, "deposit-" + index, 1))
        .toList()
        .forEach(CompletableFuture::join);
    worker.sendDeposit(STREAM, 0);
    archiveStream();
    AtomicInteger laterPageCount = new AtomicInteger();
    beforeRequest =
        request -> {
          ListArchivedStreamsQuery listing =
              request.getStoreQuery().getRows().getListArchivedStreams();
          if (!listing.getStartKey().isEmpty() && laterPageCount.getAndIncrement() == 0) {
            moveArchive("archive", "unmounted");
          }
        };

    startBuild(1, FIRST);
    ProjectionResponse stopped = waitForResult();
    assertThat(stopped.getError()).contains("Archive");
    assertThat(stopped.getLagMs()).isPositive();
    moveArchive("unmounted", "archive");

    waitUntil(() -> readRows().getError().isEmpty());
    assertRows(Map.of("events", "1101", "deletions", "1"));
  }

  @Test
  void buildLagsBeforeItsFirstPageEvenIfTheNoticesAreRemoved() {
    worker.sendDeposit(STREAM, 0);
    archiveStream();
    executeCommand(
        RetentionCommand.newBuilder()
            .setTrimNotices(
                TrimNoticesCommand.newBuilder()
                    .setStreamType("account")
                    .setMaxTimeMs(Long.MAX_VALUE)
                    .setMaxLogIndex(Long.MAX_VALUE)));
    moveArchive("archive", "unmounted");

    startBuild(
        1,
        AccountReleases.compileRelease(
            SOURCE.formatted(1).replace("Streams = true", "Streams = false")));

    waitUntil(() -> !readRows().getError().isEmpty());
    assertThat(readRows().getLagMs()).isPositive();
  }

  @Test
  void lastRecordWhoseRowsExceedAPageIsAppliedWithItsDeletion() {
    worker.sendDeposit(STREAM, 0);
    archiveStream();

    startBuild(
        1,
        AccountReleases.compileRelease(
            SOURCE
                .formatted(1)
                .replace(
                    "// EVENT",
                    "for (int key = 0; key < 600; key++) rows.putRow(\"z\".repeat(2000) + key, 1L);")));

    assertRows(Map.of("events", "1", "deletions", "1"));
  }

  @Test
  void retiredReleaseIsLoadedFromTheArchive() {
    worker.sendSignal(STREAM, "Batch", "{'amounts':[1,0,1,1]}");
    archiveStream();
    ByteString second = AccountReleases.compileRelease(SOURCE.formatted(2));
    partition.deployVersions(assignVersion(2, second));
    restartWorker();
    worker.runtime.getContext().getRelease(second);
    worker.downloadsFail = true;

    startBuild(2, second);

    assertRows(Map.of("events", "2", "deletions", "1"));
  }

  @Test
  void pageIsBoundedByTheStatesThatItReplays() {
    ByteString release =
        AccountReleases.compileRelease(
            SOURCE
                .formatted(1)
                .replace(
                    "State(long balance) {}",
                    "State(long balance, String padding) {"
                        + " State(long balance) { this(balance, \"x\".repeat((int) balance)); } }")
                .replace(
                    "state, RecordInfo record, Rows<Long> rows) {}",
                    "state, RecordInfo record, Rows<Long> rows) {"
                        + " rows.mergeRow(\"states\", state.isPresent() ? 1L : 0L); }"));
    partition.deployVersions(assignVersion(1, release));
    restartWorker();
    List<String> streamIds = List.of("account/a", "account/b", "account/c");
    streamIds.forEach(streamId -> worker.sendDeposit(streamId, 17_000_000));
    streamIds.forEach(streamId -> await(worker.client.cancelWorkflow(streamId, "cancel", "test")));
    Set<Integer> requestedCounts = ConcurrentHashMap.newKeySet();
    beforeRequest =
        request -> {
          if (request.getStoreQuery().hasReadChanges()) {
            requestedCounts.add(request.getStoreQuery().getReadChanges().getMaxRecordCount());
          }
        };

    startBuild(1, release);

    assertRows(Map.of("events", "3", "states", "3"));
    assertThat(requestedCounts).as("half of the first page of 6 records").contains(3);
  }

  private void assertRows(Map<String, String> expectedRows) {
    ProjectionResponse result = waitForResult();
    assertThat(result.getError()).isEmpty();
    assertThat(
            readRows().getRowsList().stream()
                .collect(
                    Collectors.toMap(ProjectionRow::getKey, row -> row.getValue().toStringUtf8())))
        .isEqualTo(expectedRows);
  }

  /** Returns once the build has caught up or stopped. */
  private ProjectionResponse waitForResult() {
    waitUntil(
        () -> {
          ProjectionResponse status = readRows();
          return !status.getError().isEmpty()
              || (status.getWatermark() > 0 && status.getLagMs() == 0);
        });
    return readRows();
  }

  private ProjectionResponse readRows() {
    Request.Builder request = Request.newBuilder().setGroupId(TestPartition.GROUP_ID);
    request.getProjectionBuilder().setName("totals").getListRowsBuilder().setMaxRowCount(2);
    return requireNonNull(projections).handleRequest(request.build()).getProjection();
  }

  private void startBuild(int logicVersion, ByteString release) {
    WorkerContext context = worker.runtime.getContext();
    ProjectionManifest manifest = context.getRelease(release).getManifest().getProjections(0);
    Deployment.Builder deployment =
        Deployment.newBuilder()
            .setApplication("account")
            .setGeneration(100_000)
            .setCurrentRelease(release)
            .addProjections(manifest);
    deployment
        .addStreamTypesBuilder()
        .setStreamType("account")
        .setStartVersion(logicVersion)
        .addVersions(assignVersion(logicVersion, release));
    deployment
        .addProjectionBuildsBuilder()
        .setName("totals")
        .getLiveBuilder()
        .setId(deployment.getGeneration())
        .setManifest(manifest)
        .setRelease(release);
    await(partition.store.installDeployment(TestPartition.GROUP_ID, deployment.build()));
    partition.sendAssignment();
    context.awaitOwnership(TestPartition.GROUP_ID, "account", deployment.getGeneration());
    RetentionExtension archiveReader = new RetentionExtension(context);
    retention = archiveReader;
    archiveReader.onAssignmentChanged(context.getAssignment());
    worker.network =
        request -> {
          beforeRequest.accept(request);
          return request.hasRetention()
              ? CompletableFuture.supplyAsync(
                  () -> archiveReader.handleRequest(request), Thread::startVirtualThread)
              : partition.execute(request);
        };
    projections = new ProjectionExtension(context);
    projections.onAssignmentChanged(context.getAssignment());
  }

  /** Expires {@link #STREAM} like a policy. */
  private void archiveStream() {
    ArchiveLocation location =
        ArchiveLocation.newBuilder()
            .setStreamType("account")
            .setUrl("file://" + directory.resolve("archive"))
            .setClusterId("cluster")
            .build();
    Archive archive = Archive.openLocation(location);
    archive.createMarker();
    StreamHead head = partition.getHead(STREAM);
    Map<String, ByteString> keys =
        new HistoryArchiver(worker.runtime.getContext(), archive)
            .archiveHistories(
                List.of(head),
                partition.getState().getApplications(0).getDeploymentsList().getLast(),
                (_, problem) -> {
                  throw new AssertionError(problem);
                });
    executeCommand(RetentionCommand.newBuilder().setAddArchive(location));
    executeCommand(
        RetentionCommand.newBuilder()
            .setSetPolicy(
                RetentionPolicy.newBuilder()
                    .setStreamType("account")
                    .setRevision(1)
                    .setClosedAfterMs(1_000)));
    Request.Builder query = Request.newBuilder().setSlot(0);
    query.getStoreQueryBuilder().getRetentionBuilder().getGetStateBuilder();
    RetentionState state = await(partition.execute(query.build())).getStore().getRetentionState();
    DeleteStreamsCommand.Builder expiry =
        DeleteStreamsCommand.newBuilder()
            .setConfigurationIndex(state.getConfigurationIndex())
            .setTimeMs(System.currentTimeMillis() + 60_000)
            .setArchiveNumber(1);
    expiry
        .addTargetsBuilder()
        .setStreamId(STREAM)
        .setRecordCount(head.getNextPosition())
        .setArchiveHash(requireNonNull(keys.get(STREAM)));
    executeCommand(RetentionCommand.newBuilder().setDeleteStreams(expiry));
    assertFailure(partition.store.loadHead(STREAM), ErrorCode.STREAM_DELETED);
  }

  private void executeCommand(RetentionCommand.Builder command) {
    await(
        partition.execute(
            Request.newBuilder()
                .setSlot(0)
                .setStoreCommand(StoreCommand.newBuilder().setRetention(command))
                .build()));
  }

  private void moveArchive(String source, String target) {
    try {
      Files.move(directory.resolve(source), directory.resolve(target));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
