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

  @Test
  void emptyListOfExemptionsEqualsAnAbsentSetting() throws IOException {
    ImportConfiguration expected = parseText(YAML);
    for (String variant :
        List.of(
            YAML.replace("user: importer", "user: importer\n  ignoreStandbys: []"),
            YAML + "verification: {excludeColumns: {claims: []}}",
            YAML + "verification: {excludeColumns: []}")) {
      assertThat(parseText(variant)).as(variant).isEqualTo(expected);
    }
    assertThatThrownBy(() -> parseText(YAML.replace("streamKey: id", "streamKey: []")))
        .hasMessageContaining("streamKey");
  }

  @Test
  void aliasesAndMergeKeysHaveTheValuesOfTheirAnchors() throws IOException {
    String tables =
        """
          - &items {name: items, streamKey: &id claim_id}
          - {name: payments, streamKey: *id}
          - {<<: [*items, {streamKey: other}], name: notes}
        """;
    assertThat(parseText(YAML + tables).mapping().tables())
        .containsExactly(
            new ImportMapping.Table("claims", List.of("id")),
            new ImportMapping.Table("items", List.of("claim_id")),
            new ImportMapping.Table("payments", List.of("claim_id")),
            new ImportMapping.Table("notes", List.of("claim_id")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"no", "ON", "True", "010", "0x1F", "1_0", "1.10", "1e3", "2027-01-09"})
  void nameThatResemblesAnotherTypeKeepsItsSpelling(String name) throws IOException {
    String yaml = YAML.replace("claims, streamKey: id", name + ", streamKey: " + name);
    assertThat(parseText(yaml).mapping().tables())
        .containsExactly(new ImportMapping.Table(name, List.of(name)));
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
      user: importer | type: changelog                       | line 6: found the duplicate key type
      streamKey: id  | streamKey: *id                        | undefined alias id
      streamKey: id  | streamKey: &key [*key]                | no alias inside its own anchor
      streamKey: id  | streamKey: !!binary aWQ=              | expected no YAML tag
      streamKey: id  | streamKey: !ENV KEY                   | expected no YAML tag
      streamKey: id  | <<: id                                | expected a mapping after the merge key
      tables:        | ---NEWLINEtables:                     | expected a single document
      tables:        | copy: {connections: 010}NEWLINEtables: | copy.connections: expected an integer from 1 to 64, found 010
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
