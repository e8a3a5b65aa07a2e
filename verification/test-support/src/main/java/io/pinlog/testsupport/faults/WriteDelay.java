package io.pinlog.testsupport.faults;

import io.pinlog.api.Slots;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** An interval, in {@link System#nanoTime}, during which a write to a stream had no answer. */
public record WriteDelay(String streamId, long startNanos, long endNanos) {
  /** Returns the longest delay with a quorum, by the name of the preceding fault's kind. */
  public static Map<String, WriteDelay> findLongestByKind(
      List<WriteDelay> delays, List<FaultRecord> faults) {
    Map<String, WriteDelay> longestByKind = new TreeMap<>();
    for (WriteDelay delay : delays) {
      for (WriteDelay part : delay.excludeQuorumLoss(faults)) {
        longestByKind.merge(
            part.findPrecedingFault(faults)
                .map(fault -> fault.kind().name())
                .orElse("UNATTRIBUTED"),
            part,
            BinaryOperator.maxBy(Comparator.comparingLong(WriteDelay::getDurationMs)));
      }
    }
    return longestByKind;
  }

  /** Writes a CSV file with times of day, for comparison with the nodes' logs. */
  public static void writeCsv(List<WriteDelay> delays, Path file) throws IOException {
    Instant origin = Instant.now().minusNanos(System.nanoTime());
    List<String> lines = new ArrayList<>(List.of("stream_id,start_time,duration_ms"));
    for (WriteDelay delay : delays) {
      lines.add(
          delay.streamId()
              + ","
              + origin.plusNanos(delay.startNanos())
              + ","
              + delay.getDurationMs());
    }
    Files.write(file, lines);
  }

  public long getDurationMs() {
    return (endNanos - startNanos) / 1_000_000;
  }

  /** Returns the parts of this interval during which the stream's partition had a quorum. */
  public List<WriteDelay> excludeQuorumLoss(List<FaultRecord> faults) {
    List<WriteDelay> parts = new ArrayList<>();
    long partStartNanos = startNanos;
    for (FaultRecord fault : faults) {
      if (fault.startNanos() < endNanos
          && fault.recoveredNanos() > partStartNanos
          && !fault.leavesQuorum(Slots.computeSlot(streamId))) {
        if (partStartNanos < fault.startNanos()) {
          parts.add(new WriteDelay(streamId, partStartNanos, fault.startNanos()));
        }
        partStartNanos = fault.recoveredNanos();
      }
    }
    if (partStartNanos < endNanos) {
      parts.add(new WriteDelay(streamId, partStartNanos, endNanos));
    }
    return parts;
  }

  /** Returns the last fault that started before the middle of this interval. */
  public Optional<FaultRecord> findPrecedingFault(List<FaultRecord> faults) {
    long middleNanos = startNanos + (endNanos - startNanos) / 2;
    return faults.reversed().stream()
        .filter(fault -> fault.startNanos() <= middleNanos)
        .findFirst();
  }

  public String describeDelay(List<FaultRecord> faults) {
    return "A write to %s (slot %d) waited %d ms, %s"
        .formatted(
            streamId,
            Slots.computeSlot(streamId),
            getDurationMs(),
            findPrecedingFault(faults)
                .map(
                    fault ->
                        "from %d ms after the start of fault %d, %s"
                            .formatted(
                                (startNanos - fault.startNanos()) / 1_000_000,
                                faults.indexOf(fault) + 1,
                                fault.description()))
                .orElse("before any injected fault"));
  }
}
