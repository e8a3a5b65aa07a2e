package io.pinlog.worker.replay;

import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.JobRequest;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.client.ClusterClient;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The copies of a leader's job on the other replicas of its partition. A copy that fails is not
 * repeated, because the leader does not depend on it. Thread-safe; does not block.
 */
public final class ReplicaJobs implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaJobs.class);

  private final RequestExecutor cluster;
  private final String nodeAddress;
  private final int groupId;
  private final String jobId;
  private final Map<GroupInfo, CompletableFuture<Response>> pollsByHost = new LinkedHashMap<>();
  private boolean started;
  private boolean closed;

  /** {@code name} distinguishes the job from the others of partition {@code groupId}. */
  public ReplicaJobs(RequestExecutor cluster, String nodeAddress, int groupId, String name) {
    this.cluster = cluster;
    this.nodeAddress = nodeAddress;
    this.groupId = groupId;
    // A former leader's cancellation must not stop the copies of its successor.
    jobId = "replica/%d/%s/%s".formatted(groupId, nodeAddress, name);
  }

  /**
   * Returns one partition that each other replica of {@code groupId} leads, because a worker gets
   * only the requests of those. A node that leads none is usually too slow or too cold to help.
   */
  static List<GroupInfo> listHosts(ClusterMap map, int groupId, String nodeAddress) {
    Set<Long> nodeIds = new HashSet<>();
    map.getGroupsList().stream()
        .filter(group -> group.getGroupId() == groupId)
        .forEach(group -> nodeIds.addAll(group.getReplicaNodeIdsList()));
    map.getNodesList().stream()
        .filter(node -> node.getAddress().equals(nodeAddress))
        .map(NodeInfo::getNodeId)
        .forEach(nodeIds::remove);
    Map<Long, GroupInfo> hostsByNodeId = new LinkedHashMap<>();
    for (GroupInfo group : map.getGroupsList()) {
      long leaderId =
          group.getLeaderNodeId() != 0 ? group.getLeaderNodeId() : group.getReplicaNodeIds(0);
      if (group.getGroupId() != Protocol.METADATA_GROUP_ID && nodeIds.contains(leaderId)) {
        hostsByNodeId.putIfAbsent(leaderId, group);
      }
    }
    return List.copyOf(hostsByNodeId.values());
  }

  /** Has no effect after the first call. */
  public synchronized void startJobs(JobRequest job) {
    if (!started) {
      started = true;
      var _ = new ClusterClient(cluster).getClusterMap().thenAccept(map -> sendJobs(map, job));
    }
  }

  private synchronized void sendJobs(ClusterMap map, JobRequest job) {
    if (!closed) {
      listHosts(map, groupId, nodeAddress)
          .forEach(host -> pollsByHost.put(host, sendRequest(host, job)));
      LOG.debug("Job {}: asked {} other replicas", jobId, pollsByHost.size());
    }
  }

  /**
   * Returns the progress that copies have reported since the last call, and polls them again. A
   * finished copy is reported by every call. A copy expires without polls.
   */
  public synchronized List<JobProgress> pollJobs(JobRequest job) {
    List<JobProgress> reports = new ArrayList<>();
    pollsByHost.replaceAll(
        (host, poll) -> {
          if (poll.state() != Future.State.SUCCESS) {
            return poll;
          }
          reports.add(poll.resultNow().getDeploy().getJob());
          return reports.getLast().getFinished() ? poll : sendRequest(host, job);
        });
    return reports;
  }

  public synchronized boolean hasRunningJob() {
    return pollsByHost.values().stream().anyMatch(ReplicaJobs::isRunning);
  }

  @Override
  public synchronized void close() {
    closed = true;
    JobRequest cancellation = JobRequest.newBuilder().setCancel(Empty.getDefaultInstance()).build();
    // A poll that arrives after the cancellation would start the copy again.
    pollsByHost.forEach(
        (host, poll) -> {
          var _ = poll.handle((_, _) -> sendRequest(host, cancellation));
        });
  }

  private static boolean isRunning(CompletableFuture<Response> poll) {
    return !poll.isDone()
        || (poll.state() == Future.State.SUCCESS
            && !poll.resultNow().getDeploy().getJob().getFinished());
  }

  private CompletableFuture<Response> sendRequest(GroupInfo host, JobRequest job) {
    Request.Builder request =
        Request.newBuilder().setGroupId(host.getGroupId()).setPartitionSlots(host.getSlots());
    request.getDeployBuilder().setJob(job.toBuilder().setJobId(jobId));
    return cluster.execute(request.build());
  }
}
