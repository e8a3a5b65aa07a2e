package io.pinlog.importer;

import com.google.common.collect.Maps;
import io.pinlog.api.Deployments;
import io.pinlog.api.EngineVersions;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.Splits;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ColumnNames;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.ImportPhase;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.api.v1.PartitionState;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.SourceDescription;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.importer.config.ConfigurationParser;
import io.pinlog.importer.config.ImportConfiguration;
import io.pinlog.importer.config.ImportMapping;
import io.pinlog.importer.cutover.AttemptResolver;
import io.pinlog.importer.environment.ImportEnvironment;
import io.pinlog.importer.environment.SystemImportEnvironment;
import io.pinlog.importer.source.ChangeSource;
import io.pinlog.importer.source.CheckReport;
import io.pinlog.importer.source.Fence;
import io.pinlog.importer.source.SourceOwner;
import io.pinlog.importer.source.SourceSetup;
import io.pinlog.importer.state.BucketClient;
import io.pinlog.importer.state.BucketPlacement;
import io.pinlog.importer.state.ImportRegistry;
import io.pinlog.importer.verify.AlteredColumns;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Checks a configuration against the cluster and the source, and creates its import. */
public final class ImportPlanner {
  /**
   * A slice costs two commands whatever its size, so the default chunk grows with the bucket count.
   */
  private static final int MIN_DEFAULT_CHUNK_ROW_COUNT = 50_000;

  /** Limits that growth, because each connection holds a chunk in memory. */
  private static final int MAX_BUFFERED_ROW_COUNT = 1_600_000;

  private final ImportEnvironment environment;
  private final RequestExecutor executor;
  private final ImportConfiguration configuration;
  private final ImportMapping mapping;
  private final ImportRegistry registry;

  public ImportPlanner(RequestExecutor executor, ImportConfiguration configuration) {
    this(SystemImportEnvironment.INSTANCE, executor, configuration);
  }

  public ImportPlanner(
      ImportEnvironment environment, RequestExecutor executor, ImportConfiguration configuration) {
    this.environment = environment;
    this.executor = executor;
    this.configuration = configuration;
    this.mapping = configuration.mapping();
    this.registry = new ImportRegistry(executor);
  }

  /** Changes neither the cluster nor the source. */
  public CheckReport checkImport() {
    SourceSetup setup = createSetup();
    List<String> errors = new ArrayList<>();
    try {
      registry
          .findDefinition(mapping.name())
          .ifPresentOrElse(
              this::applySourceSettings,
              () ->
                  new BucketClient(environment, executor, createNamespace(setup)).checkNamespace());
    } catch (PinlogException e) {
      if (e.isRetryable()) {
        throw e;
      }
      errors.add(e.getFailure().getMessage());
    }
    try (ChangeSource source = environment.createSource(mapping)) {
      CheckReport report = source.checkPreconditions(setup);
      errors.addAll(report.errors());
      return new CheckReport(errors, report.warnings(), report.sql());
    }
  }

  /**
   * Starts the next generation of an import that has a gap or was abandoned. The next importer
   * retracts the rows of every bucket that is not live, and copies it again. For a completed
   * import, it only restores the fences and the cleanup that the source has lost, and throws {@code
   * CONFLICT} if it has lost neither. An import whose buckets have all completed is completed
   * first.
   */
  public void resynchronizeImport() {
    resynchronizeImport(/* continuesCutover= */ false);
  }

