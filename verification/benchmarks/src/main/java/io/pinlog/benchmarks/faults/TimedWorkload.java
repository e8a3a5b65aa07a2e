package io.pinlog.benchmarks.faults;

import io.pinlog.api.v1.Payload;
import io.pinlog.local.load.Acknowledgement;
import io.pinlog.local.load.Violations;
import io.pinlog.local.load.Workload;
import io.pinlog.testsupport.faults.WriteDelay;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Records when each slow write of a workload was sent and answered. */
final class TimedWorkload implements Workload {
  /** Faster writes are not recorded, so this is the lowest maximum that a run can report. */
  static final long MIN_DELAY_MS = 50;

  private final Workload workload;
  private final Queue<WriteDelay> delays = new ConcurrentLinkedQueue<>();
  private volatile boolean timing;

  TimedWorkload(Workload workload) {
    this.workload = workload;
  }

  void startTiming() {
    timing = true;
  }

  List<WriteDelay> getDelays() {
    return List.copyOf(delays);
  }

  @Override
  public int getStreamCount() {
    return workload.getStreamCount();
  }

  @Override
  public String getStreamId(int streamIndex) {
    return workload.getStreamId(streamIndex);
  }

  @Override
  public Payload createPayload(long requestNumber) {
    return workload.createPayload(requestNumber);
  }

  @Override
  public CompletableFuture<Acknowledgement> sendWrite(
      int streamIndex, String requestId, Payload payload) {
    long startNanos = System.nanoTime();
    return workload
        .sendWrite(streamIndex, requestId, payload)
        .whenComplete(
            (_, _) -> {
              long endNanos = System.nanoTime();
              if (timing && endNanos - startNanos >= MIN_DELAY_MS * 1_000_000) {
                delays.add(new WriteDelay(getStreamId(streamIndex), startNanos, endNanos));
              }
            });
  }

  @Override
  public StreamChecker createChecker(String streamId, Violations violations) {
    return workload.createChecker(streamId, violations);
  }
}
