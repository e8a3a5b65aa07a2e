package io.pinlog.systemtests.retention;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.pinlog.client.RetentionClient;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An archived history replays on its archived releases, whichever release was serving. */
@Timeout(300)
class ArchiveReplayTest {
  /** Releases differ only in the closing step, which the preparation of a takeover never sees. */
  private static final String LOGIC =
      """
      import io.pinlog.sdk.*;
      sealed interface Event {}
      record Note(String text) implements Event {}
      record Close() implements Event {}
      record Closed(String statement) {}
      @Workflow(type = "$NAME", version = 1, startsOn = Note.class)
      class Ticket implements Logic<Note, Event> {
        public Note applyEvent(Note state, Event event, Context context) {
          if (event instanceof Note note) {
            return note;
          }
          context.emitEvent(new Closed("$STATEMENT"));
          return context.completeWorkflow($RESULT);
        }
      }
      """;

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(options -> options.setNodeCount(1).setPartitionCount(1));

  @TempDir Path directory;

  @Test
  void historyThatExpiresDuringATakeoverKeepsThePreviousRelease() throws IOException {
    var tickets = new TicketApplication(CLUSTER, "shadowed");
    runCommand("deploy", buildRelease(tickets, "first"));
    tickets.closeTicket("a");
    runCommand("deploy", "--takeover", buildRelease(tickets, "second"));

    assertArchiveReplays(tickets, "a");
  }

  @ParameterizedTest
  @CsvSource({"second, false", "second third, false", "second third, true", "second first, false"})
  void archiveKeepsTheResultThatNoTakeoverMayChange(String results, boolean isAccepted)
      throws IOException {
    var tickets = new TicketApplication(CLUSTER, results.replace(' ', '-') + "-" + isAccepted);
    runCommand("deploy", buildRelease(tickets, "same", "new Note(\"first\")"));
    tickets.closeTicket("a");
    for (String result : Splitter.on(' ').split(results)) {
      runCommand(
          "deploy",
          "--takeover",
          "--accept-change=" + (isAccepted ? "text" : "other"),
          buildRelease(tickets, "same", "new Note(\"" + result + "\".trim())"));
    }

    assertArchiveReplays(tickets, "a");

    assertThat(
            CLUSTER
                .runCommand("workflow", "result", tickets.name() + "/a")
                .requireSuccess()
                .output())
        .contains(isAccepted ? "\"third\"" : "\"first\"");
  }

  @Test
  void divergedHistoryKeepsTheWithdrawnReleaseThatWroteIt() throws IOException {
    var tickets = new TicketApplication(CLUSTER, "diverged");
    runCommand("deploy", buildRelease(tickets, "first"));
    runCommand("deploy", "--takeover", buildRelease(tickets, "second"));
    runCommand("finalize", "diverged");
    tickets.closeTicket("a");
    // Other bytecode with the same decisions.
    runCommand("deploy", "--takeover", buildRelease(tickets, "second\".trim() + \""));
    runCommand("finalize", "diverged");
    runCommand("rollback", "diverged", "--to", "1");

    assertArchiveReplays(tickets, "a");
  }

  private void assertArchiveReplays(TicketApplication tickets, String key) throws IOException {
    Path archive = Files.createDirectory(directory.resolve("archive"));
    runCommand(
        "retention",
        "set",
        tickets.name(),
        "--closed-after",
        "1s",
        "--archive",
        archive.toString());
    tickets.waitUntilDeleted(key, "ARCHIVED");
    var retention = new RetentionClient(CLUSTER.getClient());
    assertThat(await(retention.replayArchivedStream(tickets.name() + "/" + key)).getNextPosition())
        .isEqualTo(2);
  }

  private String buildRelease(TicketApplication tickets, String statement) throws IOException {
    return buildRelease(tickets, statement, "state");
  }

  private String buildRelease(TicketApplication tickets, String statement, String result)
      throws IOException {
    return Files.write(
            Files.createTempFile(directory, "release", ".jar"),
            ReleaseCompiler.compileRelease(
                LOGIC
                    .replace("$NAME", tickets.name())
                    .replace("$STATEMENT", statement)
                    .replace("$RESULT", result)))
        .toString();
  }

  private static void runCommand(String... arguments) {
    CLUSTER.runCommand(arguments).requireSuccess();
  }
}
