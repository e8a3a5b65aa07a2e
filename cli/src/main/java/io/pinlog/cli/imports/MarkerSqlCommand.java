package io.pinlog.cli.imports;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.cli.ClientCommand;
import io.pinlog.client.PinlogClient;
import io.pinlog.importer.ImportStatus;
import io.pinlog.importer.config.ConfigurationParser;
import io.pinlog.importer.config.ImportConfiguration;
import io.pinlog.importer.connector.changelog.MarkerSql;
import io.pinlog.importer.environment.ParallelTasks;
import io.pinlog.importer.environment.SystemImportEnvironment;
import io.pinlog.importer.state.ImportRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "marker-sql",
    description =
        "Print the SQL that computes a change log's fence marker, with row counts and checksums.")
final class MarkerSqlCommand extends ClientCommand {
  private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(10);

  @Parameters(paramLabel = "CONFIG", description = "The import's YAML configuration file.")
  private Path configurationFile = Path.of("");

  @Option(
      names = "--dialect",
      required = true,
      paramLabel = "DIALECT",
      description = "postgres, or mysql for MySQL and MariaDB.")
  private MarkerSql.Dialect dialect = MarkerSql.Dialect.POSTGRES;

  @Option(
      names = "--cutover-id",
      paramLabel = "ID",
      description =
          "The cutover that the marker is for; empty for a trial marker. Default: the one in progress, which is read from the cluster.")
  private @Nullable String cutoverId;

  @Override
  protected void runCommand(PinlogClient client) throws IOException, InterruptedException {
    ImportConfiguration configuration = ConfigurationParser.parseFile(configurationFile);
    String id =
        cutoverId == null ? readCutoverId(client, configuration.mapping().name()) : cutoverId;
    String sql = MarkerSql.generateSql(configuration, dialect, id);
    if (id.isEmpty()) {
      printProgress(
          "-- This SQL has no cutover ID, so it only computes a trial marker. Do not stop the legacy writers for it");
    }
    printResult(Map.of("sql", sql), sql);
  }

  /** Falls back to no ID, so that the SQL of a trial marker needs neither import nor cluster. */
  private String readCutoverId(PinlogClient client, String name) throws InterruptedException {
    AtomicReference<ImportProgress> progress = new AtomicReference<>();
    String cause = "no answer within " + LOOKUP_TIMEOUT.toSeconds() + " s";
    try {
      if (ParallelTasks.runWithTimeout(
          SystemImportEnvironment.INSTANCE,
          LOOKUP_TIMEOUT,
          () -> progress.set(new ImportRegistry(client).getProgress(name)))) {
        return ImportStatus.findCutoverId(requireNonNull(progress.get())).orElse("");
      }
    } catch (PinlogException e) {
      if (e.getCode() == ErrorCode.NOT_FOUND) {
        return "";
      }
      cause = e.getFailure().getMessage();
    }
    printProgress("-- Cannot read the cutover ID from the cluster: " + cause);
    return "";
  }
}
