package io.pinlog.systemtests.retention;

import static io.pinlog.client.Futures.await;
import static io.pinlog.systemtests.retention.TicketApplication.waitUntilEqual;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.v1.ProjectionRow;
import io.pinlog.api.v1.ProjectionView;
import io.pinlog.api.v1.RetentionPolicy;
import io.pinlog.client.ProjectionClient;
import io.pinlog.client.RetentionClient;
import io.pinlog.systemtests.ClusterExtension;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Totals stay exact while workflows expire into an archive. */
@Timeout(300)
class ProjectionRetentionTest {
  /** A ticket stays open until this many others have started, so that some span each operation. */
  private static final int OPEN_TICKET_COUNT = 40;

  /** More than a page of a build. */
  private static final int LONG_HISTORY_NOTE_COUNT = 1100;

  /** A close needs the ticket's own row, which must therefore stay with its stream. */
  private static final String PROJECTION =
      """
      @Projection(type = "ticket", name = "%1$s", version = %2$d)
      class Totals_%1$s implements Projector<Event, Long> {
        public void applyEvent(Event event, RecordInfo record, Rows<Long> rows) {
          if (event instanceof Note) {
            rows.mergeRow(record.streamId(), 1L);
            rows.mergeRow("notes", 1L);
          } else {
            rows.mergeRow("closed-notes", %3$d * rows.findRow(record.streamId()).orElseThrow());
            rows.deleteRow(record.streamId());
          }
        }
        public void applyDeletion(Deletion deletion, RecordInfo record, Rows<Long> rows) {
          rows.mergeRow("deletions", 1L);
        }
        public Long mergeRows(Long left, Long right) { return left + right; }
      }
      """;

  /** Its rows need several pages of a backup, during which they would change. */
  private static final String WIDE_PROJECTION =
      """
      @Projection(type = "ticket", name = "wide")
      class Wide implements Projector<Note, Long> {
        public void applyEvent(Note note, RecordInfo record, Rows<Long> rows) {
          rows.mergeRow("a", 1L);
          for (int copy = 0; copy < 4; copy++) {
            rows.putRow("b".repeat(2000) + copy + record.streamId() + record.position(), 1L);
          }
          rows.mergeRow("c", 1L);
        }
        public Long mergeRows(Long left, Long right) { return left + right; }
      }
      """;

  @RegisterExtension
  final ClusterExtension source = new ClusterExtension(options -> options.setPartitionCount(1));

  @RegisterExtension
  final ClusterExtension target =
      new ClusterExtension(options -> options.setNodeCount(1).setPartitionCount(4));

  private final TicketApplication tickets = new TicketApplication(source, "ticket");
  private final ReentrantLock loadLock = new ReentrantLock(true);
  private final AtomicBoolean isStopped = new AtomicBoolean();
  private final AtomicInteger ticketCount = new AtomicInteger();

  /** The notes that a read has included while no record was waiting. */
  private volatile long confirmedNoteCount;

  @TempDir Path directory;

  @Test
  void totalsAreExactThroughASplitAFixARebuildAndARestore() throws Exception {
    tickets.deployVersion(1, PROJECTION.formatted("totals", 1, 2));
    IntStream.range(0, LONG_HISTORY_NOTE_COUNT)
        .mapToObj(index -> tickets.startSignal("long", "note-" + index, "Note", "{'text':''}"))
        .toList()
        .forEach(CompletableFuture::join);
    await(tickets.startSignal("long", "close", "Close", "{}"));
    await(
        new RetentionClient(source.getClient())
            .setPolicy(
                RetentionPolicy.newBuilder()
                    .setStreamType("ticket")
                    .setClosedAfterMs(1000)
                    .setArchiveUrl(
                        Files.createDirectory(directory.resolve("archive")).toUri().toString())
                    .build()));
    CompletableFuture<?> load =
        CompletableFuture.runAsync(this::runLoad, Thread::startVirtualThread);
    String backup = directory.resolve("backup").toString();
    try {
      assertExactAfterAnExpiry("totals", 2);
      source.splitPartition(1);
      assertExactAfterAnExpiry("totals", 2);

      tickets.deployVersion(
          2,
          PROJECTION.formatted("totals", 2, 1)
              + PROJECTION.formatted("later", 1, 1)
              + WIDE_PROJECTION);
      waitUntilEqual(() -> isRebuilding("totals"), false);
      assertExactAfterAnExpiry("totals", 1);
      assertExactAfterAnExpiry("later", 1);

      source.runCommand("projection", "rebuild", "totals").requireSuccess();
      assertExactAfterAnExpiry("totals", 1);

      // From here on, only the rows have what this ticket has contributed.
      await(new RetentionClient(source.getClient()).deleteWorkflow("ticket/long"));
      tickets.assertCommandFails("not archived", "projection", "rebuild", "totals");
      source.runCommand("backup", "create", backup).requireSuccess();
    } finally {
      isStopped.set(true);
      load.join();
    }

    target.runCommand("backup", "restore", backup).requireSuccess();
    assertRestoredTotals();
  }

