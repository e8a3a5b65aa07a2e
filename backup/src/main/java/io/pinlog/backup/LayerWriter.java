package io.pinlog.backup;

import static io.pinlog.client.Futures.await;

import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import io.pinlog.api.BackupPieces;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.BackupFile;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.BackupPiece;
import io.pinlog.api.v1.BackupResponse;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.PartitionBackup;
import io.pinlog.api.v1.PartitionIndex;
import io.pinlog.api.v1.PartitionProgress;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.PinlogClient;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Adds one backup of feature level 4. The leaders write the data, and this process only directs
 * them. In rounds, each partition copies what it has up to a marker, until little is left. Then a
 * consistent cut is chosen, and the leaders add the tails up to it. Not thread-safe; blocks.
 */
final class LayerWriter {
  private static final int MAX_ATTEMPT_COUNT = 100;
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  /** A partition without a worker deletes nothing, and cannot confirm a pause. */
  private static final Duration PAUSE_TIMEOUT = Duration.ofSeconds(3);

  /** A tail has the writes since the last round began, and a change of a leader repeats it. */
  private static final Duration MAX_TAIL_AGE = Duration.ofSeconds(10);

  /** Under a load near the location's bandwidth, more rounds would not shorten the tails. */
  private static final int MAX_ROUND_COUNT = 5;

  enum Mode {
    /** Reads every earlier file that the new backup needs, and fails if one is damaged. */
    VERIFIED,
    /** Reads only the files that were modified after their manifest. */
    UNVERIFIED,
    /** Reads the files in turn while it adds cuts, and copies the data of a damaged one again. */
    CONTINUOUS
  }

  private final Mode mode;
  private final PinlogClient client;
  private final ClusterReader reader;
  private final BackupLocation location;
  private final BackupVerifier verifier;
  private final MissingFileFinder missingFileFinder;
  private final Consumer<String> progress;
  private final PartitionUpload.Context context;

  private BackupManifest previous;
  private List<PartitionUpload> uploads = List.of();
  private boolean pausesDeletions;
  private String obstacle = "";

  /** Whether the cluster's own activity has prevented the last cut, and no failure. */
  private boolean isObstacleActivity;

  LayerWriter(
      PinlogClient client,
      BackupLocation location,
      BackupManifest previous,
      String clusterId,
      Mode mode,
      Consumer<String> progress)
      throws IOException {
    this.mode = mode;
    this.client = client;
    this.location = location;
    this.previous = previous;
    this.progress = progress;
    reader = new ClusterReader(client);
    verifier = new BackupVerifier(location);
    missingFileFinder = new MissingFileFinder(location);
    context =
        new PartitionUpload.Context(
            new NodeRequests(client, progress),
            location,
            new ProgressFiles(location, clusterId, previous.getBackupId()),
            BackupPieces.PROBE_PREFIX + UUID.randomUUID(),
            mode == Mode.CONTINUOUS);
  }

  void writeBackup(BackupManifest.Builder manifest) throws IOException, InterruptedException {
    startUploads();
    Stopwatch tailAge = runRounds();
    List<PartitionIndex> indexes = tryWriteCut(manifest);
    FailureReporter failures = new FailureReporter("choose a consistent cut", progress);
    int failureCount = 0;
    while (indexes.isEmpty()) {
      failures.recordFailure(obstacle);
      // A cutover changes import fences for as long as it lasts.
      if (!isObstacleActivity && ++failureCount == MAX_ATTEMPT_COUNT) {
        throw new PinlogException(
            ErrorCode.UNAVAILABLE,
            "None of %d attempts found a consistent cut; repeat the backup, which continues. The last obstacle: %s"
                .formatted(MAX_ATTEMPT_COUNT, obstacle));
      }
      Thread.sleep(RETRY_DELAY);
      followSplits();
      if (tailAge.elapsed().compareTo(MAX_TAIL_AGE) > 0) {
        tailAge = runRounds();
      }
      indexes = tryWriteCut(manifest);
    }
    Parallel.runAll(
        indexes, index -> verifier.checkPieces(LayerChains.listLayers(index), Instant.MAX));
    location.writeManifest(manifest.build());
    try {
      context.progressFiles().deleteFiles();
    } catch (PinlogException | IOException e) {
      progress.accept("Cannot delete the progress files, which no backup needs: " + e.getMessage());
    }
  }

