package io.pinlog.core.partition;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestValidator;
import io.pinlog.api.Slots;
import io.pinlog.api.Splits;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.DeclareStreamTypeRequest;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.api.v1.InstallDeploymentRequest;
import io.pinlog.api.v1.ListDueTasksRequest;
import io.pinlog.api.v1.ListDueTasksResponse;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.ListStreamsResponse;
import io.pinlog.api.v1.LoadStreamRequest;
import io.pinlog.api.v1.LoadStreamResponse;
import io.pinlog.api.v1.PartitionState;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SetParkingRequest;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StoreResponse;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.core.history.keyvalue.InMemoryHistoryStore;
import io.pinlog.raft.Checkpoint;
import io.pinlog.raft.Configuration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Drives a partition state machine through serialized log entries. */
abstract class PartitionFixture {
  static final ByteString RELEASE_A = createHash("release-a");
  static final ByteString RELEASE_B = createHash("release-b");
  static final String CLAIM = "claim/1";

  InMemoryHistoryStore store = new InMemoryHistoryStore();
  PartitionStateMachine machine = new PartitionStateMachine(store, Slots.ALL);

  /** The level of the next entries. A partition never returns to a lower one. */
  int featureLevel = FeatureLevels.FIFTH_LEVEL;

  private int handoffCount;

  static ByteString createHash(String text) {
    return Hashes.computeSha256(text.getBytes(UTF_8));
  }

  static Pin createPin(int logicVersion) {
    return Pin.newBuilder().setLogicVersion(logicVersion).setSchemaVersion(1).build();
  }

  static StreamRecord.Builder createEvent(String requestId) {
    return StreamRecord.newBuilder()
        .setRequestId(requestId)
        .setPayload(
            Payload.newBuilder()
                .setType("Added")
                .setSchemaVersion(1)
                .setData(ByteString.copyFromUtf8(requestId)));
  }

  /** Returns a step of release A under logic version 1. */
  static StreamRecord.Builder createStep(String requestId, Decision... decisions) {
    return createEvent(requestId)
        .setKind(RecordKind.SIGNAL)
        .setRelease(RELEASE_A)
        .setPin(createPin(1))
        .setDigest(createHash(requestId))
        .addAllDecisions(List.of(decisions));
  }

  /** Returns a migration to release B under logic version 2. */
  static StreamRecord.Builder createMigration(String requestId) {
    return createStep(requestId)
        .setKind(RecordKind.MIGRATED)
        .setRelease(RELEASE_B)
        .setPin(createPin(2));
  }

  static Decision createDecision(DecisionKind kind, String name, long dueTimeMs) {
    return Decision.newBuilder().setKind(kind).setName(name).setDueTimeMs(dueTimeMs).build();
  }

  static Request createRequest(StoreCommand.Builder command) {
    return Request.newBuilder().setStoreCommand(command).build();
  }

  static Request createRequest(HandoffRequest.Builder handoff) {
    return createRequest(StoreCommand.newBuilder().setHandoff(handoff));
  }

  static Request createAppend(
      String streamId, long epoch, long position, StreamRecord.Builder... records) {
    AppendRequest.Builder append =
        AppendRequest.newBuilder()
            .setStreamId(streamId)
            .setEpoch(epoch)
            .setExpectedPosition(position);
    Arrays.stream(records).forEach(append::addRecords);
    return createRequest(StoreCommand.newBuilder().setAppend(append)).toBuilder()
        .setSlot(Slots.computeSlot(streamId))
        .build();
  }

  static Request createParking(String streamId, long epoch, long position, boolean parked) {
    SetParkingRequest.Builder request =
        SetParkingRequest.newBuilder()
            .setStreamId(streamId)
            .setEpoch(epoch)
            .setExpectedPosition(position);
    if (parked) {
      request.getParkingBuilder().setReason("unknown version 7");
    }
    return createRequest(StoreCommand.newBuilder().setSetParking(request));
  }

  static Request createDeclaration(String streamType) {
    return createRequest(
        StoreCommand.newBuilder()
            .setDeclareStreamType(DeclareStreamTypeRequest.newBuilder().setStreamType(streamType)));
  }

  /**
   * Installs the application "freight", where {@code releases[i]} serves version i + 1 of "claim".
   */
  static Request createInstallation(long generation, ByteString... releases) {
    Deployment.Builder deployment =
        Deployment.newBuilder().setApplication("freight").setGeneration(generation);
    StreamTypeDeployment.Builder type = deployment.addStreamTypesBuilder().setStreamType("claim");
    for (ByteString release : releases) {
      type.addVersionsBuilder().setLogicVersion(type.getVersionsCount()).setRelease(release);
    }
    return createRequest(
        StoreCommand.newBuilder()
            .setInstallDeployment(InstallDeploymentRequest.newBuilder().setDeployment(deployment)));
  }

  HandoffRequest.Builder createHandoff(String owner, long expectedEpoch) {
    return HandoffRequest.newBuilder()
        .setRequestId("handoff-" + handoffCount++)
        .setNewOwner(owner)
        .setExpectedEpoch(expectedEpoch);
  }

  HandoffRequest.Builder createApplicationHandoff(
      String owner, long expectedEpoch, long generation) {
    return createHandoff(owner, expectedEpoch).setApplication("freight").setGeneration(generation);
  }

