package io.pinlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Keeps the test names in {@code docs/guarantees.md} current. */
class GuaranteesDocumentTest {
  private static final Path ROOT = Path.of(System.getProperty("pinlog.root"));
  private static final Path DOCUMENT = ROOT.resolve("docs/guarantees.md");
  private static final Pattern TEST_REFERENCE = Pattern.compile("`(\\w+Test)(?:#(\\w+))?`");

  @Test
  void everyPromiseNamesATest() throws IOException {
    List<String> sections =
        Pattern.compile("\n## ").splitAsStream(Files.readString(DOCUMENT)).toList();
    for (int number = 1; number <= 10; number++) {
      String heading = "P" + number + " ";
      assertThat(sections)
          .filteredOn(section -> section.startsWith(heading))
          .as(heading)
          .singleElement()
          .asString()
          .containsPattern(TEST_REFERENCE);
    }
  }

  @Test
  void everyNamedTestExists() throws IOException {
    List<Path> sources = listTestSources();
    for (MatchResult reference :
        TEST_REFERENCE.matcher(Files.readString(DOCUMENT)).results().toList()) {
      String declaration =
          reference.group(2) == null
              ? "class " + reference.group(1)
              : "void " + reference.group(2) + "(";
      assertThat(sources)
          .filteredOn(source -> source.endsWith(reference.group(1) + ".java"))
          .as("%s in %s", reference.group(), DOCUMENT)
          .anySatisfy(
              source ->
                  assertThat(Files.readString(source).contains(declaration))
                      .as(declaration)
                      .isTrue());
    }
  }

  private static List<Path> listTestSources() throws IOException {
    List<Path> sources = new ArrayList<>();
    try (Stream<Path> modules = Files.walk(ROOT, 2)) {
      for (Path directory :
          modules
              .map(module -> module.resolve("src/test/java"))
              .filter(Files::isDirectory)
              .toList()) {
        try (Stream<Path> files = Files.walk(directory)) {
          files.forEach(sources::add);
        }
      }
    }
    return sources;
  }
}
