package io.pinlog.audit.checks;

import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Check;
import java.util.List;
import java.util.stream.LongStream;

/** Compares each imported stream with the revisions that its legacy row went through. */
final class ImportChecker {
  private ImportChecker() {}

  static void checkRecord(AuditRecord record, Findings findings) {
    record.legacyRevisions.forEach(
        (streamId, lastRevision) -> {
          List<StreamRecord> history = record.getHistory(streamId);
          List<StreamRecord> imported =
              history.stream().filter(stored -> stored.getKind() == RecordKind.IMPORTED).toList();
          List<Long> revisions =
              imported.stream()
                  .flatMap(stored -> AccountModel.listRevisions(stored).stream())
                  .toList();
          // A baseline holds the row at any revision. Without one, every revision is a change.
          boolean hasBaseline =
              !revisions.isEmpty()
                  && imported.getFirst().getPayload().getType().equals("LegacyBaseline");
          findings.expectEqual(
              Check.LEGACY_CHANGES_ARE_STORED_ONCE_IN_ORDER,
              streamId,
              "the imported revisions",
              LongStream.rangeClosed(hasBaseline ? revisions.getFirst() : 0, lastRevision)
                  .boxed()
                  .toList(),
              revisions);
          List<RecordKind> kinds = history.stream().map(StreamRecord::getKind).toList();
          findings.expectTrue(
              Check.IMPORT_COMPLETES_ONCE_BEFORE_SIGNALS,
              streamId,
              kinds.lastIndexOf(RecordKind.IMPORTED) == imported.size() - 1
                  && kinds.indexOf(RecordKind.IMPORT_COMPLETED) == imported.size()
                  && kinds.lastIndexOf(RecordKind.IMPORT_COMPLETED) == imported.size()
                  && imported.stream().allMatch(stored -> stored.getDecisionsCount() == 0),
              () -> kinds);
        });
  }
}
