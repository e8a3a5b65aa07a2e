package io.pinlog.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.pinlog.api.Deployments;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Slots;
import io.pinlog.api.TaskKind;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.ApplicationOwnership;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FindRecordRequest;
import io.pinlog.api.v1.KeyValue;
import io.pinlog.api.v1.ListDueTasksRequest;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.LoadStreamRequest;
import io.pinlog.api.v1.LoadStreamResponse;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.ReadValuesRequest;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.api.v1.VersionCount;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.KeyBuilder;
import io.pinlog.core.history.keyvalue.InMemoryHistoryStore;
import io.pinlog.core.replica.StateExport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Applies seeded random commands, some with mutated bytes, and audits the resulting state. */
@ParameterizedClass(name = "feature level {0}")
@ValueSource(ints = {FeatureLevels.FOURTH_LEVEL, FeatureLevels.FIFTH_LEVEL})
class RandomCommandTest extends PartitionFixture {
  private static final int ENTRY_COUNT = 500;

  private Random random;
  private int requestCount;

  RandomCommandTest(int featureLevel) {
    this.featureLevel = featureLevel;
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void replicasAgreeAndInvariantsHold(long seed) {
    random = new Random(seed);
    deployApplication();
    machine.requestFlush();
    InMemoryHistoryStore follower = store.copyDurableState();
    Map<Long, byte[]> log = new HashMap<>();
    Map<Long, List<Response>> results = new HashMap<>();
    for (int entry = 0; entry < ENTRY_COUNT; entry++) {
      // The window of active streams moves, because streams close.
      int firstKey = entry / 20;
      List<Request> requests =
          Stream.generate(
                  () -> mutateRequest(createCommand("claim/" + (firstKey + random.nextInt(4)))))
              .limit(1 + random.nextInt(4))
              .toList();
      List<Response> responses = applyEntry(requests.toArray(Request[]::new));
      log.put(machine.getAppliedIndex(), encodeEntry(requests));
      results.put(machine.getAppliedIndex(), responses);
    }
    assertThat(
            results.values().stream()
                .flatMap(List::stream)
                .filter(Response::hasFailure)
                .map(response -> response.getFailure().getCode())
                .distinct())
        .doesNotContain(ErrorCode.INTERNAL)
        .contains(
            ErrorCode.STALE_EPOCH,
            ErrorCode.WRONG_POSITION,
            ErrorCode.STREAM_PARKED,
            ErrorCode.CONFLICT,
            ErrorCode.OVERLOADED);
    auditStreams();
    new RestoredPartition(this).activateAndCompare();
    assertThat(exportChunks(replayWithCrashes(follower, log, results)))
        .isEqualTo(exportChunks(store));
  }

  @Test
  void answersMutatedQueriesWithoutInternalErrors() {
    random = new Random(1);
    applySuccessfully(
        createAppend(
            CLAIM,
            deployApplication(),
            0,
            createStep("a", createDecision(DecisionKind.START_TIMER, "t", 1)),
            createStep("b")));
    ByteString cursor = new KeyBuilder().addInt(1).build();
    List<StoreQuery.Builder> queries =
        List.of(
            StoreQuery.newBuilder()
                .setReadStream(
                    ReadStreamRequest.newBuilder()
                        .setStreamId(CLAIM)
                        .setFromPosition(Long.MAX_VALUE)
                        .setMaxRecordCount(1)),
            StoreQuery.newBuilder()
                .setLoadStream(
                    LoadStreamRequest.newBuilder().setStreamId(CLAIM).setRelease(cursor)),
            StoreQuery.newBuilder()
                .setFindRecord(FindRecordRequest.newBuilder().setStreamId(CLAIM).setRequestId("a")),
            StoreQuery.newBuilder()
                .setListStreams(
                    ListStreamsRequest.newBuilder()
                        .setCursor(cursor)
                        .addStatusesValue(9)
                        .setSlots(Slots.ALL)),
            StoreQuery.newBuilder()
                .setListDueTasks(
                    ListDueTasksRequest.newBuilder().setCursor(cursor).setMaxDueTimeMs(-1)),
            StoreQuery.newBuilder()
                .setReadValues(
                    ReadValuesRequest.newBuilder()
                        .setTable("t")
                        .setCursor(cursor)
                        .addKeys(KeyValue.newBuilder().setSlot(300))),
            StoreQuery.newBuilder()
                .setReadChanges(
                    ReadChangesRequest.newBuilder()
                        .setCursor(
                            SubscriptionCursor.newBuilder()
                                .setLowIndex(2)
                                .setHighIndex(3)
                                .setLastKey(cursor))));
    for (int iteration = 0; iteration < 50_000; iteration++) {
      Request query =
          mutateRequest(
              Request.newBuilder().setStoreQuery(queries.get(iteration % queries.size())).build());
      Response response = machine.executeQuery(query);
      assertThat(response.hasFailure() && response.getFailure().getCode() == ErrorCode.INTERNAL)
          .as("%s: %s", query, response)
          .isFalse();
    }
  }

  /** Replays the log with other batch boundaries, and loses the unflushed state at random. */
  private HistoryStore replayWithCrashes(
      InMemoryHistoryStore initial, Map<Long, byte[]> log, Map<Long, List<Response>> results) {
    InMemoryHistoryStore replicaStore = initial;
    PartitionStateMachine replica = new PartitionStateMachine(replicaStore, Slots.ALL);
    while (replica.getAppliedIndex() < machine.getAppliedIndex()) {
      long index = replica.getAppliedIndex() + 1;
      assertThat(replica.applyCommand(index, log.get(index))).isEqualTo(results.get(index));
      switch (random.nextInt(12)) {
        case 0 -> replica.finishBatch();
        case 1 -> replica.requestFlush();
        case 2 -> {
          long durableIndex = replica.getDurableIndex();
          replicaStore = replicaStore.copyDurableState();
          replica = new PartitionStateMachine(replicaStore, Slots.ALL);
          assertThat(replica.getAppliedIndex()).isEqualTo(durableIndex);
        }
        default -> {}
      }
    }
    replica.finishBatch();
    return replicaStore;
  }

  /** Recomputes fencing, tasks and counts from the stored records alone. */
  private void auditStreams() {
    List<String> expectedTaskIds = new ArrayList<>();
    List<StreamHead> heads = new ArrayList<>();
    for (String streamId : listStreamIds(ListStreamsRequest.newBuilder())) {
      LoadStreamResponse stream = loadStream(streamId);
      List<StreamRecord> records = stream.getRecordsList();
      heads.add(stream.getHead());
      assertThat(records)
          .map(StreamRecord::getPosition)
          .isEqualTo(LongStream.range(0, stream.getHead().getNextPosition()).boxed().toList());
      assertThat(records).map(StreamRecord::getEpoch).isSorted();
      assertThat(records).map(StreamRecord::getRequestId).doesNotHaveDuplicates();
      Map<Long, ByteString> releasesByEpoch = new HashMap<>();
      records.forEach(
          record ->
              assertThat(record.getRelease())
                  .isEqualTo(
                      releasesByEpoch.computeIfAbsent(
                          record.getEpoch(), epoch -> record.getRelease())));
      if (!stream.getHead().hasParking()) {
        expectedTaskIds.addAll(derivePendingTaskIds(records));
      }
    }
    assertThat(listDueTaskIds(Long.MAX_VALUE))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(expectedTaskIds);
    List<VersionCount> counts = getPartitionState().getVersionCountsList();
    assertThat(
            counts.stream().mapToLong(count -> count.getOpenCount() + count.getClosedCount()).sum())
        .isEqualTo(heads.size());
    for (VersionCount count : counts) {
      List<StreamHead> pinned =
          heads.stream()
              .filter(head -> head.getPin().getLogicVersion() == count.getLogicVersion())
              .toList();
      assertThat(count.getOpenCount())
          .isEqualTo(
              pinned.stream().filter(head -> head.getStatus() == StreamStatus.STREAM_OPEN).count());
      assertThat(count.getParkedCount())
          .isEqualTo(pinned.stream().filter(StreamHead::hasParking).count());
    }
  }

  private static List<String> derivePendingTaskIds(List<StreamRecord> records) {
    Set<String> taskIds = new TreeSet<>();
    Tasks.Listener listener =
        new Tasks.Listener() {
          @Override
          public void putTask(Task task) {
            taskIds.add(task.getTaskId());
          }

          @Override
          public void deleteTask(String taskId) {
            taskIds.remove(taskId);
          }

          @Override
          public void deleteTasks(TaskKind kind) {
            taskIds.removeIf(taskId -> taskId.startsWith(kind.getIdPrefix()));
          }
        };
    records.forEach(record -> Tasks.deriveChanges(CLAIM, record, listener));
    return List.copyOf(taskIds);
  }

  /** Returns a command that is usually valid at the start of the entry. */
  private Request createCommand(String streamId) {
    LoadStreamResponse stream = loadStream(streamId);
    ApplicationOwnership application = getPartitionState().getApplications(0);
    long targetGeneration = application.getDeploymentsList().getLast().getGeneration();
    long epoch = stream.getOwnership().getEpoch();
    long position = stream.getHead().getNextPosition();
    int choice = random.nextInt(20);
    if (choice < 3) {
      return createRequest(
          createApplicationHandoff(
              "worker-" + random.nextInt(3),
              application.getRanges(0).getOwnership().getEpoch(),
              targetGeneration));
    } else if (choice == 3) {
      return createInstallation(
          targetGeneration + 1,
          createHash("a" + targetGeneration),
          createHash("b" + targetGeneration));
    } else if (choice < 7) {
      return createParking(streamId, epoch, position, choice == 4);
    }
    boolean migration = choice == 7;
    int version =
        migration || position == 0
            ? 1 + random.nextInt(2)
            : stream.getHead().getPin().getLogicVersion();
    VersionAssignment assignment =
        Deployments.findAssignment(application.getDeployments(0), "claim", version);
    StreamRecord.Builder[] records = new StreamRecord.Builder[1 + random.nextInt(2)];
    Arrays.setAll(
        records,
        index ->
            createRandomStep()
                .setPin(createPin(version))
                .setRelease(assignment == null ? RELEASE_A : assignment.getRelease()));
    List<String> taskIds = derivePendingTaskIds(stream.getRecordsList());
    if (migration) {
      records[0].setKind(RecordKind.MIGRATED);
    } else if (choice < 11 && !taskIds.isEmpty()) {
      records[0]
          .setKind(RecordKind.EFFECT_FINISHED)
          .setTaskId(taskIds.get(random.nextInt(taskIds.size())));
    }
    return createAppend(streamId, epoch, position, records);
  }

  private StreamRecord.Builder createRandomStep() {
    requestCount++;
    StreamRecord.Builder step =
        createStep(
            "request-"
                + (random.nextInt(8) == 0 ? requestCount - random.nextInt(10) : requestCount));
    while (random.nextBoolean()) {
      DecisionKind kind =
          random.nextInt(50) == 0
              ? DecisionKind.COMPLETE_WORKFLOW
              : DecisionKind.forNumber(1 + random.nextInt(5));
      step.addDecisions(createDecision(kind, "name-" + random.nextInt(3), random.nextInt(100)));
    }
    return step;
  }

  /** Replaces one byte of every fifth request. */
  private Request mutateRequest(Request request) {
    byte[] bytes = request.toByteArray();
    if (random.nextInt(5) == 0) {
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    }
    try {
      return Request.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      return request;
    }
  }

  private static List<ByteString> exportChunks(HistoryStore source) {
    try (StateExport export = source.exportState()) {
      return Stream.generate(export::readChunk)
          .takeWhile(Objects::nonNull)
          .map(ByteString::copyFrom)
          .toList();
    }
  }
}
