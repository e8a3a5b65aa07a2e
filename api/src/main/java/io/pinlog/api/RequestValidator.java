package io.pinlog.api;

import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.AwaitRequest;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FindRequestsRequest;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.api.v1.HistoryStart;
import io.pinlog.api.v1.KeyValue;
import io.pinlog.api.v1.PartitionSearch;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RecordAttemptsRequest;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.api.v1.WriteValuesRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The checks of a store request that need no state. The server runs them before it proposes a
 * command, and the state machine again, except for appends. Failures are {@link PinlogException}s
 * with the code {@code INVALID_ARGUMENT} or {@code LIMIT_EXCEEDED}.
 */
public final class RequestValidator {
  /** Leaves room for the largest record in the same response. */
  public static final int MAX_SNAPSHOT_BYTES = 14 << 20;

  private static final int MAX_COMMAND_BYTES = Protocol.MAX_MESSAGE_BYTES - (1 << 20);
  private static final int MAX_DEPLOYMENT_BYTES = 4 << 20;
  private static final int MAX_VALUE_KEY_BYTES = 8 << 10;
  private static final int MAX_ATTEMPTS_BYTES = 32 << 10;
  private static final int MAX_PARKING_REASON_LENGTH = 64 << 10;

  private RequestValidator() {}

  /** Validates the target of any request, and the operation of a store request. */
  public static void validateRequest(Request request) {
    if (request.hasSlot()) {
      new FieldChecker("Request", "target")
          .checkRange("slot", request.getSlot(), 0, Slots.COUNT - 1);
    }
    if (request.hasPartitionSlots()) {
      new FieldChecker("Request", "partition_slots").checkSlots(request.getPartitionSlots());
    }
    if (request.hasStoreCommand()) {
      validateCommand(request.getStoreCommand());
      if (request.getStoreCommand().hasAppend()) {
        String streamId = request.getStoreCommand().getAppend().getStreamId();
        validateTargetSlot(request, streamId, Slots.computeSlot(streamId));
      }
    } else if (request.hasStoreQuery()) {
      validateQuery(request.getStoreQuery());
    } else if (request.hasAwait()) {
      String streamId = request.getAwait().getStreamId();
      validateAwait(request.getAwait());
      validateTargetSlot(request, streamId, Slots.computeSlot(streamId));
    } else if (request.hasEffect()) {
      int slot = EffectRequests.validateRequest(request.getEffect());
      new FieldChecker("Request", "target").checkRange("slot", request.getSlot(), slot, slot);
    } else if (request.hasSchedule()) {
      int slot = Schedules.validateRequest(request.getSchedule());
      new FieldChecker("Request", "target").checkRange("slot", request.getSlot(), slot, slot);
    } else if (request.hasFanOut()) {
      FanOuts.validateFanOut(request.getFanOut());
    }
  }

  /** Checks that {@code request} targets either a group or {@code slot}, the slot of its stream. */
  public static void validateTargetSlot(Request request, String streamId, int slot) {
    if (request.hasSlot() && request.getSlot() != slot) {
      throw new FieldChecker("Stream", streamId)
          .createException("target slot " + slot, request.getSlot());
    }
  }

