package io.pinlog.backup;

import com.google.common.base.Stopwatch;
import io.pinlog.api.Hashes;
import io.pinlog.api.v1.BackupFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Checks that a location has the files of a cut, before the cut is published. Listing a large
 * location takes longer than a cut, so in between it checks only the new files of a directory,
 * which a node may have written to an empty mount point. It also reads the files in turn, to find
 * silent corruption. Not thread-safe; blocks.
 */
final class MissingFileFinder {
  /** Listings take at most this share of the time. */
  private static final int LISTING_TIME_DIVISOR = 50;

  /** A bucket charges for each page of a listing. */
  private static final Duration MIN_BUCKET_LISTING_INTERVAL = Duration.ofSeconds(20);

  /** About 22 GB a day, which may cross regions. */
  private static final long READ_BYTES_PER_SECOND = 256 << 10;

  private final BackupLocation location;
  private Set<BackupFile> foundFiles = Set.of();
  private long listingDueNanos = System.nanoTime();
  private long readDueNanos = System.nanoTime();

  /** Empty until the first read. That is of a random file, so that restarts starve no file. */
  private String lastReadName = "";

  MissingFileFinder(BackupLocation location) {
    this.location = location;
  }

  /** Returns the files that are absent, or that are found to be damaged. */
  Set<BackupFile> findMissingFiles(List<BackupFile> files) throws IOException {
    Optional<Path> directory = location.findDirectory();
    Set<BackupFile> missingFiles = new HashSet<>();
    if (System.nanoTime() - listingDueNanos >= 0) {
      Stopwatch elapsed = Stopwatch.createStarted();
      missingFiles.addAll(new BackupVerifier(location).listMissingFiles(files));
      listingDueNanos =
          System.nanoTime()
              + Math.max(
                  LISTING_TIME_DIVISOR * elapsed.elapsed().toNanos(),
                  directory.isPresent() ? 0 : MIN_BUCKET_LISTING_INTERVAL.toNanos());
    } else if (directory.isPresent()) {
      missingFiles.addAll(
          location.callStore(
              () ->
                  files.stream()
                      .filter(file -> !foundFiles.contains(file))
                      .filter(
                          file ->
                              directory.get().resolve(file.getName()).toFile().length()
                                  != file.getSizeBytes())
                      .toList()));
    }
    if (missingFiles.isEmpty() && System.nanoTime() - readDueNanos >= 0) {
      readNextFile(files).ifPresent(missingFiles::add);
    }
    if (missingFiles.isEmpty()) {
      foundFiles = new HashSet<>(files);
    } else {
      // Others may be missing too.
      requireListing();
    }
    return missingFiles;
  }

  void requireListing() {
    listingDueNanos = System.nanoTime();
  }

  /** Returns the file if it is damaged. */
  private Optional<BackupFile> readNextFile(List<BackupFile> files) throws IOException {
    BackupFile file =
        lastReadName.isEmpty()
            ? files.get(ThreadLocalRandom.current().nextInt(files.size()))
            : Collections.min(
                files,
                Comparator.comparing(
                        (BackupFile other) -> other.getName().compareTo(lastReadName) <= 0)
                    .thenComparing(BackupFile::getName));
    lastReadName = file.getName();
    readDueNanos =
        System.nanoTime()
            + Duration.ofSeconds(file.getSizeBytes()).dividedBy(READ_BYTES_PER_SECOND).toNanos();
    boolean isIntact =
        location
            .findObject(file.getName())
            .map(Hashes::computeSha256)
            .equals(Optional.of(file.getSha256()));
    return isIntact ? Optional.empty() : Optional.of(file);
  }
}
