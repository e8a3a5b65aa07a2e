package io.pinlog.backup;

import static io.pinlog.client.Futures.await;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RetentionPolicies;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.BackupFile;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.BackupResponse;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.HistoryTail;
import io.pinlog.api.v1.MetadataCommand;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.api.v1.PartitionBackup;
import io.pinlog.api.v1.RestoreBatch;
import io.pinlog.api.v1.RestoreCommand;
import io.pinlog.api.v1.RowsBackup;
import io.pinlog.api.v1.TableEntry;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.ReleaseClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Adds one backup to a locked directory. The cluster keeps no state for it.
 *
 * <p>A deletion during the copy removes records from before the cut. Another round then adds an
 * increment with a later cut, until one round has seen no deletion.
 */
public final class BackupWriter {
  private static final int MAX_ATTEMPT_COUNT = 100;
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  /** Deletions are paused after a round this short, or after this many rounds. */
  private static final Duration SHORT_ROUND_DURATION = Duration.ofSeconds(10);

  private static final int MAX_UNPAUSED_ROUND_COUNT = 4;

  private final PinlogClient client;
  private final ClusterReader reader;
  private final BackupDirectory directory;
  private LateRefusals lateRefusals;

  private final BackupManifest previous;
  private final BackupManifest.Builder manifest;

  /** The partitions of the current attempt. */
  private List<GroupInfo> partitions = List.of();

  /** What the previous backup and the completed rounds have copied. */
  private List<PartitionBackup> copiedPartitions = List.of();

  private int roundNumber;

  public BackupWriter(PinlogClient client, BackupDirectory directory) throws IOException {
    this.client = client;
    this.reader = new ClusterReader(client);
    this.directory = directory;
    this.lateRefusals = new LateRefusals(client);

    this.previous =
        directory.findLatestNumber() == 0
            ? BackupManifest.getDefaultInstance()
            : directory.readManifest(0);
    this.manifest =
        BackupManifest.newBuilder()
            .setBackupId(UUID.randomUUID().toString())
            .setNumber(previous.getNumber() + 1)
            .setClusterId(await(client.getClusterMap()).getClusterId())
            .setStartTimeMs(System.currentTimeMillis());
  }

