package io.pinlog.server.leadership;

import com.google.common.util.concurrent.Uninterruptibles;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.DiskStatus;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.LeadershipReport;
import io.pinlog.api.v1.LeadershipState;
import io.pinlog.api.v1.PeerHeartbeat;
import io.pinlog.core.placement.LeadershipPolicy;
import io.pinlog.core.placement.NodeObservation;
import io.pinlog.core.placement.WarmUpPolicy;
import io.pinlog.core.replica.ReplicaStatus;
import io.pinlog.core.replica.host.ReplicaHost;
import io.pinlog.server.group.GroupRuntime;
import io.pinlog.server.group.GroupTable;
import io.pinlog.server.membership.Membership;
import io.pinlog.server.threads.NodeThreads;
import io.pinlog.server.transport.PeerTransport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds the {@link LeadershipPolicy} and the {@link WarmUpPolicy}, and executes their decisions.
 */
public final class LeadershipManager {
  /** Lets the preferred leaders win after a power failure, which spreads the backlog evenly. */
  private static final long START_ELECTION_DELAY_MS = 2_000;

  /** Below the delay at which a node sheds partitions, because a replica under repair lags too. */
  private static final long MAX_APPLY_LAG_MS = 500;

  /** Readiness waits this long for the worker to load its releases. */
  private static final long PREPARATION_TIMEOUT_MS = 60_000;

  private static final Logger LOG = LoggerFactory.getLogger(LeadershipManager.class);
  private static final Duration OFFER_TIMEOUT =
      Duration.ofMillis(LeadershipPolicy.REQUIRED_OFFER_TIMEOUT_MS);
  private static final Duration HANDOFF_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration HANDOFF_POLL_INTERVAL = Duration.ofMillis(5);

  private final Membership membership;
  private final GroupTable groups;
  private final PeerTransport transport;
  private final ReplicaHost host;
  private final NodeThreads threads;
  private final Supplier<DiskStatus> diskStatus;
  private final LeadershipPolicy policy;
  private final Map<Integer, GroupLoadSampler> samplers = new HashMap<>();
  // Each requirement is a distinct object, which its thread compares to detect a cancellation.
  private final AtomicReference<@Nullable WarmUp> requiredWarmUp = new AtomicReference<>();
  private @Nullable WarmUp startedWarmUp;
  private volatile @Nullable WarmUp overdueWarmUp;
  private volatile boolean preparationOverdue;
  private long preparationStartMs;
  private long lastStalledMs;
  private boolean wasIdle = true;
  private volatile Set<Integer> successorGroupIds = Set.of();
  private long startMs = Long.MAX_VALUE;
  private final CpuSampler cpu = new CpuSampler(Path.of("/proc"));
  private List<Integer> standbyGroupIds = List.of();
  private volatile WorkerMonitor worker = WorkerMonitor.ABSENT;
  private volatile LeadershipReport report =
      LeadershipReport.newBuilder().setState(LeadershipState.LEADERSHIP_INELIGIBLE).build();

  public LeadershipManager(
      Membership membership,
      GroupTable groups,
      PeerTransport transport,
      ReplicaHost host,
      NodeThreads threads,
      Supplier<DiskStatus> diskStatus,
      long nowMs) {
    this.membership = membership;
    this.groups = groups;
    this.transport = transport;
    this.host = host;
    this.threads = threads;
    this.diskStatus = diskStatus;
    policy = new LeadershipPolicy(nowMs);
    preparationStartMs = nowMs;
  }

  public void setWorkerMonitor(WorkerMonitor monitor) {
    worker = monitor;
  }

  public void requireWarmUp(WarmUp warmUp) {
    requiredWarmUp.set((rate, cancelled, listener) -> warmUp.runWarmUp(rate, cancelled, listener));
  }

  /** Returns whether the node is warming up, and that has not reached its readiness timeout. */
  public boolean isReadinessDelayed() {
    WarmUp warmUp = requiredWarmUp.get();
    return isWarmingUp()
        && ((warmUp != null && !warmUp.equals(overdueWarmUp))
            || (worker.isPreparing() && !preparationOverdue));
  }

  /** A node without partitions warms up when it gets its first. */
  private boolean isWarmingUp() {
    return (requiredWarmUp.get() != null || worker.isPreparing())
        && membership.isLeadershipEligible()
        && membership.getHostedGroups().stream()
            .anyMatch(group -> group.getGroupId() != Protocol.METADATA_GROUP_ID);
  }

  public LeadershipReport getReport() {
    return report;
  }

