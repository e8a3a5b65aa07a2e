package io.pinlog.worker.deploy.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.PinlogException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the scenarios in {@code src/test/resources/scenarios}, whose commands {@link CommandRunner}
 * lists. Indented lines are the expectations of the command above them:
 *
 * <pre>
 * refused: TEXT    the command is refused, and its message contains TEXT
 * note: TEXT       one of its notes contains TEXT
 * </pre>
 *
 * <p>Under {@code table [PREFIX]} they are all the bindings with that prefix, and under {@code
 * versions} the logic versions. {@code reset} starts an empty application, with the same JARs.
 */
final class BindingScenarioTest {
  private static final Path DIRECTORY = Path.of("src/test/resources/scenarios");

  private CommandRunner runner = new CommandRunner();

  static List<String> listScenarios() throws IOException {
    try (Stream<Path> files = Files.list(DIRECTORY)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listScenarios")
  void scenarioMeetsItsExpectations(String fileName) throws IOException {
    List<String> lines = Files.readAllLines(DIRECTORY.resolve(fileName));
    for (int index = 0; index < lines.size(); index++) {
      String command = lines.get(index);
      String location = "%s:%d: %s".formatted(fileName, index + 1, command);
      List<String> expected = new ArrayList<>();
      while (index + 1 < lines.size() && lines.get(index + 1).startsWith(" ")) {
        expected.add(lines.get(++index).strip());
      }
      if (!command.isEmpty() && !command.startsWith("#")) {
        checkCommand(command, expected, location);
      }
    }
  }

  private void checkCommand(String command, List<String> expected, String location) {
    if (command.startsWith("table")) {
      assertThat(runner.formatTable(command.substring("table".length()).strip()))
          .as(location)
          .containsExactlyElementsOf(expected);
    } else if (command.equals("versions")) {
      String versions = runner.application.formatDeployment().replaceAll(" +", " ").strip();
      assertThat(expected).as(location).containsExactly(versions.replace(" /", "/"));
    } else if (command.equals("reset")) {
      CommandRunner empty = new CommandRunner();
      empty.application.manifests.putAll(runner.application.manifests);
      runner = empty;
    } else {
      checkOutcome(command, expected, location);
    }
  }

  private void checkOutcome(String command, List<String> expected, String location) {
    String outcome;
    try {
      outcome = "note: " + runner.runCommand(command);
    } catch (PinlogException e) {
      outcome = "refused: " + e.getMessage();
    }
    assertThat(outcome).as(location).startsWith(expected.isEmpty() ? "note:" : "");
    for (String line : expected) {
      int separator = line.indexOf(": ");
      assertThat(outcome)
          .as(location)
          .startsWith(line.substring(0, separator))
          .contains(line.substring(separator + 2));
    }
  }
}