  private static void validateCommand(StoreCommand command) {
    FieldChecker checker = new FieldChecker("Store", "command");
    switch (command.getOperationCase()) {
      case APPEND -> validateAppend(command.getAppend());
      case HANDOFF -> validateHandoff(command.getHandoff());
      case INSTALL_DEPLOYMENT -> validateDeployment(command.getInstallDeployment().getDeployment());
      case DECLARE_STREAM_TYPE ->
          StreamIds.validateName("stream type", command.getDeclareStreamType().getStreamType());
      case SET_PARKING ->
          validateStream(command.getSetParking().getStreamId())
              .checkLimit(
                  "characters in reason",
                  command.getSetParking().getParking().getReason().length(),
                  MAX_PARKING_REASON_LENGTH);
      case PUT_SNAPSHOTS ->
          command.getPutSnapshots().getSnapshotsList().forEach(RequestValidator::validateSnapshot);
      case DELETE_SNAPSHOTS ->
          command
              .getDeleteSnapshots()
              .getKeysList()
              .forEach(
                  key -> validateStream(key.getStreamId()).checkHash("release", key.getRelease()));
      case REFUSE_DELIVERY -> validateDelivery(command.getRefuseDelivery());
      case WITHDRAW_REFUSAL -> validateDelivery(command.getWithdrawRefusal());
      case RECORD_ATTEMPTS -> validateAttempts(command.getRecordAttempts());
      case LIST_REFUSAL -> validateDelivery(command.getListRefusal());
      case ANONYMIZE_REFUSAL -> validateDelivery(command.getAnonymizeRefusal());
      case STORE_OUTCOME ->
          validateStream(command.getStoreOutcome().getStreamId())
              .checkText(
                  "request_id",
                  command.getStoreOutcome().getRequestId(),
                  Protocol.MAX_REQUEST_ID_LENGTH);
      case SWEEP_OUTCOMES ->
          checker.checkNotNegative("time_ms", command.getSweepOutcomes().getTimeMs());
      case RETENTION -> RetentionPolicies.validateCommand(command.getRetention());
      case SEARCH -> {
        if (command.getSearch().hasCreate()) {
          SearchExpressions.validateIndex(command.getSearch().getCreate());
        } else if (command.getSearch().hasDelete()) {
          SearchExpressions.validateName(command.getSearch().getDelete());
        }
      }
      case CONSUMER_GROUP -> ConsumerGroups.validateCommand(command.getConsumerGroup());
      case UPDATE_EFFECT -> validateStream(command.getUpdateEffect().getTask().getStreamId());
      case WRITE_SCHEDULE -> Schedules.computeSlot(command.getWriteSchedule().getName());
      case WRITE_ROWS -> RowFragments.validateCommand(command.getWriteRows());
      case WRITE_VALUES -> validateWriteValues(command.getWriteValues());
      case OPERATION_NOT_SET -> throw checker.createException("a known operation", "none");
    }
    checker.checkLimit("bytes", command.getSerializedSize(), MAX_COMMAND_BYTES);
  }

  public static void validateAttempts(RecordAttemptsRequest request) {
    int resultBytes = request.getAttempts().getResult().getData().size();
    RecordAttemptsRequest.Builder counted = request.toBuilder();
    if (resultBytes > 0 && resultBytes <= Protocol.MAX_EVENT_BYTES) {
      counted.getAttemptsBuilder().getResultBuilder().clearData();
    }
    validateStream(request.getStreamId())
        .checkLimit(
            "bytes in record_attempts", counted.build().getSerializedSize(), MAX_ATTEMPTS_BYTES);
  }

