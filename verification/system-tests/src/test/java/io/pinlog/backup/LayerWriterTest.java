package io.pinlog.backup;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.client.ClusterClient;
import io.pinlog.systemtests.ClusterExtension;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class LayerWriterTest {
  /** Above the number of markers that a partition keeps. */
  private static final int RETRY_COUNT = 66;

  @RegisterExtension
  static final ClusterExtension primary =
      new ClusterExtension(options -> options.setNodeCount(3).setPartitionCount(1));

  @TempDir Path directory;

  @Test
  void backupThatBeganBeforeAFinalizationHasTheNewLevel() throws Exception {
    BackupManifest.Builder manifest = startManifest().setFeatureLevel(FeatureLevels.FOURTH_LEVEL);

    createWriter(BackupManifest.getDefaultInstance(), LayerWriter.Mode.VERIFIED)
        .writeBackup(manifest);

    assertThat(new BackupLocation(directory).readManifest(1).getFeatureLevel())
        .isEqualTo(FeatureLevels.FIFTH_LEVEL);
  }

  @Test
  void retriesAfterASplitKeepTheMarkerOfTheLatestCut() throws Exception {
    BackupManifest.Builder latest = startManifest();
    createWriter(BackupManifest.getDefaultInstance(), LayerWriter.Mode.CONTINUOUS)
        .writeBackup(latest);
    LayerWriter writer = createWriter(latest.build(), LayerWriter.Mode.CONTINUOUS);
    writer.startUploads();
    primary.splitPartition(1);
    Path progressDirectory = directory.resolve("progress");
    Path movedDirectory = Files.move(progressDirectory, directory.resolve("moved"));
    Files.createFile(progressDirectory);

    for (int retry = 0; retry < RETRY_COUNT; retry++) {
      assertThatThrownBy(writer::runRounds).hasMessageContaining("progress");
    }
    Files.delete(progressDirectory);
    Files.move(movedDirectory, progressDirectory);

    writer.runRounds();
    assertThat(writer.tryWriteCut(startManifest())).hasSize(2);
  }

  private LayerWriter createWriter(BackupManifest previous, LayerWriter.Mode mode)
      throws IOException {
    return new LayerWriter(
        primary.getClient(),
        new BackupLocation(directory),
        previous,
        startManifest().getClusterId(),
        mode,
        _ -> {});
  }

  private BackupManifest.Builder startManifest() {
    return new BackupWriter(primary.getClient(), new BackupLocation(directory))
        .startManifest(
            BackupManifest.getDefaultInstance(),
            await(new ClusterClient(primary.getClient()).getClusterMap()),
            "");
  }
}
