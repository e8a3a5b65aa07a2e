package io.pinlog.server.security;

import static io.pinlog.api.v1.TokenRole.ROLE_ADMIN;
import static io.pinlog.api.v1.TokenRole.ROLE_DEPLOY;
import static io.pinlog.api.v1.TokenRole.ROLE_READ;
import static io.pinlog.api.v1.TokenRole.ROLE_WRITE;
import static io.pinlog.server.security.Permission.NODE_ONLY;
import static io.pinlog.server.security.Permission.forAnyScope;
import static io.pinlog.server.security.Permission.forApplication;
import static io.pinlog.server.security.Permission.forCluster;
import static io.pinlog.server.security.Permission.forProjection;
import static io.pinlog.server.security.Permission.forReservation;
import static io.pinlog.server.security.Permission.forStream;
import static io.pinlog.server.security.Permission.forStreamType;
import static io.pinlog.server.security.Permission.forStreamTypes;

import io.pinlog.api.Deliveries;
import io.pinlog.api.FanOuts;
import io.pinlog.api.Protocol;
import io.pinlog.api.Schedules;
import io.pinlog.api.WorkflowRequests;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.BlobRequest;
import io.pinlog.api.v1.ClusterRequest;
import io.pinlog.api.v1.DeliveryRequest;
import io.pinlog.api.v1.DeployRequest;
import io.pinlog.api.v1.EffectRequest;
import io.pinlog.api.v1.FanOutRequest;
import io.pinlog.api.v1.ListDeliveriesRequest;
import io.pinlog.api.v1.MetadataCommand;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.api.v1.MetadataQuery;
import io.pinlog.api.v1.ProjectionRequest;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.ReplayJob;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RetentionRequest;
import io.pinlog.api.v1.ScheduleRequest;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.VersionRelease;
import io.pinlog.api.v1.WorkflowRequest;
import java.util.List;

/**
 * The permission that each operation of the request envelope needs. An operation or a metadata key
 * without a case here is refused to every token.
 */
final class AccessPolicy {
  private AccessPolicy() {}

  static Permission getPermission(Request request) {
    return switch (request.getOperationCase()) {
      case STORE_COMMAND -> getPermission(request.getStoreCommand());
      case STORE_QUERY -> getPermission(request.getStoreQuery());
      case UPCAST_QUERY ->
          switch (request.getUpcastQuery().getOperationCase()) {
            case READ_STREAM, READ_CHANGES -> getPermission(request.getUpcastQuery());
            default -> NODE_ONLY;
          };
      case METADATA_COMMAND -> getPermission(request.getMetadataCommand());
      case METADATA_QUERY -> getPermission(request.getMetadataQuery());
      case IMPORT_COMMAND, CHECK_MAPPING, BACKUP_QUERY, BACKUP_REQUEST, RESTORE_COMMAND ->
          forCluster(ROLE_ADMIN);
      case IMPORT_QUERY -> forCluster(ROLE_READ);
      case WORKFLOW -> getPermission(request.getWorkflow());
      case DELIVERY -> getPermission(request.getDelivery());
      case AWAIT -> forStream(ROLE_READ, request.getAwait().getStreamId());
      case EFFECT -> getPermission(request.getEffect());
      case SCHEDULE -> getPermission(request.getSchedule());
      case DEPLOY -> getPermission(request.getDeploy());
      case RETENTION -> getPermission(request.getRetention());
      case PROJECTION -> getPermission(request.getProjection());
      case CLUSTER -> getPermission(request.getCluster());
      case BLOB -> getPermission(request.getBlob());
      case FAN_OUT -> getPermission(request.getFanOut());
      // TokenService limits the caller to the tokens within its own scope.
      case TOKEN ->
          switch (request.getToken().getOperationCase()) {
            case REFRESH -> NODE_ONLY;
            case SPREAD_REVOCATIONS -> forCluster(ROLE_ADMIN);
            default -> forAnyScope(ROLE_ADMIN);
          };
      default -> NODE_ONLY;
    };
  }

  /**
   * A relay executes the requests with its node's rights, so they must all need one permission, and
   * none may depend on the identity of the caller.
   */
  private static Permission getPermission(FanOutRequest fanOut) {
    Request template = fanOut.getTemplate();
    boolean relayable =
        template.hasProjection()
            || template.hasRetention()
            || template.getDeploy().hasJob()
            || template.getStoreQuery().hasGetPartitionState();
    return relayable && FanOuts.hasValidVariants(fanOut) ? getPermission(template) : NODE_ONLY;
  }

