package io.pinlog.cli.imports;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.client.PinlogClient;
import io.pinlog.importer.verify.ImportVerifier;
import io.pinlog.importer.verify.VerificationReport;
import java.io.IOException;
import java.util.Locale;
import picocli.CommandLine.Command;

@Command(
    name = "verify",
    description =
        "Compare the imported streams with the source, and check every change's before-image.")
final class VerifyCommand extends ExistingImportCommand {
  @Override
  protected void runCommand(PinlogClient client) throws IOException, InterruptedException {
    VerificationReport report =
        ImportVerifier.verifyImport(client, resolveName(client), this::printThrottledProgress);
    String summary =
        String.format(
            Locale.ROOT,
            "Verified %,d streams with %,d imported records: %,d mismatches",
            report.streamCount(),
            report.recordCount(),
            report.mismatchCount());
    if (report.mismatchCount() > 0) {
      throw new PinlogException(
          ErrorCode.IMPORT_GAP, summary + "\n  " + String.join("\n  ", report.mismatches()));
    }
    printResult(report, summary);
  }
}
