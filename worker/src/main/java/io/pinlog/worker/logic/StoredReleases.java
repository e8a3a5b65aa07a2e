package io.pinlog.worker.logic;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.PrivateFiles;
import io.pinlog.client.Futures;
import io.pinlog.engine.Release;
import io.pinlog.engine.loading.JarIndex;
import io.pinlog.engine.loading.ReleaseArchive;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the JARs in the node's own directory, and keeps a {@link JarIndex} beside each. That spares
 * a restarted worker and its handler processes the download and the scan of each release
 * (journal/restart-cost.md). After any failure the caller downloads the JAR, which makes the store
 * repair its copy. Thread-safe.
 */
public final class StoredReleases {
  /** The system property with the directory. Handler processes inherit it. */
  public static final String DIRECTORY_PROPERTY = "pinlog.releases.directory";

  private static final Logger LOG = LoggerFactory.getLogger(StoredReleases.class);

  /** On a virtual thread, a slow disk would block a carrier of steps. */
  private static final Executor DISK_EXECUTOR =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("release-files").daemon().factory());

  static final class IndexedJar {
    final byte[] content;
    final JarIndex index;

    IndexedJar(byte[] content, JarIndex index) {
      this.content = content;
      this.index = index;
    }
  }

  private final Path directory;
  private final Function<ReleaseArchive, Release> loader;

  StoredReleases(Path directory, Function<ReleaseArchive, Release> loader) {
    this.loader = loader;
    this.directory = directory;
  }

  /** Returns null without {@link #DIRECTORY_PROPERTY}. */
  public static @Nullable StoredReleases findForProcess(Function<ReleaseArchive, Release> loader) {
    String directory = System.getProperty(DIRECTORY_PROPERTY);
    return directory == null ? null : new StoredReleases(Path.of(directory), loader);
  }

  Release loadRelease(byte[] jar, JarIndex index) {
    return loader.apply(ReleaseArchive.parseJar(jar, index));
  }

  /** Blocks. Returns the JAR's size in bytes, or 0 if it or its index is missing. */
  long readSize(ByteString release) {
    return Futures.await(
        CompletableFuture.supplyAsync(
            () ->
                Files.exists(getPath(release, ".index"))
                    ? getPath(release, ".jar").toFile().length()
                    : 0,
            DISK_EXECUTOR));
  }

  /** Blocks. Returns empty unless the JAR and its index are intact. */
  Optional<IndexedJar> readJar(ByteString release) {
    return Futures.await(CompletableFuture.supplyAsync(() -> readFiles(release), DISK_EXECUTOR));
  }

  /** The file is not synced, and may be written twice at once, because readers verify it. */
  CompletableFuture<?> writeIndex(ByteString release, byte[] encodedIndex) {
    return CompletableFuture.runAsync(
        () -> {
          if (Files.exists(getPath(release, ".jar"))) {
            try (OutputStream output = PrivateFiles.openOutput(getPath(release, ".index"))) {
              output.write(encodedIndex);
            } catch (IOException e) {
              LOG.debug("Cannot write the index of release {}", Hashes.formatHex(release), e);
            }
          }
        },
        DISK_EXECUTOR);
  }

  private Optional<IndexedJar> readFiles(ByteString release) {
    try {
      byte[] jar = Files.readAllBytes(getPath(release, ".jar"));
      return JarIndex.decodeIndex(Files.readAllBytes(getPath(release, ".index")), release, jar)
          .map(index -> new IndexedJar(jar, index));
    } catch (IOException e) {
      LOG.debug("Cannot read release {} in {}", Hashes.formatHex(release), directory, e);
      return Optional.empty();
    }
  }

  private Path getPath(ByteString release, String suffix) {
    return directory.resolve(Hashes.formatHex(release) + suffix);
  }
}
