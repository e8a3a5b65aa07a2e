package io.pinlog.worker;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.EffectRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.worker.deploy.job.Waits;
import io.pinlog.worker.ownership.OwnedPartition;
import io.pinlog.worker.task.LeaseService;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** Admits the requests of remote effects, and runs each on a virtual thread. Thread-safe. */
final class EffectRequestHandler {
  private static final int MAX_WAITING_COUNT = 20_000;
  private static final int MAX_RUNNING_BYTES = 64 << 20;
  private static final int REQUEST_OVERHEAD_BYTES = 8 << 10;

  private final AssignedPartitions partitions;

  /** Waiting polls have their own limit, so that they cannot keep out the offers that end them. */
  private final Semaphore waitingPermits = new Semaphore(MAX_WAITING_COUNT);

  private final Semaphore runningBytes = new Semaphore(MAX_RUNNING_BYTES);

  EffectRequestHandler(AssignedPartitions partitions) {
    this.partitions = partitions;
  }

  CompletableFuture<Response> handleRequest(Request request) {
    OwnedPartition partition = partitions.getPartitionOfSlot(request.getSlot());
    EffectRequest effect = request.getEffect();
    FeatureLevels.requireFourthLevel(partition.getFeatureLevel(), "Remote effects");
    LeaseService leases = partitions.getEntry(partition.getGroupId()).scanner().getLeaseService();
    boolean isWait = effect.hasAwaitGrants() || effect.hasAwaitPermits();
    Semaphore permits = isWait ? waitingPermits : runningBytes;
    int cost =
        isWait
            ? 1
            : effect.getSerializedSize()
                + REQUEST_OVERHEAD_BYTES * (1 + effect.getLease().getGrant().getCount());
    if (!permits.tryAcquire(cost)) {
      throw new PinlogException(
          ErrorCode.OVERLOADED,
          isWait
              ? "The worker has its limit of %d waiting polls".formatted(MAX_WAITING_COUNT)
              : "The worker has its limit of %d bytes in requests for remote effects"
                  .formatted(MAX_RUNNING_BYTES));
    }
    return Waits.startCall(
            () -> Response.newBuilder().setEffect(leases.handleRequest(effect)).build())
        .whenComplete((_, _) -> permits.release(cost));
  }
}
