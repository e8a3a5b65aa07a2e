package io.pinlog.audit.checks;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Operation;
import io.pinlog.audit.record.Probe;
import io.pinlog.testsupport.faults.FaultRecord;
import io.pinlog.testsupport.faults.WriteDelay;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** Checks outcomes that need no history: probes, error codes, repetitions and write delays. */
final class OutcomeChecker {
  private static final long MAX_DELAY_MS = 2_000;

  private OutcomeChecker() {}

  static void checkRecord(AuditRecord record, Findings findings) {
    for (Probe probe : record.probes) {
      findings.expectEqual(
          probe.check(), probe.action(), "a probe", probe.expected(), probe.found());
    }
    for (Operation<?, ?> call : record.listOperations()) {
      if (!call.isSuccessful()) {
        findings.expectTrue(
            Check.ERROR_IS_DOCUMENTED,
            call.streamId(),
            call.isRetryable() || fitsRequest(call),
            () -> call);
      }
    }
    checkDelays(Check.WRITE_IS_ANSWERED_WITHIN_LIMIT, record.writeDelays, record.faults, findings);
    checkDelays(
        Check.APPEND_IS_ANSWERED_WITHIN_LIMIT, record.appendDelays, record.faults, findings);
    checkDelays(
        Check.IMPORTED_ENTITY_IS_WRITABLE_WITHIN_LIMIT,
        record.importWriteDelays,
        record.faults,
        findings);
  }

  /** After one of {@code calls} has succeeded, every later final outcome must be the same. */
  static <Q, R> void checkRepetitions(Check check, List<Operation<Q, R>> calls, Findings findings) {
    checkRepetitions(check, calls, _ -> false, findings);
  }

  /** A later call that {@code isOtherRequest} must get {@code CONFLICT} instead. */
  static <Q, R> void checkRepetitions(
      Check check,
      List<Operation<Q, R>> calls,
      Predicate<Operation<Q, R>> isOtherRequest,
      Findings findings) {
    calls.stream()
        .filter(Operation::isSuccessful)
        .min(Comparator.comparingLong(Operation::endNanos))
        .ifPresent(
            first ->
                calls.stream()
                    .filter(call -> call.startNanos() > first.endNanos() && !call.isRetryable())
                    .forEach(
                        call ->
                            findings.expectTrue(
                                check,
                                call.streamId(),
                                isOtherRequest.test(call)
                                    ? call.hasCode(ErrorCode.CONFLICT)
                                    : first.getResponse().equals(call.response()),
                                () -> call + " repeats " + first)));
  }

  private static boolean fitsRequest(Operation<?, ?> call) {
    Object request = call.request();
    if (request instanceof JsonNode body) {
      return body.has("leaseToken")
          ? requireNonNull(call.failure()).getReason().equals("LEASE_LOST")
          : body.has("receipt") && call.hasCode(ErrorCode.STALE_EPOCH);
    }
    Payload signal =
        request instanceof SignalRequest signalRequest
            ? signalRequest.getPayload()
            : Payload.getDefaultInstance();
    return switch (requireNonNull(call.failure()).getCode()) {
      case NOT_FOUND -> true;
      case STALE_EPOCH, WRONG_POSITION -> request instanceof AppendRequest;
      // SignalChecker compares a signal's conflict with the stored record.
      case CONFLICT -> request instanceof HandoffRequest || request instanceof SignalRequest;
      case REJECTED -> signal.getType().equals("Withdraw");
      case LOGIC_FAILED -> signal.getType().equals("Throw");
      case UNKNOWN_VERSION -> signal.getSchemaVersion() > 2;
      case STREAM_PARKED -> call.streamId().contains("/parked-");
      default -> false;
    };
  }

  /** Checks the longest delay first, so that the examples show it. */
  private static void checkDelays(
      Check check, List<WriteDelay> delays, List<FaultRecord> faults, Findings findings) {
    delays.stream()
        .flatMap(delay -> delay.excludeQuorumLoss(faults).stream())
        .sorted(Comparator.comparingLong(WriteDelay::getDurationMs).reversed())
        .forEach(
            delay ->
                findings.expectTrue(
                    check,
                    delay.streamId(),
                    delay.getDurationMs() <= MAX_DELAY_MS,
                    () -> delay.describeDelay(faults)));
  }
}
