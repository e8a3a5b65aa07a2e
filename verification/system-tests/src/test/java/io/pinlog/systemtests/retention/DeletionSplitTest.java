package io.pinlog.systemtests.retention;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.Slots;
import io.pinlog.api.Splits;
import io.pinlog.api.v1.DeleteStreamResponse;
import io.pinlog.api.v1.ProjectionRow;
import io.pinlog.api.v1.ProjectionView;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.client.ProjectionClient;
import io.pinlog.client.RetentionClient;
import io.pinlog.systemtests.ClusterExtension;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
  void deletionAfterASplitWaitsUntilTheRebuildHasAppliedTheStream() throws Exception {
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
    await(new ProjectionClient(cluster.getClient()).startRebuild("ticket"));
    cluster.splitPartition(1);
    List<CompletableFuture<DeleteStreamResponse>> deletions =
        streamIds.stream().map(new RetentionClient(cluster.getClient())::deleteWorkflow).toList();
    Awaitility.await()
        .during(Duration.ofSeconds(2))
        .untilAsserted(() -> assertThat(deletions).noneMatch(CompletableFuture::isDone));

    tickets.deployVersion(3, PROJECTION.replace("note.text()", "note.text().strip()"));
    deletions.forEach(deletion -> assertThat(await(deletion).getRecordCount()).isEqualTo(2));
    TicketApplication.waitUntilEqual(
        tickets::readRows, keys.stream().map(key -> "expired note of " + key).toList());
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
        () -> await(projections.getPartitionStatus("stopped", 2)).getBuilds(1).getLagMs(), 0L);

    cluster.splitPartition(2);
    SoftAssertions assertions = new SoftAssertions();
    for (String name : List.of("stopped", "forgetting", "retyped")) {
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
  void splitKeepsADeletedStreamInTheLiveRowsWhileAForgettingVersionIsPending() throws Exception {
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

    cluster.splitPartition(2);

    ProjectionView view = await(projections.listRows("exact", null, 10));
    assertThat(view.getPartitionsList()).hasSize(3).allMatch(status -> status.getVersion() == 1);
    assertThat(view.getRowsList()).extracting(ProjectionRow::getKey).contains(deletedId);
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
}