  /** Runs on the event loop. */
  public void applyPolicy(long nowMs) {
    long stallMs = sampleStallMs();
    cpu.recordStall(stallMs);
    cpu.sampleCounters(worker.getProcessId(), nowMs).ifPresent(policy::recordShortage);
    NodeObservation node = observeNode(stallMs, nowMs);
    // A leader that cannot reach a learner needs to know which voter can.
    node.listLearnerIds().forEach(transport::keepConnected);
    advanceWarmUp(node);
    boolean warmingUp = isWarmingUp();
    if (!warmingUp) {
      preparationStartMs = nowMs;
    }
    preparationOverdue = nowMs - preparationStartMs > PREPARATION_TIMEOUT_MS;
    LeadershipPolicy.Decision decision = policy.decideMoves(node, warmingUp, nowMs);
    LeadershipReport previous = report;
    report = decision.report();
    if (decision.probesPeers()) {
      transport.probePeers();
    } else if (LeadershipPolicy.isUrgentChange(previous, report)) {
      transport.announceChange();
    }
    host.setSuccessionAvoided(
        warmingUp || report.getState() == LeadershipState.LEADERSHIP_INELIGIBLE);
    host.setLeadershipAvoided(decision.yieldsGroups());
    if (!decision.standbyGroupIds().equals(standbyGroupIds)) {
      standbyGroupIds = decision.standbyGroupIds();
      worker.setStandbyGroupIds(standbyGroupIds);
    }
    if (report.getDegradation() != previous.getDegradation()) {
      logDegradation();
    } else if (report.getSlowMachine() != previous.getSlowMachine()) {
      LOG.info(
          "This node {} far slower than its peers: its partitions require {}% of its CPU time, {}% is stolen, and its delay is {} ms",
          report.getSlowMachine() ? "is" : "is no longer",
          report.getRequiredCpuPercent(),
          node.stolenPercent(),
          node.delayMillis());
    } else if (report.getDefersReturns() && !previous.getDefersReturns()) {
      LOG.info(
          "Leaving partitions with their current leaders: this node's CPU use is {}% and its delay {} ms",
          node.cpuPercent(), node.delayMillis());
    }
    Set<Integer> successions = new HashSet<>();
    for (NodeObservation.HostedGroup group : node.groups()) {
      GroupRuntime runtime = groups.findGroup(group.getId());
      LeadershipReport leader =
          group.status().isLeader() ? report : node.peers().get(group.status().leaderId());
      if (runtime == null || leader == null) {
        continue;
      }
      long successorId = NodeObservation.findPartition(leader, group.getId()).getSuccessorNodeId();
      runtime.getReplica().setPreferredSuccessor(successorId);
      if (successorId == node.nodeId()) {
        successions.add(group.getId());
      }
      LeadershipPolicy.Transfer transfer = decision.transfers().get(group.getId());
      if (transfer != null) {
        runtime.getReplica().transferLeadership(transfer.targetId(), transfer.reason());
      }
    }
    successorGroupIds = successions;
  }

  /** Returns for how long the loop has stalled since the last call. An idle one ticks seldom. */
  private long sampleStallMs() {
    long stalledMs = host.getStalledMs();
    long stallMs = wasIdle ? 0 : stalledMs - lastStalledMs;
    lastStalledMs = stalledMs;
    wasIdle = threads.isIdle();
    return stallMs;
  }

  private void logDegradation() {
    switch (report.getDegradation()) {
      case DEGRADATION_SLOW ->
          LOG.warn(
              "Avoiding leadership: this process stalls, or its links are slow. A round trip to its fastest peer takes {} ms",
              report.getRoundTripMs());
      case DEGRADATION_UNSTABLE ->
          LOG.warn(
              "Avoiding leadership until this node has been stable: it was slow or starved, or has repeatedly lost its partitions. Its delay is {} ms, it stalls for {}% of the time, others have {}% of its cores, and a round trip to its fastest peer takes {} ms",
              report.getDelayMs(),
              report.getStalledPercent(),
              report.getForeignPercent(),
              report.getLastRoundTripMs());
      case DEGRADATION_NONE, UNRECOGNIZED -> LOG.info("This node may lead again");
    }
  }

  /** Returns whether this node takes the partition if its leader fails. */
  public boolean isSuccessor(int groupId) {
    return successorGroupIds.contains(groupId);
  }

  /**
   * Lets the preferred leader of a new or restarted group campaign first. Runs on the event loop.
   */
  public void startElections(long nowMs) {
    startMs = Math.min(startMs, nowMs);
    for (GroupInfo group : membership.getHostedGroups()) {
      GroupRuntime runtime = groups.findGroup(group.getGroupId());
      if (runtime == null) {
        continue;
      }
      ReplicaStatus status = runtime.getStatus();
      long preferredId = group.getReplicaNodeIds(0);
      if (status.leaderId() == 0
          && (status.term() == 0 || status.recovering())
          && status.configuration().isVoter(preferredId)) {
        if (preferredId == membership.getNodeId()) {
          runtime.getReplica().startElection();
        } else if (nowMs - startMs < START_ELECTION_DELAY_MS) {
          runtime.getReplica().postponeElection();
        }
      }
    }
  }

  /** Blocks until every led group that has a possible successor has another leader. */
  public void handOffLeadership() {
    List<GroupRuntime> ledGroups =
        groups.getGroups().stream().filter(GroupRuntime::isLeader).toList();
    membership.markStopping();
    waitWhile(
        () ->
            report.getState() != LeadershipState.LEADERSHIP_INELIGIBLE
                || LeadershipPolicy.hasRequiredOffer(report),
        OFFER_TIMEOUT);
    waitWhile(
        () -> ledGroups.stream().anyMatch(group -> isHandoffPending(group.getStatus())),
        HANDOFF_TIMEOUT);
  }

