package io.pinlog.worker.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.engine.Release;
import io.pinlog.engine.loading.JarIndex;
import io.pinlog.engine.loading.ReleaseArchive;
import io.pinlog.testkit.ReleaseCompiler;
import io.pinlog.worker.environment.SystemEnvironment;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredReleasesTest {
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      record Start() {}
      @Workflow(type = "sample", version = 1, startsOn = Start.class)
      class Sample implements Logic<String, Start> {
        public String applyEvent(String state, Start start, Context context) { return ""; }
      }
      """;

  private static final byte[] JAR = createJar();
  private static final ByteString ID = Hashes.computeSha256(JAR);

  private final AtomicInteger downloadCount = new AtomicInteger();

  @Test
  void onlyTheFirstProcessDownloadsARelease(@TempDir Path directory) throws IOException {
    Files.write(getPath(directory, ".jar"), JAR);
    loadInNewCache(directory);
    Release release = loadInNewCache(directory);

    assertThat(downloadCount).hasValue(1);
    Release expected = Release.load(JAR);
    assertThat(release.getManifest()).isEqualTo(expected.getManifest());
    ReleaseArchive archive = release.getArchive();
    assertThat(archive.listEntries()).isEqualTo(expected.getArchive().listEntries());
    assertThat(archive.computeLibraryHashes())
        .containsOnlyKeys("data.jar")
        .isEqualTo(expected.getArchive().computeLibraryHashes());
    for (String name : archive.listEntries()) {
      assertThat(archive.readEntry(name)).isEqualTo(expected.getArchive().readEntry(name));
    }
  }

  @Test
  void downloadsAReleaseWhoseFilesAreDamagedOrMissing(@TempDir Path directory) throws IOException {
    Path jarFile = Files.write(getPath(directory, ".jar"), JAR);
    Path indexFile = Files.write(getPath(directory, ".index"), new byte[] {1, 2, 3, 4, 5});
    loadInNewCache(directory);
    loadInNewCache(directory);
    assertThat(downloadCount).as("downloads after a damaged index").hasValue(1);

    Files.write(jarFile, flipBit(JAR, JAR.length / 2));
    assertThat(loadInNewCache(directory).getId()).isEqualTo(ID);
    assertThat(downloadCount).hasValue(2);

    Files.delete(jarFile);
    Files.delete(indexFile);
    assertThat(loadInNewCache(directory).getId()).isEqualTo(ID);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void indexIsRefusedAfterAnyChangeOfItselfOrOfTheJar() {
    byte[] index = JarIndex.scanRelease(JAR).encodeIndex(JAR);
    assertThat(JarIndex.decodeIndex(index, ID, JAR)).isPresent();
    assertThat(JarIndex.decodeIndex(index, Hashes.computeSha256(index), JAR)).isEmpty();
    for (int offset = 0; offset < index.length; offset++) {
      assertThat(JarIndex.decodeIndex(flipBit(index, offset), ID, JAR)).isEmpty();
      assertThat(JarIndex.decodeIndex(Arrays.copyOf(index, offset), ID, JAR)).isEmpty();
    }
    for (int offset = 0; offset < JAR.length; offset++) {
      assertThat(JarIndex.decodeIndex(index, ID, flipBit(JAR, offset))).isEmpty();
      assertThat(JarIndex.decodeIndex(index, ID, Arrays.copyOf(JAR, offset))).isEmpty();
    }
  }

  private Release loadInNewCache(Path directory) {
    JarSource source =
        _ -> {
          downloadCount.incrementAndGet();
          return CompletableFuture.completedFuture(JAR);
        };
    StoredReleases files = new StoredReleases(directory, Release::load);
    WorkerEnvironment environment = new SystemEnvironment();
    try (LogicWatchdog watchdog = new LogicWatchdog(Duration.ofMinutes(1), environment);
        ReleaseCache cache = new ReleaseCache(source, files, watchdog, environment, 300 << 20)) {
      Release release = cache.getRelease(ID);
      // One thread accesses the files, so this read follows the write of the index.
      var _ = files.readSize(ID);
      return release;
    }
  }

  private static Path getPath(Path directory, String suffix) {
    return directory.resolve(Hashes.formatHex(ID) + suffix);
  }

  private static byte[] flipBit(byte[] bytes, int offset) {
    byte[] copy = bytes.clone();
    copy[offset] ^= 1;
    return copy;
  }

  private static byte[] createJar() {
    Map<String, byte[]> entries = ReleaseCompiler.compileClasses(SOURCE);
    entries.put("lib/data.jar", ReleaseCompiler.createJar(Map.of("data", new byte[] {1, 2, 3})));
    return ReleaseCompiler.createJar(entries);
  }
}
