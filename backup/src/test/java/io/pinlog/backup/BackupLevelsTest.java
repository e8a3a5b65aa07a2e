package io.pinlog.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.RestoreCommand;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupLevelsTest {
  @Test
  void backupWithoutALevelIsJudgedByItsContent(@TempDir Path path) throws IOException {
    BackupDirectory directory = new BackupDirectory(path);
    BackupLevels.checkTargetLevel(directory, writeBackup(directory, RecordKind.SIGNAL), 1);
    BackupManifest manifest = writeBackup(directory, RecordKind.RESET);

    BackupLevels.checkTargetLevel(directory, manifest, 2);
    assertThatThrownBy(() -> BackupLevels.checkTargetLevel(directory, manifest, 1))
        .hasMessageContaining("feature level 2, found 1");
  }

  private static BackupManifest writeBackup(BackupDirectory directory, RecordKind kind)
      throws IOException {
    RestoreCommand.Builder command = RestoreCommand.newBuilder();
    command.getLoadBuilder().addChangesBuilder().getRecordBuilder().setKind(kind);
    var emptyFile = directory.writeCommands("empty", _ -> {});
    BackupManifest.Builder manifest = BackupManifest.newBuilder().setMetadataFile(emptyFile);
    manifest
        .addPartitionsBuilder()
        .setStateFile(emptyFile)
        .setCatalogFile(emptyFile)
        .addRecordFiles(directory.writeCommands("records", output -> output.accept(command)));
    return manifest.build();
  }
}