  /**
   * Returns whether the location has every file of the cut that {@link #tryWriteCut} has just
   * written. If not, a round must follow, and the next cut writes those files again.
   */
  boolean confirmFiles(BackupManifest cut, List<PartitionIndex> indexes) throws IOException {
    List<BackupFile> files = new ArrayList<>(BackupVerifier.listFiles(cut));
    indexes.forEach(
        index -> files.addAll(BackupVerifier.listPieceFiles(LayerChains.listLayers(index))));
    Set<BackupFile> missingFiles = missingFileFinder.findMissingFiles(files);
    if (missingFiles.isEmpty()) {
      return true;
    }
    progress.accept(
        "%s has %d missing or damaged files, such as %s; copying their data again"
            .formatted(location, missingFiles.size(), missingFiles.iterator().next().getName()));
    // The next cut reuses none of its files.
    previous = BackupManifest.getDefaultInstance();
    for (int index = 0; index < indexes.size(); index++) {
      if (BackupVerifier.listPieceFiles(indexes.get(index).getChain().getLayersList()).stream()
          .anyMatch(missingFiles::contains)) {
        uploads.get(index).discardLayers();
      }
    }
    return false;
  }

  /** Makes the next {@link #confirmFiles} check every file. */
  void requireListing() {
    missingFileFinder.requireListing();
  }

  /** Continues after the published manifest {@code completed}. */
  void startNextBackup(BackupManifest completed) {
    previous = completed;
    for (int index = 0; index < uploads.size(); index++) {
      uploads.get(index).setPreviousLogIndex(completed.getPartitions(index).getLogIndex());
    }
    pausesDeletions = false;
    context.progressFiles().setPreviousBackupId(completed.getBackupId());
  }

  /** A round must follow. */
  void compactChains() {
    Parallel.runAll(uploads, upload -> upload.compactChain(this::reportDamageOrThrow));
  }

  /** Returns only if a continuous backup can copy the data of a damaged file again. */
  private void reportDamageOrThrow(PinlogException error) {
    if (mode != Mode.CONTINUOUS || !BackupLocation.isDamageError(error)) {
      throw error;
    }
    progress.accept(error.getFailure().getMessage() + "; copying its data again");
  }

  void followSplits() {
    uploads = divideUploads(uploads);
  }

  /** Returns why the last attempt found no cut. */
  String getObstacle() {
    return obstacle;
  }

  /** Checks the files of the previous backup as the {@link Mode} says. */
  void startUploads() throws IOException {
    List<GroupInfo> partitions = listPartitions();
    if (Parallel.mapAll(partitions, reader::isRestoring).contains(true)) {
      throw new PinlogException(
          ErrorCode.CONFLICT, "The cluster is a standby, or has an unfinished restore");
    }
    Instant intactTime =
        mode == Mode.VERIFIED ? Instant.MIN : location.readManifestTime(previous.getNumber());
    uploads = Parallel.mapAll(partitions, partition -> startUpload(partition, intactTime));
    try {
      if (previous.getNumber() > 0) {
        verifier.checkFiles(
            BackupVerifier.listFiles(previous.toBuilder().clearPartitions().build()), intactTime);
      }
    } catch (PinlogException e) {
      reportDamageOrThrow(e);
      previous = BackupManifest.getDefaultInstance();
    }
    location.writeObject(context.probeName(), new byte[0]);
    location.setProbeName(context.probeName());
    if (mode == Mode.CONTINUOUS) {
      location.checkConditionalUploads(context.probeName());
    }
  }

  private PartitionUpload startUpload(GroupInfo partition, Instant intactTime) throws IOException {
    PartitionBackup earlier =
        previous.getPartitionsList().stream()
            .filter(backup -> Slots.containsRange(backup.getSlots(), partition.getSlots()))
            .findAny()
            .orElse(PartitionBackup.getDefaultInstance());
    PartitionProgress.Builder completed = PartitionProgress.newBuilder();
    if (earlier.hasIndexFile()) {
      completed.setChain(verifier.readIndex(earlier).getChain());
    }
    Optional<PartitionProgress> resumed =
        context.progressFiles().findProgress(partition.getSlots(), mode == Mode.VERIFIED);
    PartitionUpload upload =
        new PartitionUpload(
            context, partition, resumed.orElse(completed.build()), earlier.getLogIndex());
    try {
      // The check of a progress file has covered its whole chain.
      if (resumed.isEmpty()) {
        verifier.checkPieces(completed.getChain().getLayersList(), intactTime);
      }
    } catch (PinlogException e) {
      reportDamageOrThrow(e);
      upload.discardLayers();
    }
    return upload;
  }

  /** Returns a stopwatch that started with the last round. */
  Stopwatch runRounds() {
    for (int round = 1; ; round++) {
      Stopwatch age = Stopwatch.createStarted();
      // The marker of an interrupted run may be days old.
      boolean isResumed = uploads.stream().anyMatch(PartitionUpload::hasOpenLayers);
      Parallel.runConcurrently(uploads, this::extendChain);
      if (round == MAX_ROUND_COUNT || (!isResumed && age.elapsed().compareTo(MAX_TAIL_AGE) < 0)) {
        return age;
      }
      progress.accept(
          String.format(
              Locale.ROOT,
              "Wrote %,d bytes; copying the later writes",
              location.writtenBytes.get()));
    }
  }

