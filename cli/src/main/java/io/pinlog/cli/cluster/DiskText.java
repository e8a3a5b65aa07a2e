package io.pinlog.cli.cluster;

import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.api.v1.DiskStatus;
import io.pinlog.api.v1.DiskUsage;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.ScrubStatus;
import io.pinlog.cli.TextTable;
import java.time.Instant;
import java.util.Comparator;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** The disk and scrub section of {@code pinlog cluster status}. */
final class DiskText {
  private DiskText() {}

  static String formatDisks(ClusterStatus status) {
    TextTable table =
        new TextTable(
            "ADDRESS",
            "FREE",
            "RESERVE",
            "FSYNC",
            "DISK",
            "LAST SCRUB",
            "REPAIRS",
            "STORED",
            "FULL IN");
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
          scrub.getCorruptionCount() + scrub.getDivergenceCount(),
          node.hasDiskUsage() ? (node.getDiskUsage().getStoredBytes() >> 20) + " MiB" : "-",
          formatDaysUntilFull(node.getDiskUsage()));
      if (!scrub.getLastRepair().isEmpty()) {
        findings.append("\nLast repair on %s: %s".formatted(address, scrub.getLastRepair()));
      }
      for (String problem : scrub.getUnrepairedProblemsList()) {
        findings.append("\nNOT REPAIRED on %s: %s".formatted(address, problem));
      }
    }
    return table.toString() + findings + formatStreamTypes(status);
  }

  private static String formatDaysUntilFull(DiskUsage usage) {
    return usage.hasDaysUntilFull()
        ? String.format(Locale.ROOT, "%.1f days", usage.getDaysUntilFull())
        : "-";
  }

  private static String formatStreamTypes(ClusterStatus status) {
    Map<String, Long> bytesByType = new TreeMap<>();
    status.getNodesList().stream()
        .flatMap(node -> node.getDiskUsage().getStreamTypesList().stream())
        .forEach(type -> bytesByType.merge(type.getStreamType(), type.getSizeBytes(), Long::sum));
    TextTable table = new TextTable("STREAM TYPE", "RECORDS ON ALL DISKS");
    bytesByType.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .forEach(
            type ->
                table.addRow(
                    type.getKey(),
                    String.format(Locale.ROOT, "%.1f MiB", (double) type.getValue() / (1 << 20))));
    return bytesByType.isEmpty() ? "" : "\n\n" + table;
  }

  private static String formatDiskState(DiskStatus disk) {
    if (disk.getFull()) {
      return "full";
    }
    return disk.getSlow() ? "slow" : "ok";
  }
}
