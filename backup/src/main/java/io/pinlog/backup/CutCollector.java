package io.pinlog.backup;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.BackupPieces;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.PartitionIndex;
import io.pinlog.objectstore.ObjectStore.ObjectInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the files of a continuous backup that its latest cut does not need. A file is deleted
 * only after a cut that was published after the file was last needed or first seen. So the files of
 * a competing shipper are deleted only if its manifest is going to be refused. Deletions run in the
 * background, so that failing ones delay no cut. Not thread-safe.
 */
final class CutCollector {
  /** How often it lists the location, for the files of failed attempts and of earlier shippers. */
  private static final Duration LISTING_INTERVAL = Duration.ofMinutes(10);

  /** Above what a cut adds, so that the deletions keep up. */
  private static final int MAX_DELETIONS_PER_PARTITION = 16;

  private static final Pattern SHIPPED_NAME =
      Pattern.compile(
          "(partition-\\d+/[0-9a-f]{64}|[0-9a-f]{64}\\.(jar|metadata)|cuts/\\d+\\.manifest).*");

  /**
   * @param affectsCut the cut may lack a file that was uploaded during the deletion
   */
  record DeletionResult(boolean hasEnded, boolean affectsCut, Optional<PinlogException> failure) {
    static final DeletionResult NONE = new DeletionResult(false, false, Optional.empty());
  }

  /** {@code listedNames} is empty unless the deletion has listed the location. */
  private record Deletion(
      Set<String> names, CompletableFuture<Optional<List<String>>> listedNames) {}

  private final Executor threads;
  private final Duration retention;
  private final BackupLocation root;
  private final BackupLocation location;

  /** When each file became unused, from oldest to newest. */
  private final Map<String, Long> unusedNanosByName = new LinkedHashMap<>();

  private @Nullable Deletion deletion;
  private Set<String> usedNames = Set.of();
  private long listingNanos = System.nanoTime() - LISTING_INTERVAL.toNanos();

  /** A file stays for {@code retention} after it was last needed. */
  CutCollector(BackupLocation root, Duration retention, Executor threads) {
    this.threads = threads;
    this.retention = retention;
    this.root = root;
    location = root.selectCuts();
  }

  /**
   * Must precede the check of each cut's files. Ends the current deletion if that has finished, or
   * else if it includes a file of {@code cut}, which has been uploaded again. Only that case waits.
   */
  DeletionResult finishDeletion(BackupManifest cut, List<PartitionIndex> indexes) {
    Deletion current = deletion;
    if (current == null) {
      return DeletionResult.NONE;
    }
    boolean affectsCut = !Collections.disjoint(listNames(cut, indexes), current.names());
    if (!affectsCut && !current.listedNames().isDone()) {
      return DeletionResult.NONE;
    }
    deletion = null;
    try {
      Optional<List<String>> listedNames = await(current.listedNames());
      current.names().forEach(unusedNanosByName::remove);
      if (listedNames.isPresent()) {
        listedNames.get().forEach(this::addIfUnused);
        listingNanos = System.nanoTime();
      }
      return new DeletionResult(/* hasEnded= */ true, affectsCut, Optional.empty());
    } catch (PinlogException e) {
      return new DeletionResult(/* hasEnded= */ true, affectsCut, Optional.of(e));
    }
  }

  /** Must follow the publication of each cut. */
  void addCut(BackupManifest cut, List<PartitionIndex> indexes) {
    Set<String> previousNames = usedNames;
    usedNames = listNames(cut, indexes);
    unusedNanosByName.keySet().removeIf(usedNames::contains);
    previousNames.forEach(this::addIfUnused);
  }

  /**
   * Starts a deletion, unless one has not ended. The caller has added {@code cut}, and found no
   * fence afterwards.
   */
  void startDeletion(BackupManifest cut) {
    if (deletion != null) {
      return;
    }
    long nowNanos = System.nanoTime();
    List<String> dueNames =
        unusedNanosByName.entrySet().stream()
            .takeWhile(entry -> nowNanos - entry.getValue() > retention.toNanos())
            .limit((long) MAX_DELETIONS_PER_PARTITION * cut.getPartitionsCount())
            .map(Map.Entry::getKey)
            .toList();
    boolean isListingDue = nowNanos - listingNanos >= LISTING_INTERVAL.toNanos();
    CompletableFuture<Optional<List<String>>> listedNames = new CompletableFuture<>();
    deletion = new Deletion(Set.copyOf(dueNames), listedNames);
    threads.execute(
        () -> {
          try {
            Parallel.runAll(dueNames, this::deleteFile);
            listedNames.complete(isListingDue ? Optional.of(listFiles(cut)) : Optional.empty());
          } catch (IOException | RuntimeException | Error e) {
            listedNames.completeExceptionally(e);
          }
        });
  }

  private Set<String> listNames(BackupManifest cut, List<PartitionIndex> indexes) {
    Set<String> names = new HashSet<>(Set.of(location.formatManifestName(cut.getNumber())));
    BackupVerifier.listFiles(cut).forEach(file -> names.add(file.getName()));
    for (PartitionIndex index : indexes) {
      Stream.concat(index.getChain().getLayersList().stream(), index.getTailLayersList().stream())
          .flatMap(layer -> layer.getPiecesList().stream())
          .forEach(piece -> names.add(BackupPieces.formatName(piece)));
    }
    return names;
  }

  private List<String> listFiles(BackupManifest cut) throws IOException {
    if (root.findLatestNumber() > 0) {
      throw CutShipper.createMixedLocationError(location);
    }
    List<String> directories = new ArrayList<>(List.of("", BackupLocation.CUT_DIRECTORY));
    cut.getPartitionsList()
        .forEach(
            partition -> directories.add(BackupPieces.formatDirectory(partition.getGroupId())));
    return Parallel.mapAll(directories, location::describeObjects).stream()
        .flatMap(List::stream)
        .map(ObjectInfo::name)
        .filter(SHIPPED_NAME.asMatchPredicate())
        .toList();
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
