package io.pinlog.audit.checks;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Json;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks each stored history by itself: order, writers, pins, digests and decisions. */
final class HistoryChecker {
  private HistoryChecker() {}

  static void checkRecord(AuditRecord record, AccountModel model, Findings findings) {
    record.histories.forEach(
        (streamId, history) -> {
          checkOrder(streamId, history, findings);
          if (AccountModel.isWorkflow(history)) {
            checkSteps(streamId, record, model.getSteps(streamId), findings);
          }
        });
  }

  private static void checkOrder(String streamId, List<StreamRecord> history, Findings findings) {
    Set<String> requestIds = new HashSet<>();
    Map<Long, ByteString> releasesByEpoch = new HashMap<>();
    for (int position = 0; position < history.size(); position++) {
      StreamRecord stored = history.get(position);
      StreamRecord previous = getPrevious(history, position);
      findings.expectTrue(
          Check.RECORDS_ARE_ORDERED,
          streamId,
          stored.getPosition() == position
              && stored.getEpoch() >= previous.getEpoch()
              && stored.getLogIndex() >= Math.max(previous.getLogIndex(), stored.getEpoch()),
          () -> stored + " follows " + previous);
      // The importer's records have an empty release, so it counts as a writer of its own.
      findings.expectEqual(
          Check.EPOCH_HAS_ONE_WRITER,
          streamId,
          stored,
          releasesByEpoch.computeIfAbsent(stored.getEpoch(), _ -> stored.getRelease()),
          stored.getRelease());
      if (stored.getKind() != RecordKind.IMPORTED) {
        findings.expectTrue(
            Check.REQUEST_ID_IS_STORED_ONCE,
            streamId,
            requestIds.add(stored.getRequestId()),
            () -> stored);
      }
    }
  }

  private static void checkSteps(
      String streamId, AuditRecord record, List<AccountModel.Step> steps, Findings findings) {
    List<StreamRecord> history = record.getHistory(streamId);
    for (int position = 0; position < history.size(); position++) {
      StreamRecord stored = history.get(position);
      StreamRecord previous = getPrevious(history, position);
      AccountModel.Step step = steps.get(position);
      findings.expectEqual(
          Check.DIGEST_FOLLOWS_THE_FORMAT,
          streamId,
          stored,
          ReferenceDigest.computeDigest(previous.getDigest(), stored),
          stored.getDigest());
      findings.expectEqual(
          Check.DECISIONS_MATCH_THE_PINNED_VERSION,
          streamId,
          stored,
          step.emittedChecksums(),
          stored.getDecisionsList().stream()
              .filter(decision -> decision.getKind() == DecisionKind.EMIT_EVENT)
              .map(decision -> readChecksum(decision.getPayload()))
              .toList());
      boolean isReset = stored.getKind() == RecordKind.RESET;
      boolean isMigration = stored.getKind() == RecordKind.MIGRATED;
      findings.expectTrue(
          Check.PIN_CHANGES_ONLY_BY_MIGRATION,
          streamId,
          stored.hasPin() == (position == 0 || isMigration || isReset)
              && (stored.getKind() == RecordKind.IMPORTED
                  || record.logicVersionsByRelease.getOrDefault(stored.getRelease(), -1)
                      == step.logicVersion()),
          () -> "the pin or the release does not fit " + step + ": " + stored);
      if (isReset) {
        AccountModel.Step target = steps.get((int) stored.getReset().getTargetPosition());
        findings.expectEqual(
            Check.RESET_MATCHES_THE_MODEL,
            streamId,
            stored,
            List.of(target.logicVersion(), target.checksum()),
            List.of(stored.getPin().getLogicVersion(), readChecksum(stored.getPayload())));
      } else if (isMigration) {
        findings.expectTrue(
            Check.MIGRATION_KEEPS_STATE_AND_RAISES_EPOCH,
            streamId,
            stored.getEpoch() > previous.getEpoch()
                && readChecksum(stored.getPayload()) == step.checksum(),
            () -> "%s follows epoch %d and %s".formatted(stored, previous.getEpoch(), step));
      }
    }
  }

  private static StreamRecord getPrevious(List<StreamRecord> history, int position) {
    return position == 0 ? StreamRecord.getDefaultInstance() : history.get(position - 1);
  }

  private static long readChecksum(Payload payload) {
    return Json.parse(payload.getData()).path("checksum").asLong(-1);
  }
}
