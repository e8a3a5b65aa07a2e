package io.pinlog.systemtests.deploy;

import static io.pinlog.client.Futures.await;
import static io.pinlog.systemtests.worker.AccountClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.ListStreamsResponse;
import io.pinlog.api.v1.LoadStreamRequest;
import io.pinlog.api.v1.ProjectionRow;
import io.pinlog.api.v1.ProjectionView;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.DeployClient;
import io.pinlog.client.Futures;
import io.pinlog.client.ProjectionClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.StreamPager;
import io.pinlog.client.Subscription;
import io.pinlog.client.VersionCounts;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.systemtests.cluster.AuditedLoad;
import io.pinlog.systemtests.worker.AccountClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Splits partitions while each kind of work is in progress. */
@Timeout(600)
class SplitTest {
  private static final int STREAM_COUNT = 200;

  @RegisterExtension
  final ClusterExtension cluster =
      new ClusterExtension(
          options -> options.setPartitionCount(1).addNodeArguments("--step-timeout-ms", "600000"));

  @TempDir Path directory;

  @Test
  void signalsTimersSubscriptionsAndListingsContinueAndSurviveAPowerFailure() throws Exception {
    RequestExecutor client = cluster.getClient().withTimeout(SampleApplication.TIMEOUT);
    AccountClient accounts = new AccountClient(cluster.getClient());
    accounts.deployVersion(1, directory);
    AuditedLoad.deployCounter(cluster.getClient());
    List<String> streamIds = IntStream.range(0, 20).mapToObj(key -> "account/" + key).toList();
    for (String streamId : streamIds) {
      accounts.sendDeposit(streamId, 1);
    }
    Subscription subscription = Subscription.open(client, List.of("account"));
    List<StreamChange> changes =
        new ArrayList<>(subscription.pollChanges(SampleApplication.TIMEOUT));
    ListStreamsRequest listing =
        ListStreamsRequest.newBuilder().setStreamType("account").setMaxStreamCount(2).build();
    Stream<StreamHead> startedScan = new StoreClient(client).scanStreams(listing);
    StreamPager pager = new StreamPager(client, Futures::await);
    ListStreamsResponse firstPage = pager.readPage(listing, 15);

    try (AuditedLoad load = new AuditedLoad(cluster.getClient(), "split")) {
      for (String streamId : streamIds) {
        int delayMs = 500 * streamIds.indexOf(streamId);
        accounts.sendSignal(
            streamId, "StartTimer", "{'name':'t','delayMs':" + delayMs + ",'amount':10}");
      }
      int childId = cluster.splitPartition(1);
      cluster.splitPartition(childId);
      cluster.getCluster().getNodes().forEach(LocalNode::kill);
      cluster.getCluster().getNodes().forEach(LocalNode::start);
      cluster.getCluster().waitUntilHealthy();
      cluster.splitPartition(1);
      load.assertNoViolations();
    }

    waitUntil(() -> streamIds.stream().allMatch(streamId -> accounts.getBalance(streamId) == 11));
    while (changes.size() < 3 * streamIds.size() || !subscription.isCaughtUp()) {
      changes.addAll(subscription.pollChanges(Duration.ofMillis(100)));
    }
    for (String streamId : streamIds) {
      assertThat(changes)
          .filteredOn(change -> change.getStreamId().equals(streamId))
          .extracting(change -> change.getRecord().getPosition())
          .containsExactly(0L, 1L, 2L);
    }
    assertThat(startedScan.map(StreamHead::getStreamId))
        .containsExactlyInAnyOrderElementsOf(streamIds);
    ListStreamsResponse lastPage =
        pager.readPage(listing.toBuilder().setCursor(firstPage.getCursor()).build(), 100);
    assertThat(firstPage.toBuilder().mergeFrom(lastPage).getHeadsList())
        .extracting(StreamHead::getStreamId)
        .containsExactlyInAnyOrderElementsOf(streamIds);
    assertThat(await(VersionCounts.fetchCounts(client)).getCount("account", 1).getOpenCount())
        .isEqualTo(streamIds.size());
    cluster.getCluster().waitUntilHealthy();
    assertThat(cluster.runCommand("cluster", "scrub").requireSuccess().output())
        .contains(": 0 repaired");
    assertThat(cluster.runCommand("cluster", "split", "0").errorOutput())
        .contains("Expected the group ID of a partition");
  }

