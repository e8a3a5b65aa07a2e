package io.pinlog.importer.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.PinlogException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ConfigurationParserTest {
  private static final String YAML =
      """
      name: claims
      streamPrefix: "claim/legacy:"
      source:
        type: postgres
        url: jdbc:postgresql://localhost/freight
        user: importer
      tables:
        - {name: claims, streamKey: id}
      """;

  @TempDir Path directory;

  @Test
  void savedVariantsGiveTheSameConfiguration() throws IOException {
    ImportConfiguration expected = parseText(YAML);
    for (String variant :
        List.of(
            YAML.replace("\n", "\r\n"),
            "\uFEFF" + YAML.strip(),
            "---\n# Größe\n" + YAML.replace("\n", "  \n\n"),
            YAML.replace("type: postgres", "type: PostgreSQL"),
            YAML.replace("streamKey: id", "streamKey: [id]"),
            YAML + "copy:\nfeed: {}\n",
            YAML + "copy: {maxRowsPerSecond: 100_000}")) {
      assertThat(parseText(variant)).as(variant).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      user: importer | password: hunter2                     | source.password: unknown setting
      user: importer | password: "hunter2                    | expected YAML
      /freight       | /freight?user=a&password=hunter2      | source.url: expected no credentials
      //localhost    | //importer:hunter2@localhost          | source.url: expected no credentials
      jdbc:          | ''                                    | expected jdbc:postgresql://
      name: claims   | name:                                 | name: expected text, found no value
      claim/legacy:  | claim/                                | expected TYPE/PREFIX
      type: postgres | type: oracle                          | expected postgres or changelog
      streamKey: id  | streamKey: []                         | tables[0].streamKey
      user: importer | type: changelog                       | Duplicate field
      tables:        | copy: {connections: 0}NEWLINEtables:  | copy.connections: expected an integer from 1 to 64, found 0
      """)
  void errorNamesTheCauseAndNoPassword(String original, String replacement, String messagePart) {
    assertThatThrownBy(
            () -> parseText(YAML.replace(original, replacement.replace("NEWLINE", "\n"))))
        .isInstanceOf(PinlogException.class)
        .hasMessageContainingAll("import.yaml", messagePart)
        .hasMessageNotContaining("hunter2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"import.yaml", "import-changelog.yaml"})
  void exampleSurvivesItsStoredForm(String fileName) throws IOException {
    ImportMapping mapping =
        ConfigurationParser.parseFile(
                Path.of(System.getProperty("pinlog.root"), "examples", "freight", fileName))
            .mapping();
    assertThat(mapping.tables()).hasSize(3);
    assertThat(ConfigurationParser.parseMapping(ConfigurationParser.formatMapping(mapping)))
        .isEqualTo(mapping);
  }

  private ImportConfiguration parseText(String yaml) throws IOException {
    return ConfigurationParser.parseFile(Files.writeString(directory.resolve("import.yaml"), yaml));
  }
}