  private void extendChain(PartitionUpload upload) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        if (upload.needsMarker()) {
          upload.extendChain();
        }
        return;
      } catch (PinlogException e) {
        if (e.getCode() != ErrorCode.WRONG_PARTITION || attempt == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
      // The map shows a split some time after the partition has applied it.
      Parallel.sleepFor(RETRY_DELAY);
      List<PartitionUpload> halves = divideUploads(List.of(upload));
      if (halves.size() > 1) {
        replaceUpload(upload, halves);
        Parallel.runConcurrently(halves, this::extendChain);
        return;
      }
    }
  }

  /**
   * The halves must outlast a failed round. New ones would each add a marker, and so evict that of
   * the latest backup.
   */
  private synchronized void replaceUpload(PartitionUpload parent, List<PartitionUpload> halves) {
    uploads =
        uploads.stream()
            .flatMap(upload -> upload.equals(parent) ? halves.stream() : Stream.of(upload))
            .toList();
  }

  private List<PartitionUpload> divideUploads(List<PartitionUpload> earlier) {
    List<GroupInfo> partitions = listPartitions();
    List<PartitionUpload> divided = new ArrayList<>();
    for (PartitionUpload upload : earlier) {
      List<GroupInfo> parts =
          partitions.stream()
              .filter(part -> Slots.containsRange(upload.partition.getSlots(), part.getSlots()))
              .toList();
      divided.addAll(
          parts.size() > 1 ? parts.stream().map(upload::createHalf).toList() : List.of(upload));
    }
    return divided;
  }

  /** Completes {@code manifest} and returns its indexes, or returns none if it found no cut. */
  List<PartitionIndex> tryWriteCut(BackupManifest.Builder manifest) throws IOException {
    List<GroupInfo> partitions = uploads.stream().map(upload -> upload.partition).toList();
    MetadataCopy metadata = new MetadataCopy(reader.readMetadata());
    List<BackupResponse> catalogs;
    List<PartitionIndex> indexes;
    try (CutChoice choice = new CutChoice(context.nodes(), partitions)) {
      if (!chooseCut(choice, metadata)) {
        return List.of();
      }
      catalogs = choice.selectCommits();
      indexes =
          Parallel.mapConcurrently(
              listUploadIndexes(),
              index -> uploads.get(index).uploadTail(choice.holdId, catalogs.get(index)));
    } catch (PinlogException e) {
      if (!CutChoice.canRepeat(e)) {
        throw e;
      }
      obstacle = e.getFailure().getMessage();
      isObstacleActivity = false;
      return List.of();
    }
    metadata.writeFiles(client, location, catalogs, previous, manifest);
    manifest.addAllPartitions(
        Parallel.mapAll(
            listUploadIndexes(), index -> writeIndex(partitions.get(index), indexes.get(index))));
    // The level may have risen since the manifest was started.
    manifest.setFeatureLevel(
        Math.max(
            manifest.getFeatureLevel(),
            FeatureLevels.getActiveLevel(await(new ClusterClient(client).getClusterMap()))));
    return indexes;
  }

  private boolean chooseCut(CutChoice choice, MetadataCopy metadata) {
    CutChoice.Outcome outcome;
    try (var _ = pausesDeletions ? new DeletionPause(client.withTimeout(PAUSE_TIMEOUT)) : null) {
      outcome = choice.chooseCut();
    }
    isObstacleActivity = true;
    pausesDeletions |= outcome == CutChoice.Outcome.STREAM_DELETED;
    obstacle =
        outcome == CutChoice.Outcome.STREAM_DELETED
            ? "a stream was deleted"
            : "a deployment, an import fence or the metadata changed";
    return outcome == CutChoice.Outcome.CHOSEN
        && metadata.matchesCopy(new MetadataCopy(reader.readMetadata()));
  }

  private PartitionBackup writeIndex(GroupInfo partition, PartitionIndex index) throws IOException {
    byte[] content = index.toByteArray();
    ByteString sha256 = Hashes.computeSha256(content);
    for (PartitionBackup earlier : previous.getPartitionsList()) {
      if (earlier.getIndexFile().getSha256().equals(sha256)) {
        return earlier;
      }
    }
    List<BackupPiece> pieces = LayerChains.listOwnPieces(index, partition.getSlots());
    return PartitionBackup.newBuilder()
        .setGroupId(partition.getGroupId())
        .setSlots(partition.getSlots())
        .setLogIndex(index.getActivation().getLogIndex())
        .setRecordCount(pieces.stream().mapToLong(BackupPiece::getRecordCount).sum())
        .setPieceBytes(pieces.stream().mapToLong(BackupPiece::getSizeBytes).sum())
        .setIndexFile(
            location.writeContent(
                BackupPieces.formatDirectory(partition.getGroupId()) + "/", content, ".index"))
        .build();
  }

  private List<GroupInfo> listPartitions() {
    return await(new ClusterClient(client).listPartitions());
  }

  private List<Integer> listUploadIndexes() {
    return IntStream.range(0, uploads.size()).boxed().toList();
  }
}
