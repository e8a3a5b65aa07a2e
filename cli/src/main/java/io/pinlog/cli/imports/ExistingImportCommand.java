package io.pinlog.cli.imports;

import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.cli.ClientCommand;
import io.pinlog.client.PinlogClient;
import io.pinlog.importer.ImportAdministrator;
import io.pinlog.importer.ImportStatus;
import io.pinlog.importer.config.ConfigurationParser;
import io.pinlog.importer.state.ImportRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Parameters;

/** A command that acts on an import that has started. */
abstract class ExistingImportCommand extends ClientCommand {
  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  @Parameters(
      arity = "0..1",
      paramLabel = "IMPORT",
      description =
          "The import's name or configuration file. Default: the only import, or the only one in progress.")
  private @Nullable String reference;

  private long nextProgressTimeNanos = System.nanoTime();

  final String resolveName(PinlogClient client) throws IOException {
    Map<String, ImportProgress> imports = new ImportRegistry(client).listImports();
    if (reference != null) {
      return !imports.containsKey(reference) && Files.isRegularFile(Path.of(reference))
          ? ConfigurationParser.parseFile(Path.of(reference)).mapping().name()
          : reference;
    }
    if (imports.isEmpty()) {
      throw new PinlogException(
          ErrorCode.NOT_FOUND, "No import exists; run pinlog import start CONFIG");
    }
    List<String> candidates =
        imports.entrySet().stream()
            .filter(entry -> imports.size() == 1 || !Imports.hasEnded(entry.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    if (candidates.size() != 1) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT, "Expected the name of an import, one of " + imports.keySet());
    }
    return candidates.getFirst();
  }

  final ImportAdministrator createAdministrator(PinlogClient client) throws IOException {
    return new ImportAdministrator(client, resolveName(client));
  }

  final void printSummary(ImportStatus status) {
    printResult(status, status.formatSummary());
  }

  final void printThrottledProgress(String message) {
    if (System.nanoTime() - nextProgressTimeNanos >= 0) {
      nextProgressTimeNanos = System.nanoTime() + PROGRESS_INTERVAL_NANOS;
      printProgress(message);
    }
  }
}
