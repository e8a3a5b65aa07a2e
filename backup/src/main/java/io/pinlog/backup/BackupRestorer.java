package io.pinlog.backup;

import static io.pinlog.client.Futures.await;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.BackupFile;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.BackupResponse;
import io.pinlog.api.v1.ConsumerGroupStatus;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.ImportFence;
import io.pinlog.api.v1.ImportPhase;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.api.v1.MetadataCommand;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.api.v1.PartitionBackup;
import io.pinlog.api.v1.PartitionIndex;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RestoreCommand;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StoredCatalog;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.ConsumerGroupClient;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.ReleaseClient;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Restores one backup. No partition is activated until everything has been loaded. */
public final class BackupRestorer {
  private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(5);

  private static final long MIN_PLAUSIBLE_TIME_MS =
      Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();

  /**
   * Above any partition's entry rate. Indexes stay below 2^53, which JSON holds exactly, until
   * 2500.
   */
  private static final long LOG_INDEXES_PER_MILLISECOND = 512;

  private static final int MAX_BATCH_ENTRY_COUNT = 16;

  private final PinlogClient client;
  private final ClusterReader reader;
  private final BackupLocation location;
  private final BackupVerifier verifier;
  private final BackupManifest manifest;

  public BackupRestorer(PinlogClient client, BackupLocation location, BackupManifest manifest) {
    this.client = client;
    this.reader = new ClusterReader(client);
    this.location = location;
    verifier = new BackupVerifier(location);
    this.manifest = manifest;
  }

  public void restoreBackup(Consumer<String> progress) throws IOException {
    if (resumeAfterActivation(progress)) {
      return;
    }
    checkTargetLevel();
    Map<GroupInfo, PartitionBackup> backups = checkTarget();
    progress.accept("Verifying the files of backup " + manifest.getNumber());
    verifier.checkFiles(BackupVerifier.listFiles(manifest), Instant.MIN);
    List<PartitionBackup> partitions = List.copyOf(backups.values());
    int targetLevel = FeatureLevels.getActiveLevel(await(client.getClusterMap()));
    Parallel.runAll(
        partitions,
        partition ->
            checkImportBuckets(
                readActivation(partition).getCatalog(), partition.getSlots(), targetLevel));
    List<PartitionRestore> staged =
        BackupLocation.hasLayers(manifest) ? stageLayers(backups, progress) : List.of();
    // Both can take long.
    if (!List.copyOf(checkTarget().values()).equals(partitions)) {
      throw new PinlogException(
          ErrorCode.CONFLICT, "A partition has split during the restore; repeat it");
    }
    // In sequence, so that of two concurrent restores, one fails before it has changed anything.
    for (PartitionBackup partition : partitions) {
      executeCommand(
          partition, RestoreCommand.newBuilder().setBegin(Empty.getDefaultInstance()).build());
    }
    restoreTokens(progress);
    progress.accept("Restoring records");
    if (staged.isEmpty()) {
      Parallel.runAll(partitions, this::loadFiles);
    } else {
      Parallel.runConcurrently(staged, PartitionRestore::adoptState);
    }
    // After the records, which can take longer than a node keeps an unreferenced JAR.
    progress.accept("Restoring releases");
    for (BackupFile file : manifest.getReleaseFilesList()) {
      restoreRelease(file);
    }
    restoreMetadata(/* requiresStandby= */ false);
    activatePartitions(partitions, progress);
  }

  void restoreRelease(BackupFile file) throws IOException {
    ReleaseClient releases = new ReleaseClient(client);
    Futures.<@Nullable Void>await(
        releases.replicateRelease(await(releases.uploadRelease(location.readFile(file)))));
  }

  void activatePartitions(List<PartitionBackup> partitions, Consumer<String> progress) {
    TokenRevocations.spreadRevocations(client);
    progress.accept("Activating partitions");
    if (isAtFifthLevel()) {
      // Once the partition of slot 0 is active, the nodes activate the others without this command.
      Map<Boolean, List<PartitionBackup>> byIsFirst =
          partitions.stream()
              .collect(
                  Collectors.partitioningBy(partition -> partition.getSlots().getStart() == 0));
      Parallel.runAll(byIsFirst.getOrDefault(false, List.of()), this::preparePartition);
      Parallel.runAll(byIsFirst.getOrDefault(true, List.of()), this::activatePartition);
    }
    Parallel.runAll(partitions, this::activatePartition);
    restoreCallerToken(progress);
  }

