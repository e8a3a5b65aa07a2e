package io.pinlog.worker.stream;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.FieldChanges;
import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FieldChange;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.engine.check.MigrationChanges;
import io.pinlog.worker.logic.Baselines;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.SegmentIndex;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Compares the stored states from which a reset's target derives, while its version has a former
 * shadow. The takeovers since then have skipped closed and parked streams, and that shadow executes
 * none of the steps after the reset. Blocks.
 */
final class ResetSourceCheck {
  private final StreamServices services;
  private final Deployment deployment;
  private final StreamHead targetHead;
  private final String streamId;

  ResetSourceCheck(StreamServices services, Deployment deployment, StreamHead targetHead) {
    this.services = services;
    this.deployment = deployment;
    this.targetHead = targetHead;
    streamId = targetHead.getStreamId();
  }

  /** Throws {@code CONFLICT} for a stored state that would refuse the finalization. */
  void checkStoredStates() {
    if (targetHead.getPinPosition() == 0
        || Deployments.listFormerShadows(StoredStates.getAssignment(deployment, targetHead))
            .isEmpty()) {
      return;
    }
    Set<Long> sourcePositions = findSourcePositions();
    SegmentIndex segments = new SegmentIndex(streamId);
    HistoryReplayer replayer = services.replayer().withSegmentIndex(segments);
    Iterator<StreamRecord> records = scanPrefix(targetHead.getPinPosition() + 1).iterator();
    while (records.hasNext()) {
      StreamRecord record = records.next();
      segments.addRecord(record);
      if (sourcePositions.contains(record.getPosition())) {
        checkStoredState(record, replayer);
      }
    }
  }

  /** Omits the discarded states, so that a reset to an earlier position stays possible. */
  private Set<Long> findSourcePositions() {
    NavigableMap<Long, Long> sourcesByPosition = new TreeMap<>();
    scanPrefix(targetHead.getPinPosition() + 1)
        .forEach(
            record -> {
              if (record.getKind() == RecordKind.RESET) {
                sourcesByPosition.put(record.getPosition(), record.getReset().getTargetPosition());
              } else if (record.getKind() == RecordKind.MIGRATED) {
                sourcesByPosition.put(record.getPosition(), record.getPosition() - 1);
              }
            });
    Set<Long> positions = new HashSet<>();
    Long position = sourcesByPosition.floorKey(targetHead.getPinPosition());
    while (position != null && positions.add(position)) {
      position = sourcesByPosition.floorKey(requireNonNull(sourcesByPosition.get(position)));
    }
    return positions;
  }

  private void checkStoredState(StreamRecord start, HistoryReplayer replayer) {
    long position = start.getPosition();
    VersionAssignment assignment =
        StoredStates.getAssignment(
            deployment,
            HistoryReplayer.createHead(streamId, start.getPin(), position, position + 1));
    ByteString release = assignment.getRelease();
    if (release.isEmpty() || release.equals(start.getRelease())) {
      return;
    }
    Baselines baselines =
        Baselines.fromAssignment(assignment, /* isOpen= */ false, () -> scanPrefix(position + 1));
    boolean isReset = start.getKind() == RecordKind.RESET;
    if (baselines.listShadows().stream()
        .noneMatch(shadow -> isReset || mayChangeMeaning(shadow, assignment))) {
      return;
    }
    List<FieldChange> changes =
        new ResetComparison(services, replayer, deployment, streamId, start)
            .listUnacceptedChanges(release, baselines);
    if (!changes.isEmpty()) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Stream %s at position %d: a %s has stored a state that the serving release computes otherwise, in %s, but this reset would continue from the stored one. Run `pinlog rollback` first, or keep the stored values with `pinlog finalize %s --accept-change %s`"
              .formatted(
                  streamId,
                  position,
                  isReset ? "reset" : "migration",
                  FieldChanges.describeChanges(changes),
                  StreamIds.getType(streamId),
                  FieldChanges.joinPaths(changes)));
    }
  }

  private boolean mayChangeMeaning(ByteString shadow, VersionAssignment assignment) {
    try {
      return MigrationChanges.mayChangeMeaning(
          services.releases().getRelease(shadow),
          services.releases().getRelease(assignment.getRelease()),
          StreamIds.getType(streamId),
          assignment.getLogicVersion());
    } catch (PinlogException e) {
      if (!HistoryReplayer.isReplayFailure(e)) {
        throw e;
      }
      // The comparison reports a release that cannot be loaded.
      return true;
    }
  }

  private Stream<StreamRecord> scanPrefix(long nextPosition) {
    return services.store().scanRecords(streamId, 0).limit(nextPosition);
  }
}
