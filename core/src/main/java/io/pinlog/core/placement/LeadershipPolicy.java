package io.pinlog.core.placement;

import static io.pinlog.api.v1.LeadershipState.LEADERSHIP_BUSY;
import static io.pinlog.api.v1.LeadershipState.LEADERSHIP_INELIGIBLE;
import static io.pinlog.api.v1.LeadershipState.LEADERSHIP_READY;
import static io.pinlog.api.v1.LeadershipState.LEADERSHIP_SATURATED;
import static io.pinlog.api.v1.LeadershipState.LEADERSHIP_WARMING_UP;

import io.pinlog.api.v1.LeadershipReport;
import io.pinlog.api.v1.LeadershipState;
import io.pinlog.api.v1.LedPartitionLoad;
import io.pinlog.core.placement.NodeObservation.HostedGroup;
import io.pinlog.core.replica.ReplicaStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides every planned change of leadership that concerns one node, from measured load and
 * readiness (journal/leadership-policy.md). It has no clock and no I/O. Not thread-safe.
 *
 * <ul>
 *   <li>A group returns to its preferred leader only when that node requests it. A node requests
 *       one busy partition at a time, however many peers lead them.
 *   <li>A node whose delay stays above the budget without falling sheds its newest busy partition
 *       to a ready peer, and then backs off. Just after a return, this undoes that return.
 *   <li>An ineligible node yields all its groups.
 * </ul>
 */
public final class LeadershipPolicy {
  /** A node is ready once its delay has been below this for {@link #READY_MILLIS}. */
  static final long MAX_READY_DELAY_MILLIS = 300;

  static final long READY_MILLIS = 1_000;

  /** Above 500 ms, which one blocked stream can cause on an idle node. */
  static final long DELAY_BUDGET_MILLIS = 750;

  /** The backlog of a failover has begun to fall by then. */
  static final long SATURATION_MILLIS = 2_000;

  /** Replaces {@link #SATURATION_MILLIS} for {@link #TRIAL_MILLIS} after a return. */
  static final long UNDO_MILLIS = 500;

  /** How long a node waits for a better condition, or for the effect of a move. */
  static final long TRIAL_MILLIS = 5_000;

  /** Each failed return delays steps by seconds, and a slow machine stays slow. */
  private static final int UNDO_BACKOFF_FACTOR = 16;

  private static final long MAX_SHEDDING_BACKOFF_MILLIS = 20 * 60_000;
  private static final long MAX_RETURN_BACKOFF_MILLIS = 16_000;

  /**
   * What the node does now.
   *
   * @param report for its peers
   * @param transferTargetIds the node to which to transfer a group, by group ID
   * @param yieldsGroups whether every led group goes to any voter that does not avoid leadership
   */
  public record Decision(
      LeadershipReport report, Map<Integer, Long> transferTargetIds, boolean yieldsGroups) {}

  private record GroupRequest(int groupId, long leaderId, long timeMillis) {}

  private record Overload(long startMillis, long initialDelayMillis) {}

  private final MoveBackoff sheddingBackoff =
      new MoveBackoff(TRIAL_MILLIS, MAX_SHEDDING_BACKOFF_MILLIS);
  private final Map<Integer, MoveBackoff> returnBackoffs = new HashMap<>();
  private final Map<Long, Long> readySinceMillis = new HashMap<>();
  // In the order in which the node became their leader.
  private final List<Integer> ledGroupIds = new ArrayList<>();
  private List<LedPartitionLoad> ledPartitions = List.of();
  private List<?> plannedMembers = List.of();
  private long nextPlanMillis;
  private long loadIncreaseMillis;
  private long lowDelayStartMillis;
  private long nextRequestMillis;
  private long nextBusyReturnMillis;
  private long retentionEndMillis;
  private boolean hasServed;
  private @Nullable GroupRequest request;
  private @Nullable GroupRequest lastReturn;
  private @Nullable Overload overload;

  public LeadershipPolicy(long nowMillis) {
    nextPlanMillis = nowMillis;
    loadIncreaseMillis = nowMillis;
    lowDelayStartMillis = nowMillis;
    nextRequestMillis = nowMillis;
    nextBusyReturnMillis = nowMillis;
    retentionEndMillis = nowMillis + TRIAL_MILLIS;
  }

  /** Call it about ten times a second under load, and after each change of eligibility. */
  public Decision decideMoves(NodeObservation node, boolean warmingUp, long nowMillis) {
    trackLedGroups(node, nowMillis);
    Map<Integer, Long> targetIds = new TreeMap<>();
    shedPartition(node, nowMillis, targetIds);
    returnRequestedGroups(node, nowMillis, targetIds);
    LeadershipState state = updateState(node, warmingUp, nowMillis);
    LeadershipReport report =
        LeadershipReport.newBuilder()
            .setState(state)
            .setDelayMs(node.delayMillis())
            .addAllRequestedGroupIds(requestGroups(node, state, nowMillis))
            .addAllLedPartitions(planSuccessors(node, nowMillis))
            .build();
    return new Decision(report, targetIds, decideYield(node, nowMillis));
  }

