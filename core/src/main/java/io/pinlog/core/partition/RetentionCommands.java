package io.pinlog.core.partition;

import static io.pinlog.core.partition.Refusals.createRefusal;

import io.pinlog.api.RetentionPolicies;
import io.pinlog.api.v1.ArchiveLocation;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.RetentionCommand;
import io.pinlog.api.v1.RetentionPolicy;
import io.pinlog.api.v1.RetentionQuery;
import io.pinlog.api.v1.RetentionState;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StoreResponse;
import io.pinlog.api.v1.StoredCatalog;
import io.pinlog.api.v1.StoredRetention;
import io.pinlog.api.v1.TypeRetention;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.imports.ImportedStreams;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Routes the commands and queries of deletion.proto, and stores the policies in the catalog. */
final class RetentionCommands {
  private RetentionCommands() {}

  static void applyCommand(
      CommandContext context, RetentionCommand command, StoreResponse.Builder response) {
    switch (command.getOperationCase()) {
      case SET_POLICY -> setPolicy(context, command.getSetPolicy());
      case ADD_ARCHIVE -> addArchive(context, command.getAddArchive());
      case DELETE_STREAMS ->
          response.setInspections(
              StreamDeletion.deleteStreams(context, command.getDeleteStreams()));
      case ERASE_QUARANTINE ->
          ImportedStreams.eraseQuarantinedChanges(
              context.transaction, new StreamKey(command.getEraseQuarantine()));
      case INDEX_STREAMS -> ClosedStreams.indexStreams(context, command.getIndexStreams());
      case TRIM_NOTICES ->
          DeletionNotices.trimNotices(context.transaction, command.getTrimNotices());
      case OPERATION_NOT_SET ->
          throw new IllegalStateException("A command without an operation passed validation");
    }
  }

  static StoreResponse.Builder answerQuery(
      HistoryView view, Catalog catalog, SlotRange slots, RetentionQuery query) {
    StoreResponse.Builder response = StoreResponse.newBuilder();
    return switch (query.getOperationCase()) {
      case GET_STATE -> response.setRetentionState(readState(view, catalog));
      case INSPECT_STREAM -> {
        StreamKey stream = new StreamKey(query.getInspectStream().getStreamId());
        Refusals.checkStream(slots, stream);
        yield response.setInspections(
            new ClosedStreams(view, catalog, slots)
                .inspectStream(stream, query.getInspectStream().getAfterSenderId()));
      }
      case LIST_CLOSED_STREAMS ->
          response.setInspections(
              new ClosedStreams(view, catalog, slots).listStreams(query.getListClosedStreams()));
      case LIST_LAST_ARCHIVED ->
          response.setInspections(
              DeletionNotices.listLastArchived(view, query.getListLastArchived()));
      case OPERATION_NOT_SET ->
          throw createRefusal(
              ErrorCode.INVALID_ARGUMENT, "Expected a known retention query, found none");
    };
  }

  /** Returns an inactive policy with revision 0 if the type has never had one. */
  static RetentionPolicy getPolicy(Catalog catalog, String streamType) {
    return catalog.getStored().getRetentionPoliciesList().stream()
        .filter(policy -> policy.getStreamType().equals(streamType))
        .findAny()
        .orElseGet(() -> RetentionPolicy.newBuilder().setStreamType(streamType).build());
  }

  /** Returns each archive that {@code catalog} has used, or that one of its policies would use. */
  static List<ArchiveLocation> listArchiveKeys(StoredCatalog catalog) {
    return Stream.concat(
            catalog.getArchivesList().stream()
                .map(
                    archive ->
                        RetentionPolicies.createArchiveKey(
                            archive.getStreamType(), archive.getUrl())),
            catalog.getRetentionPoliciesList().stream().map(RetentionCommands::getArchiveKey))
        .filter(key -> !key.getUrl().isEmpty())
        .distinct()
        .toList();
  }

  private static ArchiveLocation getArchiveKey(RetentionPolicy policy) {
    return RetentionPolicies.createArchiveKey(policy.getStreamType(), policy.getArchiveUrl());
  }

  private static void setPolicy(CommandContext context, RetentionPolicy policy) {
    String type = policy.getStreamType();
    RetentionPolicy stored = getPolicy(context.getCatalog(), type);
    if (policy.equals(stored)) {
      return;
    } else if (context.getCatalog().findApplicationOfType(type) == null) {
      throw RetentionPolicies.createUnknownTypeError(type);
    } else if (policy.getRevision() <= stored.getRevision()) {
      throw createRefusal(
          ErrorCode.CONFLICT,
          "The retention policy of %s was changed concurrently: expected a revision above %d, found %d; repeat the change",
          type,
          stored.getRevision(),
          policy.getRevision());
    }
    if (RetentionPolicies.isActive(policy)
        && policy.getArchiveUrl().isEmpty()
        && !stored.getArchiveUrl().isEmpty()) {
      throw createRefusal(
          ErrorCode.CONFLICT,
          "The retention policy of %s archives to %s: expected an archive in the new policy, found none. To delete without archiving, remove the policy first",
          type,
          stored.getArchiveUrl());
    }
    int index = context.getCatalog().getStored().getRetentionPoliciesList().indexOf(stored);
    context.updateCatalog(
        catalog ->
            (index < 0
                    ? catalog.addRetentionPolicies(policy)
                    : catalog.setRetentionPolicies(index, policy))
                .setConfigurationIndex(context.logIndex));
    int archiveIndex =
        context.getCatalog().getStored().getReadOnlyArchivesList().indexOf(getArchiveKey(policy));
    if (archiveIndex >= 0) {
      context.updateCatalog(catalog -> catalog.removeReadOnlyArchives(archiveIndex));
    }
    context.checkCatalogSize();
  }

  private static void addArchive(CommandContext context, ArchiveLocation archive) {
    if (!context.getCatalog().getStored().getArchivesList().contains(archive)) {
      context.updateCatalog(catalog -> catalog.addArchives(archive));
      context.checkCatalogSize();
    }
  }

  private static RetentionState readState(HistoryView view, Catalog catalog) {
    StoredCatalog stored = catalog.getStored();
    RetentionState.Builder state =
        RetentionState.newBuilder()
            .setConfigurationIndex(stored.getConfigurationIndex())
            .setRestored(stored.getLogIndexGapsCount() > 0)
            .addAllArchives(stored.getArchivesList())
            .addAllReadOnlyArchives(stored.getReadOnlyArchivesList());
    Map<String, StoredRetention> types = RetentionTables.readTypes(view);
    stored
        .getRetentionPoliciesList()
        .forEach(
            policy ->
                types.putIfAbsent(policy.getStreamType(), StoredRetention.getDefaultInstance()));
    types.forEach(
        (name, retention) -> {
          TypeRetention.Builder type =
              state.addTypesBuilder().setPolicy(getPolicy(catalog, name)).setStored(retention);
          DeletionNotices.listOldestNotices(view, name, 1)
              .forEach(notice -> type.setOldestNotice(notice.getRecord()));
          stored.getApplicationsList().stream()
              .flatMap(
                  application ->
                      application.getDeploymentsList().getLast().getProjectionsList().stream())
              .filter(projection -> projection.getStreamType().equals(name))
              .forEach(type::addProjections);
        });
    return state.build();
  }
}