  /**
   * Like {@link #resynchronizeImport()}.
   *
   * @param continuesCutover keep a requested cutover and its marker, as its writers stay stopped
   */
  void resynchronizeImport(boolean continuesCutover) {
    ImportDefinition previous = registry.getDefinition(mapping.name());
    ImportNamespace previousNamespace = previous.getNamespace();
    ImportPhase phase = registry.getProgress(mapping.name()).getPhase();
    BucketClient buckets = new BucketClient(environment, executor, previousNamespace);
    if (phase == ImportPhase.IMPORT_PHASE_CUTTING_OVER
        && mapping.source() instanceof ImportMapping.Postgres
        && ImportCompletion.areBucketsCompleted(buckets.listBuckets())) {
      requireResynchronizable(previous, phase);
      ImportCompletion.completeImport(
          buckets, new ImportOwnership(registry, previousNamespace, environment.getTimeMs()));
      closeLostFences(previous);
      return;
    }
    if (phase == ImportPhase.IMPORT_PHASE_COMPLETED && closeLostFences(previous)) {
      return;
    }
    requireResynchronizable(previous, phase);
    requireUndividedBuckets(buckets);
    SourceSetup setup =
        createSetup(
            createSetup().clusterId(),
            previousNamespace.getBucketCount(),
            previousNamespace.getGeneration());
    ImportNamespace namespace =
        createNamespace(setup).toBuilder()
            .setGeneration(previousNamespace.getGeneration() + 1)
            .build();
    try (ChangeSource source = environment.createSource(mapping)) {
      source.checkPreconditions(setup).requireNoErrors();
      // Only the streams of an abandoned bucket can be deleted and then copied again.
      if (phase == ImportPhase.IMPORT_PHASE_ABANDONED) {
        new DeletedStreamCheck(buckets).requireNoDeletedStreams(source, setup);
      }
      long fencedEpoch = source.getFence() instanceof Fence.Manual ? fenceMarkers(buckets) : 0;
      source.removeFeed(setup.getOwner());
      ImportDefinition next =
          AlteredColumns.recordChanges(
              previous,
              createDefinition(namespace, source.prepareImport(setup)),
              buckets.listBuckets());
      new AttemptResolver(buckets, source.getFence(), setup.getOwner()).restoreFences();
      registry.replaceDefinition(
          previous,
          next,
          progress -> {
            requireResynchronizable(previous, progress.getPhase());
            if (fencedEpoch > 0 && ImporterEpochs.getOwnerEpoch(progress) != fencedEpoch) {
              throw new PinlogException(
                  ErrorCode.CONFLICT,
                  "Import "
                      + mapping.name()
                      + " was taken over during its resynchronization; run pinlog import resync again");
            }
            ImportProgress ended =
                ImportAdministrator.recordAction(progress, "resync", environment).build();
            progress
                .clear()
                .addAllActions(ended.getActionsList())
                .setSourceWatched(
                    ended.getSourceWatched() && source.getFence() instanceof Fence.Automatic)
                .setImporterEpoch(ended.getImporterEpoch())
                .setGeneration(namespace.getGeneration())
                .setCheckpoint(next.getSource().getStartOffset());
            ImporterEpochs.raiseOwnerEpoch(progress);
            progress.addAllStandbys(
                source.listStandbys(
                    previous.getSource(), next.getSource(), ended.getStandbysList()));
            if (continuesCutover && ended.getPhase() == ImportPhase.IMPORT_PHASE_CUTTING_OVER) {
              progress
                  .setPhase(ended.getPhase())
                  .setCutoverBucketCount(ended.getCutoverBucketCount())
                  .setCutoverId(ended.getCutoverId())
                  .setMinMarkerOffset(ended.getMinMarkerOffset());
              CutoverIds.discardMarkerOffset(progress);
            }
          });
      source.recordGeneration(new SourceOwner(setup.clusterId(), namespace));
    }
  }

  /** Returns whether the completed import had lost a fence, its cleanup or the nodes' checks. */
  private boolean closeLostFences(ImportDefinition definition) {
    ImportNamespace namespace = definition.getNamespace();
    requireSameStreams(ConfigurationParser.parseMapping(namespace.getConfiguration()));
    try (ChangeSource source = environment.createSource(mapping)) {
      Optional<LostFences> lostFences =
          LostFences.findFences(
              new BucketClient(environment, executor, namespace),
              source,
              definition.getSource(),
              /* installsSchema= */ true);
      if (lostFences.isPresent()) {
        lostFences.get().closeFences();
        // Stores source.url, which may name the promoted server, for the verification.
        getOrCreateImport();
        lostFences.get().requireEqualRows(configuration);
      }
      return lostFences.isPresent();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw PinlogException.from(e);
    }
  }

