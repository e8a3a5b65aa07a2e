package io.pinlog.worker.deploy.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.VersionAssignment;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Version 2 is faulty in release F, which is rolled back and never deployed again. H fixes it. */
class WithdrawnVersionModelTest {
  private static final int COMMAND_COUNT = 5;

  /** Generation 2, in which F was not withdrawn, is no target. */
  private static final List<String> COMMANDS =
      List.of(
          "deploy C",
          "deploy H --takeover",
          "finalize",
          "mismatch",
          "rollback",
          "rollback --to 4 --keep",
          "rollback --to 5 --keep");

  @Test
  void versionIsWithdrawnWheneverItsFaultyReleaseServesIt() {
    CommandRunner runner = createRunner();
    List.of("deploy A", "deploy F", "rollback", "deploy B").forEach(runner::runCommand);
    checkSuccessors(runner, List.of());
  }

  @Test
  void versionThatARevertedTakeoverAddedStaysWithdrawn() {
    CommandRunner runner = createRunner();
    runner.runCommand("jar G v1 v2 logic=g");
    List.of("deploy A", "deploy G --takeover", "mismatch", "deploy B").forEach(runner::runCommand);
    assertThat(Deployments.isWithdrawn(runner.application.getStreamType(), 2)).isTrue();
  }

  @Test
  void repeatedRollbackCommitsNoGeneration() {
    CommandRunner runner = createRunner();
    List.of("deploy A", "deploy F", "rollback", "rollback --to 1 --keep")
        .forEach(runner::runCommand);
    assertThat(runner.getDeployment().getGeneration()).isEqualTo(3);
  }

  private static CommandRunner createRunner() {
    CommandRunner runner = new CommandRunner();
    List.of("jar A v1", "jar F v2 logic=f", "jar H v2 logic=h", "jar B v3", "jar C v4")
        .forEach(runner::runCommand);
    return runner;
  }

  private static void checkSuccessors(CommandRunner runner, List<String> trace) {
    VersionAssignment assignment = runner.application.getStreamType().getVersions(1);
    boolean isFaulty = JarSpecs.getName(assignment.getRelease()).equals("F");
    boolean isWithdrawn = Deployments.isWithdrawn(runner.application.getStreamType(), 2);
    if (isFaulty) {
      assertThat(isWithdrawn).as("%s", trace).isTrue();
    } else if (runner.application.getStreamType().getStartVersion() >= 2) {
      assertThat(isWithdrawn).as("%s", trace).isFalse();
    }
    if (trace.size() == COMMAND_COUNT) {
      return;
    }
    for (String command : COMMANDS) {
      CommandRunner next = new CommandRunner();
      next.application.manifests.putAll(runner.application.manifests);
      next.application.generations.addAll(runner.application.generations);
      next.application.state = runner.application.state;
      try {
        next.runCommand(command);
      } catch (PinlogException e) {
        continue;
      }
      if (!next.application.state.equals(runner.application.state)) {
        List<String> nextTrace = new ArrayList<>(trace);
        nextTrace.add(command);
        checkSuccessors(next, nextTrace);
      }
    }
  }
}
