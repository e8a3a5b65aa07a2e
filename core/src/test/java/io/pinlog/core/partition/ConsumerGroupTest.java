package io.pinlog.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.AcquireLeaseCommand;
import io.pinlog.api.v1.ConsumerGroup;
import io.pinlog.api.v1.ConsumerGroupCommand;
import io.pinlog.api.v1.ConsumerGroupQuery;
import io.pinlog.api.v1.ConsumerGroupResult;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupProbe;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.ReadChangesResponse;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StreamChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Drives consumers whose commands are delayed, repeated and lost, beside splits and deletions. */
@ParameterizedClass(name = "feature level {0}")
@ValueSource(ints = {FeatureLevels.FOURTH_LEVEL, FeatureLevels.FIFTH_LEVEL})
class ConsumerGroupTest extends PartitionFixture {
  private static final int STREAM_COUNT = 30;
  private static final int ACK_TIMEOUT_MS = 1_000;
  private static final ConsumerGroup GROUP =
      ConsumerGroup.newBuilder()
          .setName("billing")
          .addStreamTypes("log")
          .setAckTimeoutMs(ACK_TIMEOUT_MS)
          .build();

  /** A command that is on its way, and the changes of its batch. */
  private record Message(
      SlotRange slots, ConsumerGroupCommand command, List<StreamChange> changes) {}

  private final List<PartitionStateMachine> partitions = new ArrayList<>(List.of(machine));
  private final List<Message> messages = new ArrayList<>();
  private final Map<String, Long> recordCounts = new TreeMap<>();
  private final Map<String, Long> acknowledgedCounts = new TreeMap<>();
  private final Set<String> deletedIds = new TreeSet<>();
  private final Set<String> noticedIds = new TreeSet<>();
  private final Set<Long> grantedLeaseIds = new HashSet<>();
  private final Map<String, Integer> deliveryCounts = new HashMap<>();
  private long groupId;
  private long timeMs = 1_000_000;
  private long lastLeaseId;

  ConsumerGroupTest(int featureLevel) {
    this.featureLevel = featureLevel;
  }

