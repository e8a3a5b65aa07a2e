package io.pinlog.cli.imports;

import io.pinlog.client.PinlogClient;
import io.pinlog.importer.ImportAdministrator;
import io.pinlog.importer.ImportStatus;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "cutover",
    description = "Move writes from the legacy source to the workflows. Accepted at any lag.")
final class CutoverCommand extends ExistingImportCommand {
  @Option(
      names = "--buckets",
      paramLabel = "N",
      description = "Cut over only the first N buckets, as a canary. Default: all.")
  private @Nullable Integer bucketCount;

  @Override
  protected void runCommand(PinlogClient client) throws IOException, InterruptedException {
    ImportAdministrator administrator = createAdministrator(client);

    Consumer<ImportStatus> listener = status -> printThrottledProgress(status.formatSummary());
    ImportStatus result =
        bucketCount == null
            ? administrator.cutOverImport(listener)
            : administrator.cutOverBuckets(bucketCount, listener);
    printSummary(result.requireNoQuarantine());
  }
}
