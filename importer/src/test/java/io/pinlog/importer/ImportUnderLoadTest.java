package io.pinlog.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pinlog.api.v1.ErrorCode;
import io.pinlog.local.legacy.LegacyAuditResult;
import io.pinlog.local.legacy.LegacyDatabase;
import io.pinlog.local.postgres.LocalPostgres;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The writers' own record matches the streams, although the importer is replaced in each phase. */
final class ImportUnderLoadTest extends ImportTestBase {
  private static final int CLAIM_COUNT = 2_000;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void importIsExactAcrossTakeovers(boolean postgres) throws Exception {
    try (LegacyDatabase legacy =
        postgres
            ? LegacyDatabase.createInPostgres(
                LocalPostgres.start(Map.of("fsync", "off")), directory, CLAIM_COUNT, 1)
            : LegacyDatabase.createInChangeLog(directory, CLAIM_COUNT, 1)) {
      legacy.startWriters(1_000);
      legacy.writeConfiguration(
          "copy: {chunkRows: 500, maxRowsPerSecond: 5000}", "feed: {maxChangesPerSecond: 5000}");
      RunningImporter importer = null;
      List<Predicate<ImportStatus>> takeoverConditions =
          List.of(
              status -> status.copiedRowCount() > 1_000,
              status -> status.copiedRowCount() > 5_000,
              status -> status.copyPercent() == 100 && status.appliedChangeCount() > 1_000,
              status -> status.liveBucketCount() > 0);
      for (Predicate<ImportStatus> condition : takeoverConditions) {

        RunningImporter previous = importer;
        importer = startImporter();
        if (previous != null) {
          assertFails(ErrorCode.STALE_EPOCH, "taken over", previous::awaitExit);
        }
        if (condition.equals(takeoverConditions.getLast())) {
          administrator.requestCutover(256);
        }
        administrator.awaitStatus(condition);
      }
      importer.stopImporter();
      startImporter().awaitExit();
      await().forever().until(() -> legacy.getRefusedTransactionCount() > 100);

      LegacyAuditResult audit = legacy.auditImport(cluster);
      assertThat(audit.getViolationCount()).as("%s", audit).isZero();
      assertThat(audit.rowCount())
          .isEqualTo(administrator.getStatus().copiedRowCount())
          .isGreaterThanOrEqualTo(CLAIM_COUNT * LegacyDatabase.SEEDED_ROWS_PER_CLAIM);
      assertThat(audit.changeCount()).isEqualTo(administrator.getStatus().appliedChangeCount());
      assertVerified();
    }
  }
}
