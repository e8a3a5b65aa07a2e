package io.pinlog.audit;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import io.pinlog.audit.checks.Findings;
import io.pinlog.audit.checks.Verdict;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Operation;
import io.pinlog.audit.record.Promise;
import io.pinlog.testsupport.faults.StallMonitor;
import io.pinlog.testsupport.faults.WriteDelay;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Presents the verdicts, and the evidence of violations. */
record Report(AuditRecord record, Findings findings) {
  private static final int MAX_PRINTED_LENGTH = 600;
  private static final long MIN_LISTED_DELAY_MS = 250;

  boolean isPassing() {
    return Arrays.stream(Promise.values())
        .allMatch(promise -> findings.getVerdict(promise) == Verdict.HOLDS);
  }

  void printReport(long seed, StallMonitor stalls) {
    for (Promise promise : Promise.values()) {
      System.out.printf(
          "%n%s %s  %s%n", promise, findings.getVerdict(promise), promise.getStatement());
      Arrays.stream(Check.values())
          .filter(check -> check.getPromise() == promise)
          .forEach(this::printCheck);
    }
    System.out.println();
    printLongestDelay("Slowest write", record.writeDelays, stalls);
    printLongestDelay("Slowest plain append", record.appendDelays, stalls);
    printLongestDelay("Slowest write during an import", record.importWriteDelays, stalls);
    List<Operation<?, ?>> operations = record.listOperations();
    System.out.printf(
        "Audit %s: seed %d, %d faults, %d invocations (%d indeterminate), %d records in %d streams%n",
        isPassing() ? "passed" : "FAILED",
        seed,
        record.faults.size(),
        operations.size(),
        operations.stream().filter(Operation::isIndeterminate).count(),
        record.histories.values().stream().mapToLong(List::size).sum(),
        record.histories.size());
  }

  /** Writes the faults, the violations, and the invocations and histories of their streams. */
  void writeEvidence(Path file) throws IOException {
    List<Object> items = new ArrayList<>(record.faults);
    Set<String> subjects = new TreeSet<>();
    for (Check check : Check.values()) {
      for (Findings.Violation violation : findings.getExamples(check)) {
        items.add(check + " " + violation);
        subjects.add(violation.subject());
      }
    }
    record.listOperations().stream()
        .filter(operation -> subjects.contains(operation.streamId()))
        .sorted(Comparator.comparingLong(Operation::startNanos))
        .forEach(items::add);
    for (String streamId : subjects) {
      Stream.concat(
              record.getHistory(streamId).stream(), record.orders.getHistory(streamId).stream())
          .forEach(stored -> items.add("Record of " + streamId + ": " + stored));
    }
    items.addFirst("nanoTime " + System.nanoTime() + " is " + Instant.now());
    Files.write(file, items.stream().map(Report::formatLine).toList());
  }

  /** Lists the slow writes by time of day, which relates them to faults that others injected. */
  void writeDelays(Path file) throws IOException {
    WriteDelay.writeCsv(
        Stream.of(record.writeDelays, record.appendDelays, record.importWriteDelays)
            .flatMap(List::stream)
            .filter(delay -> delay.getDurationMs() >= MIN_LISTED_DELAY_MS)
            .sorted(Comparator.comparingLong(WriteDelay::startNanos))
            .toList(),
        file);
  }

  private void printCheck(Check check) {
    System.out.printf(
        "  %-44s %8d checked %6d violated%n",
        check.name().toLowerCase(Locale.ROOT).replace('_', ' '),
        findings.getEvidenceCount(check),
        findings.getViolationCount(check));
    for (Findings.Violation violation : findings.getExamples(check)) {
      System.out.printf(
          "    %s: %s%n",
          violation.subject(),
          Ascii.truncate(formatLine(violation.description()), MAX_PRINTED_LENGTH, "..."));
    }
  }

  private void printLongestDelay(String label, List<WriteDelay> delays, StallMonitor stalls) {
    Map<String, WriteDelay> longestByKind = WriteDelay.findLongestByKind(delays, record.faults);
    System.out.printf(
        "%s in ms, by fault: %s%n",
        label, Maps.transformValues(longestByKind, WriteDelay::getDurationMs));
    longestByKind.values().stream()
        .max(Comparator.comparingLong(WriteDelay::getDurationMs))
        .ifPresent(
            delay ->
                System.out.printf(
                    "%s: %s; %s%n",
                    label,
                    delay.describeDelay(record.faults),
                    stalls.describeStalls(delay.startNanos(), delay.endNanos())));
  }

  private static String formatLine(Object item) {
    return item.toString().replaceAll("\\s+", " ");
  }
}