  private static void validateQuery(StoreQuery query) {
    FieldChecker checker = new FieldChecker("Store", "query");
    if (query.getReadStream().getUpcast() || query.getReadChanges().getUpcast()) {
      throw checker.createException("upcast only in an upcast_query", "it in a store_query");
    }
    if (query.getReadStream().getArchived()) {
      throw checker.createException("archived only in a retention request", "it in a store_query");
    }
    switch (query.getOperationCase()) {
      case READ_STREAM ->
          validateStream(query.getReadStream().getStreamId())
              .checkNotNegative("from_position", query.getReadStream().getFromPosition());
      case LOAD_STREAM -> StreamIds.validateStreamId(query.getLoadStream().getStreamId());
      case FIND_RECORD ->
          validateStream(query.getFindRecord().getStreamId())
              .checkText(
                  "request_id",
                  query.getFindRecord().getRequestId(),
                  Protocol.MAX_REQUEST_ID_LENGTH);
      case READ_HISTORIES -> {
        for (HistoryStart start : query.getReadHistories().getStartsList()) {
          validateStream(start.getStreamId())
              .checkNotNegative("from_position", start.getFromPosition());
        }
      }
      case FIND_REQUESTS -> {
        FindRequestsRequest request = query.getFindRequests();
        FieldChecker stream = validateStream(request.getStreamId());
        stream.checkLimit("request_ids", request.getRequestIdsCount(), Protocol.MAX_LOOKUP_COUNT);
        request
            .getRequestIdsList()
            .forEach(id -> stream.checkText("request_id", id, Protocol.MAX_REQUEST_ID_LENGTH));
      }
      case LIST_STREAMS -> {
        if (query.getListStreams().hasSlots()) {
          checker.checkSlots(query.getListStreams().getSlots());
        }
      }
      case ROWS -> RowFragments.validateQuery(query.getRows());
      case READ_VALUES ->
          validateEntries(query.getReadValues().getTable(), query.getReadValues().getKeysList());
      case READ_CHANGES -> {
        SubscriptionCursor cursor = query.getReadChanges().getCursor();
        checker.checkNotNegative("low_index", cursor.getLowIndex());
        if (cursor.hasSlots()) {
          checker.checkSlots(cursor.getSlots());
        }
      }
      case SEARCH -> {
        if (query.getSearch().hasSearch()) {
          PartitionSearch search = query.getSearch().getSearch();
          StreamIds.validateName("stream type", search.getRequest().getStreamType());
          checker.checkRange(
              "a number of fields",
              Math.max(search.getRangesCount(), search.getFifthLevelRangesCount()),
              1,
              SearchExpressions.MAX_FIELD_COUNT);
        }
      }
      case CONSUMER_GROUP -> ConsumerGroups.validateQuery(query.getConsumerGroup());
      case READ_EFFECT_QUEUE -> {
        if (query.getReadEffectQueue().hasEffect()) {
          EffectRequests.validateName(query.getReadEffectQueue().getEffect());
        }
      }
      case SCHEDULE -> Schedules.validateQuery(query.getSchedule());
      case FIND_REPLY -> validateAwait(query.getFindReply());
      case LIST_TASKS -> StreamIds.validateStreamId(query.getListTasks().getStreamId());
      case GET_DELIVERY -> validateDelivery(query.getGetDelivery());
      case LIST_DELIVERIES -> Deliveries.validateListing(query.getListDeliveries());
      case RETENTION -> {
        if (query.getRetention().hasInspectStream()) {
          StreamIds.validateStreamId(query.getRetention().getInspectStream().getStreamId());
        }
      }
      case LIST_DUE_TASKS, LIST_UNUSED_SNAPSHOTS, GET_PARTITION_STATE -> {}
      case OPERATION_NOT_SET -> throw checker.createException("a known operation", "none");
    }
  }

  private static void validateAwait(AwaitRequest request) {
    validateStream(request.getStreamId())
        .checkNotNegative("signal_position", request.getSignalPosition());
  }

  private static FieldChecker validateStream(String streamId) {
    StreamIds.validateStreamId(streamId);
    return new FieldChecker("Stream", streamId);
  }

  private static void validateDelivery(Delivery delivery) {
    Deliveries.validateId(delivery.getId());
    StreamIds.validateStreamId(delivery.getReceiverId());
  }

  /** Validates an append, except for its target. */
  public static void validateAppend(AppendRequest append) {
    FieldChecker checker = validateStream(append.getStreamId());
    checker.checkNotNegative("epoch", append.getEpoch());
    checker.checkNotNegative("expected_position", append.getExpectedPosition());
    if (append.getRecordsCount() == 0) {
      throw checker.createException("at least one record", "none");
    }
    Set<String> requestIds = append.getRecordsCount() > 1 ? new HashSet<>() : null;
    int migrationCount = 0;
    for (int index = 0; index < append.getRecordsCount(); index++) {
      StreamRecord record = append.getRecords(index);
      checker.checkText("request_id", record.getRequestId(), Protocol.MAX_REQUEST_ID_LENGTH);
      if (requestIds != null && !requestIds.add(record.getRequestId())) {
        throw checker.createException("distinct request IDs", record.getRequestId() + " twice");
      }
      validateRecord(append.getStreamId(), record);
      migrationCount += Tasks.replacesState(record.getKind()) ? 1 : 0;
    }
    checker.checkRange("a count of MIGRATED or RESET records", migrationCount, 0, 1);
    checker.checkLimit(
        "bytes in one append", append.getSerializedSize(), Protocol.MAX_APPEND_BYTES);
  }

