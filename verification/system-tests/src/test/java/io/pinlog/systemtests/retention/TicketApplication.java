package io.pinlog.systemtests.retention;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.client.DeployClient;
import io.pinlog.client.ProjectionClient;
import io.pinlog.client.RetentionClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.awaitility.Awaitility;

/**
 * Builds and drives a workflow whose name is also its stream type. In JSON, an apostrophe stands
 * for a quotation mark.
 */
record TicketApplication(ClusterExtension cluster, String name) {
  /** Keeps each ticket's last note, which an expiry only marks. */
  static final String ROW_PROJECTION =
      """
      @Projection(type = "$NAME", name = "$NAME", forgetsDeletedStreams = true, ignoresStateChanges = true)
      class Notes implements Projector<Note, String> {
        public void applyEvent(Note note, RecordInfo record, Rows<String> rows) {
          rows.putRow(record.streamId(), note.text());
        }
        public void applyDeletion(Deletion deletion, RecordInfo record, Rows<String> rows) {
          if (deletion.expired()) {
            rows.findRow(record.streamId()).ifPresent(row -> rows.putRow(record.streamId(), "expired " + row));
          } else {
            rows.deleteRow(record.streamId());
          }
        }
        public String mergeRows(String left, String right) { return left; }
      }
      """;

  static final String JDBC_PROJECTION =
      """
      @Projection(type = "$NAME", name = "$NAME-sql", jdbcSecret = "reports", ignoresStateChanges = true)
      class Report implements JdbcProjector<Note> {
        public void createTables(SqlBatch sql) { sql.addStatement("CREATE TABLE notes (id text)"); }
        public void applyEvent(Note note, RecordInfo record, SqlBatch sql) {
          sql.addStatement("INSERT INTO notes VALUES (?)", record.streamId());
        }
        public void applyDeletion(Deletion deletion, RecordInfo record, SqlBatch sql) {
          sql.addStatement("DELETE FROM notes WHERE id = ?", record.streamId());
        }
      }
      """;

  private static final String LOGIC =
      """
      import io.pinlog.sdk.*;
      sealed interface Event {}
      record Note(String text) implements Event {}
      record Send(String target) implements Event {}
      record Close() implements Event {}
      @Workflow(type = "$NAME", version = $VERSION, startsOn = Note.class)
      class Ticket implements Logic<Note, Event> {
        public Note applyEvent(Note state, Event event, Context context) {
          if (event instanceof Send send) {
            context.sendSignal(send.target(), state);
          }
          $STATEMENT
          return event instanceof Close ? context.completeWorkflow(state) : event instanceof Note note ? note : state;
        }
      }
      """;

  Path buildRelease(int version, String projections) throws IOException {
    return buildRelease(version, projections, "");
  }

  /** {@code statement} runs in every step. */
  Path buildRelease(int version, String projections, String statement) throws IOException {
    String source =
        (LOGIC + projections)
            .replace("$STATEMENT", statement)
            .replace("$NAME", name)
            .replace("$VERSION", String.valueOf(version));
    return Files.write(
        Files.createTempFile(cluster.getCluster().getDirectory(), name, ".jar"),
        ReleaseCompiler.compileRelease(source));
  }

  /** Returns the release's SHA-256 in hexadecimal. */
  String deployVersion(int version, String projections) throws IOException {
    Path jar = buildRelease(version, projections);
    await(new DeployClient(cluster.getClient()).deployRelease(jar));
    return Hashes.formatHex(Hashes.computeSha256(Files.readAllBytes(jar)));
  }

  CompletableFuture<SignalResponse> startSignal(
      String key, String requestId, String type, String json) {
    Payload payload =
        Payload.newBuilder()
            .setType(type)
            .setSchemaVersion(1)
            .setData(ByteString.copyFromUtf8(json.replace('\'', '"')))
            .build();
    return new WorkflowClient(cluster.getClient()).sendSignal(name + "/" + key, requestId, payload);
  }

  CompletableFuture<SignalResponse> startTicket(String key) {
    return startSignal(key, "start", "Note", "{'text':'note of " + key + "'}");
  }

  /** Starts the ticket if necessary, closes it, and returns its stream ID. */
  String closeTicket(String key) {
    await(startTicket(key));
    await(startSignal(key, "close", "Close", "{}"));
    return name + "/" + key;
  }

  /**
   * Returns the reason with which a read fails, or an empty string if the stream is not deleted.
   */
  String readDeletionReason(String key) {
    try {
      await(new StoreClient(cluster.getClient()).readStream(name + "/" + key, 0));
      return "";
    } catch (PinlogException e) {
      assertThat(e.getCode()).as(e.getMessage()).isEqualTo(ErrorCode.STREAM_DELETED);
      return e.getFailure().getReason();
    }
  }

  void waitUntilDeleted(String key, String expectedReason) {
    waitUntilEqual(() -> readDeletionReason(key), expectedReason);
  }

  void waitForProblem(String expectedText) {
    Awaitility.await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThat(
                        await(new RetentionClient(cluster.getClient()).getPolicy(name))
                            .getProblem())
                    .contains(expectedText));
  }

  List<String> readRows() {
    return await(new ProjectionClient(cluster.getClient()).listRows(name, null, 1000))
        .getRowsList()
        .stream()
        .map(row -> row.getValue().toStringUtf8().replace("\"", ""))
        .toList();
  }

  static <T> void waitUntilEqual(Callable<T> actual, T expected) {
    Awaitility.await()
        .atMost(Duration.ofMinutes(1))
        .pollDelay(Duration.ZERO)
        .untilAsserted(() -> assertThat(actual.call()).isEqualTo(expected));
  }

  void assertCommandFails(String expectedText, String... arguments) {
    CliProcess.Result result = cluster.runCommand(arguments);
    assertThat(result.errorOutput()).contains(expectedText);
    assertThat(result.exitCode()).isPositive();
  }
}
