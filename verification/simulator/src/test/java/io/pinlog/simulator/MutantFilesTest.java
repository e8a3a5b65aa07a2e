package io.pinlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A refactoring must not leave {@code scripts/simulate-mutants} without the code to replace. */
class MutantFilesTest {
  private static final Path ROOT = Path.of(System.getProperty("pinlog.root"));
  private static final List<Path> SOURCE_FILES = new ArrayList<>();

  @BeforeAll
  static void findSourceFiles() throws IOException {
    try (DirectoryStream<Path> modules =
        Files.newDirectoryStream(ROOT, path -> Files.isDirectory(path.resolve("src/main")))) {
      for (Path module : modules) {
        try (Stream<Path> files = Files.walk(module.resolve("src/main"))) {
          files.forEach(SOURCE_FILES::add);
        }
      }
    }
  }

  static Stream<String> listMutants() throws IOException {
    List<String> lines = new ArrayList<>();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(ROOT.resolve("verification/simulator"), "*mutants.txt")) {
      for (Path file : files) {
        lines.addAll(Files.readAllLines(file));
      }
    }
    return lines.stream().filter(line -> !line.startsWith("#"));
  }

  @ParameterizedTest
  @MethodSource("listMutants")
  void originalCodeOccursExactlyOnce(String line) throws IOException {
    List<String> fields = Splitter.on(" # ").splitToList(line);
    assertThat(fields).as("NAME # CLASS # ORIGINAL CODE # REPLACEMENT").hasSize(4);
    Pattern original = Pattern.compile(fields.get(2), Pattern.LITERAL);
    long occurrenceCount = 0;
    for (Path file : SOURCE_FILES) {
      if (file.endsWith(fields.get(1) + ".java")) {
        occurrenceCount += original.matcher(Files.readString(file)).results().count();
      }
    }
    assertThat(occurrenceCount).as("occurrences for the mutant %s", line).isEqualTo(1);
  }
}
