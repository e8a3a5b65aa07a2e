package io.pinlog.backup;

import io.pinlog.api.BackupPieces;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.PartitionIndex;
import io.pinlog.objectstore.ObjectStore.ObjectInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Deletes the files of a continuous backup that its latest cut does not need. A file is deleted
 * only after a cut that was published after the file was last needed or first seen. So the files of
 * a competing shipper are deleted only if its manifest is going to be refused. Not thread-safe;
 * blocks.
 */
final class CutCollector {
  /** How often it lists the location, for the files of failed attempts and of earlier shippers. */
  private static final Duration LISTING_INTERVAL = Duration.ofMinutes(10);

  /** Above what a cut adds, and small enough not to delay the next one. */
  private static final int MAX_DELETIONS_PER_PARTITION = 16;

  private static final Pattern SHIPPED_NAME =
      Pattern.compile(
          "(partition-\\d+/[0-9a-f]{64}|[0-9a-f]{64}\\.(jar|metadata)|cuts/\\d+\\.manifest).*");

  private final Duration retention;
  private final BackupLocation root;
  private final BackupLocation location;

  /** When each file became unused, from oldest to newest. */
  private final Map<String, Long> unusedNanosByName = new LinkedHashMap<>();

  private Set<String> usedNames = Set.of();
  private long listingNanos = System.nanoTime() - LISTING_INTERVAL.toNanos();

  /** A file stays for {@code retention} after it was last needed. */
  CutCollector(BackupLocation root, Duration retention) {
    this.retention = retention;
    this.root = root;
    location = root.selectCuts();
  }

  /** Must follow the publication of each cut. */
  void addCut(BackupManifest cut, List<PartitionIndex> indexes) {
    Set<String> names = new HashSet<>(Set.of(location.formatManifestName(cut.getNumber())));
    BackupVerifier.listFiles(cut).forEach(file -> names.add(file.getName()));
    for (PartitionIndex index : indexes) {
      Stream.concat(index.getChain().getLayersList().stream(), index.getTailLayersList().stream())
          .flatMap(layer -> layer.getPiecesList().stream())
          .forEach(piece -> names.add(BackupPieces.formatName(piece)));
    }
    Set<String> previousNames = usedNames;
    usedNames = names;
    unusedNanosByName.keySet().removeIf(names::contains);
    previousNames.forEach(this::addIfUnused);
  }

  /** The caller has added {@code cut}, and found no fence afterwards. */
  void deleteUnusedFiles(BackupManifest cut) throws IOException {
    long nowNanos = System.nanoTime();
    List<String> dueNames =
        unusedNanosByName.entrySet().stream()
            .takeWhile(entry -> nowNanos - entry.getValue() > retention.toNanos())
            .limit((long) MAX_DELETIONS_PER_PARTITION * cut.getPartitionsCount())
            .map(Map.Entry::getKey)
            .toList();
    Parallel.runAll(dueNames, this::deleteFile);
    dueNames.forEach(unusedNanosByName::remove);
    if (nowNanos - listingNanos >= LISTING_INTERVAL.toNanos()) {
      listFiles(cut);
      listingNanos = nowNanos;
    }
  }

  private void listFiles(BackupManifest cut) throws IOException {
    if (root.findLatestNumber() > 0) {
      throw CutShipper.createMixedLocationError(location);
    }
    List<String> directories = new ArrayList<>(List.of("", BackupLocation.CUT_DIRECTORY));
    cut.getPartitionsList()
        .forEach(
            partition -> directories.add(BackupPieces.formatDirectory(partition.getGroupId())));
    Parallel.mapAll(directories, location::describeObjects).stream()
        .flatMap(List::stream)
        .map(ObjectInfo::name)
        .filter(SHIPPED_NAME.asMatchPredicate())
        .forEach(this::addIfUnused);
  }

  private void addIfUnused(String name) {
    if (!usedNames.contains(name)) {
      unusedNanosByName.putIfAbsent(name, System.nanoTime());
    }
  }

  private void deleteFile(String name) throws IOException {
    location.callStore(
        () -> {
          location.store.deleteObjects(name);
          return name;
        });
  }
}
