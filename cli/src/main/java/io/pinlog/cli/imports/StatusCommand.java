package io.pinlog.cli.imports;

import io.pinlog.client.PinlogClient;
import io.pinlog.importer.ImportStatus;
import java.io.IOException;
import java.util.Locale;
import picocli.CommandLine.Command;

@Command(name = "status", description = "Show an import's progress, lag and watermark.")
final class StatusCommand extends ExistingImportCommand {
  @Override
  protected void runCommand(PinlogClient client) throws IOException {
    ImportStatus status = createAdministrator(client).measureStatus();
    Long retainedBytes = status.retainedSourceBytes();
    printResult(
        status,
        String.format(
            Locale.ROOT,
            "%s%nWatermark %s, %,d changes spooled, %s of WAL retained, %d buckets fenced, importer epoch %d",
            status.formatSummary(),
            status.watermark(),
            status.spooledChangeCount(),
            retainedBytes == null
                ? "an unknown amount"
                : String.format(Locale.ROOT, "%,d MiB", retainedBytes >> 20),
            status.fencedBucketCount(),
            status.importerEpoch()));
  }
}
