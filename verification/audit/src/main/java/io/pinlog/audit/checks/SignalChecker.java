package io.pinlog.audit.checks;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Operation;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compares all invocations of each signal's request ID with the stored record. */
final class SignalChecker {
  private SignalChecker() {}

  static void checkRecord(AuditRecord record, AccountModel model, Findings findings) {
    Map<RequestKey, StreamRecord> unmatchedRecords =
        RequestKey.indexRecords(record, RecordKind.SIGNAL);
    record.signals.stream()
        .collect(
            Collectors.groupingBy(
                call -> new RequestKey(call.streamId(), call.request().getRequestId())))
        .forEach(
            (key, calls) -> {
              StreamRecord stored = unmatchedRecords.remove(key);
              checkResponses(key.streamId(), calls, stored, model, findings);
              if (stored != null) {
                checkStoredSignal(key.streamId(), calls, stored, record, findings);
              }
            });
    // TaskChecker matches each Credit with the workflow that sent it.
    unmatchedRecords.forEach(
        (key, stored) ->
            findings.expectTrue(
                Check.SIGNAL_IS_STORED_AS_SENT,
                key.streamId(),
                stored.getPayload().getType().equals("Credit"),
                () -> "no client sent " + stored));
  }

  private static void checkResponses(
      String streamId,
      List<Operation<SignalRequest, SignalResponse>> calls,
      @Nullable StreamRecord stored,
      AccountModel model,
      Findings findings) {
    for (Operation<SignalRequest, SignalResponse> call : calls) {
      if (call.isSuccessful()) {
        findings.expectEqual(
            Check.ACKNOWLEDGED_SIGNAL_IS_STORED,
            streamId,
            call,
            call.getResponse(),
            stored == null ? "no record" : createResponse(streamId, stored, model));
      }
    }
    if (calls.stream().allMatch(Operation::isRefused)) {
      findings.expectTrue(
          Check.REFUSED_SIGNAL_IS_NOT_STORED,
          streamId,
          stored == null,
          () -> calls + " stored " + stored);
    }
    Predicate<Operation<SignalRequest, SignalResponse>> hasOtherType =
        call ->
            stored != null
                ? !getType(call).equals(stored.getPayload().getType())
                // Any call may have stored a refusal, even if it got no response.
                : calls.stream().anyMatch(other -> !getType(other).equals(getType(call)));
    for (Operation<SignalRequest, SignalResponse> call : calls) {
      if (call.isSuccessful() || call.hasCode(ErrorCode.CONFLICT)) {
        findings.expectTrue(
            Check.ERROR_IS_DOCUMENTED,
            streamId,
            call.hasCode(ErrorCode.CONFLICT) == hasOtherType.test(call),
            () -> call + " has the request ID of " + stored);
      }
    }
    OutcomeChecker.checkRepetitions(
        Check.REPEATED_SIGNAL_GETS_ORIGINAL_RESPONSE, calls, hasOtherType, findings);
    checkFinalRefusals(streamId, calls, stored, findings);
  }

  /** Delayed and concurrent attempts count too. A conflict refuses only its own signal type. */
  private static void checkFinalRefusals(
      String streamId,
      List<Operation<SignalRequest, SignalResponse>> calls,
      @Nullable StreamRecord stored,
      Findings findings) {
    List<List<?>> refusals =
        calls.stream()
            .filter(call -> call.isFinallyRefused() && !call.hasCode(ErrorCode.CONFLICT))
            .<List<?>>map(
                call ->
                    List.of(
                        getType(call),
                        call.getOutcome(),
                        requireNonNull(call.failure()).getReason()))
            .distinct()
            .toList();
    if (!refusals.isEmpty()) {
      findings.expectTrue(
          Check.FINAL_REFUSAL_IS_THE_ONLY_OUTCOME,
          streamId,
          stored == null && refusals.size() == 1,
          () -> calls + " stored " + stored);
    }
  }

  private static String getType(Operation<SignalRequest, SignalResponse> call) {
    return call.request().getPayload().getType();
  }

  private static void checkStoredSignal(
      String streamId,
      List<Operation<SignalRequest, SignalResponse>> calls,
      StreamRecord stored,
      AuditRecord record,
      Findings findings) {
    findings.expectTrue(
        Check.SIGNAL_IS_STORED_AS_SENT,
        streamId,
        calls.stream()
            .anyMatch(
                call ->
                    !call.isRefused() && call.request().getPayload().equals(stored.getPayload())),
        () -> "no accepted or indeterminate call sent " + stored + ": " + calls);
    long firstStartNanos = calls.stream().mapToLong(Operation::startNanos).min().orElseThrow();
    for (AuditRecord.Replacement replacement : record.replacements) {
      if (firstStartNanos > replacement.startNanos()
          && calls.stream()
              .anyMatch(call -> call.isSuccessful() && call.endNanos() < replacement.endNanos())) {
        findings.expectTrue(
            Check.REPLACED_RELEASE_DOES_NOT_WRITE,
            streamId,
            !stored.getRelease().equals(replacement.release()),
            () -> stored + " was written during " + replacement);
      }
    }
  }

  private static SignalResponse createResponse(
      String streamId, StreamRecord stored, AccountModel model) {
    return SignalResponse.newBuilder()
        .setPosition(stored.getPosition())
        .setEpoch(stored.getEpoch())
        .setDigest(stored.getDigest())
        .setLogicVersion(
            model
                .findStep(streamId, stored.getPosition())
                .map(AccountModel.Step::logicVersion)
                .orElse(-1))
        .build();
  }
}
