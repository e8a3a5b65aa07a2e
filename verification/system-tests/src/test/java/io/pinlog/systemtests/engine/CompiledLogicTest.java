package io.pinlog.systemtests.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.client.DeployClient;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalClusterOptions;
import io.pinlog.systemtests.worker.AccountClient;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Logic must see the same values before and after the optimizing compiler has compiled it. */
@Timeout(300)
class CompiledLogicTest {
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      import java.util.*;
      record Divide(int divisor) {}
      @Workflow(type = "division", version = 1, startsOn = Divide.class)
      class Division implements Logic<Set<String>, Divide> {
        public Set<String> createInitialState() { return new HashSet<>(); }
        public Set<String> applyEvent(Set<String> messages, Divide divide, Context context) {
          for (int count = 0; count < 10_000; count++) messages.add(formatQuotient(divide.divisor()));
          return messages;
        }
        static String formatQuotient(int divisor) {
          try { return "" + 1 / divisor; } catch (ArithmeticException e) { return "" + e.getMessage(); }
        }
      }
      """;

  @Test
  void keepsExceptionMessages(@TempDir Path directory) throws IOException {
    try (LocalCluster cluster =
            LocalCluster.start(new LocalClusterOptions(directory).setNodeCount(1));
        PinlogClient client = cluster.connectClient()) {
      Path jar =
          Files.write(directory.resolve("division.jar"), ReleaseCompiler.compileRelease(SOURCE));
      Futures.await(new DeployClient(client).deployRelease(jar));
      for (int count = 0; count < 30; count++) {
        new AccountClient(client).sendSignal("division/a", "Divide", "{'divisor':0}");
      }
      assertThat(
              Futures.await(new WorkflowClient(client).getWorkflow("division/a"))
                  .getState()
                  .toStringUtf8())
          .isEqualTo("[\"/ by zero\"]");
    }
  }
}
