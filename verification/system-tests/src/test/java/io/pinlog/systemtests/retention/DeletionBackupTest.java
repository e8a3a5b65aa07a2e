package io.pinlog.systemtests.retention;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.RetentionPolicy;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.VersionCount;
import io.pinlog.client.RetentionClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.Subscription;
import io.pinlog.client.VersionCounts;
import io.pinlog.systemtests.ClusterExtension;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class DeletionBackupTest {
  @RegisterExtension
  final ClusterExtension source =
      new ClusterExtension(options -> options.setNodeCount(1).setPartitionCount(2));

  @RegisterExtension
  final ClusterExtension target =
      new ClusterExtension(options -> options.setNodeCount(1).setPartitionCount(4));

  @TempDir Path directory;

  @Test
  void restoreRevivesNothingThatWasDeletedBeforeBetweenOrDuringBackups() throws Exception {
    var tickets = new TicketApplication(source, "ticket");
    var expiring = new TicketApplication(source, "expiring");
    var retention = new RetentionClient(source.getClient());
    tickets.deployVersion(1, "");
    expiring.deployVersion(1, "");
    expiring.closeTicket("archived");
    await(tickets.startTicket("kept"));
    await(tickets.startTicket("between"));
    createBackup();

    // The DELETED record is gone before the next backup, which must therefore copy everything.
    RetentionPolicy policy =
        await(
                retention.setPolicy(
                    RetentionPolicy.newBuilder()
                        .setStreamType("expiring")
                        .setClosedAfterMs(1000)
                        .setNoticePeriodMs(1000)
                        .setArchiveUrl(
                            Files.createDirectory(directory.resolve("archive")).toUri().toString())
                        .build()))
            .getPolicy();
    expiring.waitUntilDeleted("archived", "ARCHIVED");
    TicketApplication.waitUntilEqual(
        () ->
            Subscription.open(source.getClient(), List.of("expiring"))
                .pollChanges(Duration.ofMillis(500)),
        List.of());
    createBackup();
    await(retention.deleteWorkflow(tickets.closeTicket("between")));

    AtomicBoolean stopped = new AtomicBoolean();
    AtomicInteger deletedCount = new AtomicInteger();
    CompletableFuture<?> load =
        CompletableFuture.runAsync(
            () -> {
              for (; !stopped.get(); deletedCount.incrementAndGet()) {
                await(retention.deleteWorkflow(tickets.closeTicket("during-" + deletedCount)));
              }
            });
    createBackup();
    stopped.set(true);
    load.join();
    target.runCommand("backup", "restore", directory.resolve("backup").toString()).requireSuccess();

    var restored = new TicketApplication(target, "ticket");
    StoreClient store = new StoreClient(target.getClient());
    assertThat(restored.readDeletionReason("between")).isEqualTo("DELETED");
    assertThat(restored.readDeletionReason("during-0")).isEqualTo("DELETED");
    assertThat(store.scanArchivedRecords("expiring/archived", 0)).hasSize(2);
    assertThat(await(new RetentionClient(target.getClient()).getPolicy("expiring")).getPolicy())
        .isEqualTo(policy);
    // The load has at most one ticket at a time.
    List<String> streamIds =
        store
            .scanStreams(ListStreamsRequest.getDefaultInstance())
            .map(StreamHead::getStreamId)
            .toList();
    assertThat(streamIds).contains("ticket/kept").hasSizeLessThanOrEqualTo(2);
    VersionCount count = await(VersionCounts.fetchCounts(target.getClient())).getCount("ticket", 1);
    assertThat(count.getOpenCount() + count.getClosedCount()).isEqualTo(streamIds.size());
  }

  @Test
  void restoredClusterChangesNoArchiveUntilAPolicyNamesItAgain() throws Exception {
    var tickets = new TicketApplication(source, "ticket");
    tickets.deployVersion(1, "");
    Path archive = Files.createDirectory(directory.resolve("archive"));
    setPolicy(source, archive);
    tickets.closeTicket("before");
    tickets.waitUntilDeleted("before", "ARCHIVED");
    await(tickets.startTicket("after"));
    var orders = new TicketApplication(source, "order");
    orders.deployVersion(1, "");
    orders.closeTicket("a");
    createBackup();
    tickets.closeTicket("after");
    tickets.waitUntilDeleted("after", "ARCHIVED");
    List<Path> originalFiles = listFiles(archive);
    target.runCommand("backup", "restore", directory.resolve("backup").toString()).requireSuccess();

    var restored = new TicketApplication(target, "ticket");
    var retention = new RetentionClient(target.getClient());
    restored.closeTicket("after");
    restored.closeTicket("overdue");
    RetentionPolicy longerPolicy =
        RetentionPolicy.newBuilder().setStreamType("ticket").setClosedAfterMs(3000).build();
    TicketApplication.waitUntilEqual(
        () -> await(retention.previewPolicy(longerPolicy)).getStreamCount(), 2L);
    restored.waitForProblem("pinlog retention set ticket");
    await(retention.deleteWorkflow(restored.closeTicket("unarchived")));
    assertErasureIsRefused(retention);
    assertThat(restored.readDeletionReason("after")).isEmpty();
    assertThat(restored.readDeletionReason("overdue")).isEmpty();
    assertThat(new StoreClient(target.getClient()).scanArchivedRecords("ticket/before", 0))
        .hasSize(2);

    // Another archive resumes expiry, but does not take over the original one.
    setPolicy(target, Files.createDirectory(directory.resolve("trial")));
    restored.waitUntilDeleted("overdue", "ARCHIVED");
    assertErasureIsRefused(retention);
    assertThat(listFiles(archive)).isEqualTo(originalFiles);

    setPolicy(target, archive);
    await(retention.deleteWorkflow("ticket/before"));
    await(retention.deleteWorkflow("ticket/after"));
    assertThat(listFiles(archive)).noneMatch(file -> file.toString().endsWith(".gz.aes"));
    restored.closeTicket("new");
    restored.waitUntilDeleted("new", "ARCHIVED");

    // The backup does not name this archive.
    Path laterArchive = Files.createDirectory(directory.resolve("later"));
    RetentionPolicy.Builder laterPolicy =
        RetentionPolicy.newBuilder()
            .setStreamType("order")
            .setArchiveUrl(laterArchive.toUri().toString());
    await(
        new RetentionClient(source.getClient())
            .setPolicy(laterPolicy.setClosedAfterMs(1000).build()));
    orders.waitUntilDeleted("a", "ARCHIVED");
    await(
        retention.setPolicy(laterPolicy.setClosedAfterMs(Duration.ofDays(90).toMillis()).build()));
    var restoredOrders = new TicketApplication(target, "order");
    Path copy =
        listFiles(laterArchive).stream()
            .filter(file -> file.toString().endsWith(".gz.aes"))
            .findAny()
            .orElseThrow();
    assertThatThrownBy(() -> await(retention.deleteWorkflow("order/a")))
        .hasMessageContaining(laterArchive.relativize(copy).toString().replaceFirst("\\..*", ".*"));
    assertThat(restoredOrders.readDeletionReason("a")).isEmpty();
    await(retention.deleteWorkflow(restoredOrders.closeTicket("unarchived")));
    Files.delete(copy);
    await(retention.deleteWorkflow("order/a"));
  }

  private static void assertErasureIsRefused(RetentionClient retention) {
    for (String streamId : List.of("ticket/before", "ticket/after")) {
      assertThatThrownBy(() -> await(retention.deleteWorkflow(streamId)))
          .isInstanceOfSatisfying(
              PinlogException.class,
              e -> assertThat(e.getFailure().getReason()).isEqualTo("ARCHIVE_READ_ONLY"));
    }
  }

  private static void setPolicy(ClusterExtension cluster, Path archive) {
    cluster
        .runCommand(
            "retention", "set", "ticket", "--closed-after", "1s", "--archive", archive.toString())
        .requireSuccess();
  }

  private static List<Path> listFiles(Path root) throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      return files.sorted().toList();
    }
  }

  private void createBackup() {
    source.runCommand("backup", "create", directory.resolve("backup").toString()).requireSuccess();
  }
}
