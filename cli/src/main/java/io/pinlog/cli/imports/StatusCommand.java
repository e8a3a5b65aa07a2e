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
    ImportStatus status = createAdministrator(client).getStatus();
    printResult(
        status,
        String.format(
            Locale.ROOT,
            "%s%nWatermark %s, %,d changes spooled, %,d MiB of WAL retained, %d buckets fenced, importer epoch %d",
            status.formatSummary(),
            status.watermark(),
            status.spooledChangeCount(),
            status.retainedSourceBytes() >> 20,
            status.fencedBucketCount(),
            status.importerEpoch()));
  }
}
