package io.pinlog.audit.checks;

import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.AppendResponse;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.api.v1.HandoffResponse;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Operation;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Checks the handoffs and conditional appends of competing owners. */
final class FencingChecker {
  private FencingChecker() {}

  static void checkRecord(AuditRecord record, Findings findings) {
    Map<String, List<Operation<HandoffRequest, HandoffResponse>>> handoffsByStream =
        record.handoffs.stream().collect(Collectors.groupingBy(Operation::streamId));
    handoffsByStream.values().forEach(handoffs -> checkHandoffs(handoffs, findings));
    Map<RequestKey, StreamRecord> unmatchedRecords =
        RequestKey.indexRecords(record, RecordKind.EVENT);
    record.appends.stream()
        .collect(Collectors.groupingBy(Operation::request))
        .forEach(
            (append, calls) -> {
              List<StreamRecord> stored =
                  append.getRecordsList().stream()
                      .map(
                          sent ->
                              unmatchedRecords.remove(
                                  new RequestKey(append.getStreamId(), sent.getRequestId())))
                      .filter(Objects::nonNull)
                      .toList();
              checkAppend(append, calls, stored, findings);
              checkEpoch(
                  append,
                  calls,
                  stored,
                  handoffsByStream.getOrDefault(append.getStreamId(), List.of()),
                  findings);
            });
    unmatchedRecords.forEach(
        (key, stored) ->
            findings.expectTrue(
                Check.STORED_APPEND_MET_ITS_CONDITIONS,
                key.streamId(),
                false,
                () -> "no client sent " + stored));
  }

  private static void checkHandoffs(
      List<Operation<HandoffRequest, HandoffResponse>> handoffs, Findings findings) {
    // Successful handoffs form a chain, so their intervals (expected epoch, new epoch] are
    // disjoint.
    List<Operation<HandoffRequest, HandoffResponse>> successes =
        handoffs.stream()
            .filter(Operation::isSuccessful)
            .sorted(Comparator.comparingLong(call -> call.getResponse().getEpoch()))
            .toList();
    for (int index = 1; index < successes.size(); index++) {
      Operation<HandoffRequest, HandoffResponse> previous = successes.get(index - 1);
      Operation<HandoffRequest, HandoffResponse> next = successes.get(index);
      long expectedEpoch = next.request().getExpectedEpoch();
      if (!next.request().equals(previous.request())) {
        findings.expectTrue(
            Check.HANDOFF_IS_COMPARE_AND_SET,
            next.streamId(),
            previous.getResponse().getEpoch() <= expectedEpoch
                && expectedEpoch < next.getResponse().getEpoch(),
            () -> next + " succeeded after " + previous);
      }
    }
    handoffs.stream()
        .collect(Collectors.groupingBy(Operation::request))
        .values()
        .forEach(
            calls ->
                OutcomeChecker.checkRepetitions(
                    Check.REPEATED_HANDOFF_GETS_ORIGINAL_EPOCH, calls, findings));
  }

  private static void checkAppend(
      AppendRequest append,
      List<Operation<AppendRequest, AppendResponse>> calls,
      List<StreamRecord> stored,
      Findings findings) {
    String streamId = append.getStreamId();
    Supplier<Object> description = () -> calls + " stored " + stored;
    for (Operation<AppendRequest, AppendResponse> call : calls) {
      if (call.isSuccessful()) {
        AppendResponse response = call.getResponse();
        findings.expectTrue(
            Check.ACKNOWLEDGED_APPEND_IS_STORED,
            streamId,
            !stored.isEmpty()
                && stored.getFirst().getPosition() == response.getPosition()
                && stored.getFirst().getEpoch() == response.getEpoch()
                && stored.getFirst().getLogIndex() == response.getLogIndex(),
            description);
      }
    }
    if (calls.stream().allMatch(Operation::isRefused)) {
      findings.expectTrue(
          Check.REFUSED_APPEND_IS_NOT_STORED, streamId, stored.isEmpty(), description);
    }
    for (int index = 0; index < stored.size(); index++) {
      findings.expectTrue(
          Check.STORED_APPEND_MET_ITS_CONDITIONS,
          streamId,
          stored.size() == append.getRecordsCount()
              && stored.get(index).getPosition() == append.getExpectedPosition() + index
              && stored.get(index).getEpoch() == append.getEpoch()
              && stored.get(index).getPayload().equals(append.getRecords(index).getPayload()),
          description);
    }
  }

  private static void checkEpoch(
      AppendRequest append,
      List<Operation<AppendRequest, AppendResponse>> calls,
      List<StreamRecord> stored,
      List<Operation<HandoffRequest, HandoffResponse>> handoffs,
      Findings findings) {
    long nextEpoch = Long.MAX_VALUE;
    long certainlyFencedNanos = Long.MAX_VALUE;
    long possiblyFencedNanos = Long.MAX_VALUE;
    for (Operation<HandoffRequest, HandoffResponse> handoff : handoffs) {
      // An indeterminate handoff may have any epoch.
      long epoch = handoff.isSuccessful() ? handoff.getResponse().getEpoch() : Long.MAX_VALUE;
      if (!handoff.isRefused() && epoch > append.getEpoch()) {
        possiblyFencedNanos = Math.min(possiblyFencedNanos, handoff.startNanos());
        if (handoff.isSuccessful()) {
          nextEpoch = Math.min(nextEpoch, epoch);
          certainlyFencedNanos = Math.min(certainlyFencedNanos, handoff.endNanos());
        }
      }
    }
    boolean isSentAfterHandoff = calls.getFirst().startNanos() > certainlyFencedNanos;
    boolean isStoredAfterHandoff = !stored.isEmpty() && stored.getLast().getLogIndex() > nextEpoch;
    if (isSentAfterHandoff || isStoredAfterHandoff) {
      findings.expectEqual(
          Check.APPEND_AFTER_HANDOFF_IS_REFUSED, append.getStreamId(), calls, List.of(), stored);
    }
    for (Operation<AppendRequest, AppendResponse> call : calls) {
      if (call.hasCode(ErrorCode.STALE_EPOCH)) {
        // A stored append is a duplicate, which succeeds under any epoch.
        findings.expectTrue(
            Check.STALE_EPOCH_FOLLOWS_A_HANDOFF,
            call.streamId(),
            possiblyFencedNanos < call.endNanos() && stored.isEmpty(),
            () -> call + " stored " + stored);
      }
    }
  }
}
