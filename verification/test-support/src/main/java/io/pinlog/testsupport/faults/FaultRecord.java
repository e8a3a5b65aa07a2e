package io.pinlog.testsupport.faults;

import io.pinlog.api.Slots;
import io.pinlog.api.v1.SlotRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * One injected fault. Times are from {@link System#nanoTime}.
 *
 * @param recoveredNanos when the cluster reported every group healthy again
 * @param slotsWithoutQuorum the partitions that the fault left without a quorum, computed from the
 *     placement and not from the cluster's behavior
 */
public record FaultRecord(
    FaultKind kind,
    String description,
    long startNanos,
    long recoveredNanos,
    List<SlotRange> slotsWithoutQuorum) {

  /** Writes a CSV file with times of day, for comparison with the nodes' logs. */
  public static void writeCsv(List<FaultRecord> faults, Path file) throws IOException {
    Instant origin = Instant.now().minusNanos(System.nanoTime());
    List<String> lines = new ArrayList<>(List.of("start_time,recovery_time,description"));
    for (FaultRecord fault : faults) {
      lines.add(
          "%s,%s,\"%s\""
              .formatted(
                  origin.plusNanos(fault.startNanos()),
                  origin.plusNanos(fault.recoveredNanos()),
                  fault.description().replace("\"", "\"\"")));
    }
    Files.write(file, lines);
  }

  public boolean leavesQuorum(int slot) {
    return slotsWithoutQuorum.stream().noneMatch(range -> Slots.containsSlot(range, slot));
  }
}