  static LongStream listSeeds() {
    return LongStream.range(0, 100);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyRecordIsAcknowledgedInOrderBeforeItsDeletion(long seed) {
    Random random = new Random(seed);
    long epoch = acquireEventType();
    groupId = applyCommand(createCommand().setCreate(Empty.getDefaultInstance())).getId();
    for (int step = 0; step < 1_500; step++) {
      String streamId = "log/" + random.nextInt(STREAM_COUNT);
      selectPartition(Slots.computeSlot(streamId));
      int action = random.nextInt(200);
      if (action < 50 && !deletedIds.contains(streamId)) {
        long position = recordCounts.merge(streamId, 1L, Long::sum) - 1;
        applySuccessfully(createAppend(streamId, epoch, position, createEvent("r" + position)));
      } else if (action < 100) {
        readBatch(1 + random.nextInt(8));
      } else if (action < 185 && !messages.isEmpty()) {
        int index = messages.size() - 1 - random.nextInt(Math.min(messages.size(), 6));
        deliverMessage(random.nextBoolean() ? messages.get(index) : messages.remove(index), random);
      } else if (action < 196) {
        timeMs += random.nextInt(-ACK_TIMEOUT_MS, 3 * ACK_TIMEOUT_MS);
      } else if (action < 199) {
        deleteStream(streamId);
      } else {
        partitions.add(splitPartition());
      }
    }
    drainAndDeleteStreams();
  }

  private void deliverAllMessages() {
    while (!messages.isEmpty()) {
      deliverMessage(messages.removeLast(), null);
    }
  }

  private void drainAndDeleteStreams() {
    timeMs += 100 * ACK_TIMEOUT_MS;
    for (PartitionStateMachine partition : partitions) {
      machine = partition;
      while (readBatch(100)) {
        messages.subList(0, messages.size() - 1).clear();
        deliverAllMessages();
      }
    }
    assertThat(acknowledgedCounts).isEqualTo(recordCounts);
    assertThat(noticedIds).isEqualTo(deletedIds);
    for (String streamId : recordCounts.keySet()) {
      selectPartition(Slots.computeSlot(streamId));
      deleteStream(streamId);
    }
    assertThat(deletedIds).isEqualTo(recordCounts.keySet());
  }

  @Test
  void halfWithoutARecordLeftFinishesItsWindow() {
    long epoch = acquireEventType();
    groupId = applyCommand(createCommand().setCreate(Empty.getDefaultInstance())).getId();
    // The in-memory store's window is one log entry.
    Request[] appends = new Request[STREAM_COUNT];
    for (int index = 0; index < STREAM_COUNT; index++) {
      recordCounts.put("log/" + index, 1L);
      appends[index] = createAppend("log/" + index, epoch, 0, createEvent("r0"));
    }
    applyEntry(appends).forEach(PartitionFixture::getResult);
    readBatch(STREAM_COUNT - 1);
    deliverAllMessages();
    partitions.add(splitPartition());

    drainAndDeleteStreams();
  }

  @Test
  void laterCreationReplacesTheRemainsOfADeletedGroup() {
    long epoch = acquireEventType();
    Empty empty = Empty.getDefaultInstance();
    groupId = applyCommand(createCommand().setCreate(empty)).getId();
    applySuccessfully(createAppend("log/a", epoch, 0, createEvent("r0")));
    ConsumerGroupCommand.Builder earlier = createCommand();
    groupId += 10;
    applyCommand(createCommand().setGroup(GROUP.toBuilder().setFromLatest(true)).setCreate(empty));

    applyCommand(earlier.setDelete(empty));
    assertRefused(ErrorCode.CONFLICT, createRequest(wrapCommand(earlier.setCreate(empty))));
    assertRefused(ErrorCode.NOT_FOUND, createRequest(wrapCommand(earlier.setAcknowledge(1))));
    assertThat(readBatch(1)).isFalse();
  }

  @Test
  void attemptCountEndsWithTheRecordsOfAnExpiredLease() {
    long epoch = acquireEventType();
    groupId = applyCommand(createCommand().setCreate(Empty.getDefaultInstance())).getId();
    for (int position = 0; position < 3; position++) {
      applySuccessfully(createAppend("log/a", epoch, position, createEvent("r" + position)));
    }
    List<Integer> attempts = new ArrayList<>();
    for (int recordCount : List.of(2, 1, 1, 1)) {
      assertThat(readBatch(recordCount)).isTrue();
      attempts.add(
          applyCommand(messages.removeLast().command().toBuilder().setTimeMs(timeMs))
              .getAttemptCount());
      if (recordCount == 1) {
        applyCommand(createCommand().setAcknowledge(lastLeaseId));
      }
      timeMs += 2 * ACK_TIMEOUT_MS;
    }
    assertThat(attempts)
        .containsExactly(1, 2, featureLevel == FeatureLevels.FOURTH_LEVEL ? 1 : 2, 1);
  }

  @Test
  void thirdLevelRefusesAGroup() {
    featureLevel = FeatureLevels.THIRD_LEVEL;
    assertRefused(
        ErrorCode.INVALID_ARGUMENT,
        createRequest(wrapCommand(createCommand().setCreate(Empty.getDefaultInstance()))));
  }

  private boolean readBatch(int maxRecordCount) {
    var query =
        ConsumerGroupQuery.newBuilder()
            .setName(GROUP.getName())
            .setId(groupId)
            .addAllStreamTypes(GROUP.getStreamTypesList())
            .setTimeMs(timeMs)
            .setProbeWaitMs(0);
    GroupProbe probe =
        getResult(executeQuery(StoreQuery.newBuilder().setConsumerGroup(query)))
            .getConsumerGroup()
            .getProbe();
    if (!probe.getIsReady()) {
      return false;
    }
    var read =
        ReadChangesRequest.newBuilder()
            .setCursor(probe.getCheckpoint())
            .addAllStreamTypes(GROUP.getStreamTypesList())
            .setMaxRecordCount(maxRecordCount);
    ReadChangesResponse page =
        getResult(executeQuery(StoreQuery.newBuilder().setReadChanges(read))).getReadChanges();
    var acquire =
        AcquireLeaseCommand.newBuilder()
            .setExpectedEpoch(probe.getEpoch())
            .setExpectedRevision(probe.getRevision())
            .setLeaseId(page.getChangesCount() == 0 ? 0 : ++lastLeaseId)
            .setEnd(page.getCursor());
    return messages.add(
        new Message(
            machine.getSlots(),
            createCommand().setAcquire(acquire).build(),
            page.getChangesList()));
  }

  /** Without {@code random}, a consumer acknowledges every batch. */
  private void deliverMessage(Message message, @Nullable Random random) {
    // After a split, either half may get it.
    selectPartition(
        message.slots().getStart()
            + (random == null ? 0 : random.nextInt(Slots.countSlots(message.slots()))));
    ConsumerGroupCommand command = message.command();
    Response response =
        applyEntry(createRequest(wrapCommand(command.toBuilder().setTimeMs(timeMs)))).getFirst();
    long leaseId = command.getAcquire().getLeaseId();
    if (response.hasFailure()) {
      assertThat(response.getFailure().getCode())
          .isIn(ErrorCode.CONFLICT, ErrorCode.STALE_EPOCH, ErrorCode.WRONG_PARTITION);
    } else if (leaseId != 0 && grantedLeaseIds.add(leaseId)) {
      checkBatch(message.changes());
      for (StreamChange change : message.changes()) {
        int deliveryCount =
            deliveryCounts.merge(
                change.getStreamId() + "@" + change.getRecord().getPosition(), 1, Integer::sum);
        if (featureLevel >= FeatureLevels.FIFTH_LEVEL) {
          assertThat(response.getStore().getConsumerGroup().getAttemptCount())
              .isGreaterThanOrEqualTo(deliveryCount);
        }
      }
      ConsumerGroupCommand.Builder next = createCommand();
      switch (random == null ? 2 : random.nextInt(8)) {
        case 0 -> next.setRelease(leaseId);
        case 1 -> next.setExtend(leaseId);
        default -> next.setAcknowledge(leaseId);
      }
      messages.add(new Message(message.slots(), next.build(), message.changes()));
    } else if (command.hasAcknowledge()) {
      for (StreamChange change : message.changes()) {
        if (!Slots.containsSlot(machine.getSlots(), Slots.computeSlot(change.getStreamId()))) {
          continue;
        }
        if (change.getRecord().getKind() == RecordKind.DELETED) {
          noticedIds.add(change.getStreamId());
        } else {
          acknowledgedCounts.merge(
              change.getStreamId(), change.getRecord().getPosition() + 1, Math::max);
        }
      }
    }
  }

  /** A batch continues each stream exactly where the acknowledgements ended. */
  private void checkBatch(List<StreamChange> changes) {
    Map<String, Long> positions = new HashMap<>(acknowledgedCounts);
    for (StreamChange change : changes) {
      assertThat(noticedIds).doesNotContain(change.getStreamId());
      assertThat(change.getRecord().getPosition())
          .as(change.getStreamId())
          .isEqualTo(positions.merge(change.getStreamId(), 1L, Long::sum) - 1);
    }
  }

  private void deleteStream(String streamId) {
    StoreCommand.Builder command = StoreCommand.newBuilder();
    command
        .getRetentionBuilder()
        .getDeleteStreamsBuilder()
        .addTargetsBuilder()
        .setStreamId(streamId);
    if (applySuccessfully(createRequest(command)).getInspections().getStreams(0).hasTombstone()) {
      deletedIds.add(streamId);
      assertThat(acknowledgedCounts.get(streamId)).isEqualTo(recordCounts.get(streamId));
    }
    // A notice period of zero must not take the notice from the group.
    command
        .getRetentionBuilder()
        .getTrimNoticesBuilder()
        .setStreamType("log")
        .setMaxTimeMs(Long.MAX_VALUE)
        .setMaxLogIndex(Long.MAX_VALUE);
    applySuccessfully(createRequest(command));
  }

  private void selectPartition(int slot) {
    machine =
        partitions.stream()
            .filter(partition -> Slots.containsSlot(partition.getSlots(), slot))
            .findAny()
            .orElseThrow();
  }

  private ConsumerGroupCommand.Builder createCommand() {
    return ConsumerGroupCommand.newBuilder().setGroup(GROUP).setId(groupId);
  }

  private ConsumerGroupResult applyCommand(ConsumerGroupCommand.Builder command) {
    return applySuccessfully(createRequest(wrapCommand(command))).getConsumerGroup();
  }

  private static StoreCommand.Builder wrapCommand(ConsumerGroupCommand.Builder command) {
    return StoreCommand.newBuilder().setConsumerGroup(command);
  }
}