  private void trackLedGroups(NodeObservation node, long nowMillis) {
    returnBackoffs.keySet().retainAll(node.groups().stream().map(HostedGroup::getId).toList());
    List<HostedGroup> ledGroups = node.listLedGroups();
    if (ledGroupIds.retainAll(ledGroups.stream().map(HostedGroup::getId).toList())) {
      // After a pause or a network partition, the node must first catch up, and its peers drain.
      nextRequestMillis = nowMillis + TRIAL_MILLIS;
    }
    for (HostedGroup group : ledGroups) {
      if (ledGroupIds.contains(group.getId())) {
        continue;
      }
      ledGroupIds.add(group.getId());
      if (group.isBusy()) {
        loadIncreaseMillis = nowMillis;
      }
      if (request != null && request.groupId() == group.getId()) {
        lastReturn = new GroupRequest(group.getId(), request.leaderId(), nowMillis);
        request = null;
      }
    }
  }

  private LeadershipState updateState(NodeObservation node, boolean warmingUp, long nowMillis) {
    if (!node.eligible() || warmingUp) {
      loadIncreaseMillis = nowMillis;
      return node.eligible() ? LEADERSHIP_WARMING_UP : LEADERSHIP_INELIGIBLE;
    }
    if (node.delayMillis() >= MAX_READY_DELAY_MILLIS) {
      lowDelayStartMillis = nowMillis;
    }
    if (sheddingBackoff.isActive(nowMillis)) {
      return LEADERSHIP_SATURATED;
    }
    return nowMillis - Math.max(lowDelayStartMillis, loadIncreaseMillis) >= READY_MILLIS
        ? LEADERSHIP_READY
        : LEADERSHIP_BUSY;
  }

  private List<Integer> requestGroups(NodeObservation node, LeadershipState state, long nowMillis) {
    if (state != LEADERSHIP_READY && state != LEADERSHIP_BUSY) {
      request = null;
      return List.of();
    }
    List<Integer> groupIds = new ArrayList<>();
    List<HostedGroup> candidates = new ArrayList<>();
    for (HostedGroup group : node.groups()) {
      ReplicaStatus status = group.status();
      if (group.getPreferredId() != node.nodeId()
          || status.isLeader()
          || status.leaderId() == 0
          || status.recovering()
          || !status.configuration().isVoter(node.nodeId())) {
        continue;
      }
      if (!group.isBusy()) {
        groupIds.add(group.getId());
      } else if (isRequestDue(node, state, node.getReport(status.leaderId()), nowMillis)) {
        candidates.add(group);
      }
    }
    if (request == null || nowMillis - request.timeMillis() >= TRIAL_MILLIS) {
      // A request that its leader has not granted must not block the others.
      int expiredId = request == null ? -1 : request.groupId();
      request =
          candidates.stream()
              .min(
                  Comparator.comparing((HostedGroup group) -> group.getId() == expiredId)
                      .thenComparingLong(node::getReportedLoad))
              .map(group -> new GroupRequest(group.getId(), group.status().leaderId(), nowMillis))
              .orElse(null);
    }
    if (request != null && !groupIds.contains(request.groupId())) {
      groupIds.add(request.groupId());
    }
    return groupIds;
  }

  /** A move delays a backlog further, so a leader first drains its own, unless it cannot. */
  private boolean isRequestDue(
      NodeObservation node, LeadershipState state, LeadershipReport leader, long nowMillis) {
    boolean ready = state == LEADERSHIP_READY;
    if (ready && leader.getDelayMs() >= 2 * DELAY_BUDGET_MILLIS) {
      return true;
    } else if (nowMillis < nextRequestMillis) {
      return false;
    }
    // In a saturated cluster no node is ready, and leaders must still be balanced.
    return (ready && leader.getDelayMs() < MAX_READY_DELAY_MILLIS)
        || (nowMillis - loadIncreaseMillis >= TRIAL_MILLIS
            && node.delayMillis() < Math.max(DELAY_BUDGET_MILLIS, leader.getDelayMs()));
  }

