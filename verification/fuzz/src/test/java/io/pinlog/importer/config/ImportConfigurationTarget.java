package io.pinlog.importer.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.fuzz.FuzzTarget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** The mapping of an accepted file survives the form in which the cluster stores it. */
public final class ImportConfigurationTarget implements FuzzTarget {
  @Override
  public List<byte[]> createSeeds() throws IOException {
    Path directory = Path.of(System.getProperty("pinlog.root"), "examples", "freight");
    return List.of(
        Files.readAllBytes(directory.resolve("import.yaml")),
        Files.readAllBytes(directory.resolve("import-changelog.yaml")));
  }

  @Override
  public boolean checkInput(byte[] input) throws IOException {
    Path file = Files.createTempFile("pinlog-fuzz-", ".yaml");
    ImportMapping mapping;
    try {
      mapping =
          ConfigurationParser.parseFile(Files.write(file, input, StandardOpenOption.APPEND))
              .mapping();
    } catch (PinlogException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
      return false;
    } finally {
      Files.delete(file);
    }
    assertThat(ConfigurationParser.parseMapping(ConfigurationParser.formatMapping(mapping)))
        .usingRecursiveComparison()
        .ignoringFields("source.allowAllTablesPublication")
        .isEqualTo(mapping);
    return true;
  }
}
