package io.pinlog.cli.cluster;

import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.api.v1.DiskStatus;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.ScrubStatus;
import io.pinlog.cli.TextTable;
import java.time.Instant;

/** The disk and scrub section of {@code pinlog cluster status}. */
final class DiskText {
  private DiskText() {}

  static String formatDisks(ClusterStatus status) {
    TextTable table =
        new TextTable("ADDRESS", "FREE", "RESERVE", "FSYNC", "DISK", "LAST SCRUB", "REPAIRS");
    StringBuilder findings = new StringBuilder();
    for (NodeStatus node : status.getNodesList().stream().filter(NodeStatus::hasDisk).toList()) {
      String address = node.getNode().getAddress();
      DiskStatus disk = node.getDisk();
      ScrubStatus scrub = node.getScrub();
      long scrubSeconds = scrub.getLastCompletionTimeMs() / 1000;
      table.addRow(
          address,
          (disk.getFreeBytes() >> 20) + " MiB",
          (disk.getReserveBytes() >> 20) + " MiB",
          disk.getSyncLatencyMs() + " ms",
          formatDiskState(disk),
          scrubSeconds == 0 ? "-" : Instant.ofEpochSecond(scrubSeconds),
          scrub.getCorruptionCount() + scrub.getDivergenceCount());
      if (!scrub.getLastRepair().isEmpty()) {
        findings.append("\nLast repair on %s: %s".formatted(address, scrub.getLastRepair()));
      }
      for (String problem : scrub.getUnrepairedProblemsList()) {
        findings.append("\nNOT REPAIRED on %s: %s".formatted(address, problem));
      }
    }
    return table.toString() + findings;
  }

  private static String formatDiskState(DiskStatus disk) {
    if (disk.getFull()) {
      return "full";
    }
    return disk.getSlow() ? "slow" : "ok";
  }
}
