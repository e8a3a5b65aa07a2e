package io.pinlog.audit.checks;

import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Operation;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;

/** Checks that no node leaves its subscriber with neither records nor an error. */
final class NodeSubscriberChecker {
  /** The documented 10 s of {@code /v1/changes}, and 2 s for a change of ownership. */
  private static final Duration MAX_DELAY = Duration.ofSeconds(12);

  private NodeSubscriberChecker() {}

  static void checkRecord(AuditRecord record, Findings findings) {
    record.nodePolls.stream()
        .collect(Collectors.groupingBy(Operation::request))
        .values()
        .forEach(polls -> checkPolls(polls, record, findings));
  }

  /**
   * The first poll only gets a cursor. An error counts at its end, so a timeout can be too late.
   */
  private static void checkPolls(
      List<Operation<String, Integer>> polls, AuditRecord record, Findings findings) {
    long startNanos = polls.getFirst().endNanos();
    for (Operation<String, Integer> poll : polls.subList(1, polls.size())) {
      if (!poll.isSuccessful() || poll.getResponse() > 0 || poll.equals(polls.getLast())) {
        long delayMs = (poll.endNanos() - startNanos) / 1_000_000;
        findings.expectTrue(
            Check.SUBSCRIBER_GETS_RECORDS_OR_AN_ERROR,
            poll.request(),
            !hasAppend(record, startNanos, poll.endNanos() - MAX_DELAY.toNanos()),
            () -> "neither a record nor an error for %d ms, until %s".formatted(delayMs, poll));
        startNanos = poll.endNanos();
      }
    }
  }

  /** Returns whether a new record was sent and acknowledged within the interval. */
  private static boolean hasAppend(AuditRecord record, long startNanos, long endNanos) {
    return startNanos < endNanos
        && record.appends.stream()
            .anyMatch(
                append ->
                    append.isSuccessful()
                        && !append.getResponse().getDuplicate()
                        && append.startNanos() > startNanos
                        && append.endNanos() < endNanos);
  }
}
