package io.pinlog.systemtests.retention;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.Slots;
import io.pinlog.api.Splits;
import io.pinlog.api.v1.DeleteStreamResponse;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.client.DeployClient;
import io.pinlog.client.ProjectionClient;
import io.pinlog.client.RetentionClient;
import io.pinlog.systemtests.ClusterExtension;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(300)
class DeletionSplitTest {
  /** A row outlives its stream. */
  private static final String PROJECTION =
      TicketApplication.ROW_PROJECTION
          .replace("Streams = true", "Streams = false")
          .replace("if (deletion.expired())", "if (true)");

  @RegisterExtension
  final ClusterExtension cluster = new ClusterExtension(options -> options.setPartitionCount(1));

  @Test
  void deletionWaitsUntilTheRebuildAfterASplitHasAppliedTheStream() throws Exception {
    var tickets = new TicketApplication(cluster, "ticket");
    tickets.deployVersion(1, PROJECTION);
    List<String> keys = IntStream.range(0, 8).mapToObj(String::valueOf).toList();
    List<String> streamIds = keys.stream().map(tickets::closeTicket).toList();
    assertThat(streamIds)
        .extracting(id -> Slots.containsSlot(Splits.getUpperHalf(Slots.ALL), Slots.computeSlot(id)))
        .contains(true, false);
    TicketApplication.waitUntilEqual(() -> tickets.readRows().size(), keys.size());

    // A projector that throws stalls the rebuild in both halves.
    tickets.deployVersion(2, PROJECTION.replace("note.text()", "note.text().substring(100)"));
    cluster.splitPartition(1);
    await(new ProjectionClient(cluster.getClient()).getStatus("ticket"));
    List<CompletableFuture<DeleteStreamResponse>> deletions =
        streamIds.stream().map(new RetentionClient(cluster.getClient())::deleteWorkflow).toList();
    Awaitility.await()
        .during(Duration.ofSeconds(2))
        .untilAsserted(() -> assertThat(deletions).noneMatch(CompletableFuture::isDone));

    tickets.deployVersion(3, PROJECTION);
    deletions.forEach(deletion -> assertThat(await(deletion).getRecordCount()).isEqualTo(2));
    TicketApplication.waitUntilEqual(
        tickets::readRows, keys.stream().map(key -> "expired note of " + key).toList());
  }

  @Test
  void bothHalvesKeepTheLiveVersionWhileAnotherPartitionRefusesTheNewOne() throws Exception {
    cluster.splitPartition(1);
    var tickets = new TicketApplication(cluster, "ticket");
    tickets.deployVersion(1, PROJECTION);
    List<String> keys = IntStream.range(10, 26).mapToObj(String::valueOf).toList();
    Map<Integer, String> streamIdsByQuarter = new HashMap<>();
    keys.stream()
        .map(tickets::closeTicket)
        .forEach(id -> streamIdsByQuarter.put(4 * Slots.computeSlot(id) / Slots.COUNT, id));
    assertThat(streamIdsByQuarter).containsKeys(0, 2, 3);
    var retention = new RetentionClient(cluster.getClient());
    await(retention.deleteWorkflow(streamIdsByQuarter.get(0)));
    tickets.deployVersion(
        2,
        PROJECTION
            .replace("forgetsDeletedStreams", "version = 2, forgetsDeletedStreams")
            .replace("note.text()", "\"second version\""));

    cluster.splitPartition(2);

    waitForPartitions(status -> !status.hasInherited() && !status.getHasStaleRows());
    assertThat(tickets.readRows()).hasSameSizeAs(keys).allMatch(row -> row.contains("note of"));
    await(retention.deleteWorkflow(streamIdsByQuarter.get(2)));
    await(retention.deleteWorkflow(streamIdsByQuarter.get(3)));
    await(new DeployClient(cluster.getClient()).rollBackApplication("ticket"));
    waitForPartitions(status -> !status.getRebuilding() && status.getLagMs() == 0);
    assertThat(tickets.readRows())
        .hasSameSizeAs(keys)
        .filteredOn(row -> row.startsWith("expired note of"))
        .hasSize(3);
  }

