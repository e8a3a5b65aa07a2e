package io.pinlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** Checks the command lines that the manual, messages and the console quote. */
class QuotedCommandsTest {
  private static final Path ROOT = Path.of(System.getProperty("pinlog.root"));

  /** A command in backquotes or in a string, or at the start of a line. */
  private static final Pattern COMMAND =
      Pattern.compile("(?m)(?:[`'\"]|^)(?:\\./)?pinlog ([a-z][^`'\"|#;&\\n]*)");

  private final CommandLine root = Main.createCommandLine();

  @Test
  void everyQuotedSubcommandAndOptionExists() throws IOException {
    List<String> problems = new ArrayList<>();
    int commandCount = 0;
    for (Path file : listFiles()) {
      for (var match : COMMAND.matcher(Files.readString(file)).results().toList()) {
        commandCount++;
        for (String word : listUnknownWords(match.group(1))) {
          problems.add(
              "%s: %s in pinlog %s".formatted(ROOT.relativize(file), word, match.group(1)));
        }
      }
    }
    assertThat(commandCount).isGreaterThan(200);
    assertThat(problems).isEmpty();
  }

  @Test
  void unknownSubcommandAndOptionAreFound() {
    assertThat(listUnknownWords("workflow list --parked")).containsExactly("--parked");
    assertThat(listUnknownWords("workflow show a/b")).containsExactly("show");
  }

  private List<String> listUnknownWords(String text) {
    List<String> unknownWords = new ArrayList<>();
    CommandLine command = root;
    boolean expectsSubcommand = true;
    for (String word : Splitter.onPattern("[\\s=\\[\\],)]+").omitEmptyStrings().split(text)) {
      if (word.matches("--[a-z][a-z-]*")) {
        expectsSubcommand = false;
        if (command.getCommandSpec().findOption(word) == null) {
          unknownWords.add(word);
        }
      } else if (expectsSubcommand && command.getSubcommands().containsKey(word)) {
        command = command.getSubcommands().get(word);
      } else if (expectsSubcommand) {
        expectsSubcommand = false;
        if (word.matches("[a-z-]+") && !command.getSubcommands().isEmpty()) {
          unknownWords.add(word);
        }
      }
    }
    return unknownWords;
  }

  private static List<Path> listFiles() throws IOException {
    List<Path> files = new ArrayList<>(List.of(ROOT.resolve("README.md")));
    List<Path> directories = new ArrayList<>(List.of(ROOT.resolve("docs")));
    try (Stream<Path> modules = Files.list(ROOT)) {
      modules
          .map(module -> module.resolve("src/main"))
          .filter(Files::isDirectory)
          .forEach(directories::add);
    }
    for (Path directory : directories) {
      try (Stream<Path> paths = Files.walk(directory)) {
        paths.filter(path -> path.toString().matches(".*\\.(md|java|js|yaml)")).forEach(files::add);
      }
    }
    return files;
  }
}
