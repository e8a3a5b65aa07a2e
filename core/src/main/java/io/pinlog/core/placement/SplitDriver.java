package io.pinlog.core.placement;

import io.pinlog.api.Splits;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterMapUpdate;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.SplitPhase;
import io.pinlog.api.v1.SplitUpdate;
import io.pinlog.core.GroupStateMachine;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.core.replica.Replica;
import io.pinlog.core.replica.ReplicaStatus;
import java.util.List;
import java.util.Optional;

/**
 * Carries out the splits that the map requests. It keeps no state, so any later leader resumes a
 * split, and an outdated map causes only steps that have no effect.
 */
public final class SplitDriver {
  private SplitDriver() {}

  /** Takes the next step for one local replica, and returns the update that the map needs. */
  public static Optional<ClusterMapUpdate> advanceSplit(
      ClusterMap map, GroupInfo group, Replica<?> replica, GroupStateMachine stateMachine) {
    ReplicaStatus status = replica.getStatus();
    SplitUpdate.Builder update = SplitUpdate.newBuilder();
    if (group.getSplitPhase() == SplitPhase.SPLIT_CHILD) {
      if (isMajorityCaughtUp(status)) {
        update.setCompleteChildId(group.getGroupId());
      }
    } else if (!stateMachine.getSlots().equals(group.getSlots())) {
      // Followers publish too: the parent may have no leader until the child is complete.
      stateMachine
          .findLastSplit()
          .filter(split -> PartitionSplits.findChild(map, split).isEmpty())
          .ifPresent(update::setPublish);
    } else if (group.getSplitPhase() == SplitPhase.SPLIT_REQUESTED && status.leaderReady()) {
      int childId = Splits.computeChildId(Splits.getUpperHalf(group.getSlots()));
      try {
        Optional<String> refusal = stateMachine.findSplitRefusal(childId);
        if (refusal.isEmpty()) {
          maybeRequestSplit(group, replica, childId);
        } else if (stateMachine.getSlots().equals(group.getSlots())) {
          update.setCancel(Splits.createTarget(group)).setRefusal(refusal.get());
        }
      } catch (CorruptDataException e) {
        replica.reportCorruption(e);
      }
    }
    return update.getStepCase() == SplitUpdate.StepCase.STEP_NOT_SET
        ? Optional.empty()
        : Optional.of(ClusterMapUpdate.newBuilder().setSplit(update).build());
  }

  /** A voter that missed the entry might need the whole state of both halves again. */
  private static void maybeRequestSplit(GroupInfo group, Replica<?> replica, int childId) {
    if (group.getRetiringNodeIdsCount() == 0
        && replica.getStatus().caughtUpMembers().containsAll(group.getReplicaNodeIdsList())) {
      replica.requestSplit(childId);
    }
  }

  private static boolean isMajorityCaughtUp(ReplicaStatus status) {
    List<Long> voterIds = status.configuration().voters();
    return status.leaderReady()
        && 2 * voterIds.stream().filter(status.caughtUpMembers()::contains).count()
            > voterIds.size();
  }
}