  private static Permission getPermission(StoreCommand command) {
    return switch (command.getOperationCase()) {
      // The store refuses EVENT records in workflows, so a token cannot forge a step.
      case APPEND ->
          hasOnlyEvents(command.getAppend())
              ? forStream(ROLE_WRITE, command.getAppend().getStreamId())
              : NODE_ONLY;
      case HANDOFF ->
          switch (command.getHandoff().getScopeCase()) {
            case STREAM_ID -> forStream(ROLE_WRITE, command.getHandoff().getStreamId());
            case STREAM_TYPE -> forStreamType(ROLE_WRITE, command.getHandoff().getStreamType());
            default -> NODE_ONLY;
          };
      case SEARCH ->
          switch (command.getSearch().getOperationCase()) {
            case CREATE ->
                forStreamType(ROLE_DEPLOY, command.getSearch().getCreate().getStreamType());
            case DELETE ->
                forStreamType(ROLE_DEPLOY, command.getSearch().getDelete().getStreamType());
            default -> NODE_ONLY;
          };
      // An acknowledgement takes records from the group's other consumers, so it is a write.
      case CONSUMER_GROUP ->
          forStreamTypes(
              command.getConsumerGroup().hasCreate() || command.getConsumerGroup().hasDelete()
                  ? ROLE_DEPLOY
                  : ROLE_WRITE,
              command.getConsumerGroup().getGroup().getStreamTypesList());
      case DECLARE_STREAM_TYPE ->
          forStreamType(ROLE_WRITE, command.getDeclareStreamType().getStreamType());
      default -> NODE_ONLY;
    };
  }

  private static Permission getPermission(StoreQuery query) {
    return switch (query.getOperationCase()) {
      case READ_STREAM -> forStream(ROLE_READ, query.getReadStream().getStreamId());
      case LOAD_STREAM -> forStream(ROLE_READ, query.getLoadStream().getStreamId());
      case FIND_RECORD -> forStream(ROLE_READ, query.getFindRecord().getStreamId());
      case FIND_REQUESTS -> forStream(ROLE_READ, query.getFindRequests().getStreamId());
      case SCHEDULE ->
          forStreamType(
              ROLE_READ,
              query.getSchedule().hasGet()
                  ? query.getSchedule().getGet().getStreamType()
                  : query.getSchedule().getList().getStreamType());
      case LIST_STREAMS -> forStreamType(ROLE_READ, query.getListStreams().getStreamType());
      case SEARCH ->
          switch (query.getSearch().getOperationCase()) {
            case SEARCH ->
                forStreamType(
                    ROLE_READ, query.getSearch().getSearch().getRequest().getStreamType());
            case LIST_INDEXES -> forStreamType(ROLE_READ, query.getSearch().getListIndexes());
            default -> NODE_ONLY;
          };
      // ResponseFilter removes the groups of other applications.
      case CONSUMER_GROUP ->
          query.getConsumerGroup().hasList()
              ? forAnyScope(ROLE_READ)
              : forStreamTypes(ROLE_WRITE, query.getConsumerGroup().getStreamTypesList());
      case READ_CHANGES -> forStreamTypes(ROLE_READ, query.getReadChanges().getStreamTypesList());
      // ResponseFilter removes the other applications.
      case GET_PARTITION_STATE -> forAnyScope(ROLE_READ);
      default -> NODE_ONLY;
    };
  }

  private static Permission getPermission(MetadataCommand command) {
    List<MetadataEntry> entries = command.getEntriesList();
    if (entries.size() == 1 && reservesPlainStreamType(entries.getFirst())) {
      return forReservation(ROLE_WRITE, entries.getFirst().getKey());
    }
    return !entries.isEmpty()
            && entries.stream()
                .allMatch(entry -> entry.getKey().startsWith(Protocol.IMPORT_KEY_PREFIX))
        ? forCluster(ROLE_ADMIN)
        : NODE_ONLY;
  }