  /** The nodes verify each piece that they load, and the cluster stays empty meanwhile. */
  private List<PartitionRestore> stageLayers(
      Map<GroupInfo, PartitionBackup> backups, Consumer<String> progress) {
    NodeRequests nodes = new NodeRequests(client, progress);
    List<PartitionRestore> restores =
        Parallel.mapAll(
            List.copyOf(backups.entrySet()),
            backup -> {
              PartitionIndex index = verifier.readIndex(backup.getValue());
              verifier.checkPieces(LayerChains.listLayers(index), Instant.MAX);
              return new PartitionRestore(
                  nodes,
                  location,
                  manifest.getBackupId(),
                  backup.getKey(),
                  LayerChains.listStagedPieces(index, backup.getKey().getSlots()));
            });
    progress.accept("Loading the backup on the nodes");
    try {
      Parallel.runConcurrently(restores, PartitionRestore::stageState);
    } catch (PinlogException e) {
      if (e.getCode() == ErrorCode.INVALID_ARGUMENT) {
        // A damaged backup cannot be resumed.
        Parallel.runConcurrently(restores, PartitionRestore::discardState);
      }
      throw e;
    }
    return restores;
  }

  private void loadFiles(PartitionBackup partition) throws IOException {
    for (BackupFile file : partition.getRecordFilesList()) {
      executeFile(partition, file);
    }
    executeFile(partition, partition.getStateFile());
  }

  /** Returns the catalog and the log index of the partition's cut. */
  BackupResponse readActivation(PartitionBackup partition) throws IOException {
    if (partition.hasIndexFile()) {
      return verifier.readIndex(partition).getActivation();
    }
    BackupResponse.Builder activation = BackupResponse.newBuilder();
    CommandFiles.readCommands(
        location,
        partition.getCatalogFile(),
        command -> activation.mergeFrom(command.getActivate()));
    return activation.build();
  }

