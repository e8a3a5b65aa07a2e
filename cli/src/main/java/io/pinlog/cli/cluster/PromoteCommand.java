package io.pinlog.cli.cluster;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.backup.StandbyCluster;
import io.pinlog.cli.ClientCommand;
import io.pinlog.cli.TextTable;
import io.pinlog.client.PinlogClient;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code pinlog cluster promote}. */
@Command(
    name = "promote",
    description =
        "Fence the primary for good, and make this standby serve from its last cut. Safe to repeat.")
public final class PromoteCommand extends ClientCommand {
  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description =
          "How long to wait for the fenced primary's final cut, with which no write is lost. Default: ${DEFAULT-VALUE}.")
  private int waitSeconds = 10;

  @Option(names = "--dry-run", description = "Only run the checks, and report the latest cut.")
  private boolean isDryRun;

  /** The cluster lacks this partition's records above {@code logIndex}. */
  record PartitionJson(int primaryGroupId, int startSlot, int endSlot, long logIndex) {}

  /**
   * @param complete the primary was fenced before the cut, so no acknowledged write is lost
   * @param cutTimeMs the cut has every write that was acknowledged before this time
   */
  record PromotionJson(
      boolean promoted,
      boolean complete,
      String primaryClusterId,
      int cutNumber,
      long cutTimeMs,
      List<PartitionJson> partitions) {}

  @Override
  protected void runCommand(PinlogClient client) throws IOException {
    if (waitSeconds < 0) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT, "Expected --wait of at least 0, found " + waitSeconds);
    }
    StandbyCluster standby = new StandbyCluster(client, this::printProgress);
    BackupManifest cut =
        (isDryRun
                ? standby.previewPromotion()
                : standby.promoteCluster(Duration.ofSeconds(waitSeconds)))
            .getCut();
    List<PartitionJson> partitions =
        cut.getPartitionsList().stream()
            .map(
                partition ->
                    new PartitionJson(
                        partition.getGroupId(),
                        partition.getSlots().getStart(),
                        partition.getSlots().getEnd(),
                        partition.getLogIndex()))
            .sorted(Comparator.comparingInt(PartitionJson::startSlot))
            .toList();
    printResult(
        new PromotionJson(
            !isDryRun,
            cut.getIsFinal(),
            cut.getClusterId(),
            cut.getNumber(),
            cut.getStartTimeMs(),
            partitions),
        formatText(cut, partitions));
  }

  private String formatText(BackupManifest cut, List<PartitionJson> partitions) {
    String heading =
        "%s cut %s of cluster %s."
            .formatted(
                isDryRun ? "Nothing was changed. The standby has" : "The cluster serves from",
                cut.getNumber(),
                cut.getClusterId());
    if (cut.getIsFinal()) {
      return heading + " That cluster is fenced, and no acknowledged write is lost.";
    }
    TextTable table = new TextTable("PRIMARY GROUP", "SLOTS", "LOG INDEX");
    partitions.forEach(
        partition ->
            table.addRow(
                partition.primaryGroupId,
                partition.startSlot + "-" + (partition.endSlot - 1),
                partition.logIndex));
    return "%s It has every write that was acknowledged before %s, and no record above these log indexes:\n\n%s%s"
        .formatted(
            heading,
            Instant.ofEpochMilli(cut.getStartTimeMs()),
            table,
            isDryRun
                ? ""
                : "\n\nThe old primary has not confirmed its fence. Stop it: a node that cannot reach the location still acknowledges writes and runs effects.");
  }
}
