package io.pinlog.server.release;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleaseCollectorTest {
  private static final ByteString USED = Hashes.computeSha256(new byte[] {1});
  private static final ByteString UNUSED = Hashes.computeSha256(new byte[] {2});

  private ReleaseFiles files;
  private ReleaseCollector collector;

  @BeforeEach
  void storeReleasesUntilOnePassIsLeft(@TempDir Path directory) throws IOException {
    for (ByteString release : List.of(USED, UNUSED)) {
      Files.createFile(directory.resolve(Hashes.formatHex(release) + ".jar"));
    }
    files = new ReleaseFiles(directory, () -> 0, _ -> {});
    collector = new ReleaseCollector(files);
    runPasses(ReleaseCollector.RETENTION_PASS_COUNT);
  }

  @Test
  void deletesOnlyTheUnusedJarAfterItsRetention() throws IOException {
    assertThat(files.listReleases()).contains(UNUSED);
    runPasses(1);
    assertThat(files.listReleases()).containsExactly(USED);
  }

  @Test
  void requestRestartsTheRetention() throws IOException {
    collector.markUsed(UNUSED);
    runPasses(ReleaseCollector.RETENTION_PASS_COUNT);
    assertThat(files.listReleases()).contains(UNUSED);
  }

  @Test
  void missingMetadataDeletesNothing() throws IOException {
    for (int pass = 0; pass <= ReleaseCollector.RETENTION_PASS_COUNT; pass++) {
      collector.runPass(Set.of(), Set.of(USED));
    }
    assertThat(files.listReleases()).containsExactlyInAnyOrder(USED, UNUSED);
  }

  private void runPasses(int passCount) throws IOException {
    for (int pass = 0; pass < passCount; pass++) {
      collector.runPass(Set.of(USED), Set.of());
    }
  }
}