  private static Permission getPermission(MetadataQuery query) {
    if (query.getKey().startsWith(Protocol.STREAM_TYPE_KEY_PREFIX)) {
      return forReservation(ROLE_READ, query.getKey());
    }
    String selector = query.hasKey() ? query.getKey() : query.getKeyPrefix();
    return selector.startsWith(Protocol.IMPORT_KEY_PREFIX) ? forCluster(ROLE_READ) : NODE_ONLY;
  }

  private static Permission getPermission(WorkflowRequest request) {
    return switch (request.getOperationCase()) {
      case GET -> forStream(ROLE_READ, request.getGet().getStreamId());
      case SIGNAL ->
          request.getSignal().hasDeliveryId()
              ? NODE_ONLY
              : forStream(ROLE_WRITE, request.getSignal().getStreamId());
      case CANCEL -> forStream(ROLE_WRITE, request.getCancel().getStreamId());
      case REQUEST_CANCEL -> forStream(ROLE_WRITE, request.getRequestCancel().getStreamId());
      // Like a migration, a reset changes a state in a way that no signal can.
      case RESET, RESET_WITH_ACTIONS ->
          forStream(ROLE_DEPLOY, WorkflowRequests.getReset(request).getStreamId());
      case RETRY_TASK -> forStream(ROLE_WRITE, request.getRetryTask().getStreamId());
      case CANCEL_TASK -> forStream(ROLE_WRITE, request.getCancelTask().getStreamId());
      case UNPARK -> forStream(ROLE_WRITE, request.getUnpark().getStreamId());
      default -> NODE_ONLY;
    };
  }

  private static Permission getPermission(EffectRequest request) {
    String streamType = request.getEffect().getStreamType();
    return switch (request.getOperationCase()) {
      case AWAIT_GRANTS, LEASE, HEARTBEAT, COMPLETE, FAIL, RETURN_LEASE ->
          forStreamType(ROLE_WRITE, streamType);
      case GET_STATUS -> forStreamType(ROLE_READ, streamType);
      default -> NODE_ONLY;
    };
  }

  /** A schedule outlives the token that has defined it, as an index or a release does. */
  private static Permission getPermission(ScheduleRequest request) {
    String streamType = Schedules.getName(request).getStreamType();
    return switch (request.getOperationCase()) {
      case PUT, DELETE -> forStreamType(ROLE_DEPLOY, streamType);
      case PAUSE, RESUME, TRIGGER -> forStreamType(ROLE_WRITE, streamType);
      default -> NODE_ONLY;
    };
  }

  /** The applications of the sender and of the receiver may both see a delivery. */
  private static Permission getPermission(DeliveryRequest request) {
    ListDeliveriesRequest list = request.getList();
    return switch (request.getOperationCase()) {
      case LIST ->
          forStreamType(
              ROLE_READ,
              Deliveries.getFilterType(
                  list.getSender().isEmpty() ? list.getReceiver() : list.getSender()));
      case FAIL -> forStream(ROLE_WRITE, request.getFail().getId().getSenderId());
      default -> NODE_ONLY;
    };
  }

  /** An archive URL names a directory of the nodes, or a bucket that their credentials reach. */
  private static Permission getPermission(RetentionRequest request) {
    return switch (request.getOperationCase()) {
      case DELETE_WORKFLOW -> forStream(ROLE_ADMIN, request.getDeleteWorkflow().getStreamId());
      case DELETE_STREAM -> forStream(ROLE_ADMIN, request.getDeleteStream().getStreamId());
      case READ_ARCHIVE -> forStream(ROLE_READ, request.getReadArchive().getStreamId());
      case QUERY_ARCHIVE -> forStream(ROLE_READ, request.getQueryArchive().getStreamId());
      case REPLAY_ARCHIVE -> forStream(ROLE_DEPLOY, request.getReplayArchive().getStreamId());
      case GET_STATUS -> forStreamType(ROLE_READ, request.getGetStatus().getStreamType());
      case PREVIEW -> forStreamType(ROLE_READ, request.getPreview().getStreamType());
      case SET_POLICY ->
          request.getSetPolicy().getArchiveUrl().isEmpty()
              ? forStreamType(ROLE_ADMIN, request.getSetPolicy().getStreamType())
              : forCluster(ROLE_ADMIN);
      case CREATE_ARCHIVE, CHECK_ARCHIVE, HOLD_DELETIONS, PREPARE_PURGE -> forCluster(ROLE_ADMIN);
      default -> NODE_ONLY;
    };
  }

