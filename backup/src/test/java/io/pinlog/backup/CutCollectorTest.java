package io.pinlog.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.BackupPieces;
import io.pinlog.api.v1.BackupFile;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.BackupPiece;
import io.pinlog.api.v1.PartitionBackup;
import io.pinlog.api.v1.PartitionIndex;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class CutCollectorTest {
  @TempDir Path directory;
  private BackupLocation root;
  private CutCollector collector;
  private int cutNumber;

  @BeforeEach
  void openLocation() {
    root = new BackupLocation(directory);
    collector = new CutCollector(root, Duration.ZERO, Runnable::run);
  }

  @Test
  void keepsOnlyTheLatestCutAndForeignFiles() throws IOException {
    BackupPiece orphan = writePiece("orphan");
    BackupPiece chain = writePiece("chain");
    BackupPiece firstTail = writePiece("first tail");
    root.writeObject("notes.txt", new byte[1]);

    publishCut(chain, firstTail);
    assertThat(getPath(orphan)).as("it may be a competing shipper's").exists();
    BackupPiece secondTail = writePiece("second tail");
    publishCut(chain, secondTail);

    assertThat(directory.resolve("partition-1").toFile().list()).hasSize(2);
    assertThat(List.of(getPath(chain), getPath(secondTail), directory.resolve("notes.txt")))
        .allMatch(Files::exists);
    assertThat(directory.resolve("cuts").toFile().list()).containsExactly("000002.manifest");
  }

  @Test
  void keepsAnUnusedFileThatALaterCutNeeds() throws IOException {
    BackupPiece repeated = writePiece("repeated");
    BackupPiece chain = writePiece("chain");
    publishCut(chain, chain);

    publishCut(chain, repeated);

    assertThat(getPath(repeated)).exists();
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void stalledDeletionDelaysOnlyACutThatRepeatsItsFile() throws IOException {
    List<Runnable> deletions = new ArrayList<>();
    collector = new CutCollector(root, Duration.ZERO, deletions::add);
    BackupPiece chain = writePiece("chain");
    BackupPiece repeated = writePiece("repeated");
    publishCut(chain, repeated);
    deletions.removeFirst().run();
    publishCut(chain, chain);

    assertThat(publishCut(chain, writePiece("other")).hasEnded()).isFalse();
    assertThat(deletions).hasSize(1);

    writePiece("repeated");
    CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS).execute(deletions.removeFirst());
    assertThat(publishCut(chain, repeated).affectsCut()).isTrue();
    assertThat(getPath(repeated)).as("the deletion precedes the check of the cut").doesNotExist();
  }

  private CutCollector.DeletionResult publishCut(BackupPiece chain, BackupPiece tail)
      throws IOException {
    BackupManifest cut =
        BackupManifest.newBuilder()
            .setNumber(++cutNumber)
            .addPartitions(PartitionBackup.newBuilder().setGroupId(1))
            .build();
    root.selectCuts().writeManifest(cut);
    PartitionIndex.Builder index = PartitionIndex.newBuilder();
    index.getChainBuilder().addLayersBuilder().addPieces(chain);
    index.addTailLayersBuilder().addPieces(tail);
    CutCollector.DeletionResult result = collector.finishDeletion(cut, List.of(index.build()));
    collector.addCut(cut, List.of(index.build()));
    collector.startDeletion(cut);
    return result;
  }

  private BackupPiece writePiece(String content) throws IOException {
    BackupFile file =
        root.writeContent("partition-1/", content.getBytes(StandardCharsets.UTF_8), "");
    return BackupPiece.newBuilder().setGroupId(1).setSha256(file.getSha256()).build();
  }

  private Path getPath(BackupPiece piece) {
    return directory.resolve(BackupPieces.formatName(piece));
  }
}
