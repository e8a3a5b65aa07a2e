package io.pinlog.worker.standby;

import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.PartitionState;
import io.pinlog.api.v1.ReplicaReport;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.client.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a worker ready to lead any partition of its node. It reads only the local replicas. The
 * node takes no leadership by choice until the first preparation is complete. Not thread-safe; one
 * thread calls {@link #runRound}.
 */
public final class FailoverPreparation {
  public static final Duration ROUND_INTERVAL = Duration.ofSeconds(2);

  private static final Logger LOG = LoggerFactory.getLogger(FailoverPreparation.class);
  private static final Duration START_INTERVAL = Duration.ofMillis(100);
  private static final Duration UNASSIGNED_INTERVAL = Duration.ofMillis(500);

  /** After the first preparation, the samples take at most a 20th of the elapsed time. */
  private static final int PAUSE_FACTOR = 19;

  private static final Duration MAX_PAUSE = Duration.ofSeconds(30);

  /** A round that finds fewer new releases has seen nearly all that a backlog would need. */
  private static final int MAX_WARM_NEW_RELEASE_COUNT = 16;

  private final StandbyService service;
  private final ReleasePreloader preloader;
  private final SuccessorStandby successor;

  /** The partitions whose state has been read, the least recently read first. */
  private final List<Integer> readGroupIds = new ArrayList<>();

  private final long startNanos;
  private List<String> streamTypes = List.of();
  private long nextSampleNanos;
  private boolean prepared;

  public FailoverPreparation(StandbyService service) {
    this.service = service;
    preloader = new ReleasePreloader(service.releases, service.environment);
    successor = new SuccessorStandby(service);
    startNanos = service.environment.getNanoTime();
    nextSampleNanos = startNanos;
  }

  /** Blocks, and returns the delay of the next round. */
  public Duration runRound(NodeStatus node) {
    List<ReplicaReport> replicas =
        node.getReplicasList().stream()
            .filter(replica -> replica.getGroupId() != Protocol.METADATA_GROUP_ID)
            .filter(replica -> replica.getLeaderNodeId() != 0 && replica.getAppliedIndex() > 0)
            .filter(replica -> !replica.getRestoring())
            .toList();
    readStates(replicas.stream().map(ReplicaReport::getGroupId).toList());
    // A node that restarts during a restore has nothing to prepare, and must become ready.
    if (readGroupIds.isEmpty()
        && node.getReplicasList().stream().noneMatch(ReplicaReport::getRestoring)) {
      // After a power failure, requests arrive as soon as a partition has a leader.
      return node.getReplicasCount() > 1 ? START_INTERVAL : UNASSIGNED_INTERVAL;
    } else if (!preloader.loadReleases()) {
      return Duration.ZERO;
    } else if (prepared) {
      sampleSuccessions(replicas);
      return ROUND_INTERVAL;
    } else if (samplePartitions(replicas) > MAX_WARM_NEW_RELEASE_COUNT) {
      return START_INTERVAL;
    }
    prepared = true;
    service.link.sendPreparationEnd();
    LOG.info(
        "Loaded the releases of the open workflows in {} ms",
        (service.environment.getNanoTime() - startNanos) / 1_000_000);
    return ROUND_INTERVAL;
  }

  /** A state has every deployment, so a round reads only the new partitions, and one other. */
  private void readStates(List<Integer> groupIds) {
    readGroupIds.retainAll(groupIds);
    if (!groupIds.isEmpty()) {
      preloader.retainPartitions(groupIds);
    }
    if (!readGroupIds.isEmpty()) {
      readGroupIds.removeFirst();
    }
    for (int groupId : groupIds) {
      try {
        if (!readGroupIds.contains(groupId)) {
          PartitionState state =
              Futures.await(service.createStore(groupId).getPartitionState(groupId));
          preloader.updatePartition(groupId, state);
          streamTypes =
              state.getApplicationsList().stream()
                  .flatMap(
                      application ->
                          application.getDeploymentsList().getLast().getStreamTypesList().stream())
                  .map(StreamTypeDeployment::getStreamType)
                  .toList();
          readGroupIds.add(groupId);
        }
      } catch (PinlogException e) {
        LOG.debug("Cannot read the state of partition {}", groupId, e);
      }
    }
  }

  private void sampleSuccessions(List<ReplicaReport> replicas) {
    long roundStartNanos = service.environment.getNanoTime();
    if (roundStartNanos - nextSampleNanos < 0) {
      return;
    }
    List<ReplicaReport> successions =
        replicas.stream().filter(ReplicaReport::getSuccessor).toList();
    successor.advanceStates(successions.stream().map(ReplicaReport::getGroupId).toList());
    samplePartitions(successions);
    long endNanos = service.environment.getNanoTime();
    nextSampleNanos =
        endNanos + Math.min(MAX_PAUSE.toNanos(), PAUSE_FACTOR * (endNanos - roundStartNanos));
  }

  /** Returns the count of releases that have run for the first time. */
  private int samplePartitions(List<ReplicaReport> replicas) {
    int releaseCount = 0;
    for (ReplicaReport replica : replicas) {
      try {
        releaseCount += replica.getServing() ? 0 : successor.samplePartition(replica, streamTypes);
      } catch (PinlogException e) {
        // The cursor may precede a restore or a split.
        LOG.debug("Cannot sample partition {}", replica.getGroupId(), e);
      }
    }
    return releaseCount;
  }
}