  /** {@code token} is the one with which the client authenticates, or "" without security. */
  public BackupManifest writeBackup(String token) throws IOException, InterruptedException {
    if (previous.getNumber() > 0) {
      checkPreviousBackup();
    }
    TokenRevocations.addTokens(client, token, manifest);
    // An earlier release carries the history tails over without updating them.
    copiedPartitions = previous.getFeatureLevel() == 0 ? List.of() : previous.getPartitionsList();
    boolean pausesDeletions = false;
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      Stopwatch stopwatch = Stopwatch.createStarted();
      int completedCount = roundNumber;
      try (var _ = pausesDeletions ? new DeletionPause(client) : null) {
        if (tryWriteFiles()) {
          manifest.setFeatureLevel(reader.readFeatureLevel(partitions));
          directory.writeManifest(manifest.build());
          return manifest.build();
        }
      } catch (PinlogException e) {
        if (e.getFailure().getReason().equals(RetentionPolicies.DELETIONS_MISSED)) {
          copiedPartitions = List.of();
        } else if (e.getCode() != ErrorCode.WRONG_PARTITION) {
          throw e;
        }
        // The next round copies whole partitions.
        pausesDeletions = false;
      }
      pausesDeletions |=
          roundNumber > completedCount
              && (roundNumber >= MAX_UNPAUSED_ROUND_COUNT
                  || stopwatch.elapsed().compareTo(SHORT_ROUND_DURATION) < 0);
      Thread.sleep(RETRY_DELAY);
    }
    throw new PinlogException(
        ErrorCode.UNAVAILABLE,
        "Deployments, import fences or partitions changed during each of %d attempts; repeat the backup after the rollout, cutover or splits"
            .formatted(MAX_ATTEMPT_COUNT));
  }

  private void checkPreviousBackup() throws IOException {
    if (!previous.getClusterId().equals(manifest.getClusterId())) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "The directory has backups of cluster %s, not of cluster %s; use a new directory"
              .formatted(previous.getClusterId(), manifest.getClusterId()));
    }
    directory.verifyFiles(previous);
  }

  /**
   * Returns false if a stream was deleted meanwhile or, before it copies any record, if the
   * configuration changed around the cut.
   */
  private boolean tryWriteFiles() throws IOException {
    partitions = await(new ClusterClient(client).listPartitions());
    manifest.clearReleaseFiles();
    lateRefusals = new LateRefusals(client);
    List<MetadataEntry> metadata = reader.readMetadata();
    List<BackupResponse> initial = reader.readCatalogs(partitions);
    if (initial.stream().anyMatch(response -> response.getCatalog().getRestoring())) {
      throw new PinlogException(ErrorCode.CONFLICT, "The cluster has an unfinished restore");
    }
    List<BackupFile> stateFiles = Parallel.mapAll(partitions, this::writeState);
    List<List<RowsBackup>> rows =
        reader.readFeatureLevel(partitions) < FeatureLevels.FOURTH_LEVEL
            ? Collections.nCopies(partitions.size(), List.of())
            : Parallel.mapAll(
                listPartitionIndexes(),
                index -> writeRows(partitions.get(index), initial.get(index)));
    // The cluster's state at an instant between the first two rounds is a consistent cut. The third
    // round covers everything on which a record in the second can depend.
    List<BackupResponse> low = reader.readCatalogs(partitions);
    List<BackupResponse> middle = reader.readCatalogs(partitions);
    List<BackupResponse> high = reader.readCatalogs(partitions);
    if (!listConfigurationIndexes(initial).equals(listConfigurationIndexes(high))
        || !removeImportProgress(metadata).equals(removeImportProgress(reader.readMetadata()))) {
      return false;
    }
    writeReleases(metadata, high);
    // Older releases would fail on a token in the metadata file.
    writeMetadata(metadata.stream().filter(entry -> !ClusterReader.isTokenEntry(entry)).toList());
    manifest
        .clearTokenEntries()
        .addAllTokenEntries(metadata.stream().filter(ClusterReader::isTokenEntry).toList());
    Map<Integer, Long> cut = findCut(low, middle, high);
    copiedPartitions =
        Parallel.mapAll(
            listPartitionIndexes(),
            index -> {
              long logIndex = requireNonNull(cut.get(partitions.get(index).getGroupId()));
              return writePartition(
                      index,
                      high.get(index).toBuilder().setLogIndex(logIndex).build(),
                      cut,
                      initial.get(index).getLastDeletionIndex())
                  .setStateFile(stateFiles.get(index))
                  .clearRows()
                  .addAllRows(rows.get(index))
                  .build();
            });
    roundNumber++;
    manifest.clearPartitions().addAllPartitions(copiedPartitions);
    return listDeletionIndexes(initial)
        .equals(listDeletionIndexes(reader.readCatalogs(partitions)));
  }

  private Map<Integer, Long> findCut(
      List<BackupResponse> low, List<BackupResponse> middle, List<BackupResponse> high) {
    SignalDependencies dependencies = new SignalDependencies();
    Map<Integer, Long> maximum = new ConcurrentHashMap<>();
    Parallel.runAll(
        listPartitionIndexes(),
        index -> {
          GroupInfo partition = partitions.get(index);
          maximum.put(partition.getGroupId(), middle.get(index).getLogIndex());
          reader.readChanges(
              partition,
              low.get(index).getLogIndex(),
              high.get(index).getLogIndex(),
              /* deletionIndex= */ 0,
              page ->
                  page.forEach(change -> dependencies.addChange(partition.getGroupId(), change)));
        });
    return dependencies.findConsistentCut(maximum);
  }

  private BackupFile writeState(GroupInfo partition) throws IOException {
    return directory.writeCommands(
        formatFileName(partition, "state"),
        output -> {
          reader.readParkedHeads(
              partition,
              page -> writeBatch(output, RestoreBatch.newBuilder().addAllParkedHeads(page)));
          // Before the import entries, to which a conversion moves the refusals of level 1.
          reader.readWorkerState(partition, page -> writeBatch(output, page.toBuilder()));
          reader.readImportEntries(
              partition,
              page -> {
                lateRefusals.addCopiedEntries(page);
                writeBatch(output, RestoreBatch.newBuilder().addAllImportEntries(page));
              });
        });
  }

  private List<RowsBackup> writeRows(GroupInfo partition, BackupResponse catalog)
      throws IOException {
    return new RowBackups(reader, directory, partition)
        .writeRows(
            catalog.getCatalog(),
            copiedPartitions.stream()
                .filter(earlier -> earlier.getSlots().equals(partition.getSlots()))
                .flatMap(earlier -> earlier.getRowsList().stream())
                .toList(),
            formatFileName(partition, "rows-"));
  }

  /** A full copy takes the deletions up to {@code deletionIndex} from the tombstones. */
  private PartitionBackup.Builder writePartition(
      int index, BackupResponse catalog, Map<Integer, Long> cut, long deletionIndex)
      throws IOException {
    GroupInfo partition = partitions.get(index);
    // The halves of a partition that has split since the previous backup are copied in full, and so
    // is a partition with another history.
    PartitionBackup.Builder backup =
        copiedPartitions.stream()
            .filter(candidate -> candidate.getSlots().equals(partition.getSlots()))
            .findAny()
            .filter(candidate -> roundNumber > 0 || isContinued(partition, candidate, catalog))
            .orElse(PartitionBackup.getDefaultInstance())
            .toBuilder()
            .setGroupId(partition.getGroupId())
            .setSlots(partition.getSlots());
    long copiedDeletionIndex = backup.getLogIndex() == 0 ? deletionIndex : 0;
    HistoryTail.Builder tail = backup.getTailBuilder();
    if (copiedDeletionIndex > 0) {
      HistoryTails.addDeletions(tail, reader, partition, copiedDeletionIndex);
      backup.addRecordFiles(
          directory.writeCommands(
              formatRoundFileName(partition, "tombstones"),
              output ->
                  reader.readDeletionEntries(
                      partition,
                      page ->
                          writeBatch(
                              output, RestoreBatch.newBuilder().addAllImportEntries(page)))));
    }
    if (catalog.getLogIndex() > backup.getLogIndex()) {
      backup.addRecordFiles(
          directory.writeCommands(
              formatRoundFileName(partition, "records"),
              output ->
                  reader.readChanges(
                      partition,
                      backup.getLogIndex(),
                      catalog.getLogIndex(),
                      copiedDeletionIndex,
                      page -> {
                        HistoryTails.addChanges(tail, page);
                        backup.setRecordCount(backup.getRecordCount() + page.size());
                        writeBatch(output, RestoreBatch.newBuilder().addAllChanges(page));
                      })));
    } else if (catalog.getLogIndex() < backup.getLogIndex()) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Partition %d is behind the previous backup: expected a log index of at least %d, found %d"
              .formatted(partition.getGroupId(), backup.getLogIndex(), catalog.getLogIndex()));
    }
    List<TableEntry> refusals = readLateRefusals(partition, cut);
    if (!refusals.isEmpty()) {
      backup.addRecordFiles(
          directory.writeCommands(
              formatRoundFileName(partition, "refusals"),
              output ->
                  refusals.forEach(
                      entry ->
                          writeBatch(output, RestoreBatch.newBuilder().addImportEntries(entry)))));
    }
    return backup
        .setLogIndex(catalog.getLogIndex())
        .setCatalogFile(
            directory.writeCommands(
                formatFileName(partition, "catalog"),
                output -> output.accept(RestoreCommand.newBuilder().setActivate(catalog))));
  }

  /** A partition that is behind {@code backup} passes, and is refused by the caller. */
  private boolean isContinued(GroupInfo partition, PartitionBackup backup, BackupResponse catalog) {
    return catalog.getLogIndex() < backup.getLogIndex()
        || HistoryTails.isContinued(reader, partition, backup, catalog.getLastDeletionIndex());
  }

  private List<TableEntry> readLateRefusals(GroupInfo partition, Map<Integer, Long> cut) {
    ToLongFunction<String> cutIndexByStreamId =
        streamId ->
            partitions.stream()
                .filter(group -> Slots.containsSlot(group.getSlots(), Slots.computeSlot(streamId)))
                .mapToLong(group -> requireNonNull(cut.get(group.getGroupId())))
                .findAny()
                .orElseThrow();
    List<TableEntry> refusals = new ArrayList<>();
    reader.readImportEntries(
        partition, page -> refusals.addAll(lateRefusals.selectEntries(page, cutIndexByStreamId)));
    return refusals;
  }

  private void writeMetadata(List<MetadataEntry> metadata) throws IOException {
    manifest.setMetadataFile(
        directory.writeCommands(
            BackupDirectory.formatFileName(manifest.getNumber(), "metadata"),
            output ->
                metadata.forEach(
                    entry ->
                        output.accept(
                            RestoreCommand.newBuilder()
                                .setWriteMetadata(
                                    MetadataCommand.newBuilder().addEntries(entry))))));
  }

  private void writeReleases(List<MetadataEntry> metadata, List<BackupResponse> catalogs)
      throws IOException {
    Set<ByteString> releases =
        catalogs.stream()
            .flatMap(response -> response.getCatalog().getApplicationsList().stream())
            .flatMap(application -> application.getDeploymentsList().stream())
            .flatMap(deployment -> Deployments.getReferencedReleases(deployment).stream())
            .collect(Collectors.toCollection(HashSet::new));
    for (MetadataEntry entry : metadata) {
      if (entry.getKey().startsWith(Protocol.APPLICATION_STATE_KEY_PREFIX)) {
        releases.addAll(
            Deployments.getRetainedReleases(ApplicationState.parseFrom(entry.getValue())));
      }
    }
    for (BackupFile file : previous.getReleaseFilesList()) {
      if (releases.remove(file.getSha256())) {
        manifest.addReleaseFiles(file);
      }
    }
    for (ByteString release : releases) {
      byte[] jar = await(new ReleaseClient(client).downloadRelease(release));
      manifest.addReleaseFiles(directory.writeBytes(Hashes.formatHex(release) + ".jar", jar));
    }
  }

  private List<Integer> listPartitionIndexes() {
    return IntStream.range(0, partitions.size()).boxed().toList();
  }

  private String formatFileName(GroupInfo partition, String kind) {
    return BackupDirectory.formatFileName(
        manifest.getNumber(), "partition-" + partition.getGroupId() + "." + kind);
  }

  /** Names a file that the next round keeps. */
  private String formatRoundFileName(GroupInfo partition, String kind) {
    return formatFileName(partition, roundNumber == 0 ? kind : "round-" + roundNumber + "." + kind);
  }

  private static void writeBatch(
      Consumer<RestoreCommand.Builder> output, RestoreBatch.Builder builder) {
    RestoreBatch batch = builder.build();
    if (batch.getSerializedSize() > 0) {
      output.accept(RestoreCommand.newBuilder().setLoad(batch));
    }
  }

  private static List<Long> listConfigurationIndexes(List<BackupResponse> catalogs) {
    return catalogs.stream()
        .map(response -> response.getCatalog().getConfigurationIndex())
        .toList();
  }

  private static List<Long> listDeletionIndexes(List<BackupResponse> catalogs) {
    return catalogs.stream().map(BackupResponse::getLastDeletionIndex).toList();
  }

  /** A running import rewrites its progress and its verification continuously. */
  private static List<MetadataEntry> removeImportProgress(List<MetadataEntry> metadata) {
    return metadata.stream()
        .filter(entry -> !entry.getKey().startsWith(Protocol.IMPORT_PROGRESS_KEY_PREFIX))
        .filter(entry -> !entry.getKey().startsWith(Protocol.IMPORT_VERIFICATION_KEY_PREFIX))
        .toList();
  }
}
