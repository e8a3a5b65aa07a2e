package io.pinlog.simulator.workload;

import com.google.protobuf.ByteString;
import io.pinlog.api.Slots;
import io.pinlog.api.Splits;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.AppendResponse;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.api.v1.LoadStreamRequest;
import io.pinlog.api.v1.LoadStreamResponse;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.simulator.kernel.Coverage;
import io.pinlog.simulator.kernel.Coverage.Path;
import io.pinlog.simulator.kernel.Invariant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The reference model of a partition with one application, and the checkers that use it. */
final class PartitionModel {
  private final Coverage coverage;
  private final Map<String, List<StreamRecord>> streams = new HashMap<>();
  private final Map<String, AppendResponse> appendsByRequestId = new HashMap<>();
  private final Map<String, Long> handoffEpochsByRequestId = new HashMap<>();
  private final Set<Snapshot> snapshots = new HashSet<>();
  private long epoch;
  private long generation;
  private SlotRange slots;

  PartitionModel(Coverage coverage, SlotRange slots) {
    this.coverage = coverage;
    this.slots = slots;
  }

  SlotRange getSlots() {
    return slots;
  }

  boolean containsStream(String streamId) {
    return Slots.containsSlot(slots, Slots.computeSlot(streamId));
  }

  /** Narrows this model, and returns the child's. */
  PartitionModel splitModel() {
    PartitionModel child = new PartitionModel(coverage, Splits.getUpperHalf(slots));
    slots = Splits.getLowerHalf(slots);
    child.streams.putAll(streams);
    child.appendsByRequestId.putAll(appendsByRequestId);
    child.snapshots.addAll(snapshots);
    child.epoch = epoch;
    child.generation = generation;
    return child;
  }

  List<StreamRecord> getRecords(String streamId) {
    return streams.computeIfAbsent(streamId, _ -> new ArrayList<>());
  }

  void applyCommand(long index, StoreCommand command, Response response) {
    switch (command.getOperationCase()) {
      case APPEND -> applyAppend(index, command.getAppend(), response);
      case HANDOFF -> applyHandoff(index, command.getHandoff(), response);
      default -> {
        Invariant.NO_UNEXPECTED_FAILURE.checkCondition(!response.hasFailure(), response::toString);
        snapshots.addAll(command.getPutSnapshots().getSnapshotsList());
      }
    }
  }

  /** Returns the checker for the response to a load that is invoked now. */
  Consumer<LoadStreamResponse> beginLoad(LoadStreamRequest request) {
    List<StreamRecord> records = getRecords(request.getStreamId());
    int minRecordCount = records.size();
    long minEpoch = epoch;
    return response -> {
      int firstPosition =
          response.hasSnapshot() ? (int) response.getSnapshot().getPosition() + 1 : 0;
      int endPosition = firstPosition + response.getRecordsCount();
      Invariant.LINEARIZABLE_READ.checkCondition(
          response.getOwnership().getEpoch() >= minEpoch
              && response.getHead().getNextPosition() >= minRecordCount
              && endPosition <= records.size()
              && records.subList(firstPosition, endPosition).equals(response.getRecordsList()),
          () ->
              "expected at least epoch %d and %d committed records, found %s"
                  .formatted(minEpoch, minRecordCount, response));
      coverage.incrementCount(Path.READ_COMPLETED);
      if (response.hasSnapshot()) {
        checkSnapshot(request.getRelease(), response.getSnapshot());
      }
    };
  }

  private void checkSnapshot(ByteString release, Snapshot snapshot) {
    Invariant.SNAPSHOT_RELEASE.checkCondition(
        snapshots.contains(snapshot)
            && snapshot.getRelease().equals(release)
            && snapshot
                .getDigest()
                .equals(
                    getRecords(snapshot.getStreamId())
                        .get((int) snapshot.getPosition())
                        .getDigest()),
        () -> "release " + release.toStringUtf8() + " received " + snapshot);
    coverage.incrementCount(Path.SNAPSHOT_RETURNED);
  }

  private void applyAppend(long index, AppendRequest append, Response response) {
    List<StreamRecord> records = getRecords(append.getStreamId());
    Supplier<String> description =
        () ->
            "at epoch %d and position %d, %s returned %s"
                .formatted(epoch, records.size(), append, response);
    String requestId = append.getRecords(0).getRequestId();
    AppendResponse original = appendsByRequestId.get(requestId);
    AppendResponse result = response.getStore().getAppend();
    if (!containsStream(append.getStreamId())) {
      Invariant.FENCING.checkCondition(
          response.getFailure().getCode() == ErrorCode.NOT_LEADER, description);
      coverage.incrementCount(Path.WRONG_PARTITION_REFUSED);
    } else if (original != null) {
      Invariant.DEDUPLICATION.checkCondition(
          result.equals(original.toBuilder().setDuplicate(true).build()), description);
      coverage.incrementCount(Path.APPEND_DEDUPLICATED);
    } else if (append.getEpoch() != epoch) {
      Invariant.FENCING.checkCondition(
          response.getFailure().getCode() == ErrorCode.STALE_EPOCH, description);
      coverage.incrementCount(Path.STALE_EPOCH_REFUSED);
    } else if (append.getExpectedPosition() != records.size()) {
      Invariant.STREAM_ORDER.checkCondition(
          response.getFailure().getCode() == ErrorCode.WRONG_POSITION, description);
      coverage.incrementCount(Path.WRONG_POSITION_REFUSED);
    } else {
      Invariant.STREAM_ORDER.checkCondition(
          result.equals(
              AppendResponse.newBuilder()
                  .setPosition(records.size())
                  .setEpoch(epoch)
                  .setLogIndex(index)
                  .build()),
          description);
      coverage.incrementCount(Path.APPEND_COMMITTED);
      appendsByRequestId.put(requestId, result);
      for (StreamRecord record : append.getRecordsList()) {
        records.add(
            record.toBuilder()
                .setPosition(records.size())
                .setEpoch(epoch)
                .setLogIndex(index)
                .build());
      }
    }
  }

  private void applyHandoff(long index, HandoffRequest handoff, Response response) {
    Supplier<String> description =
        () ->
            "at epoch %d and generation %d, %s returned %s"
                .formatted(epoch, generation, handoff, response);
    Long originalEpoch = handoffEpochsByRequestId.get(handoff.getRequestId());
    long resultEpoch = response.getStore().getHandoff().getEpoch();
    if (originalEpoch != null) {
      Invariant.DEDUPLICATION.checkCondition(resultEpoch == originalEpoch, description);
      coverage.incrementCount(Path.HANDOFF_DEDUPLICATED);
    } else if (handoff.getExpectedEpoch() != epoch || handoff.getGeneration() < generation) {
      Invariant.FENCING.checkCondition(
          response.getFailure().getCode() == ErrorCode.CONFLICT, description);
    } else {
      Invariant.FENCING.checkCondition(resultEpoch == index, description);
      coverage.incrementCount(Path.HANDOFF_COMMITTED);
      handoffEpochsByRequestId.put(handoff.getRequestId(), index);
      epoch = index;
      generation = handoff.getGeneration();
    }
  }
}
