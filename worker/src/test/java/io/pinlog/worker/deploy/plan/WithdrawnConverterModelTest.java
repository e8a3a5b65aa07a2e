package io.pinlog.worker.deploy.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.PinlogException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * Enumerates the deploys and rollbacks of a converter that the first generation lacks, which {@link
 * BindingModel} does not have. No deploy without a flag binds code that the bound code has
 * replaced.
 */
final class WithdrawnConverterModelTest {
  private static final int DEPTH = 5;
  private static final List<String> COMMANDS =
      List.of(
          "deploy new",
          "deploy new --ramp 10",
          "deploy first",
          "deploy first --ramp 10",
          "rollback",
          "rollback --to 1 --keep",
          "rollback --to 1 --park");

  private final Map<String, Integer> counts = new TreeMap<>();

  @Test
  void noSequenceReturnsToReplacedCodeWithoutAFlag() {
    explore(List.of("deploy new"));
    explore(List.of("deploy new --ramp 10"));
    assertThat(counts).containsKeys("accepted", "refused withdrawn", "refused suspended");
  }

  private void explore(List<String> commands) {
    if (checkSequence(commands) && commands.size() < DEPTH) {
      for (String command : COMMANDS) {
        List<String> longer = new ArrayList<>(commands);
        longer.add(command);
        explore(longer);
      }
    }
  }

  /** Returns false if a command is refused. A JAR is named by its code and its logic version. */
  private boolean checkSequence(List<String> commands) {
    CommandRunner runner = new CommandRunner();
    runner.runCommand("jar A v1");
    runner.runCommand("deploy A");
    for (int index = 0; index < commands.size(); index++) {
      String command = commands.get(index);
      String code = index == 0 || command.contains("first") ? "first" : "fix" + index;
      String jar = code + "v" + (index + 2);
      runner.runCommand("jar %s v%d down=Out2>Out1:%s".formatted(jar, index + 2, code));
      String before = getBinding(runner);
      try {
        runner.runCommand(command.replaceFirst("new|first", jar));
      } catch (PinlogException e) {
        assertThat(command).as("%s: %s", commands, e.getMessage()).doesNotContain("new");
        counts.merge("refused " + before.replaceFirst(".* ", ""), 1, Integer::sum);
        return false;
      }
      if (command.startsWith("deploy") && before.contains("fix")) {
        assertThat(getBinding(runner)).as("%s", commands).doesNotContain("first");
      }
    }
    counts.merge("accepted", 1, Integer::sum);
    return true;
  }

  private static String getBinding(CommandRunner runner) {
    return String.join(", ", runner.formatTable("downcaster/claim/Out/2 "));
  }
}
