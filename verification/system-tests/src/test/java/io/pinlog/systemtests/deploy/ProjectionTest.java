package io.pinlog.systemtests.deploy;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.Slots;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.ProjectionRow;
import io.pinlog.api.v1.ProjectionView;
import io.pinlog.api.v1.RowsQuery;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.DeployClient;
import io.pinlog.client.ProjectionClient;
import io.pinlog.client.StoreClient;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.cluster.Polling;
import io.pinlog.systemtests.ClusterExtension;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ProjectionTest {
  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension();

  private final DeployClient deploys = new DeployClient(CLUSTER.getClient());
  private final ProjectionClient projections = new ProjectionClient(CLUSTER.getClient());
  private final StoreClient store = new StoreClient(CLUSTER.getClient());

  @Test
  void staysExactAndWatermarksHoldThroughFailoverAndRebuild() {
    int streamCount = 100;
    SampleApplication application = new SampleApplication(CLUSTER, "failover");
    await(deploys.deployRelease(application.buildProjectionRelease(1, "amount")));
    LocalNode node = CLUSTER.getCluster().getNode(1);
    List<ProjectionView> views = new ArrayList<>();
    for (int round = 0; round < 20; round++) {
      CompletableFuture<Void> writes =
          CompletableFuture.runAsync(() -> application.incrementStreams(streamCount));
      if (round == 8) {
        await(projections.startRebuild(application.name));
        node.kill();
      } else if (round == 12) {
        node.start();
      }
      views.add(await(projections.getRow(application.name, "all")));
      await(writes);
      views.add(await(projections.getRow(application.name, "all")));
    }
    CLUSTER.getCluster().waitUntilHealthy();

    Map<Integer, List<Long>> logIndexes = readLogIndexes(application, streamCount);
    for (ProjectionView view : views) {
      long coveredCount =
          view.getPartitionsList().stream()
              .mapToLong(
                  partition ->
                      logIndexes.get(partition.getGroupId()).stream()
                          .filter(index -> index <= partition.getWatermark())
                          .count())
              .sum();
      assertThat(parseTotal(view)).isGreaterThanOrEqualTo(coveredCount);
    }
    assertThat(readSettledTotal(application)).isEqualTo(20L * streamCount);
    List<ProjectionRow> rows = listAllRows(application);
    assertThat(rows)
        .hasSize(1 + streamCount)
        .extracting(ProjectionRow::getKey)
        .isSorted()
        .doesNotHaveDuplicates();
    assertThat(rows.subList(1, rows.size()))
        .extracting(row -> row.getValue().toStringUtf8())
        .containsOnly("{\"value\":20}");
  }

  @Test
  void failingProjectorStallsUntilFixedAndNewVersionRecomputes() {
    SampleApplication application = new SampleApplication(CLUSTER, "stalled");
    await(deploys.deployRelease(application.buildProjectionRelease(1, "amount + 0 / amount")));
    await(application.sendAdd("0", 0));
    await(application.sendAdd("0", 5));
    assertThat(
            Polling.waitUntil(
                () ->
                    await(projections.getStatus(application.name)).getPartitionsList().stream()
                        .anyMatch(
                            partition ->
                                partition.getError().contains("stalled/0")
                                    && partition.getLagMs() > 0),
                SampleApplication.TIMEOUT))
        .isTrue();
    assertThat(listAllRows(application)).isEmpty();

    await(deploys.deployRelease(application.buildProjectionRelease(1, "amount")));
    assertThat(readSettledTotal(application)).isEqualTo(5);

    await(deploys.deployRelease(application.buildProjectionRelease(1, "2 * amount")));
    assertThat(readSettledTotal(application)).isEqualTo(5);
    CLUSTER.runCommand("projection", "rebuild", application.name).requireSuccess();
    assertThat(
            CLUSTER
                .runCommand("projection", "show", application.name, "all")
                .requireSuccess()
                .output())
        .contains("{\"value\":10}");

    await(deploys.deployRelease(application.buildProjectionRelease(2, "3 * amount")));
    assertThat(readSettledTotal(application)).isEqualTo(15);
  }

  @Test
  void oldVersionStaysLiveUntilEveryPartitionHasBuiltTheNewOne() {
    SampleApplication application = new SampleApplication(CLUSTER, "versioned");
    await(deploys.deployRelease(application.buildProjectionRelease(1, "amount")));
    application.incrementStreams(50);
    await(application.sendAdd("0", 0));

    // Version 2 fails in the one partition that has the zero amount.
    await(deploys.deployRelease(application.buildProjectionRelease(2, "1000 / amount")));
    application.incrementStreams(50);
    assertThat(
            Polling.waitUntil(
                () -> await(projections.getStatus(application.name)).getLagMs() == 0,
                SampleApplication.TIMEOUT))
        .isTrue();
    ProjectionView view = await(projections.getRow(application.name, "all"));
    assertThat(parseTotal(view)).isEqualTo(100);
    assertThat(view.getPartitionsList())
        .allMatch(partition -> partition.getRebuilding() && partition.getVersion() == 1);

    var deploy = deploys.deployRelease(application.buildProjectionRelease(2, "1000 * amount"));
    long startNanos = System.nanoTime();
    List<Long> totals = new ArrayList<>();
    while (view.getPartitionsList().stream().anyMatch(ProjectionResponse::getRebuilding)) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isLessThan(SampleApplication.TIMEOUT);
      view = await(projections.getRow(application.name, "all"));
      totals.add(parseTotal(view));
    }
    await(deploy);
    assertThat(totals).isSubsetOf(100L, 100_000L).isSorted().endsWith(100_000L);
  }

  @Test
  void watermarksDoNotFallAfterOtherStreamTypesOrAHandoff() {
    SampleApplication other = new SampleApplication(CLUSTER, "unprojected").deployOriginal();
    SampleApplication application = new SampleApplication(CLUSTER, "monotonic");
    await(deploys.deployRelease(application.buildProjectionRelease(1, "1 / amount")));
    List<ProjectionResponse> samples = new ArrayList<>();
    Runnable sampler =
        () -> samples.addAll(await(projections.getStatus("monotonic")).getPartitionsList());
    for (int amount = 5; amount >= 0; amount--) {
      other.incrementStreams(30);
      sampler.run();
      await(application.sendAdd("0", amount));
      sampler.run();
    }
    // The last record fails, so the new runner stays at the stored checkpoint.
    await(deploys.deployRelease(application.buildProjectionRelease(1, "2 / amount")));
    sampler.run();
    samples.stream()
        .collect(Collectors.groupingBy(ProjectionResponse::getGroupId))
        .values()
        .forEach(
            series -> assertThat(series).extracting(ProjectionResponse::getWatermark).isSorted());
  }

  @Test
  void releaseOfTheLiveRowsCannotBeRetiredDuringAChangeOfVersion() {
    SampleApplication application = new SampleApplication(CLUSTER, "retained").deployOriginal();
    await(deploys.deployRelease(application.buildProjectionRelease(1, "amount")));
    var release = application.readState().getDeployment().getCurrentRelease();
    await(application.sendAdd("0", 0));
    assertThat(readSettledTotal(application)).isZero();

    await(deploys.deployRelease(application.buildProjectionRelease(2, "1 / amount")));
    assertThatThrownBy(() -> await(deploys.retireRelease("retained", release, false)))
        .hasMessageContaining("cannot be retired");
    await(deploys.deployRelease(application.buildProjectionRelease(2, "1 + amount")));
    assertThat(readSettledTotal(application)).isEqualTo(1);
    await(deploys.retireRelease("retained", release, false));
    assertThat(application.readState().getRollbackReleasesList()).doesNotContain(release);
  }

  @Test
  void removedProjectionLosesItsRowsAndRecomputesWhenItReturns() {
    SampleApplication application = new SampleApplication(CLUSTER, "removed");
    await(deploys.deployRelease(application.buildProjectionRelease(1, "amount")));
    application.incrementStreams(50);
    assertThat(readSettledTotal(application)).isEqualTo(50);
    assertThat(countStoredRows(application)).isGreaterThan(50);

    await(
        deploys.deployRelease(
            application.buildRelease("total + amount"),
            DeployOptions.newBuilder().addRemoveProjections("removed").build(),
            false,
            _ -> {}));
    assertThat(
            Polling.waitUntil(() -> countStoredRows(application) == 0, SampleApplication.TIMEOUT))
        .isTrue();

    await(deploys.deployRelease(application.buildProjectionRelease(1, "2 * amount")));
    assertThat(readSettledTotal(application)).isEqualTo(100);
  }

  @Test
  void waitReturnsOnlyAfterTheRecordIsApplied() {
    SampleApplication application = new SampleApplication(CLUSTER, "awaited");
    await(deploys.deployRelease(application.buildProjectionRelease(1, "1 / amount")));
    for (int count = 1; count <= 20; count++) {
      long position = await(application.sendAdd("0", 1)).getPosition();
      await(projections.awaitRecord("awaited", "awaited/0", position, SampleApplication.TIMEOUT));
      assertThat(parseTotal(await(projections.getRow("awaited", "all")))).isEqualTo(count);
    }
    CLUSTER.runCommand("projection", "wait", "awaited", "awaited/0", "19").requireSuccess();
    assertThatThrownBy(
            () -> await(projections.awaitRecord("awaited", "awaited/0", 20, Duration.ZERO)))
        .hasMessage("Stream awaited/0 has no record at position 20");
    new SampleApplication(CLUSTER, "unread").deployOriginal().incrementStreams(1);
    assertThatThrownBy(
            () ->
                await(projections.awaitRecord("awaited", "unread/0", 0, SampleApplication.TIMEOUT)))
        .hasMessageContaining("expected a stream of type awaited, found one of type unread");
    await(application.sendAdd("0", 0));
    assertThatThrownBy(
            () ->
                await(projections.awaitRecord("awaited", "awaited/0", 20, Duration.ofMillis(500))))
        .hasMessageContaining("Timed out waiting for projection awaited");
  }

  /** Counts the row fragments of the projection's first build. */
  private int countStoredRows(SampleApplication application) {
    RowsQuery.Builder query = RowsQuery.newBuilder();
    query
        .getReadRowsBuilder()
        .setProjection(application.name)
        .getRowsBuilder()
        .setBuildId(1)
        .setIsDivided(true);
    return await(new ClusterClient(CLUSTER.getClient()).listPartitions()).stream()
        .mapToInt(
            partition ->
                await(store.queryRows(partition.getGroupId(), query.build())).getFragmentsCount())
        .sum();
  }

  @Test
  void idleProjectionWritesNothing() {
    SampleApplication application = new SampleApplication(CLUSTER, "idle");
    await(deploys.deployRelease(application.buildProjectionRelease(1, "amount")));
    application.incrementStreams(30);
    assertThat(readSettledTotal(application)).isEqualTo(30);

    // Watermarks follow the log, so any write changes them. A leader transfer does too, once.
    assertThat(
            Polling.waitUntil(
                () -> {
                  ProjectionView before = await(projections.getStatus(application.name));
                  Polling.sleepFor(Duration.ofMillis(2500));
                  return await(projections.getStatus(application.name)).equals(before);
                },
                SampleApplication.TIMEOUT))
        .isTrue();
    assertThatThrownBy(() -> await(projections.getStatus("absent")))
        .hasMessage("Projection absent is not deployed");
  }

  private long readSettledTotal(SampleApplication application) {
    assertThat(
            Polling.waitUntil(
                () ->
                    await(projections.getStatus(application.name)).getPartitionsList().stream()
                        .allMatch(
                            partition -> partition.getLagMs() == 0 && !partition.getRebuilding()),
                SampleApplication.TIMEOUT))
        .isTrue();
    return parseTotal(await(projections.getRow(application.name, "all")));
  }

  private List<ProjectionRow> listAllRows(SampleApplication application) {
    List<ProjectionRow> rows = new ArrayList<>();
    String afterKey = null;
    do {
      ProjectionView page = await(projections.listRows(application.name, afterKey, 7));
      rows.addAll(page.getRowsList());
      afterKey = page.hasNextKey() ? page.getNextKey() : null;
    } while (afterKey != null);
    return rows;
  }

  private Map<Integer, List<Long>> readLogIndexes(SampleApplication application, int streamCount) {
    return await(new ClusterClient(CLUSTER.getClient()).listPartitions()).stream()
        .collect(
            Collectors.toMap(
                GroupInfo::getGroupId,
                partition ->
                    IntStream.range(0, streamCount)
                        .mapToObj(index -> application.name + "/" + index)
                        .filter(
                            streamId ->
                                Slots.containsSlot(
                                    partition.getSlots(), Slots.computeSlot(streamId)))
                        .flatMap(streamId -> store.scanRecords(streamId, 0))
                        .map(StreamRecord::getLogIndex)
                        .toList()));
  }

  private static long parseTotal(ProjectionView view) {
    return view.getRowsCount() == 0
        ? 0
        : Long.parseLong(view.getRows(0).getValue().toStringUtf8().replaceAll("\\D", ""));
  }
}
