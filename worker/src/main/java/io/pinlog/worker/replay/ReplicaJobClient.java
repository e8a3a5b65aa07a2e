package io.pinlog.worker.replay;

import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.JobRequest;
import io.pinlog.api.v1.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Sends jobs to the worker of one follower of a partition. Thread-safe; does not block. */
public final class ReplicaJobClient {
  private final RequestExecutor cluster;
  private final String address;
  private final int groupId;

  private ReplicaJobClient(RequestExecutor cluster, String address, int groupId) {
    this.cluster = cluster;
    this.address = address;
    this.groupId = groupId;
  }

  /** Returns one for each follower. {@code map} must be from a replica, which knows the leader. */
  public static List<ReplicaJobClient> createClients(
      RequestExecutor cluster, ClusterMap map, int groupId) {
    List<Long> followerIds =
        map.getGroupsList().stream()
            .filter(group -> group.getGroupId() == groupId)
            .flatMap(
                group ->
                    group.getReplicaNodeIdsList().stream()
                        .filter(nodeId -> nodeId != group.getLeaderNodeId()))
            .toList();
    return map.getNodesList().stream()
        .filter(node -> followerIds.contains(node.getNodeId()))
        .map(node -> new ReplicaJobClient(cluster, node.getAddress(), groupId))
        .toList();
  }

  /** Starts or polls {@code job}, without retries. */
  public CompletableFuture<JobProgress> pollJob(JobRequest job) {
    Request.Builder request = Request.newBuilder().setGroupId(groupId);
    request.getDeployBuilder().setJob(job.toBuilder().setForFollower(true));
    return cluster
        .executeOnNode(address, request.build())
        .thenApply(response -> response.getDeploy().getJob());
  }

  /** Waits for {@code lastPoll}, which would otherwise start the job again. */
  public void cancelJob(String jobId, CompletableFuture<?> lastPoll) {
    JobRequest cancellation =
        JobRequest.newBuilder().setJobId(jobId).setCancel(Empty.getDefaultInstance()).build();
    var _ = lastPoll.handle((_, _) -> pollJob(cancellation));
  }
}
