package io.pinlog.simulator.workload;

import com.google.protobuf.ByteString;
import io.pinlog.api.Digests;
import io.pinlog.api.Hashes;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FindRecordRequest;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.api.v1.InstallDeploymentRequest;
import io.pinlog.api.v1.LoadStreamRequest;
import io.pinlog.api.v1.LoadStreamResponse;
import io.pinlog.api.v1.Ownership;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.PutSnapshotsRequest;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.ReadStreamResponse;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.core.GroupStateMachine;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.partition.PartitionStateMachine;
import io.pinlog.simulator.kernel.Coverage;
import io.pinlog.simulator.kernel.Invariant;
import io.pinlog.simulator.kernel.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Workers that deploy two releases in turn, take a partition from each other, append and read. */
public final class PartitionWorkload implements Workload {
  private static final String APPLICATION = "claim";
  private static final int INITIAL_STREAM_COUNT = 4;
  private static final List<ByteString> RELEASES =
      List.of(ByteString.copyFromUtf8("0".repeat(32)), ByteString.copyFromUtf8("1".repeat(32)));
  private static final Pin PIN =
      Pin.newBuilder()
          .setLogicVersion(1)
          .setSchemaVersion(1)
          .setEngineVersion(Digests.ENGINE_VERSION)
          .build();

  private final Scheduler scheduler;
  private final PartitionModel model;
  private final SlotRange initialSlots;
  private final List<String> streamIds;

  /** Any worker may repeat one of these. A child starts with its parent's appends. */
  private final List<Request> sentCommands = new ArrayList<>();

  private int idCount;

  public PartitionWorkload(Scheduler scheduler, Coverage coverage, SlotRange slots) {
    this(scheduler, new PartitionModel(coverage, slots), selectStreams(slots));
  }

  private PartitionWorkload(Scheduler scheduler, PartitionModel model, List<String> streamIds) {
    this.scheduler = scheduler;
    this.model = model;
    this.streamIds = new ArrayList<>(streamIds.stream().filter(model::containsStream).toList());
    initialSlots = model.getSlots();
  }

  @Override
  public SlotRange getSlots() {
    return model.getSlots();
  }

  @Override
  public boolean isSplitAllowed() {
    return streamIds.size() > 1;
  }

  @Override
  public Workload splitWorkload(int childId) {
    PartitionWorkload child = new PartitionWorkload(scheduler, model.splitModel(), streamIds);
    streamIds.removeAll(child.streamIds);
    sentCommands.stream()
        .filter(command -> command.getStoreCommand().hasAppend())
        .forEach(child.sentCommands::add);
    return child;
  }

  @Override
  public GroupStateMachine createStateMachine(HistoryStore store) {
    return new PartitionStateMachine(store, initialSlots);
  }

  @Override
  public Supplier<Operation> createClient() {
    return new Worker()::createOperation;
  }

  @Override
  public void onCommitted(long index, Request command, Response response) {
    model.applyCommand(index, command.getStoreCommand(), response);
  }

  @Override
  public void checkFinalState(Function<Request, Response> replica) {
    for (String streamId : streamIds) {
      List<StreamRecord> records = new ArrayList<>();
      ReadStreamResponse page;
      do {
        ReadStreamRequest.Builder read =
            ReadStreamRequest.newBuilder().setStreamId(streamId).setFromPosition(records.size());
        page =
            replica
                .apply(createQuery(StoreQuery.newBuilder().setReadStream(read)))
                .getStore()
                .getReadStream();
        records.addAll(page.getRecordsList());
      } while (page.hasNext());
      Invariant.DURABILITY.checkCondition(
          records.equals(model.getRecords(streamId)),
          () ->
              "stream %s: expected %s, found %s"
                  .formatted(streamId, model.getRecords(streamId), records));
      records.forEach(record -> checkRequestId(replica, streamId, record));
    }
  }

  /** The hash of a state omits the index of request IDs. */
  private static void checkRequestId(
      Function<Request, Response> replica, String streamId, StreamRecord record) {
    FindRecordRequest.Builder lookup =
        FindRecordRequest.newBuilder().setStreamId(streamId).setRequestId(record.getRequestId());
    Response response = replica.apply(createQuery(StoreQuery.newBuilder().setFindRecord(lookup)));
    Invariant.DEDUPLICATION.checkCondition(
        response.getStore().getFindRecord().getRecord().equals(record),
        () -> "stream %s: expected %s, found %s".formatted(streamId, record, response));
  }

  private String createId() {
    return "id" + initialSlots.getStart() + "-" + ++idCount;
  }

  /** Returns one stream for each of a few equal parts of {@code slots}. */
  private static List<String> selectStreams(SlotRange slots) {
    int partSlotCount = Slots.countSlots(slots) / INITIAL_STREAM_COUNT;
    Map<Integer, String> streamIdsByPart = new TreeMap<>();
    for (int key = 0; streamIdsByPart.size() < INITIAL_STREAM_COUNT; key++) {
      String streamId = APPLICATION + "/" + key;
      int slot = Slots.computeSlot(streamId);
      if (Slots.containsSlot(slots, slot)) {
        streamIdsByPart.putIfAbsent(slot / partSlotCount, streamId);
      }
    }
    return List.copyOf(streamIdsByPart.values());
  }

  private static ByteString getRelease(long generation) {
    return RELEASES.get((int) (generation % RELEASES.size()));
  }

  private static Request createQuery(StoreQuery.Builder query) {
    return Request.newBuilder().setStoreQuery(query).build();
  }

  private static Request createCommand(StoreCommand.Builder command) {
    return Request.newBuilder().setStoreCommand(command).build();
  }