  /**
   * Checked before an append is proposed. A state machine must still apply longer ones from an
   * existing log.
   */
  public static void checkRecordCount(AppendRequest append) {
    if (append.getRecordsCount() > Protocol.MAX_APPEND_RECORD_COUNT) {
      throw new PinlogException(
          ErrorCode.LIMIT_EXCEEDED,
          "Stream %.1200s: expected at most %d records in one append, found more"
              .formatted(append.getStreamId(), Protocol.MAX_APPEND_RECORD_COUNT));
    }
  }

  /** Validates the fields of a record that is about to be stored. */
  public static void validateRecord(String streamId, StreamRecord record) {
    FieldChecker checker = new FieldChecker("Stream", streamId);
    RecordKind kind = record.getKind();
    if (kind == RecordKind.UNRECOGNIZED || kind == RecordKind.DELETED) {
      throw checker.createException("a known record kind", record.getKindValue());
    }
    checker.checkLimit(
        "characters in request_id", record.getRequestId().length(), Protocol.MAX_REQUEST_ID_LENGTH);
    checker.checkOptionalHash("release", record.getRelease());
    checker.checkOptionalHash("digest", record.getDigest());
    checker.checkNotNegative("pin.logic_version", record.getPin().getLogicVersion());
    checker.checkNotNegative("pin.schema_version", record.getPin().getSchemaVersion());
    // The payload of a migration is a state, which may be larger than an event.
    validatePayload(
        checker,
        record.getPayload(),
        switch (kind) {
          case MIGRATED, RESET -> Protocol.MAX_APPEND_BYTES;
          case IMPORTED -> Imports.MAX_PAYLOAD_BYTES;
          default -> Protocol.MAX_EVENT_BYTES;
        });
    validatePayload(checker, record.getDeliveredPayload(), Protocol.MAX_EVENT_BYTES);
    for (Decision decision : record.getDecisionsList()) {
      if (decision.getKind() == DecisionKind.UNRECOGNIZED
          || decision.getKind() == DecisionKind.DECISION_KIND_UNSPECIFIED) {
        throw checker.createException("a known decision kind", decision.getKindValue());
      }
      if (decision.getKind() == DecisionKind.CANCEL_TASK && kind != RecordKind.RESET) {
        throw checker.createException("CANCEL_TASK only in a RESET record", kind);
      }
      checker.checkLimit(
          "characters in a decision name",
          decision.getName().length(),
          Protocol.MAX_NAME_LENGTH + 1 + Protocol.MAX_KEY_LENGTH);
      validatePayload(checker, decision.getPayload(), Protocol.MAX_EVENT_BYTES);
    }
    if (kind == RecordKind.EVENT || kind == RecordKind.IMPORTED) {
      checker.checkText("payload type", record.getPayload().getType(), Protocol.MAX_KEY_LENGTH);
      if (!record.getRelease().isEmpty() || record.getDecisionsCount() > 0) {
        throw checker.createException(
            "no release and no decisions in a record of kind " + kind, "some");
      }
    }
    boolean finishesTask =
        kind == RecordKind.CHILD_FINISHED
            ? !record.getTaskId().isEmpty()
            : TaskKind.findByOutcome(kind) != null || kind == RecordKind.TASK_CANCELLED;
    if (finishesTask) {
      checker.checkText("task_id", record.getTaskId(), Protocol.MAX_KEY_LENGTH);
    } else if (!record.getTaskId().isEmpty()) {
      throw checker.createException("no task_id in a record of kind " + kind, record.getTaskId());
    }
    checker.checkLimit(
        "bytes in one record", record.getSerializedSize(), Protocol.MAX_APPEND_BYTES);
  }

  private static void validatePayload(FieldChecker checker, Payload payload, int maxBytes) {
    checker.checkLimit(
        "characters in a payload type", payload.getType().length(), Protocol.MAX_KEY_LENGTH);
    checker.checkNotNegative("schema_version", payload.getSchemaVersion());
    checker.checkLimit("bytes in one event", payload.getData().size(), maxBytes);
  }

