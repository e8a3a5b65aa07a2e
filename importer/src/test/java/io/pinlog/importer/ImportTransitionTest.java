package io.pinlog.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The source changes, and the importer crashes, at each step of the protocol. */
final class ImportTransitionTest extends PostgresTestBase {

  private final Set<String> reachedSteps = new HashSet<>();
  private int committedCount;

  @ParameterizedTest
  @ValueSource(
      strings = {"ACQUIRE", "OPEN_SLICE", "LOAD_SLICE", "APPEND_FEED", "METADATA_COMMAND", "ARM"})
  void everyCommittedChangeIsStoredOnceAfterACrashAt(String crashStep) throws Exception {
    Importer.acquireImport(cluster, readConfiguration());
    commitChanges();
    cluster.responseInterceptor =
        request -> {
          String step =
              request.hasImportCommand()
                  ? request.getImportCommand().getOperationCase().name()
                  : request.getOperationCase().name();
          // The first metadata command is the takeover, and a later one stores a checkpoint.
          if ((step.equals("ACQUIRE") || reachedSteps.contains("ACQUIRE"))
              && reachedSteps.add(step)) {
            if (!step.equals("REPORT_PROBE")) {
              commitChanges();
            }
            if (step.equals(crashStep)) {
              throw new PinlogException(ErrorCode.INTERNAL, "Injected crash");
            }
          }
        };
    RunningImporter importer = startImporter();
    if (crashStep.equals("ARM")) {
      administrator.requestCutover(256);
    }
    assertFails(ErrorCode.INTERNAL, "Injected", importer::awaitExit);

    commitChanges();
    editConfiguration(
        "copy: {chunkRows: 50}", "copy: {connections: 1}\nfeed: {maxChangesPerSecond: 300}");
    startImporter();
    administrator.cutOverImport(_ -> {});

    assertVerified();
    for (int claimId = 1; claimId <= 200; claimId += 10) {
      List<JsonNode> events = readEvents("" + claimId);
      int copiedAmount = events.getFirst().at("/tables/claims/0/amount").asInt();
      assertThat(events.stream().skip(1).map(event -> event.at("/after/amount").asInt()).toList())
          .as("claim %d", claimId)
          .isEqualTo(IntStream.rangeClosed(copiedAmount + 1, committedCount).boxed().toList());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ARM", "ABORT", "SETTLE", "COMPLETE"})
  void cutoverWithLagAndAnOpenTransactionSurvivesACrashAt(String crashStep) throws Exception {
    writeConfiguration("feed: {maxChangesPerSecond: 1}");
    RunningImporter importer = startStreaming();
    executeSql("UPDATE claims SET note = 'backlog'");
    Connection writer = openSession("BEGIN; " + formatUpdate(1, "open"));
    cluster.responseInterceptor =
        request -> {
          String step = request.getImportCommand().getOperationCase().name();
          if (reachedSteps.add(step)) {
            if (step.equals("ABORT")) {
              assertDoesNotThrow(() -> executeSql(writer, "COMMIT"));
            }
            if (step.equals(crashStep)) {
              throw new PinlogException(ErrorCode.INTERNAL, "Injected crash");
            }
          }
        };
    administrator.requestCutover(256);
    assertFails(ErrorCode.INTERNAL, "Injected", importer::awaitExit);
    startImporter().awaitExit();

    assertVerified();
    assertThat(administrator.getStatus().appliedChangeCount()).isEqualTo(201);
    assertThat(readField("1", "/after/note")).containsExactly("", "backlog", "open");
    assertSqlState("PL001", () -> executeSql(writer, formatUpdate(1, "late")));
  }

  /** Inserts, updates, moves and deletes rows in every chunk, unless a fence refuses that. */
  private synchronized void commitChanges() {
    try {
      executeSql(
          """
      UPDATE claims SET amount = %1$d WHERE id %% 10 = 1;
      INSERT INTO items SELECT %1$d * 1000 + id, id, 'added' FROM generate_series(2, 200, 10) id;
      UPDATE items SET claim_id = 205 - claim_id WHERE id / 1000 = %1$d - 1 AND id > 1000;
      DELETE FROM items WHERE id / 1000 = %1$d - 2 AND id > 1000;
      """
              .formatted(committedCount + 1));
      committedCount++;
    } catch (SQLException e) {
      assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo("PL001");
    }
  }
}