  /**
   * Takes the import over, so that no marker in flight makes a bucket live, and returns the owner
   * epoch. Returns 0 for an abandoned import, and throws if a bucket is live.
   */
  private long fenceMarkers(BucketClient buckets) {
    requireNoLiveBucket(buckets);
    ImportProgress fenced =
        registry.updateProgress(
            mapping.name(),
            progress -> {
              ImportRegistry.requireGeneration(buckets.getNamespace(), progress.getGeneration());
              ImporterEpochs.raiseOwnerEpoch(progress);
            });
    if (fenced.getPhase() == ImportPhase.IMPORT_PHASE_ABANDONED) {
      return 0;
    }
    ImporterEpochs.fenceBuckets(buckets, fenced);
    requireNoLiveBucket(buckets);
    return ImporterEpochs.getOwnerEpoch(fenced);
  }

  /** A restore into more partitions can divide a bucket, which no partition could then cut over. */
  private void requireUndividedBuckets(BucketClient buckets) {
    int bucketCount = buckets.getNamespace().getBucketCount();
    List<SlotRange> smallPartitions =
        Futures.await(new ClusterClient(executor).listPartitions()).stream()
            .map(GroupInfo::getSlots)
            .filter(slots -> Imports.computeMinBucketCount(slots) > bucketCount)
            .toList();
    if (smallPartitions.isEmpty()) {
      return;
    }
    for (BucketState state : buckets.listBuckets()) {
      SlotRange bucketSlots = Imports.computeSlots(bucketCount, state.getBucket());
      if (!Imports.isLive(state.getPhase())
          && smallPartitions.stream().anyMatch(slots -> Slots.overlapsRange(slots, bucketSlots))) {
        throw new PinlogException(
            ErrorCode.CONFLICT,
            "Import %s: expected bucket %d of %d in one partition, found it in several; import its entities under another name and streamPrefix"
                .formatted(mapping.name(), state.getBucket(), bucketCount));
      }
    }
  }

