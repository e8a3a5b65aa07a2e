package io.pinlog.worker;

import static io.pinlog.client.Futures.await;
import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.Request;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.projection.ProjectionExtension;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The round trips that a live keyed build needs for the records of its own worker. */
class CommittedProjectionTest extends WorkerTestBase {
  private static final ByteString RELEASE =
      AccountReleases.compileRelease(
          """
          import io.pinlog.sdk.*;
          record Deposit(long amount) {}
          record State(long balance) {}
          @Workflow(type = "account", version = 1, startsOn = Deposit.class)
          class Account implements Logic<State, Deposit> {
            public State createInitialState() { return new State(0); }
            public State applyEvent(State state, Deposit deposit, Context context) {
              return new State(state.balance() + deposit.amount());
            }
          }
          @Projection(type = "account", name = "totals")
          class Totals implements Projector<Deposit, Long> {
            public void applyEvent(Deposit deposit, RecordInfo record, Rows<Long> rows) {
              rows.mergeRow("sum", deposit.amount());
            }
            public Long mergeRows(Long left, Long right) { return left + right; }
          }
          """);

  private final AtomicInteger writeCount = new AtomicInteger();
  private final AtomicInteger lookupCount = new AtomicInteger();
  private final AtomicInteger scanCount = new AtomicInteger();
  private final AtomicInteger depositCount = new AtomicInteger();
  private volatile CompletableFuture<Boolean> writesAllowed =
      CompletableFuture.completedFuture(true);
  private ProjectionExtension projections;

  @BeforeEach
  void startBuild() {
    partition.deployVersions(assignVersion(1, RELEASE));
    WorkerContext context = worker.runtime.getContext();
    ProjectionManifest manifest = context.getRelease(RELEASE).getManifest().getProjections(0);
    Deployment.Builder deployment =
        Deployment.newBuilder()
            .setApplication("account")
            .setGeneration(100_000)
            .setCurrentRelease(RELEASE)
            .addProjections(manifest);
    deployment
        .addStreamTypesBuilder()
        .setStreamType("account")
        .setStartVersion(1)
        .addVersions(assignVersion(1, RELEASE));
    deployment
        .addProjectionBuildsBuilder()
        .setName("totals")
        .getLiveBuilder()
        .setId(deployment.getGeneration())
        .setManifest(manifest)
        .setRelease(RELEASE);
    await(partition.store.installDeployment(TestPartition.GROUP_ID, deployment.build()));
    partition.sendAssignment();
    context.awaitOwnership(TestPartition.GROUP_ID, "account", deployment.getGeneration());
    worker.network =
        request -> {
          if (request.getStoreCommand().hasWriteRows()) {
            writeCount.incrementAndGet();
            return writesAllowed.thenCompose(_ -> partition.execute(request));
          }
          lookupCount.addAndGet(request.getStoreQuery().getRows().getReadRows().getLookupsCount());
          if (request.getStoreQuery().getReadChanges().getMaxRecordCount() > 1) {
            scanCount.incrementAndGet();
          }
          return partition.execute(request);
        };
    projections = new ProjectionExtension(context);
    projections.onAssignmentChanged(context.getAssignment());
    sendDeposits(1);
    waitForSum();
  }

  @AfterEach
  void closeExtension() {
    projections.close();
  }

  /** It repeats, because a page that a busy machine has delayed does not let the next grow. */
  @Test
  void backlogOfCommitsNeedsFewerPagesThanScansWould() {
    waitUntil(
        () -> {
          writesAllowed = new CompletableFuture<>();
          writeCount.set(0);
          sendDeposits(1);
          waitUntil(() -> writeCount.get() > 0);
          for (int index = 0; index < 20; index++) {
            sendDeposits(250);
          }
          writesAllowed.complete(true);
          waitForSum();
          // The held page, and five of 1,024 records, would be six.
          return writeCount.get() <= 4;
        });
  }

  @Test
  void rowsStayCachedAcrossPagesWithoutRecords() {
    int initialScanCount = scanCount.get();
    waitUntil(() -> scanCount.get() > initialScanCount + 1);
    lookupCount.set(0);

    sendDeposits(1);
    waitForSum();

    assertThat(lookupCount).hasValue(0);
  }

  private void sendDeposits(int count) {
    IntStream.range(0, count)
        .mapToObj(_ -> worker.startDeposit(STREAM, "r" + depositCount.incrementAndGet(), 1))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private void waitForSum() {
    Request.Builder request = Request.newBuilder().setGroupId(TestPartition.GROUP_ID);
    request.getProjectionBuilder().setName("totals").setGetRow("sum");
    waitUntil(
        () ->
            projections.handleRequest(request.build()).getProjection().getRowsList().stream()
                .map(row -> row.getValue().toStringUtf8())
                .toList()
                .equals(List.of(depositCount.toString())));
  }
}