  long handOff(HandoffRequest.Builder handoff) {
    return applySuccessfully(createRequest(handoff)).getHandoff().getEpoch();
  }

  /** Declares the type "log" and returns its owner's epoch. */
  long acquireEventType() {
    applySuccessfully(createDeclaration("log"));
    return handOff(createHandoff("writer", 0).setStreamType("log"));
  }

  /** Installs generation 1 with releases A and B, and returns its owner's epoch. */
  long deployApplication() {
    applySuccessfully(createInstallation(1, RELEASE_A, RELEASE_B));
    return handOff(createApplicationHandoff("worker", 0, 1));
  }

  byte[] encodeEntry(List<Request> requests) {
    return RequestBatch.newBuilder()
        .setFormatVersion(Protocol.FORMAT_VERSION)
        .setFeatureLevel(featureLevel)
        .addAllRequests(requests)
        .build()
        .toByteArray();
  }

  /** Marks the entry as validated, if it is valid. */
  byte[] encodeLikeLeader(List<Request> requests) {
    try {
      requests.forEach(RequestValidator::validateRequest);
    } catch (PinlogException e) {
      return encodeEntry(requests);
    }
    return Bytes.concat(
        RequestBatch.newBuilder().setValidated(true).build().toByteArray(), encodeEntry(requests));
  }

  List<Response> applyEntry(Request... requests) {
    List<Response> responses =
        machine.applyCommand(machine.getAppliedIndex() + 1, encodeLikeLeader(List.of(requests)));
    machine.finishBatch();
    assertThat(responses).hasSameSizeAs(requests);
    return responses;
  }

  /** Returns the child. */
  PartitionStateMachine splitPartition() {
    SlotRange childSlots = Splits.getUpperHalf(machine.getSlots());
    PartitionStateMachine child = new PartitionStateMachine(new InMemoryHistoryStore(), childSlots);
    long index = machine.getAppliedIndex() + 1;
    child.copyState(machine, index, createDescriptor());
    machine.applySplit(index, createDescriptor(), Splits.computeChildId(childSlots));
    return child;
  }

  byte[] createDescriptor() {
    return new Checkpoint(
            machine.getAppliedIndex() + 1, 1, Configuration.ofVoters(List.of(1L, 2L, 3L)))
        .toBytes();
  }

  StoreResponse applySuccessfully(Request request) {
    return getResult(applyEntry(request).getFirst());
  }

  /** Returns the failure's message. */
  String assertRefused(ErrorCode code, Request request) {
    return assertFailure(code, applyEntry(request).getFirst());
  }

  /** Asserts that, within one entry, the first request succeeds and the second must be retried. */
  void assertSecondIsDeferred(Request first, Request second) {
    List<Response> responses = applyEntry(first, second);
    getResult(responses.get(0));
    assertFailure(ErrorCode.OVERLOADED, responses.get(1));
  }

  static String assertFailure(ErrorCode code, Response response) {
    assertThat(response.hasFailure()).as("%s", response).isTrue();
    assertThat(response.getFailure().getCode()).as("%s", response).isEqualTo(code);
    return response.getFailure().getMessage();
  }

  static StoreResponse getResult(Response response) {
    assertThat(response.hasFailure()).as("%s", response.getFailure()).isFalse();
    return response.getStore();
  }

  Response executeQuery(StoreQuery.Builder query) {
    return machine.executeQuery(Request.newBuilder().setStoreQuery(query).build());
  }

  LoadStreamResponse loadStream(LoadStreamRequest.Builder request) {
    return getResult(executeQuery(StoreQuery.newBuilder().setLoadStream(request))).getLoadStream();
  }

  LoadStreamResponse loadStream(String streamId) {
    return loadStream(LoadStreamRequest.newBuilder().setStreamId(streamId));
  }

  List<String> readRequestIds(String streamId) {
    return loadStream(streamId).getRecordsList().stream().map(StreamRecord::getRequestId).toList();
  }

  PartitionState getPartitionState() {
    return getResult(
            executeQuery(StoreQuery.newBuilder().setGetPartitionState(Empty.getDefaultInstance())))
        .getPartitionState();
  }

  List<String> listStreamIds(ListStreamsRequest.Builder request) {
    List<String> streamIds = new ArrayList<>();
    do {
      ListStreamsResponse page =
          getResult(executeQuery(StoreQuery.newBuilder().setListStreams(request))).getListStreams();
      page.getHeadsList().forEach(head -> streamIds.add(head.getStreamId()));
      request.setCursor(page.getCursor());
    } while (!request.getCursor().isEmpty());
    return streamIds;
  }

  /** Reads pages of two tasks. */
  List<String> listDueTaskIds(long maxDueTimeMs) {
    ListDueTasksRequest.Builder request =
        ListDueTasksRequest.newBuilder().setMaxDueTimeMs(maxDueTimeMs).setMaxTaskCount(2);
    List<String> taskIds = new ArrayList<>();
    do {
      ListDueTasksResponse page =
          getResult(executeQuery(StoreQuery.newBuilder().setListDueTasks(request)))
              .getListDueTasks();
      page.getTasksList().forEach(task -> taskIds.add(task.getTaskId()));
      request.setCursor(page.getCursor());
    } while (!request.getCursor().isEmpty());
    return taskIds;
  }
}
