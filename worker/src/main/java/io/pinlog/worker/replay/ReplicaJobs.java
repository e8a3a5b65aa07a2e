package io.pinlog.worker.replay;

import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.JobRequest;
import io.pinlog.client.ClusterClient;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * The copies of a leader's job on the other replicas of its partition. The leader does not depend
 * on them. Thread-safe; does not block.
 */
public final class ReplicaJobs implements AutoCloseable {
  private final RequestExecutor cluster;
  private final int groupId;
  private final JobRequest job;
  private final Map<ReplicaJobClient, CompletableFuture<JobProgress>> pollsByReplica =
      new LinkedHashMap<>();
  private boolean started;
  private boolean closed;

  public ReplicaJobs(RequestExecutor cluster, int groupId, JobRequest job) {
    this.cluster = cluster;
    this.groupId = groupId;
    this.job = job;
  }

  /** Has no effect after the first call. */
  public synchronized void startJobs() {
    if (!started) {
      started = true;
      var _ = new ClusterClient(cluster).getClusterMap().thenAccept(this::sendJobs);
    }
  }

  private synchronized void sendJobs(ClusterMap map) {
    if (!closed) {
      ReplicaJobClient.createClients(cluster, map, groupId)
          .forEach(replica -> pollsByReplica.put(replica, replica.pollJob(job)));
    }
  }

  /** A copy expires without polls. */
  public synchronized void pollJobs() {
    pollsByReplica.replaceAll((replica, poll) -> needsPoll(poll) ? replica.pollJob(job) : poll);
  }

  public synchronized boolean hasRunningJob() {
    return pollsByReplica.values().stream().anyMatch(ReplicaJobs::isRunning);
  }

  @Override
  public synchronized void close() {
    closed = true;
    pollsByReplica.forEach((replica, poll) -> replica.cancelJob(job.getJobId(), poll));
  }

  private static boolean needsPoll(CompletableFuture<JobProgress> poll) {
    return poll.state() == Future.State.FAILED
        ? PinlogException.from(poll.exceptionNow()).isRetryable()
        : poll.isDone() && isRunning(poll);
  }

  private static boolean isRunning(CompletableFuture<JobProgress> poll) {
    return !poll.isDone()
        || (poll.state() == Future.State.SUCCESS && !poll.resultNow().getFinished());
  }
}
