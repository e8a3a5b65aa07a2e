package io.pinlog.backup;

import static io.pinlog.client.Futures.await;

import com.google.common.base.Stopwatch;
import com.google.protobuf.UnsafeByteOperations;
import io.pinlog.api.BackupPieces;
import io.pinlog.api.ClusterMaps;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.AdoptRequest;
import io.pinlog.api.v1.BackupRequest;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.StageRequest;
import io.pinlog.api.v1.StageResponse;
import io.pinlog.api.v1.StagedPiece;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Directs the replicas of one partition through a restore of feature level 4. Each builds the state
 * from the backup by itself, and then one log entry makes it the partition's. Thread-safe; blocks.
 */
final class PartitionRestore {
  private static final int MAX_REQUEST_PIECE_COUNT = 64;
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** A node that fails for this long is left to copy the state from its peers. */
  private static final Duration NODE_TIMEOUT = Duration.ofSeconds(30);

  /** Bounds the restarts of a node, and those that a restore of another backup causes. */
  private static final int MAX_ATTEMPT_COUNT = 10;

  private final NodeRequests nodes;
  private final BackupLocation location;
  private final String backupId;
  private final GroupInfo partition;
  private final List<StagedPiece> pieces;
  private final Set<Long> failedNodeIds = ConcurrentHashMap.newKeySet();
  private volatile String lastFailure = "";

  PartitionRestore(
      NodeRequests nodes,
      BackupLocation location,
      String backupId,
      GroupInfo partition,
      List<StagedPiece> pieces) {
    this.nodes = nodes;
    this.location = location;
    this.backupId = backupId;
    this.partition = partition;
    this.pieces = pieces;
  }

  /** Verifies and loads every piece on a majority of the replicas. The partition stays empty. */
  void stageState() {
    stageMajority(/* awaitsBegin= */ false);
  }

  /** Must follow the partition's {@code begin}. */
  void adoptState() {
    for (int attempt = 1; ; attempt++) {
      // A replica may have moved, or lost its staged state.
      AdoptRequest.Builder request =
          AdoptRequest.newBuilder()
              .setBackupId(backupId)
              .addAllNodeIds(stageMajority(/* awaitsBegin= */ true));
      try {
        nodes.callLeader(
            partition, BackupRequest.newBuilder().setAdopt(request), NodeRequests.TRANSFER_TIMEOUT);
        return;
      } catch (PinlogException e) {
        if (e.getCode() != ErrorCode.NOT_FOUND || attempt == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
      Parallel.sleepFor(RETRY_DELAY);
    }
  }

  /** Frees the nodes' disks. */
  void discardState() {
    for (NodeInfo node : listReplicaNodes()) {
      try {
        sendStage(node, createRequest().setDiscard(true));
      } catch (PinlogException _) {
        // The node deletes it once the cluster is no longer empty.
      }
    }
  }

  /** Returns the nodes that have the complete state. */
  private List<Long> stageMajority(boolean awaitsBegin) {
    List<NodeInfo> replicas = listReplicaNodes();
    List<Long> stagedIds =
        Parallel.mapConcurrently(replicas, node -> stageReplica(node, awaitsBegin)).stream()
            .flatMap(Optional::stream)
            .toList();
    if (2 * stagedIds.size() <= replicas.size()) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "Only %d of the %d replicas of partition %d could load the backup: %s"
              .formatted(stagedIds.size(), replicas.size(), partition.getGroupId(), lastFailure));
    }
    return stagedIds;
  }

  /** Returns the node's ID, or empty if it does not answer. */
  private Optional<Long> stageReplica(NodeInfo node, boolean awaitsBegin) throws IOException {
    StageResponse state = StageResponse.getDefaultInstance();
    Stopwatch sinceProgress = Stopwatch.createStarted();
    int restartCount = 0;
    while (!state.getIsComplete() || (awaitsBegin && !state.getHasBegun())) {
      try {
        StageResponse next = sendPieces(node, state);
        if (next.equals(state)) {
          throw new PinlogException(ErrorCode.UNAVAILABLE, "The replica makes no progress");
        } else if (!next.getIsComplete()
            && next.getLoadedCount() < state.getLoadedCount()
            && ++restartCount == MAX_ATTEMPT_COUNT) {
          throw new PinlogException(
              ErrorCode.CONFLICT,
              "Node %s has begun partition %d again %d times; is another restore running?"
                  .formatted(node.getAddress(), partition.getGroupId(), restartCount));
        }
        state = next;
        failedNodeIds.remove(node.getNodeId());
        sinceProgress.reset().start();
      } catch (PinlogException e) {
        if (!e.isRetryable()) {
          throw e;
        }
        lastFailure = node.getAddress() + ": " + e.getMessage();
        if (failedNodeIds.contains(node.getNodeId())
            || sinceProgress.elapsed().compareTo(NODE_TIMEOUT) > 0) {
          failedNodeIds.add(node.getNodeId());
          return Optional.empty();
        }
        Parallel.sleepFor(RETRY_DELAY);
      }
    }
    return Optional.of(node.getNodeId());
  }

  /** A piece that the node finds damaged is read here too, which names the file in its error. */
  private StageResponse sendPieces(NodeInfo node, StageResponse state) throws IOException {
    int start = Math.min(state.getLoadedCount(), pieces.size());
    boolean isRelayed = !state.getRelayReason().isEmpty();
    int end = Math.min(pieces.size(), start + MAX_REQUEST_PIECE_COUNT);
    return nodes.limitRelays(
        isRelayed,
        createRequest()
            .setFirstIndex(start)
            .addAllPieces(pieces.subList(start, end))
            .setIsLast(end == pieces.size()),
        request -> {
          if (isRelayed) {
            request.setRelayedContent(
                UnsafeByteOperations.unsafeWrap(
                    location.readFile(BackupPieces.describeFile(pieces.get(start).getPiece()))));
            nodes.reportRelay(partition, state.getRelayReason());
          }
          return sendStage(node, request);
        });
  }

  private StageResponse sendStage(NodeInfo node, StageRequest.Builder request) {
    return nodes
        .callNode(node.getAddress(), partition, BackupRequest.newBuilder().setStage(request))
        .getStage();
  }

  private StageRequest.Builder createRequest() {
    return StageRequest.newBuilder().setBackupId(backupId).setUrl(location.getUrl());
  }

  private List<NodeInfo> listReplicaNodes() {
    ClusterMap map = await(nodes.client.getClusterMap());
    return ClusterMaps.findGroup(map, partition.getGroupId())
        .orElse(partition)
        .getReplicaNodeIdsList()
        .stream()
        .map(nodeId -> ClusterMaps.requireNode(map, nodeId))
        .toList();
  }
}