  private static Permission getPermission(DeployRequest request) {
    return switch (request.getOperationCase()) {
      // ResponseFilter removes the other applications.
      case LIST_APPLICATIONS -> forAnyScope(ROLE_READ);
      case LIST_GENERATIONS -> forApplication(ROLE_READ, request.getListGenerations());
      case INSPECT_RELEASE -> forAnyScope(ROLE_DEPLOY);
      case ROLLOUT ->
          switch (request.getRollout().getOperationCase()) {
            case DEPLOY, ROLLBACK, FINALIZE_TAKEOVER, PATCH, RETIREMENT, CHANGE_BUILD ->
                forApplication(ROLE_DEPLOY, request.getRollout().getApplication());
            default -> NODE_ONLY;
          };
      case JOB ->
          switch (request.getJob().getJobCase()) {
            case REPLAY -> getPermission(request.getJob().getReplay());
            case COLLECT_SNAPSHOTS -> forCluster(ROLE_DEPLOY);
            case MIGRATION ->
                forStreamType(ROLE_DEPLOY, request.getJob().getMigration().getStreamType());
            default -> NODE_ONLY;
          };
      default -> NODE_ONLY;
    };
  }

  private static Permission getPermission(ReplayJob job) {
    if (job.getWriteSnapshots()) {
      return NODE_ONLY;
    } else if (!job.getStreamId().isEmpty()) {
      return forStream(ROLE_DEPLOY, job.getStreamId());
    } else if (!job.getStreamType().isEmpty()) {
      return forStreamType(ROLE_DEPLOY, job.getStreamType());
    }
    return forStreamTypes(
        ROLE_DEPLOY, job.getTargetsList().stream().map(VersionRelease::getStreamType).toList());
  }

  private static Permission getPermission(ProjectionRequest request) {
    return switch (request.getOperationCase()) {
      case GET_ROW, LIST_ROWS, MERGE_ROWS, OPERATION_NOT_SET ->
          forProjection(ROLE_READ, request.getName());
      case REBUILD -> forProjection(ROLE_DEPLOY, request.getName());
      default -> NODE_ONLY;
    };
  }

  private static Permission getPermission(ClusterRequest request) {
    return switch (request.getOperationCase()) {
      case GET_CLUSTER_MAP, GET_CLUSTER_STATUS, GET_NODE_STATUS -> forAnyScope(ROLE_READ);
      case INITIALIZE_CLUSTER, FINALIZE_UPGRADE, DECLARE_LOST, SCRUB, PURGE ->
          forCluster(ROLE_ADMIN);
      case UPDATE_MAP ->
          switch (request.getUpdateMap().getChangeCase()) {
            case DRAIN_NODE, PERMIT_STOP, REMOVE_NODE, CHANGE_SETTINGS -> forCluster(ROLE_ADMIN);
            case SPLIT ->
                request.getUpdateMap().getSplit().hasRequest() ? forCluster(ROLE_ADMIN) : NODE_ONLY;
            default -> NODE_ONLY;
          };
      default -> NODE_ONLY;
    };
  }

  /** A JAR has no application until it is inspected. {@link DownloadRights} limits reads. */
  private static Permission getPermission(BlobRequest request) {
    return switch (request.getOperationCase()) {
      case GET_STATUS, WRITE_CHUNK, READ_CHUNK, FETCH, REPLICATE -> forAnyScope(ROLE_DEPLOY);
      default -> NODE_ONLY;
    };
  }

  /** The store acts on a delivery ID and on snapshots. Only workers may set those, or a caller. */
  private static boolean hasOnlyEvents(AppendRequest append) {
    for (StreamRecord record : append.getRecordsList()) {
      if (record.getKind() != RecordKind.EVENT
          || record.hasDeliveryId()
          || !record.getCaller().isEmpty()) {
        return false;
      }
    }
    return append.getHeadSnapshots().isEmpty();
  }

  /** Returns whether {@code entry} reserves a free stream type for use without an application. */
  private static boolean reservesPlainStreamType(MetadataEntry entry) {
    return entry.getKey().startsWith(Protocol.STREAM_TYPE_KEY_PREFIX)
        && entry.getRevision() == 0
        && entry.hasValue()
        && entry.getValue().isEmpty();
  }
}