  private void requireNoLiveBucket(BucketClient buckets) {
    if (buckets.listBuckets().stream().anyMatch(state -> Imports.isLive(state.getPhase()))) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Import "
              + mapping.name()
              + " has passed its fence marker; run pinlog import start to complete it, or roll it back");
    }
  }

  /** Returns the existing import, or prepares the source and registers a new one. */
  ImportDefinition getOrCreateImport() {
    ImportDefinition stored = registry.findDefinition(mapping.name()).orElseGet(this::createImport);
    ImportDefinition definition =
        applySourceSettings(stored).toBuilder()
            .setFormatVersion(
                Math.max(stored.getFormatVersion(), selectFormatVersion(readFeatureLevel())))
            .build();
    if (!definition.equals(stored)) {
      registry.replaceDefinition(stored, definition, _ -> {});
    }
    return confirmPin(definition);
  }

  /**
   * A retirement marks a version in every partition, and removes it unless it then finds a
   * registered import. A version that is unmarked after the registration therefore stays. A removed
   * one is replaced, unless a partition has declared the pin.
   */
  private ImportDefinition confirmPin(ImportDefinition definition) {
    ImportNamespace namespace = definition.getNamespace();
    String streamType = StreamIds.getType(namespace.getStreamPrefix());
    int logicVersion = namespace.getPin().getLogicVersion();
    StreamTypeDeployment type = findDeployment(readFirstPartition(), streamType).orElse(null);
    if (type == null || logicVersion == 0) {
      return definition;
    }
    VersionAssignment version = Deployments.findAssignment(type, logicVersion);
    if ((version != null && !version.getRetiring())
        || new BucketClient(environment, executor, namespace)
            .listBuckets().stream()
                .anyMatch(state -> state.getGeneration() == namespace.getGeneration())) {
      return definition;
    }
    if (version != null) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Import %s is pinned to %s version %d, whose release is being retired; run pinlog import start again when pinlog release retire has ended"
              .formatted(mapping.name(), streamType, logicVersion));
    }
    ImportDefinition next =
        definition.toBuilder()
            .setNamespace(namespace.toBuilder().setPin(selectPin(streamType)))
            .build();
    registry.replaceDefinition(definition, next, _ -> {});
    return confirmPin(next);
  }

  private ImportDefinition createImport() {
    SourceSetup setup = createSetup();
    ImportNamespace namespace = createNamespace(setup);
    new BucketClient(environment, executor, namespace).checkNamespace();
    try (ChangeSource source = environment.createSource(mapping)) {
      registry.createImport(
          createDefinition(namespace, source.prepareImport(setup)),
          configuration.exemptions().firstCutoverId());
    }
    return registry.getDefinition(mapping.name());
  }

  private ImportDefinition createDefinition(
      ImportNamespace namespace, SourceDescription description) {
    int featureLevel = readFeatureLevel();
    return ImportDefinition.newBuilder()
        .setFormatVersion(selectFormatVersion(featureLevel))
        .setNamespace(namespace.toBuilder().setChunkCount(description.getChunkCount()))
        .setSource(description)
        .setFeatureLevel(featureLevel)
        .putAllExcludedColumns(
            Maps.transformValues(
                configuration.exemptions().excludedColumns(),
                names -> ColumnNames.newBuilder().addAllNames(names).build()))
        .build();
  }

  private int readFeatureLevel() {
    return FeatureLevels.getActiveLevel(Futures.await(new ClusterClient(executor).getClusterMap()));
  }

  private static int selectFormatVersion(int featureLevel) {
    if (featureLevel < FeatureLevels.FOURTH_LEVEL) {
      return ImportRegistry.THIRD_LEVEL_FORMAT_VERSION;
    }
    return featureLevel < FeatureLevels.FIFTH_LEVEL
        ? ImportRegistry.FOURTH_LEVEL_FORMAT_VERSION
        : ImportRegistry.FORMAT_VERSION;
  }

  /** Returns {@code stored} with the configured source settings, if they reach the same source. */
  private ImportDefinition applySourceSettings(ImportDefinition stored) {
    ImportMapping storedMapping =
        ConfigurationParser.parseMapping(stored.getNamespace().getConfiguration());
    if (storedMapping.equals(mapping)) {
      return stored;
    }
    requireSameStreams(storedMapping);
    try (ChangeSource source = environment.createSource(mapping)) {
      ImportProgress progress = registry.getProgress(mapping.name());
      // A restored dump has other object IDs, but its fence identifies it and must be closed.
      boolean isIdentifiedByFence =
          progress.getPhase() == ImportPhase.IMPORT_PHASE_COMPLETED
              && source.getFence() instanceof Fence.Automatic fence
              && fence
                  .readOpenFences(
                      new BucketClient(environment, executor, stored.getNamespace())
                          .readCompletedOwner(fence))
                  .isPresent();
      if (!isIdentifiedByFence) {
        source.requireIntactSource(stored, progress);
      }
    }
    return stored.toBuilder()
        .setNamespace(
            stored.getNamespace().toBuilder()
                .setConfiguration(ConfigurationParser.formatMapping(mapping)))
        .build();
  }

  private void requireResynchronizable(ImportDefinition previous, ImportPhase phase) {
    if (phase == ImportPhase.IMPORT_PHASE_COMPLETED) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Import " + mapping.name() + " is completed: workflows own its streams");
    }
    ImportMapping storedMapping =
        ConfigurationParser.parseMapping(previous.getNamespace().getConfiguration());
    if (phase != ImportPhase.IMPORT_PHASE_ABANDONED
        || !storedMapping.streamPrefix().equals(mapping.streamPrefix())) {
      requireSameStreams(storedMapping);
    }
  }

  private void requireSameStreams(ImportMapping stored) {
    if (!stored.streamPrefix().equals(mapping.streamPrefix())
        || !stored.tables().equals(mapping.tables())
        || stored.source().getClass() != mapping.source().getClass()) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Import %s has started, so its streamPrefix is fixed, and its tables and source.type change only through pinlog import abort --abandon and pinlog import resync: expected %s, found %s"
              .formatted(
                  mapping.name(),
                  ConfigurationParser.formatMapping(stored),
                  ConfigurationParser.formatMapping(mapping)));
    }
  }

  private SourceSetup createSetup() {
    ClusterMap map = Futures.await(new ClusterClient(executor).getClusterMap());
    int bucketCount =
        map.getGroupsList().stream()
            .filter(group -> group.getGroupId() != Protocol.METADATA_GROUP_ID)
            // Until the namespace is declared, nothing keeps a split from dividing a bucket.
            .map(GroupInfo::getSlots)
            .map(slots -> Splits.isDivisible(slots) ? Splits.getUpperHalf(slots) : slots)
            .mapToInt(Imports::computeMinBucketCount)
            .reduce(BucketPlacement.MIN_BUCKET_COUNT, Math::max);
    return createSetup(map.getClusterId(), bucketCount, /* generation= */ 0);
  }

  private SourceSetup createSetup(String clusterId, int bucketCount, int generation) {
    int chunkRowCount = configuration.copy().chunkRowCount();
    if (chunkRowCount == 0) {
      chunkRowCount =
          Math.clamp(
              MAX_BUFFERED_ROW_COUNT / configuration.copy().connectionCount(),
              MIN_DEFAULT_CHUNK_ROW_COUNT,
              MIN_DEFAULT_CHUNK_ROW_COUNT * BucketPlacement.computeScaleFactor(bucketCount));
    }
    return new SourceSetup(
        clusterId, bucketCount, generation, chunkRowCount, configuration.exemptions());
  }

  private ImportNamespace createNamespace(SourceSetup setup) {
    return ImportNamespace.newBuilder()
        .setImportName(mapping.name())
        .setStreamPrefix(mapping.streamPrefix())
        .setBucketCount(setup.bucketCount())
        .setPin(selectPin(StreamIds.getType(mapping.streamPrefix())))
        .setConfiguration(ConfigurationParser.formatMapping(mapping))
        .build();
  }

  /** Every imported stream is pinned to the version on which new streams start now. */
  private Pin selectPin(String streamType) {
    PartitionState partition = readFirstPartition();
    Pin.Builder pin = Pin.newBuilder().setEngineVersion(EngineVersions.FIRST_VERSION);
    VersionAssignment version =
        findDeployment(partition, streamType)
            .map(type -> Deployments.findAssignment(type, type.getStartVersion()))
            .orElse(null);
    if (version != null) {
      return pin.setLogicVersion(version.getLogicVersion())
          .setSchemaVersion(version.getSchemaVersion())
          .setEngineVersion(EngineVersions.getVersion(version))
          .build();
    }
    if (partition.getStreamTypesList().stream()
        .noneMatch(type -> type.getStreamType().equals(streamType))) {
      throw new PinlogException(
          ErrorCode.NOT_FOUND,
          "Stream type "
              + streamType
              + " does not exist; deploy its application before the import");
    }
    return pin.setSchemaVersion(Imports.PAYLOAD_SCHEMA_VERSION).build();
  }

  private PartitionState readFirstPartition() {
    int groupId =
        Futures.await(new ClusterClient(executor).listPartitions()).getFirst().getGroupId();
    return Futures.await(new StoreClient(executor).getPartitionState(groupId));
  }

  private static Optional<StreamTypeDeployment> findDeployment(
      PartitionState partition, String streamType) {
    return partition.getApplicationsList().stream()
        .map(application -> application.getDeploymentsList().getLast())
        .flatMap(
            deployment -> Stream.ofNullable(Deployments.findStreamType(deployment, streamType)))
        .findFirst();
  }
}
