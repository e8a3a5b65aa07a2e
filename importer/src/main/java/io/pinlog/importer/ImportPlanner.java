package io.pinlog.importer;

import io.pinlog.api.Deployments;
import io.pinlog.api.Digests;
import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ApplicationOwnership;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.PartitionState;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.SourceDescription;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.importer.config.ConfigurationParser;
import io.pinlog.importer.config.ImportConfiguration;
import io.pinlog.importer.config.ImportMapping;
import io.pinlog.importer.connector.ChangeSources;
import io.pinlog.importer.source.ChangeSource;
import io.pinlog.importer.source.CheckReport;
import io.pinlog.importer.source.SourceSetup;
import io.pinlog.importer.state.BucketClient;
import io.pinlog.importer.state.ImportRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Checks a configuration against the cluster and the source, and creates its import. */
public final class ImportPlanner {
  private static final int MIN_BUCKET_COUNT = 256;

  private final RequestExecutor executor;
  private final ImportConfiguration configuration;
  private final ImportMapping mapping;
  private final ImportRegistry registry;

  public ImportPlanner(RequestExecutor executor, ImportConfiguration configuration) {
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
      if (findExistingImport().isEmpty()) {
        new BucketClient(executor, createNamespace(setup)).checkNamespace();
      }
    } catch (PinlogException e) {
      if (e.isRetryable()) {
        throw e;
      }
      errors.add(e.getFailure().getMessage());
    }
    try (ChangeSource source = ChangeSources.createSource(mapping)) {
      CheckReport report = source.checkPreconditions(setup);
      errors.addAll(report.errors());
      return new CheckReport(errors, report.warnings(), report.sql());
    }
  }

  /** Returns the existing import, or prepares the source and registers a new one. */
  ImportDefinition getOrCreateImport() {
    return findExistingImport().orElseGet(this::createImport);
  }

  private ImportDefinition createImport() {
    SourceSetup setup = createSetup();
    ImportNamespace namespace = createNamespace(setup);
    new BucketClient(executor, namespace).checkNamespace();
    try (ChangeSource source = ChangeSources.createSource(mapping)) {
      SourceDescription description = source.prepareImport(setup);
      registry.createImport(
          ImportDefinition.newBuilder()
              .setFormatVersion(ImportRegistry.FORMAT_VERSION)
              .setNamespace(namespace.toBuilder().setChunkCount(description.getChunkCount()))
              .setSource(description)
              .build());
    }
    return findExistingImport().orElseThrow();
  }

  private Optional<ImportDefinition> findExistingImport() {
    Optional<ImportDefinition> definition = registry.findDefinition(mapping.name());
    definition
        .map(existing -> existing.getNamespace().getConfiguration())
        .filter(stored -> !ConfigurationParser.parseMapping(stored).equals(mapping))
        .ifPresent(
            stored -> {
              throw new PinlogException(
                  ErrorCode.CONFLICT,
                  "Import %s has started, so only its copy, feed and cutover settings may change: expected %s, found %s"
                      .formatted(
                          mapping.name(), stored, ConfigurationParser.formatMapping(mapping)));
            });
    return definition;
  }

  private SourceSetup createSetup() {
    ClusterMap map = Futures.await(new ClusterClient(executor).getClusterMap());
    int bucketCount =
        map.getGroupsList().stream()
            .filter(group -> group.getGroupId() != Protocol.METADATA_GROUP_ID)
            .mapToInt(group -> Imports.computeMinBucketCount(group.getSlots()))
            .reduce(MIN_BUCKET_COUNT, Math::max);
    return new SourceSetup(map.getClusterId(), bucketCount, configuration.copy().chunkRowCount());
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
    int groupId =
        Futures.await(new ClusterClient(executor).listPartitions()).getFirst().getGroupId();
    PartitionState partition = Futures.await(new StoreClient(executor).getPartitionState(groupId));
    Pin.Builder pin = Pin.newBuilder().setEngineVersion(Digests.ENGINE_VERSION);
    for (ApplicationOwnership application : partition.getApplicationsList()) {
      StreamTypeDeployment type =
          Deployments.findStreamType(application.getDeploymentsList().getLast(), streamType);
      VersionAssignment version =
          type == null ? null : Deployments.findAssignment(type, type.getStartVersion());
      if (version != null) {
        return pin.setLogicVersion(version.getLogicVersion())
            .setSchemaVersion(version.getSchemaVersion())
            .build();
      }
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
}
