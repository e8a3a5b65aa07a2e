package io.pinlog.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.ImportFence;
import io.pinlog.api.v1.ImportPhase;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.api.v1.StoredCatalog;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class BackupRestorerTest {
  @Test
  void givesEachRestoreItsOwnLogIndexes() {
    long timeMs = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
    long first = BackupRestorer.chooseLogIndexOffset(100, timeMs);
    assertThat(first).isBetween(1L << 40, 1L << 53);
    assertThat(BackupRestorer.chooseLogIndexOffset(100, timeMs + 1_000))
        .isGreaterThan(first + 500_000);
    assertThat(BackupRestorer.chooseLogIndexOffset(first, 0))
        .isGreaterThan(first)
        .isNotEqualTo(BackupRestorer.chooseLogIndexOffset(first, 0));
  }

  @Test
  void refusesToDivideABucketOnlyWhileItIsImportingBelowTheFifthLevel() {
    checkBucket(/* importing= */ true, 64, FeatureLevels.FOURTH_LEVEL);
    checkBucket(/* importing= */ false, 32, FeatureLevels.FOURTH_LEVEL);
    checkBucket(/* importing= */ true, 32, FeatureLevels.FIFTH_LEVEL);
    assertThatThrownBy(() -> checkBucket(/* importing= */ true, 32, FeatureLevels.FOURTH_LEVEL))
        .hasMessageContainingAll("at most 256 partitions", "claim/legacy:", "found 512");
  }

  @Test
  void abandonedImportKeepsNoFailureThatQuotesARow() {
    Failure failure = Failure.newBuilder().setMessage("claim/legacy:alice").build();
    ImportProgress.Builder progress = ImportProgress.newBuilder().setFailure(failure);
    progress.getVerificationBuilder().setMappingFailure(failure);

    ImportProgress restored = BackupRestorer.abandonUnfinishedImport(progress.build());

    assertThat(restored.getPhase()).isEqualTo(ImportPhase.IMPORT_PHASE_ABANDONED);
    assertThat(restored.toString()).doesNotContain("alice");
    ImportProgress completed = progress.setPhase(ImportPhase.IMPORT_PHASE_COMPLETED).build();
    assertThat(BackupRestorer.abandonUnfinishedImport(completed)).isEqualTo(completed);
  }

  @Test
  void restoredImportDoesNotWatchItsSource() {
    ImportProgress completed =
        ImportProgress.newBuilder()
            .setPhase(ImportPhase.IMPORT_PHASE_COMPLETED)
            .setSourceWatched(true)
            .build();
    assertThat(BackupRestorer.abandonUnfinishedImport(completed).getSourceWatched()).isFalse();
  }

  @Test
  void importIsWatchedAfterAPromotionAndHasAWarningAfterARestore() {
    ImportProgress.Builder progress = ImportProgress.newBuilder().setSourceWatched(true);
    assertThat(BackupRestorer.restoreImport(progress.build(), true))
        .isEqualTo(progress.clone().setPhase(ImportPhase.IMPORT_PHASE_ABANDONED).build());
    assertThat(BackupRestorer.restoreImport(progress.build(), false).getSourceWatched()).isFalse();

    ImportProgress completed = progress.setPhase(ImportPhase.IMPORT_PHASE_COMPLETED).build();
    assertThat(BackupRestorer.restoreImport(completed, true)).isEqualTo(completed);
    ImportProgress restored = BackupRestorer.restoreImport(completed, false);
    assertThat(restored.getSourceWatched()).isFalse();
    assertThat(restored.getSourceWarning()).contains("pinlog import resync");

    ImportProgress detached = progress.clearSourceWatched().build();
    assertThat(BackupRestorer.restoreImport(detached, false)).isEqualTo(detached);
  }

  private static void checkBucket(boolean importing, int partitionSlotCount, int targetLevel) {
    ImportFence.Builder fence =
        ImportFence.newBuilder()
            .setStreamIdPrefix("claim/legacy:")
            .setSlots(Slots.createRange(0, 64))
            .setImporting(importing);
    BackupRestorer.checkImportBuckets(
        StoredCatalog.newBuilder().addImportFences(fence).build(),
        Slots.createRange(0, partitionSlotCount),
        targetLevel);
  }
}
