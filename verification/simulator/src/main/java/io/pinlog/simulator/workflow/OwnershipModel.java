package io.pinlog.simulator.workflow;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.Hashes;
import io.pinlog.api.Slots;
import io.pinlog.api.Splits;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.api.v1.HistoryPage;
import io.pinlog.api.v1.LoadStreamRequest;
import io.pinlog.api.v1.LoadStreamResponse;
import io.pinlog.api.v1.Ownership;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SetParkingRequest;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.client.StoreClient;
import io.pinlog.core.GroupStateMachine;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.partition.PartitionStateMachine;
import io.pinlog.simulator.kernel.Coverage;
import io.pinlog.simulator.kernel.Scheduler;
import io.pinlog.simulator.workload.Workload;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Follows one partition's log, and checks each handoff, append and snapshot. */
final class OwnershipModel implements Workload {
  final int groupId;
  private final SlotRange initialSlots;
  private final Consumer<OwnershipModel> childListener;

  private final Scheduler scheduler;
  private final Coverage coverage;
  private final ApplicationModel application;
  private final Map<AppendRequest, String> sendersByAppend = new HashMap<>();
  private SlotRange slots;
  private Ownership ownership = Ownership.getDefaultInstance();

  OwnershipModel(
      int groupId,
      SlotRange slots,
      Scheduler scheduler,
      Coverage coverage,
      ApplicationModel application,
      Consumer<OwnershipModel> childListener) {
    this.childListener = childListener;
    this.initialSlots = slots;
    this.groupId = groupId;
    this.slots = slots;
    this.scheduler = scheduler;
    this.coverage = coverage;
    this.application = application;
  }

  void recordSender(AppendRequest append, String owner) {
    sendersByAppend.put(append, owner);
  }

  /** Checks a claim that every partition has handed off to {@code generation} or a later one. */
  void checkInstalled(long generation) {
    WorkflowInvariant.GENERATION_ORDER.checkCondition(
        ownership.getGeneration() >= generation,
        () ->
            "group %d: expected at least generation %d, found %s"
                .formatted(groupId, generation, ownership));
  }

  void checkPage(HistoryPage page, ByteString reader) {
    if (page.hasSnapshot()) {
      application.getStream(page.getHead().getStreamId()).checkSnapshot(page.getSnapshot(), reader);
    }
  }

  void checkLoad(LoadStreamRequest request, LoadStreamResponse response) {
    if (response.hasShadowPage()) {
      int logicVersion = response.getHead().getPin().getLogicVersion();
      checkPage(
          response.getShadowPage(),
          getAssignment(response.getOwnership(), logicVersion).getShadowRelease());
    }
    if (response.hasSnapshot()) {
      coverage.incrementCount(WorkflowPath.SNAPSHOT_RETURNED);
      ByteString reader =
          request.getUseServingRelease()
              ? getAssignment(
                      response.getOwnership(), response.getHead().getPin().getLogicVersion())
                  .getRelease()
              : request.getRelease();
      WorkflowInvariant.SNAPSHOT_RELEASE.checkCondition(
          !reader.isEmpty(), () -> request + " names no release, but got a snapshot");
      application.getStream(request.getStreamId()).checkSnapshot(response.getSnapshot(), reader);
    }
  }

  @Override
  public GroupStateMachine createStateMachine(HistoryStore store) {
    return new PartitionStateMachine(store, initialSlots);
  }

  @Override
  public SlotRange getSlots() {
    return slots;
  }

  @Override
  public boolean isSplitAllowed() {
    return true;
  }

  @Override
  public Workload splitWorkload(int childId) {
    OwnershipModel child =
        new OwnershipModel(
            childId, Splits.getUpperHalf(slots), scheduler, coverage, application, childListener);
    slots = Splits.getLowerHalf(slots);
    child.ownership = ownership;
    child.sendersByAppend.putAll(sendersByAppend);
    childListener.accept(child);
    coverage.incrementCount(
        application.getState().hasRollout()
            ? WorkflowPath.SPLIT_IN_ROLLOUT
            : WorkflowPath.SPLIT_OUTSIDE_ROLLOUT);
    return child;
  }