  void checkTargetLevel() {
    int targetLevel = FeatureLevels.getActiveLevel(await(client.getClusterMap()));
    if (targetLevel < manifest.getFeatureLevel()) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Backup %d: expected a cluster at feature level %d, found %d; upgrade the cluster, or choose an earlier backup with --number"
              .formatted(manifest.getNumber(), manifest.getFeatureLevel(), targetLevel));
    }
  }

  /** Returns whether it completed a restore of this backup that had activated a partition. */
  private boolean resumeAfterActivation(Consumer<String> progress) {
    List<GroupInfo> partitions = await(new ClusterClient(client).listPartitions());
    List<BackupResponse> catalogs = reader.readCatalogs(partitions);
    List<GroupInfo> inactive = new ArrayList<>();
    for (int index = 0; index < partitions.size(); index++) {
      StoredCatalog catalog = catalogs.get(index).getCatalog();
      if (!catalog.getBackupId().equals(manifest.getBackupId())) {
        return false;
      } else if (catalog.getRestoring()) {
        inactive.add(partitions.get(index));
      }
    }
    if (inactive.isEmpty()) {
      return restoreCallerToken(progress);
    } else if (inactive.size() == partitions.size()) {
      return false;
    }
    activatePartitions(
        inactive.stream().map(partition -> selectBackup(partition, partitions.size())).toList(),
        progress);
    return true;
  }

  private boolean isAtFifthLevel() {
    return FeatureLevels.getActiveLevel(await(client.getClusterMap())) >= FeatureLevels.FIFTH_LEVEL;
  }

  private void preparePartition(PartitionBackup partition) throws IOException {
    executeCommand(
        partition, RestoreCommand.newBuilder().setPrepare(createActivation(partition)).build());
  }

  private void activatePartition(PartitionBackup partition) throws IOException {
    executeCommand(
        partition, RestoreCommand.newBuilder().setActivate(createActivation(partition)).build());
  }

  private BackupResponse.Builder createActivation(PartitionBackup partition) throws IOException {
    BackupResponse.Builder activation = readActivation(partition).toBuilder();
    return activation.setLogIndexOffset(
        chooseLogIndexOffset(activation.getLogIndex(), System.currentTimeMillis()));
  }

  /**
   * Returns where the new cluster's log indexes start. Other restores of the same backup are
   * unknown here, and their epochs and checkpoints must not be valid in this cluster. The offset
   * therefore grows with time, faster than a log can. If the clock is behind the backup, it is
   * random instead.
   */
  static long chooseLogIndexOffset(long backupLogIndex, long timeMs) {
    long offset = timeMs * LOG_INDEXES_PER_MILLISECOND;
    return timeMs >= MIN_PLAUSIBLE_TIME_MS && offset > backupLogIndex
        ? offset
        : backupLogIndex + new SecureRandom().nextLong(1L << 40, 1L << 48);
  }

  /**
   * Accepts an empty cluster, or one with an unfinished restore of this backup. Returns the backup
   * of each of its partitions.
   */
  private Map<GroupInfo, PartitionBackup> checkTarget() {
    List<GroupInfo> partitions = await(new ClusterClient(client).listPartitions());
    Map<GroupInfo, PartitionBackup> backups = new LinkedHashMap<>();
    partitions.forEach(
        partition -> backups.put(partition, selectBackup(partition, partitions.size())));
    List<StoredCatalog> catalogs =
        reader.readCatalogs(partitions).stream()
            .map(BackupResponse::getCatalog)
            .filter(catalog -> catalog.getRevision() > 0)
            .toList();
    Optional<String> unfinishedBackupId =
        catalogs.stream()
            .filter(StoredCatalog::getRestoring)
            .map(StoredCatalog::getBackupId)
            .findAny();
    boolean acceptable =
        unfinishedBackupId.isPresent()
            ? catalogs.stream()
                .allMatch(catalog -> catalog.getBackupId().equals(manifest.getBackupId()))
            : catalogs.isEmpty()
                && reader.readMetadata().stream().allMatch(ClusterReader::isTokenEntry);
    if (!acceptable) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Expected an empty cluster, found %s; restore into a new cluster"
              .formatted(
                  unfinishedBackupId
                      .map(
                          id ->
                              id.equals(Protocol.STANDBY_BACKUP_ID)
                                  ? "a standby"
                                  : "an unfinished restore of backup " + id)
                      .orElse("releases, deployments or stream types")));
    } else if (catalogs.isEmpty()) {
      checkNoGroups();
    }
    return backups;
  }

  /** A consumer group needs no catalog entry, and the adoption would replace it. */
  void checkNoGroups() {
    List<ConsumerGroupStatus> groups = new ConsumerGroupClient(client).listGroups();
    if (!groups.isEmpty()) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Expected an empty cluster, found the consumer group %s; stop its consumers and delete it, or use a new cluster"
              .formatted(groups.getFirst().getGroup().getName()));
    }
  }

  /** A partition can take its slots from a larger one. Two partitions' log indexes cannot merge. */
  PartitionBackup selectBackup(GroupInfo partition, int partitionCount) {
    int minSlotCount = Slots.COUNT;
    for (PartitionBackup backup : manifest.getPartitionsList()) {
      if (Slots.containsRange(backup.getSlots(), partition.getSlots())) {
        return backup.toBuilder().setSlots(partition.getSlots()).build();
      }
      minSlotCount = Math.min(minSlotCount, Slots.countSlots(backup.getSlots()));
    }
    int requiredCount = Slots.COUNT / minSlotCount;
    throw new PinlogException(
        ErrorCode.CONFLICT,
        "Expected a cluster with at least %d partitions, found %d; create one with `--partitions %d` in `pinlog cluster init` or `pinlog cluster start`"
            .formatted(requiredCount, partitionCount, requiredCount));
  }

  /** Below feature level 5, nothing could delete the streams of a divided, abandoned bucket. */
  static void checkImportBuckets(StoredCatalog catalog, SlotRange partitionSlots, int targetLevel) {
    if (targetLevel >= FeatureLevels.FIFTH_LEVEL) {
      return;
    }
    for (ImportFence fence : catalog.getImportFencesList()) {
      int bucketCount = Slots.COUNT / Slots.countSlots(fence.getSlots());
      int partitionCount = Slots.COUNT / Slots.countSlots(partitionSlots);
      if (fence.getImporting() && bucketCount < partitionCount) {
        throw new PinlogException(
            ErrorCode.CONFLICT,
            "Expected a cluster at feature level 5, or with at most %d partitions, the bucket count of the unfinished import of %s; found %d at level %d"
                .formatted(bucketCount, fence.getStreamIdPrefix(), partitionCount, targetLevel));
      }
    }
  }

  /**
   * Nodes that keep their key file accept the old tokens, so they need the old revocations. Omits
   * the revocation of the caller's token, which would stop the restore.
   */
  void restoreTokens(Consumer<String> progress) throws IOException {
    if (!hasTokenEntries()) {
      TokenRevocations.listCaller(client);
      TokenRevocations.restoreNames(client, manifest, progress);
      return;
    }
    List<MetadataEntry> entries = listMissingTokenEntries();
    String callerSuffix =
        Protocol.REVOCATION_KEY_INFIX + TokenRevocations.findCallerName(client).orElse("");
    Predicate<MetadataEntry> isCaller = entry -> entry.getKey().endsWith(callerSuffix);
    Parallel.runAll(
        entries.stream().filter(isCaller.negate()).toList(),
        entry -> writeMetadataEntry(entry, /* requiresStandby= */ false));
    deferRevocations(entries.stream().filter(isCaller).toList());
    TokenRevocations.listCaller(client);
  }

  /** The nodes write {@code revocations} if this command ends during the activation. */
  private void deferRevocations(List<MetadataEntry> revocations) {
    if (revocations.isEmpty() || !isAtFifthLevel()) {
      return;
    }
    MetadataCommand.Builder command = MetadataCommand.newBuilder();
    revocations.forEach(entry -> command.addEntries(entry.toBuilder().clearRevision()));
    writeMetadata(
        List.of(
            MetadataEntry.newBuilder()
                .setKey(Protocol.DEFERRED_REVOCATION_KEY)
                .setRevision(
                    findEntry(Protocol.DEFERRED_REVOCATION_KEY)
                        .map(MetadataEntry::getRevision)
                        .orElse(0L))
                .setValue(command.build().toByteString())
                .build()),
        /* requiresStandby= */ false);
  }

  private Optional<MetadataEntry> findEntry(String key) {
    return reader.readMetadata().stream().filter(entry -> entry.getKey().equals(key)).findAny();
  }

  /** Writes those of {@code entries} that the cluster lacks, in order. */
  void writeMissingEntries(List<MetadataEntry> entries) {
    Set<String> restoredKeys = readMetadataKeys();
    Lists.partition(
            entries.stream().filter(entry -> !restoredKeys.contains(entry.getKey())).toList(),
            MAX_BATCH_ENTRY_COUNT)
        .forEach(batch -> writeMetadata(batch, /* requiresStandby= */ false));
  }

  private boolean hasTokenEntries() {
    return manifest.getTokenEntriesCount() > 0;
  }

  private List<MetadataEntry> listMissingTokenEntries() {
    Set<String> restoredKeys = readMetadataKeys();
    return manifest.getTokenEntriesList().stream()
        .filter(entry -> !restoredKeys.contains(entry.getKey()))
        .toList();
  }

  /**
   * Returns false unless token entries were pending. Missing ones do not show that, because a
   * complete restore below feature level 3 writes none. Uses one command, because the caller may be
   * unable to send a second.
   */
  boolean restoreCallerToken(Consumer<String> progress) {
    Optional<MetadataEntry> marker = findEntry(Protocol.PENDING_TOKEN_RESTORE_KEY);
    if (marker.isEmpty()) {
      return false;
    }
    List<MetadataEntry> entries = new ArrayList<>();
    listMissingTokenEntries()
        .forEach(entry -> entries.add(entry.toBuilder().clearRevision().build()));
    if (!entries.isEmpty()) {
      progress.accept("Restoring the remaining token");
    }
    entries.add(marker.get().toBuilder().clearValue().build());
    findEntry(Protocol.DEFERRED_REVOCATION_KEY)
        .ifPresent(deferred -> entries.add(deferred.toBuilder().clearValue().build()));
    writeMetadata(entries, /* requiresStandby= */ false);
    return true;
  }

  private Set<String> readMetadataKeys() {
    return reader.readMetadata().stream()
        .map(MetadataEntry::getKey)
        .collect(Collectors.toUnmodifiableSet());
  }

  void restoreMetadata(boolean requiresStandby) throws IOException {
    List<MetadataEntry> entries = new ArrayList<>();
    CommandFiles.readCommands(
        location,
        manifest.getMetadataFile(),
        command -> entries.addAll(command.getWriteMetadata().getEntriesList()));
    entries.removeIf(
        entry ->
            entry.getKey().equals(Protocol.RESTORE_ID_KEY)
                || entry.getKey().equals(Protocol.PROMOTION_KEY)
                || entry.getKey().equals(Protocol.DEFERRED_REVOCATION_KEY)
                || entry.getKey().equals(Protocol.PENDING_TOKEN_RESTORE_KEY));
    entries.add(
        MetadataEntry.newBuilder()
            .setKey(Protocol.RESTORE_ORIGIN_KEY_PREFIX + manifest.getClusterId())
            .setValue(manifest.getBackupIdBytes())
            .build());
    // The entry also lets a repeated command succeed after the nodes have activated the partitions.
    if (hasTokenEntries() || isAtFifthLevel()) {
      entries.add(
          MetadataEntry.newBuilder()
              .setKey(Protocol.PENDING_TOKEN_RESTORE_KEY)
              .setValue(manifest.getBackupIdBytes())
              .build());
    }

    entries.add(
        MetadataEntry.newBuilder()
            .setKey(Protocol.RESTORE_ID_KEY)
            .setValue(ByteString.copyFromUtf8(UUID.randomUUID().toString()))
            .build());
    Set<String> restoredKeys = readMetadataKeys();
    entries.removeIf(entry -> restoredKeys.contains(entry.getKey()));
    // The rollout coordinator acts on an application's state as soon as it exists.
    Predicate<MetadataEntry> isState =
        entry -> entry.getKey().startsWith(Protocol.APPLICATION_STATE_KEY_PREFIX);
    for (Predicate<MetadataEntry> filter : List.of(isState.negate(), isState)) {
      Parallel.runAll(
          entries.stream().filter(filter).toList(),
          entry -> writeMetadataEntry(entry, requiresStandby));
    }
  }

  private void writeMetadataEntry(MetadataEntry entry, boolean requiresStandby) throws IOException {
    MetadataEntry.Builder write = entry.toBuilder().clearRevision();
    if (entry.getKey().startsWith(Protocol.IMPORT_PROGRESS_KEY_PREFIX)) {
      write.setValue(
          restoreImport(ImportProgress.parseFrom(entry.getValue()), requiresStandby)
              .toByteString());
    }
    writeMetadata(List.of(write.build()), requiresStandby);
  }

  /** A promoted cluster replaces its primary, so it continues the checks of the live buckets. */
  static ImportProgress restoreImport(ImportProgress progress, boolean isPromotion) {
    ImportProgress.Builder restored = abandonUnfinishedImport(progress).toBuilder();
    if (isPromotion) {
      restored.setSourceWatched(progress.getSourceWatched());
    } else if (progress.getSourceWatched()) {
      restored.setSourceWarning(
          progress.getPhase() == ImportPhase.IMPORT_PHASE_COMPLETED
              ? "a restored cluster does not check the source until pinlog import resync has run"
              : "a restored cluster does not check the source of an unfinished import");
    }
    return restored.build();
  }

  static ImportProgress abandonUnfinishedImport(ImportProgress progress) {
    // The source belongs to the original cluster.
    ImportProgress.Builder restored = progress.toBuilder().clearSourceWatched();
    if (!Imports.hasEnded(progress)) {
      restored.setPhase(ImportPhase.IMPORT_PHASE_ABANDONED);
    }
    return Imports.clearFailuresIfAbandoned(restored).build();
  }

  void writeMetadata(List<MetadataEntry> entries, boolean requiresStandby) {
    executeCommand(
        Request.newBuilder().setGroupId(Protocol.METADATA_GROUP_ID),
        RestoreCommand.newBuilder()
            .setRequiresStandby(requiresStandby)
            .setWriteMetadata(
                MetadataCommand.newBuilder()
                    .setRequestId(UUID.randomUUID().toString())
                    .addAllEntries(entries))
            .build());
  }

  private void executeFile(PartitionBackup partition, BackupFile file) throws IOException {
    CommandFiles.readCommands(location, file, command -> executeCommand(partition, command));
  }

  void executeCommand(PartitionBackup partition, RestoreCommand command) {
    executeCommand(
        Request.newBuilder()
            .setSlot(partition.getSlots().getStart())
            .setPartitionSlots(partition.getSlots()),
        command);
  }

  private void executeCommand(Request.Builder target, RestoreCommand command) {
    await(
        client.execute(
            target
                .setRestoreCommand(command.toBuilder().setBackupId(manifest.getBackupId()))
                .build(),
            COMMAND_TIMEOUT));
  }
}