  @Test
  void projectionKeepsItsRowsThroughSplitsWhileItsProjectorFails() throws IOException {
    SampleApplication application = new SampleApplication(cluster, "totals");
    ProjectionClient projections =
        new ProjectionClient(cluster.getClient().withTimeout(SampleApplication.TIMEOUT));
    await(
        new DeployClient(cluster.getClient())
            .deployRelease(
                application.buildProjectionRelease(1, "amount / (Host.isFlagSet() ? 0 : 1)")));
    application.incrementStreams(STREAM_COUNT);
    waitUntil(() -> await(projections.getStatus("totals")).getLagMs() == 0);

    // The projector now fails, so no half could compute rows again.
    application.setFlag(true);
    cluster.splitPartition(cluster.splitPartition(1));
    application.incrementStreams(STREAM_COUNT);
    ProjectionView view = await(projections.listRows("totals", null, 1_000));
    assertThat(view.getLagMs()).isPositive();
    assertTotals(view, 1);

    application.setFlag(false);
    for (int key = 0; key < STREAM_COUNT; key++) {
      await(projections.awaitRecord("totals", "totals/" + key, 1, SampleApplication.TIMEOUT));
      assertThat(await(projections.getRow("totals", "totals/" + key)).getRows(0).getValue())
          .isEqualTo(encodeTotal(2));
    }
    assertTotals(await(projections.listRows("totals", null, 1_000)), 2);
  }

  @Test
  void projectionKeepsItsRowsThroughSplitsInQuickSuccession() throws IOException {
    SampleApplication application = new SampleApplication(cluster, "totals");
    ProjectionClient projections =
        new ProjectionClient(cluster.getClient().withTimeout(SampleApplication.TIMEOUT));
    DeployClient deploys = new DeployClient(cluster.getClient());
    await(
        deploys.deployRelease(
            application.buildProjectionRelease(1, "amount / (Host.isFlagSet() ? 0 : 1)")));
    application.incrementStreams(STREAM_COUNT);
    waitUntil(() -> await(projections.getStatus("totals")).getLagMs() == 0);
    application.setFlag(true);
    cluster.splitPartition(1);
    application.incrementStreams(STREAM_COUNT);

    // The second split precedes the deletion of the first one's inherited rows.
    application.setFlag(false);
    waitUntil(() -> await(projections.getStatus("totals")).getLagMs() == 0);
    application.setFlag(true);
    ClusterClient partitions = new ClusterClient(cluster.getClient());
    await(partitions.splitPartition(await(partitions.listPartitions()).getFirst()));
    waitUntil(() -> await(partitions.listPartitions()).size() == 3);
    assertTotals(await(projections.listRows("totals", null, 1_000)), 2);

    await(
        deploys.deployRelease(
            application.buildProjectionRelease(2, "3 / (Host.isFlagSet() ? 0 : 1)")));
    cluster.splitPartition(2);
    assertTotals(await(projections.listRows("totals", null, 1_000)), 2);
    application.setFlag(false);
    waitUntil(
        () ->
            await(projections.getStatus("totals")).getPartitionsList().stream()
                .noneMatch(partition -> partition.getRebuilding() || partition.getLagMs() > 0));
    assertTotals(await(projections.listRows("totals", null, 1_000)), 6);
  }

  @Test
  void takeoverContinuesInBothHalves() throws IOException {
    SampleApplication application = new SampleApplication(cluster, "takeover").deployOriginal();
    application.createHistoriesWithSnapshots(STREAM_COUNT);
    Path release = application.buildRelease("total + amount + Host.awaitFlag()");
    try (CliProcess takeover =
        cluster.startCommand(Map.of(), "deploy", release.toString(), "--takeover")) {
      application.waitUntilLogicIsBlocked();
      ClusterClient partitions = new ClusterClient(cluster.getClient());
      await(partitions.splitPartition(await(partitions.listPartitions()).getFirst()));
      waitUntil(() -> await(partitions.listPartitions()).size() > 1);
      application.setFlag(true);
      takeover.awaitResult(SampleApplication.TIMEOUT).requireSuccess();
    }

    application.incrementStreams(STREAM_COUNT);
    StoreClient store = new StoreClient(cluster.getClient());
    ByteString releaseId = Hashes.computeSha256(Files.readAllBytes(release));
    for (int key = 0; key < STREAM_COUNT; key++) {
      assertThat(
              await(store.readStream("takeover/" + key, SampleApplication.SNAPSHOT_RECORD_COUNT))
                  .getRecords(0)
                  .getRelease())
          .isEqualTo(releaseId);
      assertThat(
              await(
                      store.loadStream(
                          LoadStreamRequest.newBuilder()
                              .setStreamId("takeover/" + key)
                              .setRelease(releaseId)
                              .build()))
                  .hasSnapshot())
          .as("stream %d was prepared", key)
          .isTrue();
    }
  }

  private static void assertTotals(ProjectionView view, int streamTotal) {
    List<ByteString> expected =
        new ArrayList<>(Collections.nCopies(STREAM_COUNT, encodeTotal(streamTotal)));
    expected.addFirst(encodeTotal(STREAM_COUNT * streamTotal));
    assertThat(view.getRowsList()).extracting(ProjectionRow::getValue).isEqualTo(expected);
  }

  private static ByteString encodeTotal(int total) {
    return ByteString.copyFromUtf8("{\"value\":" + total + "}");
  }
}