  /** Each round also checks that a read has every confirmed note, and none twice. */
  private void runLoad() {
    while (!isStopped.get()) {
      loadLock.lock();
      try {
        int index = ticketCount.get();
        await(tickets.startTicket(String.valueOf(index)));
        if (index >= OPEN_TICKET_COUNT) {
          tickets.closeTicket(String.valueOf(index - OPEN_TICKET_COUNT));
        }
        ticketCount.incrementAndGet();
        assertThat(readRows(source, "totals").getOrDefault("notes", 0L))
            .isBetween(confirmedNoteCount, LONG_HISTORY_NOTE_COUNT + index + 1L);
      } finally {
        loadLock.unlock();
      }
    }
  }

  private void assertExactAfterAnExpiry(String projection, long closedFactor) {
    int nextKey = Math.max(0, ticketCount.get() - OPEN_TICKET_COUNT);
    waitUntilEqual(() -> ticketCount.get() > nextKey + OPEN_TICKET_COUNT, true);
    tickets.waitUntilDeleted(String.valueOf(nextKey), "ARCHIVED");
    loadLock.lock();
    try {
      long noteCount = (long) LONG_HISTORY_NOTE_COUNT + ticketCount.get();
      assertThat(readCurrentRows(source, projection))
          .containsEntry("notes", noteCount)
          .containsEntry("closed-notes", closedFactor * (noteCount - OPEN_TICKET_COUNT))
          .hasSize(3 + OPEN_TICKET_COUNT);
      if (projection.equals("totals")) {
        confirmedNoteCount = noteCount;
      }
    } finally {
      loadLock.unlock();
    }
  }

  /** The count comes from the restored streams and tombstones, because the cut is unknown. */
  private void assertRestoredTotals() throws Exception {
    TicketApplication restored = new TicketApplication(target, "ticket");
    long noteCount = LONG_HISTORY_NOTE_COUNT;
    long deletionCount = 2;
    for (int index = 0; index < ticketCount.get(); index++, noteCount++) {
      try {
        // A repeated request changes nothing.
        restored.closeTicket(String.valueOf(index));
      } catch (RuntimeException e) {
        assertThat(restored.readDeletionReason(String.valueOf(index))).isEqualTo("ARCHIVED");
        deletionCount++;
      }
    }
    assertThat(readCurrentRows(target, "totals"))
        .isEqualTo(
            Map.of("notes", noteCount, "closed-notes", noteCount, "deletions", deletionCount));

    ProjectionClient projections = new ProjectionClient(target.getClient());
    waitUntilEqual(() -> await(projections.getStatus("wide")).getLagMs(), 0L);
    for (String key : List.of("a", "c")) {
      assertThat(parseRows(await(projections.getRow("wide", key)))).containsEntry(key, noteCount);
    }

    restored.deployVersion(
        3,
        PROJECTION.formatted("totals", 2, 1)
            + PROJECTION.formatted("later", 1, 1)
            + PROJECTION.formatted("lacking", 1, 1)
            + WIDE_PROJECTION);
    waitUntilEqual(() -> await(projections.getStatus("lacking")).getLagMs(), 0L);
    assertThatThrownBy(() -> readRows(target, "lacking")).hasMessageContaining("incomplete");
    assertThat(parseRows(await(projections.allowIncomplete().getRow("lacking", "notes"))))
        .containsEntry("notes", noteCount - LONG_HISTORY_NOTE_COUNT);
  }

  private boolean isRebuilding(String projection) {
    return await(new ProjectionClient(source.getClient()).getStatus(projection))
        .getPartitionsList()
        .stream()
        .anyMatch(partition -> partition.getRebuilding());
  }

  private static Map<String, Long> readCurrentRows(ClusterExtension cluster, String projection) {
    ProjectionClient projections = new ProjectionClient(cluster.getClient());
    waitUntilEqual(() -> await(projections.getStatus(projection)).getLagMs(), 0L);
    return readRows(cluster, projection);
  }

  private static Map<String, Long> readRows(ClusterExtension cluster, String projection) {
    return parseRows(
        await(new ProjectionClient(cluster.getClient()).listRows(projection, null, 100)));
  }

  private static Map<String, Long> parseRows(ProjectionView view) {
    return view.getRowsList().stream()
        .collect(
            Collectors.toMap(
                ProjectionRow::getKey, row -> Long.parseLong(row.getValue().toStringUtf8())));
  }
}