  @Override
  public Supplier<Operation> createClient() {
    Request query =
        Request.newBuilder()
            .setStoreQuery(StoreQuery.newBuilder().setGetPartitionState(Empty.getDefaultInstance()))
            .build();
    return () -> {
      long minGeneration = application.getState().getInstalledGeneration();
      return new Operation(
          query,
          response ->
              WorkflowInvariant.GENERATION_ORDER.checkCondition(
                  response.getStore().getPartitionState().getApplicationsList().stream()
                          .flatMap(stored -> stored.getRangesList().stream())
                          .mapToLong(range -> range.getOwnership().getGeneration())
                          .min()
                          .orElse(0)
                      >= minGeneration,
                  () -> "expected at least generation " + minGeneration + ", read " + response));
    };
  }

  @Override
  public void onCommitted(long index, Request request, Response response) {
    StoreCommand command = request.getStoreCommand();
    if (response.hasFailure()) {
      if (command.hasHandoff()) {
        coverage.incrementCount(WorkflowPath.HANDOFF_CONFLICT);
      } else if (command.hasAppend() && response.getFailure().getCode() == ErrorCode.STALE_EPOCH) {
        coverage.incrementCount(WorkflowPath.STALE_APPEND_REFUSED);
      }
    } else if (response.getStore().getAppend().getDuplicate()) {
      coverage.incrementCount(WorkflowPath.APPEND_DEDUPLICATED);
    } else if (command.hasAppend()) {
      applyAppend(index, command.getAppend());
    } else if (command.hasHandoff() && response.getStore().getHandoff().getEpoch() == index) {
      applyHandoff(index, command.getHandoff());
    } else if (command.hasSetParking()) {
      SetParkingRequest change = command.getSetParking();
      application.getStream(change.getStreamId()).parking =
          change.hasParking() ? change.getParking() : null;
      coverage.incrementCount(
          change.hasParking() ? WorkflowPath.STREAM_PARKED : WorkflowPath.STREAM_UNPARKED);
      scheduler.writeTrace(
          () ->
              change.getStreamId()
                  + (change.hasParking()
                      ? " parks: " + change.getParking().getReason()
                      : " unparks"));
    } else if (command.hasInstallDeployment()) {
      Deployment installed = command.getInstallDeployment().getDeployment();
      WorkflowInvariant.GENERATION_ORDER.checkCondition(
          installed.equals(application.getDeployment(installed.getGeneration())),
          () -> "the metadata group did not commit " + installed);
    }
    for (Snapshot snapshot : command.getPutSnapshots().getSnapshotsList()) {
      coverage.incrementCount(WorkflowPath.SNAPSHOT_WRITTEN);
      application.getStream(snapshot.getStreamId()).checkSnapshot(snapshot, snapshot.getRelease());
    }
  }

  @Override
  public void checkFinalState(Function<Request, Response> replica) {
    StoreClient store =
        new StoreClient(request -> CompletableFuture.completedFuture(replica.apply(request)));
    for (StreamModel stream : application.listStreams()) {
      if (Slots.containsSlot(slots, Slots.computeSlot(stream.streamId))) {
        List<StreamRecord> stored = store.scanRecords(stream.streamId, 0).toList();
        WorkflowInvariant.NO_ACKNOWLEDGED_SIGNAL_LOST.checkCondition(
            stored.equals(stream.records),
            () -> "%s: expected %s, found %s".formatted(stream.streamId, stream.records, stored));
      }
    }
  }

