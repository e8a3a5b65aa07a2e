package io.pinlog.cli.imports;

import io.pinlog.cli.ClientCommand;
import io.pinlog.client.PinlogClient;
import io.pinlog.importer.config.ConfigurationParser;
import io.pinlog.importer.connector.changelog.MarkerSql;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "marker-sql",
    description =
        "Print the SQL that computes a change log's fence marker, with row counts and checksums.")
final class MarkerSqlCommand extends ClientCommand {
  @Parameters(paramLabel = "CONFIG", description = "The import's YAML configuration file.")
  private Path configurationFile = Path.of("");

  @Option(
      names = "--dialect",
      required = true,
      paramLabel = "DIALECT",
      description = "postgres, or mysql for MySQL and MariaDB.")
  private MarkerSql.Dialect dialect = MarkerSql.Dialect.POSTGRES;

  @Override
  protected void runCommand(PinlogClient client) throws IOException {
    String sql =
        MarkerSql.generateSql(ConfigurationParser.parseFile(configurationFile).mapping(), dialect);
    printResult(Map.of("sql", sql), sql);
  }
}
