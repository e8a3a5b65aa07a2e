package io.pinlog.local.load;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.PartitionState;
import io.pinlog.api.v1.ReplayJob;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.StoreClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The parts of an audit that the cluster computes from its stored data. Methods block. */
public final class ClusterAudit {
  private ClusterAudit() {}

  /** Returns how many appends the partitions have refused with {@code STALE_EPOCH}. */
  public static long countStaleAppends(RequestExecutor executor) {
    StoreClient store = new StoreClient(executor);
    List<CompletableFuture<PartitionState>> states =
        await(new ClusterClient(executor).listPartitions()).stream()
            .map(partition -> store.getPartitionConfiguration(partition.getGroupId()))
            .toList();
    return states.stream().mapToLong(state -> await(state).getStaleAppendCount()).sum();
  }

  /** Replays every workflow from position 0; each that fails is a digest mismatch. */
  public static JobProgress replayAllStreams(PinlogClient client, Violations violations) {
    JobProgress replay =
        await(
            new DeployClient(client).replayStreams(ReplayJob.getDefaultInstance(), progress -> {}));
    if (replay.getFailureCount() > 0) {
      violations.addViolations(
          Violations.Kind.DIGEST_MISMATCH,
          replay.getFailureCount(),
          replay.getFailures(0).getFailure().getMessage());
    }
    return replay;
  }
}