  private void applyHandoff(long index, HandoffRequest handoff) {
    long previousGeneration = ownership.getGeneration();
    if (ownership.getEpoch() > 0 && !ownership.getOwner().equals(handoff.getNewOwner())) {
      coverage.incrementCount(WorkflowPath.OWNER_CHANGED);
    }
    ownership =
        Ownership.newBuilder()
            .setEpoch(index)
            .setOwner(handoff.getNewOwner())
            .setGeneration(handoff.getGeneration())
            .build();
    scheduler.writeTrace(
        () ->
            "group %d: epoch %d, generation %d, %s"
                .formatted(groupId, index, handoff.getGeneration(), handoff.getNewOwner()));
    checkInstalled(previousGeneration);
  }

  private void applyAppend(long index, AppendRequest append) {
    StreamModel stream = application.getStream(append.getStreamId());
    // A migration raises the epoch of its stream above that of the partition.
    long epoch =
        Math.max(
            ownership.getEpoch(),
            stream.records.isEmpty() ? 0 : stream.records.getLast().getEpoch());
    String sender = sendersByAppend.get(append);
    WorkflowInvariant.ONE_RELEASE_PER_EPOCH.checkCondition(
        append.getEpoch() == epoch && ownership.getOwner().equals(sender),
        () ->
            "%s: expected epoch %d of %s, found epoch %d of %s"
                .formatted(
                    stream.streamId, epoch, ownership.getOwner(), append.getEpoch(), sender));
    stream.parking = null;
    for (StreamRecord record : append.getRecordsList()) {
      stream.addRecord(
          record.toBuilder()
              .setPosition(stream.records.size())
              .setEpoch(record.getKind() == RecordKind.MIGRATED ? index : epoch)
              .setLogIndex(index)
              .build());
      scheduler.writeTrace(
          () ->
              "%s[%d]: %s %s, digest %.8s"
                  .formatted(
                      stream.streamId,
                      stream.records.size() - 1,
                      record.getKind(),
                      record.getRequestId(),
                      Hashes.formatHex(record.getDigest())));
      countRecord(record);
      // A cancelled workflow runs no logic, so it needs no release that can replay it.
      if (stream.records.stream().noneMatch(stored -> stored.getKind() == RecordKind.CANCELLED)) {
        checkWriter(stream, record);
      }
    }
    application.checkVerifiedReleases(stream);
  }

  private void checkWriter(StreamModel stream, StreamRecord record) {
    VersionAssignment assignment = getAssignment(ownership, stream.getLogicVersion(Long.MAX_VALUE));
    WorkflowInvariant.ONE_RELEASE_PER_EPOCH.checkCondition(
        !record.getRelease().isEmpty() && record.getRelease().equals(assignment.getRelease()),
        () ->
            "%s: expected a record of %s, found %s".formatted(stream.streamId, assignment, record));
    // A diverged stream executes no steps, but a completed one still records its tasks' outcomes.
    if (!stream.isOpenBefore(stream.records.size() - 1) && stream.hasDiverged(assignment)) {
      return;
    }
    stream.checkReplay(assignment.getRelease());
    if (!assignment.getShadowRelease().isEmpty()) {
      coverage.incrementCount(WorkflowPath.STEP_SHADOWED);
      stream.checkReplay(assignment.getShadowRelease());
    }
  }

  private VersionAssignment getAssignment(Ownership current, int logicVersion) {
    return Objects.requireNonNullElse(
        Deployments.findAssignment(
            application.getDeployment(current.getGeneration()),
            ReleaseVariant.APPLICATION,
            logicVersion),
        VersionAssignment.getDefaultInstance());
  }

  private void countRecord(StreamRecord record) {
    switch (record.getKind()) {
      case TIMER_FIRED -> coverage.incrementCount(WorkflowPath.TIMER_FIRED);
      case EFFECT_FINISHED -> coverage.incrementCount(WorkflowPath.EFFECT_FINISHED);
      case SIGNAL_SENT -> coverage.incrementCount(WorkflowPath.SIGNAL_SENT);
      case MIGRATED -> coverage.incrementCount(WorkflowPath.STREAM_MIGRATED);
      case CANCELLED -> coverage.incrementCount(WorkflowPath.STREAM_CANCELLED);
      default -> {}
    }
  }
}