  @Test
  void rowsStayReadableAfterASplitWhileTheNewVersionFailsInAnotherPartition() throws Exception {
    cluster.splitPartition(1);
    var tickets = new TicketApplication(cluster, "ticket");
    var others = new TicketApplication(cluster, "other");
    String lowerKey = findKey("ticket", Splits.getLowerHalf(Slots.ALL));
    String upperKey = findKey("ticket", Splits.getUpperHalf(Slots.ALL));
    List<String> appliedKeys =
        IntStream.range(0, 20)
            .mapToObj(String::valueOf)
            .filter(key -> !key.equals(upperKey))
            .toList();
    String otherKey = findKey("other", Splits.getLowerHalf(Slots.ALL));
    others.deployVersion(1, "");
    others.closeTicket(otherKey);
    tickets.deployVersion(
        1,
        formatProjector("stopped", "ticket", "version = 1", upperKey)
            + formatProjector("forgetting", "ticket", "version = 1", "none")
            + formatProjector("retyped", "ticket", "version = 1", "none"));
    var projections = new ProjectionClient(cluster.getClient());
    for (String key : appliedKeys) {
      await(projections.awaitRecord("stopped", tickets.closeTicket(key), 1, Duration.ofMinutes(1)));
    }
    tickets.closeTicket(upperKey);
    TicketApplication.waitUntilEqual(
        () -> await(projections.getPartitionStatus("stopped", 2)).getError().isEmpty(), false);
    tickets.deployVersion(
        2,
        formatProjector("stopped", "ticket", "version = 2", lowerKey)
            + formatProjector(
                "forgetting", "ticket", "version = 2, forgetsDeletedStreams = true", lowerKey)
            + formatProjector("retyped", "other", "version = 2", otherKey));
    TicketApplication.waitUntilEqual(
        () -> await(projections.getPartitionStatus("stopped", 2)).getReadyVersion(), 2);

    int childId = cluster.splitPartition(2);
    SoftAssertions assertions = new SoftAssertions();
    for (String name : List.of("stopped", "forgetting", "retyped")) {
      waitForRecomputedHalves(name, childId);
      assertions
          .assertThatCode(
              () ->
                  assertThat(appliedKeys)
                      .allSatisfy(
                          key ->
                              assertThat(
                                      await(projections.getRow(name, "ticket/" + key))
                                          .getRowsList())
                                  .hasSize(1)))
          .as(name)
          .doesNotThrowAnyException();
    }
    assertions.assertAll();
  }

  @Test
  void splitDoesNotRecomputeALiveVersionThatWouldOmitADeletedStream() throws Exception {
    cluster.splitPartition(1);
    var tickets = new TicketApplication(cluster, "ticket");
    String lowerKey = findKey("ticket", Splits.getLowerHalf(Slots.ALL));
    tickets.deployVersion(1, formatProjector("exact", "ticket", "version = 1", "none"));
    tickets.closeTicket(lowerKey);
    String deletedId = tickets.closeTicket(findKey("ticket", Splits.getUpperHalf(Slots.ALL)));
    var projections = new ProjectionClient(cluster.getClient());
    await(projections.awaitRecord("exact", deletedId, 1, Duration.ofMinutes(1)));
    await(new RetentionClient(cluster.getClient()).deleteWorkflow(deletedId));
    tickets.deployVersion(
        2,
        formatProjector("exact", "ticket", "version = 2, forgetsDeletedStreams = true", lowerKey));
    TicketApplication.waitUntilEqual(
        () -> await(projections.getPartitionStatus("exact", 2)).getReadyVersion(), 2);

    int childId = cluster.splitPartition(2);
    waitForRecomputedHalves("exact", childId);
    assertThat(List.of(2, childId))
        .map(groupId -> await(projections.getPartitionStatus("exact", groupId)))
        .filteredOn(status -> Slots.containsSlot(status.getSlots(), Slots.computeSlot(deletedId)))
        .extracting(ProjectionResponse::getVersion)
        .containsExactly(2);
  }

  private void waitForRecomputedHalves(String name, int childId) {
    var projections = new ProjectionClient(cluster.getClient());
    for (int groupId : List.of(2, childId)) {
      Awaitility.await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> await(projections.getPartitionStatus(name, groupId)),
              status ->
                  Slots.countSlots(status.getSlots()) == Slots.COUNT / 4
                      && (status.getReadyWatermark() > 0
                          || (status.getVersion() == 2 && status.getWatermark() > 0)));
    }
  }

  private static String findKey(String streamType, SlotRange slots) {
    return IntStream.range(0, 100)
        .mapToObj(String::valueOf)
        .filter(key -> Slots.containsSlot(slots, Slots.computeSlot(streamType + "/" + key)))
        .findFirst()
        .orElseThrow();
  }

  private static String formatProjector(
      String name, String streamType, String options, String failingKey) {
    return """
        @Projection(name = "%1$s", type = "%2$s", %3$s)
        class Notes_%1$s implements Projector<Note, String> {
          public void applyEvent(Note note, RecordInfo record, Rows<String> rows) {
            if (record.streamId().equals("%2$s/%4$s")) { throw new IllegalStateException(); }
            rows.putRow(record.streamId(), note.text());
          }
          public String mergeRows(String left, String right) { return left; }
        }
        """
        .formatted(name, streamType, options, failingKey);
  }

  private void waitForPartitions(Predicate<ProjectionResponse> condition) {
    var projections = new ProjectionClient(cluster.getClient());
    Awaitility.await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThat(await(projections.getStatus("ticket")).getPartitionsList())
                    .hasSize(3)
                    .allMatch(condition));
  }
}
