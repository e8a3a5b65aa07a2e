package io.pinlog.systemtests.knownissues;

import static io.pinlog.client.Futures.await;

import io.pinlog.client.WorkflowClient;
import io.pinlog.core.testing.KnownIssue;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.systemtests.worker.AccountClient;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A state is within its size limit, but its JSON has six bytes for each character. */
class LargeStateIssueTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(
          options ->
              options
                  .setNodeCount(1)
                  .setPartitionCount(1)
                  .addNodeArguments("--worker-heap", "384m"));

  @TempDir Path directory;

  @Test
  @KnownIssue(symptom = "memory limit", intermittent = true)
  void acceptedStateCanBeQueried() throws IOException {
    createLargeState("queried");

    await(new WorkflowClient(CLUSTER.getClient()).getWorkflow("queried/1"));
  }

  @Test
  @KnownIssue(symptom = "memory limit", intermittent = true)
  void acceptedStateCanBeTakenOver() throws IOException {
    createLargeState("replaced");

    CLUSTER.runCommand("deploy", buildRelease("replaced", "new"), "--takeover").requireSuccess();
  }

  private void createLargeState(String type) throws IOException {
    CLUSTER.runCommand("deploy", buildRelease(type, "old")).requireSuccess();
    AccountClient client = new AccountClient(CLUSTER.getClient());
    for (int index = 0; index < 12; index++) {
      try {
        client.sendSignal(type + "/1", "Attach", "{}");
      } catch (RuntimeException e) {
        throw new AssertionError("Expected the state to accept document " + index, e);
      }
    }
  }

  private String buildRelease(String type, String logMessage) throws IOException {
    String source =
        """
        import io.pinlog.sdk.*;
        import java.util.*;
        record Attach() {}
        class Dossier { List<String> documents = new ArrayList<>(); }
        @Workflow(type = "%s", version = 1, startsOn = Attach.class)
        class DossierLogic implements Logic<Dossier, Attach> {
          public Dossier createInitialState() { return new Dossier(); }
          public Dossier applyEvent(Dossier dossier, Attach attach, Context context) {
            context.logInfo("%s");
            dossier.documents.add(String.valueOf((char) 1).repeat(1 << 19));
            return dossier;
          }
        }
        """
            .formatted(type, logMessage);
    return Files.write(
            directory.resolve(logMessage + ".jar"), ReleaseCompiler.compileRelease(source))
        .toString();
  }
}
