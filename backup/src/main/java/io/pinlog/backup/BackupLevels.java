package io.pinlog.backup;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BackupFile;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.RestoreCommand;
import io.pinlog.core.history.Table;
import java.io.IOException;

/** Refuses a backup that a cluster's feature level cannot hold. */
final class BackupLevels {
  private BackupLevels() {}

  /** A manifest of release 0.1.0 or 0.2.0 names no level, so its files are read instead. */
  static void checkTargetLevel(BackupDirectory directory, BackupManifest manifest, int targetLevel)
      throws IOException {
    requireLevel(manifest, manifest.getFeatureLevel(), targetLevel);
    if (manifest.getFeatureLevel() > 0 || targetLevel >= FeatureLevels.SECOND_LEVEL) {
      return;
    }
    for (BackupFile file :
        BackupDirectory.listFiles(manifest.toBuilder().clearReleaseFiles().build())) {
      directory.readCommands(
          file,
          command -> {
            if (needsSecondLevel(command)) {
              requireLevel(manifest, FeatureLevels.SECOND_LEVEL, targetLevel);
            }
          });
    }
  }

  private static boolean needsSecondLevel(RestoreCommand command) {
    return command.getActivate().getLastDeletionIndex() > 0
        || command.getActivate().getCatalog().getRetentionPoliciesCount() > 0
        || command.getLoad().getChangesList().stream()
            .anyMatch(change -> !FeatureLevels.isFirstLevelKind(change.getRecord().getKind()))
        || command.getLoad().getImportEntriesList().stream()
            .anyMatch(entry -> entry.getTableId() == Table.REFUSED_DELIVERIES.id());
  }

  private static void requireLevel(BackupManifest manifest, int requiredLevel, int targetLevel) {
    if (targetLevel < requiredLevel) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Backup %d: expected a cluster at feature level %d, found %d; upgrade the cluster, or choose an earlier backup with --number"
              .formatted(manifest.getNumber(), requiredLevel, targetLevel));
    }
  }
}
