package io.pinlog.cli.cluster;

import io.pinlog.api.v1.PurgeReport;
import io.pinlog.cli.ClientCommand;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.server.http.ApiJson;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code pinlog cluster purge}. */
@Command(
    name = "purge",
    description = "Remove deleted streams from the files of every node, and wait for that.")
public final class PurgeCommand extends ClientCommand {
  @Option(
      names = "--request-id",
      paramLabel = "ID",
      description = "Resume the purge with this ID. It covers only the deletions before its start.")
  private @Nullable String resumedRequestId;

  private String lastProgress = "";

  @Override
  protected void runCommand(PinlogClient client) {
    String requestId = resumedRequestId == null ? UUID.randomUUID().toString() : resumedRequestId;
    printProgress("Purging. To resume after an interruption, add --request-id " + requestId);
    PurgeReport report =
        Futures.await(new ClusterClient(client).purgeCluster(requestId, this::printReport));
    printResult(
        ApiJson.formatMessage(report).retain("done", "nodeCount"),
        "Purged %d nodes. No file holds a payload that was deleted before the purge."
            .formatted(report.getNodeCount()));
  }

  private void printReport(PurgeReport report) {
    String progress = String.join("\n", report.getProblemsList());
    if (progress.isEmpty() && report.getPendingWorkCount() > 0) {
      progress =
          "%s (%d tasks and %d MiB of runs remain)"
              .formatted(
                  report.getPendingWork(0),
                  report.getPendingWorkCount(),
                  report.getRemainingBytes() >> 20);
    }
    if (!progress.isEmpty() && !progress.equals(lastProgress)) {
      lastProgress = progress;
      printProgress(progress);
    }
  }
}
