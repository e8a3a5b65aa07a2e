package io.pinlog.server.purge;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ControlRequest;
import io.pinlog.api.v1.ControlResponse;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.NodePurgeReport;
import io.pinlog.api.v1.NodePurgeRequest;
import io.pinlog.api.v1.PurgeBarriers;
import io.pinlog.api.v1.PurgeReport;
import io.pinlog.api.v1.PurgeRequest;
import io.pinlog.server.transport.ControlClient;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * One poll of a purge of all nodes. The nodes hold its state, so any node can answer any poll.
 * Blocks.
 */
public final class ClusterPurge {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_REQUEST_ID_BYTES = 128;

  private final ControlClient control;
  private final Supplier<ClusterMap> mapReader;
  private final ClusterMap map;
  private final String requestId;
  private final Set<String> problems = new LinkedHashSet<>();

  /** {@code map} may be outdated, and {@code mapReader} must be linearizable. */
  public ClusterPurge(
      ControlClient control, ClusterMap map, Supplier<ClusterMap> mapReader, PurgeRequest request) {
    int idBytes = request.getRequestIdBytes().size();
    if (idBytes == 0 || idBytes > MAX_REQUEST_ID_BYTES) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected a request_id of 1 to %d bytes, found %d"
              .formatted(MAX_REQUEST_ID_BYTES, idBytes));
    }
    this.control = control;
    this.mapReader = mapReader;
    requestId = request.getRequestId();
    this.map = map;
    if (!request.getPrepared()) {
      throw new PinlogException(
          ErrorCode.UNKNOWN_VERSION,
          "This purge would keep data that feature level 3 removes. Purge again with a pinlog command or client of release 0.3.0 or later");
    }
  }

  public PurgeReport pollNodes() {
    List<NodePurgeReport> reports = requestReports(NodePurgeRequest.newBuilder());
    // A purge discards the logs, so a node that is down would need a copy of every store.
    if (problems.isEmpty() && !reports.stream().allMatch(NodePurgeReport::getStarted)) {
      PurgeBarriers barriers = fetchBarriers();
      if (problems.isEmpty()) {
        reports = requestReports(NodePurgeRequest.newBuilder().setBarriers(barriers));
      }
    }
    PurgeReport.Builder total = PurgeReport.newBuilder().setNodeCount(map.getNodesCount());
    for (int index = 0; index < reports.size(); index++) {
      NodePurgeReport report = reports.get(index);
      total.setRemainingBytes(total.getRemainingBytes() + report.getRemainingBytes());
      if (!report.getPendingWork().isEmpty()) {
        total.addPendingWork(
            "Node %s is %s".formatted(map.getNodes(index).getAddress(), report.getPendingWork()));
      }
    }
    boolean done =
        problems.isEmpty() && total.getPendingWorkCount() == 0 && areReportsStable(reports);
    return total.setDone(done).addAllProblems(problems).build();
  }

  /**
   * The nodes answer at different times, and one could meanwhile send old runs to another that has
   * answered. Equal answers to a second poll prove that all were purged at one instant.
   */
  private boolean areReportsStable(List<NodePurgeReport> reports) {
    return reports.equals(requestReports(NodePurgeRequest.newBuilder()))
        && mapReader.get().getNodesList().equals(map.getNodesList());
  }

  private PurgeBarriers fetchBarriers() {
    Map<Integer, Long> indexes = new TreeMap<>();
    map.getGroupsList().forEach(group -> indexes.put(group.getGroupId(), 0L));
    for (ControlResponse response :
        sendToAll(ControlRequest.newBuilder().setGetPurgeBarriers(Empty.getDefaultInstance()))) {
      response
          .getPurgeBarriers()
          .getIndexesMap()
          .forEach((groupId, index) -> indexes.merge(groupId, index, Math::max));
    }
    indexes.forEach(
        (groupId, index) -> {
          if (index == 0) {
            problems.add("Group " + groupId + " has no leader");
          }
        });
    return PurgeBarriers.newBuilder().putAllIndexes(indexes).build();
  }

  private List<NodePurgeReport> requestReports(NodePurgeRequest.Builder request) {
    return sendToAll(ControlRequest.newBuilder().setPurgeNode(request.setRequestId(requestId)))
        .stream()
        .map(ControlResponse::getPurgeNode)
        .toList();
  }

  /** Records each failure as a problem. */
  private List<ControlResponse> sendToAll(ControlRequest.Builder request) {
    List<ControlResponse> responses =
        control.sendToAll(map.getNodesList(), request, REQUEST_TIMEOUT);
    for (int index = 0; index < responses.size(); index++) {
      if (responses.get(index).hasFailure()) {
        problems.add(
            "Cannot purge node %s: %s"
                .formatted(
                    ClusterMaps.describeNode(map, map.getNodes(index).getNodeId()),
                    responses.get(index).getFailure().getMessage()));
      }
    }
    return responses;
  }
}