  /** The backoff is kept here, because a preferred leader that keeps restarting forgets its own. */
  private void returnRequestedGroups(
      NodeObservation node, long nowMillis, Map<Integer, Long> targetIds) {
    for (HostedGroup group : node.listLedGroups()) {
      long preferredId = group.getPreferredId();
      if (!node.getReport(preferredId).getRequestedGroupIdsList().contains(group.getId())
          || !canTransfer(group, preferredId)
          || (group.isBusy() && nowMillis < nextBusyReturnMillis)) {
        continue;
      }
      MoveBackoff backoff =
          returnBackoffs.computeIfAbsent(
              group.getId(), _ -> new MoveBackoff(READY_MILLIS, MAX_RETURN_BACKOFF_MILLIS));
      if (!backoff.isActive(nowMillis)) {
        backoff.recordMove(2, nowMillis);
        targetIds.put(group.getId(), preferredId);
        if (group.isBusy()) {
          nextBusyReturnMillis = nowMillis + READY_MILLIS;
        }
      }
    }
  }

  /** A peer that has only just drained its own backlog has no capacity to spare. */
  private void shedPartition(NodeObservation node, long nowMillis, Map<Integer, Long> targetIds) {
    readySinceMillis.keySet().removeIf(id -> node.getReport(id).getState() != LEADERSHIP_READY);
    node.peers().keySet().forEach(id -> readySinceMillis.putIfAbsent(id, nowMillis));
    if (node.delayMillis() < DELAY_BUDGET_MILLIS) {
      // The delay is sampled, so a dip just below the budget does not end an overload.
      overload = node.delayMillis() < MAX_READY_DELAY_MILLIS ? null : overload;
      return;
    }
    Overload previous = overload;
    GroupRequest trial =
        lastReturn != null && nowMillis - lastReturn.timeMillis() < TRIAL_MILLIS
            ? lastReturn
            : null;
    if (previous != null
        && nowMillis - previous.startMillis() < (trial == null ? SATURATION_MILLIS : UNDO_MILLIS)) {
      return;
    }
    overload = new Overload(nowMillis, node.delayMillis());
    if (previous == null || node.delayMillis() < previous.initialDelayMillis()) {
      return;
    }
    long previousLeaderId = trial == null ? 0 : trial.leaderId();
    List<HostedGroup> newestFirst =
        node.listLedGroups().stream()
            .filter(HostedGroup::isBusy)
            .sorted(Comparator.comparingInt(group -> -ledGroupIds.indexOf(group.getId())))
            .toList();
    for (HostedGroup group : newestFirst) {
      Optional<Long> targetId =
          group.info().getReplicaNodeIdsList().stream()
              .filter(
                  id -> node.getReport(id).getState() == LEADERSHIP_READY && canTransfer(group, id))
              .filter(
                  id ->
                      id == previousLeaderId
                          || nowMillis - readySinceMillis.getOrDefault(id, nowMillis)
                              >= TRIAL_MILLIS)
              .min(
                  Comparator.comparing((Long id) -> id != previousLeaderId)
                      .thenComparingLong(id -> node.getReport(id).getDelayMs()));
      if (targetId.isPresent()) {
        targetIds.put(group.getId(), targetId.get());
        sheddingBackoff.recordMove(trial == null ? 2 : UNDO_BACKOFF_FACTOR, nowMillis);
        lastReturn = null;
        return;
      }
    }
  }

  /**
   * A transfer during a split would leave the child without a leader until its election timeout.
   */
  private static boolean canTransfer(HostedGroup group, long targetId) {
    ReplicaStatus status = group.status();
    return status.leaderReady()
        && !PartitionSplits.isSplitting(group.info())
        && status.configuration().isVoter(targetId)
        && status.caughtUpMembers().contains(targetId);
  }

  /** The plan changes rarely, because followers that disagree about it split their votes. */
  private List<LedPartitionLoad> planSuccessors(NodeObservation node, long nowMillis) {
    List<?> members =
        node.listLedGroups().stream()
            .map(
                group ->
                    Map.entry(
                        group.getId(),
                        group.status().configuration().voters().stream()
                            .filter(node::isWarm)
                            .toList()))
            .toList();
    if (nowMillis >= nextPlanMillis || !members.equals(plannedMembers)) {
      // The load of a new partition is known only after a sample.
      nextPlanMillis = nowMillis + (members.equals(plannedMembers) ? TRIAL_MILLIS : READY_MILLIS);
      plannedMembers = members;
      ledPartitions = LeaderSuccessors.planSuccessors(node);
    }
    return ledPartitions;
  }

  /**
   * After a power failure, nodes are elected before their workers have started. Such a node waits
   * for a ready peer, or the first worker would get every group and its backlog.
   */
  private boolean decideYield(NodeObservation node, long nowMillis) {
    hasServed |= node.eligible() && !ledGroupIds.isEmpty();
    if (node.peers().keySet().stream().noneMatch(node::isWarm)) {
      retentionEndMillis = nowMillis + TRIAL_MILLIS;
    }
    return !node.eligible()
        && (hasServed
            || nowMillis >= retentionEndMillis
            || node.peers().values().stream()
                .anyMatch(peer -> peer.getState() == LEADERSHIP_READY));
  }
}