  /** Returns whether the leadership of {@code group} is about to move to its preferred leader. */
  public boolean isReturningToPeer(GroupInfo group) {
    GroupRuntime runtime = groups.findGroup(group.getGroupId());
    if (runtime == null) {
      return false;
    }
    ReplicaStatus status = runtime.getStatus();
    long preferredId = group.getReplicaNodeIds(0);
    PeerHeartbeat preferred = getHeartbeat(transport.getHeartbeats(), preferredId);
    return status.leaderId() != 0
        && status.leaderId() != preferredId
        && status.configuration().isVoter(preferredId)
        && preferred.getLeadershipEligible()
        && !preferred.getLeadership().getDefersReturns();
  }

  private static void waitWhile(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (condition.getAsBoolean() && System.nanoTime() - deadlineNanos < 0) {
      Uninterruptibles.sleepUninterruptibly(HANDOFF_POLL_INTERVAL);
    }
  }

  private NodeObservation observeNode(long stallMs, long nowMs) {
    List<GroupInfo> infos = membership.getHostedGroups();
    List<NodeObservation.HostedGroup> hostedGroups = new ArrayList<>();
    long delayMillis = worker.getQueueDelayMs();
    for (GroupInfo info : infos) {
      GroupRuntime runtime = groups.findGroup(info.getGroupId());
      if (runtime == null) {
        continue;
      }
      ReplicaStatus status = runtime.getStatus();
      GroupLoadSampler sampler =
          samplers.computeIfAbsent(info.getGroupId(), _ -> new GroupLoadSampler());
      hostedGroups.add(
          sampler.sampleGroup(
              info,
              status,
              runtime.getAcceptedBytes(),
              worker.getStandbyLagMs(info.getGroupId()),
              nowMs));
      // A node that is catching up in any group has no CPU time to lead another.
      if (status.configuration().isVoter(membership.getNodeId())) {
        delayMillis =
            Math.max(
                delayMillis, Math.min(sampler.sampleApplyLagMs(status, nowMs), MAX_APPLY_LAG_MS));
      }
    }
    samplers.keySet().removeIf(groupId -> groups.findGroup(groupId) == null);
    return new NodeObservation(
        membership.getNodeId(),
        membership.canServe(),
        membership.isLeadershipEligible(),
        // The requests in the sockets have waited for the whole stall.
        Math.max(stallMs, delayMillis - estimateCommitMs()),
        cpu.getPercent(),
        cpu.getStolenPercent(),
        hostedGroups,
        readPeerReports(),
        transport.getRoundTripsMs());
  }

  private long estimateCommitMs() {
    return CommonDiskDelay.estimateCommitMs(
        diskStatus.get(),
        transport.getHeartbeats().values().stream().map(PeerHeartbeat::getDisk).toList());
  }

  /** Omits the peers whose first heartbeat has not arrived. */
  private Map<Long, LeadershipReport> readPeerReports() {
    Map<Long, LeadershipReport> reports = new HashMap<>();
    transport
        .getHeartbeats()
        .forEach(
            (peerId, heartbeat) -> {
              if (heartbeat.hasLeadership()) {
                reports.put(peerId, heartbeat.getLeadership());
              }
            });
    return reports;
  }

  private void advanceWarmUp(NodeObservation node) {
    WarmUp warmUp = requiredWarmUp.get();
    if (warmUp == null) {
      return;
    }
    boolean running = warmUp.equals(startedWarmUp);
    WarmUpPolicy.Action action = WarmUpPolicy.decideAction(node, running);
    if (action == WarmUpPolicy.Action.CANCEL) {
      requiredWarmUp.compareAndSet(warmUp, null);
    } else if (action == WarmUpPolicy.Action.RUN && !running) {
      startedWarmUp = warmUp;
      threads.runInBackground(
          () -> {
            warmUp.runWarmUp(
                WarmUpPolicy.estimateBytesPerSecond(node),
                () -> membership.isStopping() || !warmUp.equals(requiredWarmUp.get()),
                () -> overdueWarmUp = warmUp);
            requiredWarmUp.compareAndSet(warmUp, null);
          });
    }
  }

  private boolean isHandoffPending(ReplicaStatus status) {
    Map<Long, PeerHeartbeat> heartbeats = transport.getHeartbeats();
    List<Long> voterIds = status.configuration().voters();
    return (status.isLeader() || status.leaderId() == 0)
        && voterIds.stream().anyMatch(id -> isEligible(heartbeats, id))
        && voterIds.stream().filter(heartbeats::containsKey).count() > voterIds.size() / 2;
  }

  private static boolean isEligible(Map<Long, PeerHeartbeat> heartbeats, long peerId) {
    return getHeartbeat(heartbeats, peerId).getLeadershipEligible();
  }

  private static PeerHeartbeat getHeartbeat(Map<Long, PeerHeartbeat> heartbeats, long peerId) {
    return heartbeats.getOrDefault(peerId, PeerHeartbeat.getDefaultInstance());
  }
}