  private static void validateHandoff(HandoffRequest handoff) {
    FieldChecker checker = new FieldChecker("Handoff", "request");
    switch (handoff.getScopeCase()) {
      case APPLICATION -> StreamIds.validateName("application", handoff.getApplication());
      case STREAM_TYPE -> StreamIds.validateName("stream type", handoff.getStreamType());
      case STREAM_ID -> StreamIds.validateStreamId(handoff.getStreamId());
      case SCOPE_NOT_SET -> throw checker.createException("a scope", "none");
    }
    checker.checkText("request_id", handoff.getRequestId(), Protocol.MAX_KEY_LENGTH);
    checker.checkText("new_owner", handoff.getNewOwner(), Protocol.MAX_REQUEST_ID_LENGTH);
    checker.checkNotNegative("expected_epoch", handoff.getExpectedEpoch());
    checker.checkRange(
        "generation", handoff.getGeneration(), 0, handoff.hasApplication() ? Long.MAX_VALUE : 0);
    if (handoff.hasSlots()) {
      checker.checkSlots(handoff.getSlots());
    }
  }

  private static void validateDeployment(Deployment deployment) {
    StreamIds.validateName("application", deployment.getApplication());
    FieldChecker checker = new FieldChecker("Deployment of", deployment.getApplication());
    checker.checkRange("generation", deployment.getGeneration(), 1, Long.MAX_VALUE);
    checker.checkLimit("bytes", deployment.getSerializedSize(), MAX_DEPLOYMENT_BYTES);
    checker.checkOptionalHash("current_release", deployment.getCurrentRelease());
    Set<String> streamTypes = new HashSet<>();
    for (StreamTypeDeployment type : deployment.getStreamTypesList()) {
      StreamIds.validateName("stream type", type.getStreamType());
      if (!streamTypes.add(type.getStreamType())) {
        throw checker.createException("distinct stream types", type.getStreamType() + " twice");
      }
      long minVersion = 0;
      for (VersionAssignment version : type.getVersionsList()) {
        checker.checkHash("release", version.getRelease());
        checker.checkOptionalHash("shadow_release", version.getShadowRelease());
        checker.checkRange(
            "the next logic_version", version.getLogicVersion(), minVersion, Integer.MAX_VALUE);
        minVersion = version.getLogicVersion() + 1L;
      }
    }
  }

  private static void validateSnapshot(Snapshot snapshot) {
    FieldChecker checker = validateStream(snapshot.getStreamId());
    checker.checkHash("snapshot release", snapshot.getRelease());
    checker.checkNotNegative("snapshot position", snapshot.getPosition());
    checker.checkLimit("bytes in one snapshot", snapshot.getSerializedSize(), MAX_SNAPSHOT_BYTES);
    int checksum = Hashes.computeCrc32c(snapshot.getState());
    if (snapshot.getChecksum() != checksum) {
      throw checker.createException("snapshot checksum " + checksum, snapshot.getChecksum());
    }
  }

  private static void validateWriteValues(WriteValuesRequest write) {
    StreamIds.validateName("application", write.getApplication());
    new FieldChecker("Application", write.getApplication())
        .checkText("owner", write.getOwner(), Protocol.MAX_REQUEST_ID_LENGTH);
    validateEntries(write.getTable(), write.getExpectedEntriesList());
    validateEntries(write.getTable(), write.getEntriesList());
  }

  private static void validateEntries(String table, List<KeyValue> entries) {
    FieldChecker checker = new FieldChecker("Table", table);
    checker.checkText("table", table, Protocol.MAX_KEY_LENGTH);
    if (table.indexOf(0) >= 0) {
      throw checker.createException("a name without NUL", "one at index " + table.indexOf(0));
    }
    for (KeyValue entry : entries) {
      checker.checkRange("slot", entry.getSlot(), 0, Slots.COUNT - 1);
      checker.checkLimit("bytes in a key", entry.getKey().size(), MAX_VALUE_KEY_BYTES);
      checker.checkLimit("bytes in a value", entry.getValue().size(), Protocol.MAX_APPEND_BYTES);
    }
  }
}