  /** Acts on its last view of one stream, which other workers make stale. */
  private final class Worker {
    private final String owner = createId();
    private StreamHead head = StreamHead.newBuilder().setStreamId(streamIds.getFirst()).build();
    private Ownership ownership = Ownership.getDefaultInstance();
    private long installedGeneration;
    private boolean refused;

    Operation createOperation() {
      if (refused || scheduler.drawBoolean(0.15)) {
        return createLoad();
      }
      Operation operation = selectCommand();
      sentCommands.add(operation.request());
      return operation;
    }

    private Operation selectCommand() {
      if (installedGeneration == 0 || scheduler.drawBoolean(0.03)) {
        return createInstallation(ownership.getGeneration() + 1);
      }
      if (ownership.getGeneration() < installedGeneration || scheduler.drawBoolean(0.05)) {
        return createHandoff();
      }
      if (scheduler.drawBoolean(0.1)) {
        return new Operation(scheduler.drawElement(sentCommands), _ -> {});
      }
      return head.getNextPosition() > 0 && scheduler.drawBoolean(0.1)
          ? createSnapshot()
          : createAppend();
    }

    private Operation createLoad() {
      LoadStreamRequest load =
          LoadStreamRequest.newBuilder()
              .setStreamId(scheduler.drawElement(streamIds))
              .setRelease(scheduler.drawElement(RELEASES))
              .build();
      Consumer<LoadStreamResponse> checker = model.beginLoad(load);
      return new Operation(
          createQuery(StoreQuery.newBuilder().setLoadStream(load)),
          response -> {
            if (response.getFailure().getCode() == ErrorCode.WRONG_PARTITION
                && !model.containsStream(load.getStreamId())) {
              return;
            }
            LoadStreamResponse result = response.getStore().getLoadStream();
            checker.accept(result);
            head = result.getHead().toBuilder().setStreamId(load.getStreamId()).build();
            ownership = result.getOwnership();
            refused = false;
          });
    }

    private Operation createInstallation(long generation) {
      VersionAssignment.Builder version =
          VersionAssignment.newBuilder()
              .setLogicVersion(PIN.getLogicVersion())
              .setSchemaVersion(PIN.getSchemaVersion())
              .setRelease(getRelease(generation))
              .setShadowRelease(getRelease(generation - 1));
      Deployment.Builder deployment =
          Deployment.newBuilder()
              .setApplication(APPLICATION)
              .setGeneration(generation)
              .setCurrentRelease(getRelease(generation))
              .addStreamTypes(
                  StreamTypeDeployment.newBuilder()
                      .setStreamType(APPLICATION)
                      .setStartVersion(PIN.getLogicVersion())
                      .addVersions(version));
      return new Operation(
          createCommand(
              StoreCommand.newBuilder()
                  .setInstallDeployment(
                      InstallDeploymentRequest.newBuilder().setDeployment(deployment))),
          _ -> installedGeneration = generation);
    }

    private Operation createHandoff() {
      long generation = Math.max(installedGeneration, ownership.getGeneration());
      HandoffRequest.Builder handoff =
          HandoffRequest.newBuilder()
              .setRequestId(createId())
              .setApplication(APPLICATION)
              .setExpectedEpoch(ownership.getEpoch())
              .setNewOwner(owner)
              .setGeneration(generation);
      return new Operation(
          createCommand(StoreCommand.newBuilder().setHandoff(handoff)),
          response -> {
            refused = response.hasFailure();
            if (!refused) {
              ownership =
                  Ownership.newBuilder()
                      .setEpoch(response.getStore().getHandoff().getEpoch())
                      .setGeneration(generation)
                      .build();
            }
          });
    }

    private Operation createSnapshot() {
      ByteString state = ByteString.copyFromUtf8(createId());
      Snapshot.Builder snapshot =
          Snapshot.newBuilder()
              .setStreamId(head.getStreamId())
              .setRelease(scheduler.drawElement(RELEASES))
              .setPosition(head.getNextPosition() - 1)
              .setDigest(head.getDigest())
              .setState(state)
              .setChecksum(Hashes.computeCrc32c(state));
      return new Operation(
          createCommand(
              StoreCommand.newBuilder()
                  .setPutSnapshots(PutSnapshotsRequest.newBuilder().addSnapshots(snapshot))),
          _ -> {});
    }

    private Operation createAppend() {
      AppendRequest.Builder append =
          AppendRequest.newBuilder()
              .setStreamId(head.getStreamId())
              .setEpoch(ownership.getEpoch())
              .setExpectedPosition(head.getNextPosition());
      StreamHead.Builder nextHead = head.toBuilder();
      for (int count = scheduler.random.nextInt(1, 3); count > 0; count--) {
        StreamRecord.Builder record =
            StreamRecord.newBuilder()
                .setRequestId(createId())
                .setKind(RecordKind.SIGNAL)
                .setRelease(getRelease(ownership.getGeneration()))
                .setPayload(
                    Payload.newBuilder()
                        .setType("Noted")
                        .setSchemaVersion(1)
                        .setData(ByteString.copyFromUtf8(createId())))
                .addDecisions(
                    Decision.newBuilder()
                        .setKind(DecisionKind.START_TIMER)
                        .setName("review")
                        .setDueTimeMs(scheduler.getTimeMillis()));
        if (nextHead.getNextPosition() == 0) {
          record.setPin(PIN);
        }
        append.addRecords(record.setDigest(Digests.computeDigest(nextHead.getDigest(), record)));
        nextHead.setNextPosition(nextHead.getNextPosition() + 1).setDigest(record.getDigest());
      }
      return new Operation(
          createCommand(StoreCommand.newBuilder().setAppend(append)).toBuilder()
              .setSlot(Slots.computeSlot(append.getStreamId()))
              .build(),
          response -> {
            refused = response.hasFailure();
            if (!refused) {
              head = nextHead.build();
            }
          });
    }
  }
}
