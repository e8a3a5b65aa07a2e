package io.pinlog.benchmarks.upgrade;

import static io.pinlog.client.Futures.await;
import static io.pinlog.local.cluster.Polling.sleepFor;

import com.google.common.collect.Lists;
import io.pinlog.api.Digests;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.LoadStreamRequest;
import io.pinlog.api.v1.LoadStreamResponse;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.StoreClient;
import io.pinlog.local.load.Violations;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Acts as an owner that never notices a handoff. It remembers the epoch of each sampled workflow
 * and, once that epoch has been replaced, appends a copy of the last record with it. A real worker
 * drops most such appends before it sends them, so workers alone would test few streams.
 */
final class StaleOwner implements AutoCloseable {
  private static final int THREAD_COUNT = 8;

  /** Limits the reads to about 200 per second. */
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(40);

  private final StoreClient store;
  private final Violations violations;
  private final Map<String, Long> epochs = new ConcurrentHashMap<>();
  private final AtomicLong refusedCount = new AtomicLong();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private volatile boolean closed;

  /** Starts probing {@code streamIds}, which must exist. */
  StaleOwner(RequestExecutor executor, List<String> streamIds, Violations violations) {
    this.store = new StoreClient(executor);
    this.violations = violations;
    for (List<String> part : Lists.partition(streamIds, streamIds.size() / THREAD_COUNT + 1)) {
      threads.execute(() -> probeStreams(part));
    }
  }

  long getRefusedCount() {
    return refusedCount.get();
  }

  @Override
  public void close() {
    closed = true;
    threads.close();
  }

  private void probeStreams(List<String> streamIds) {
    for (int index = 0; !closed; index = (index + 1) % streamIds.size()) {
      try {
        probeStream(streamIds.get(index));
      } catch (PinlogException e) {
        if (e.getCode() == ErrorCode.STALE_EPOCH) {
          refusedCount.incrementAndGet();
        } else {
          violations.addViolation(
              Violations.Kind.FAILED, "Stale owner: " + e.getCode() + ": " + e.getMessage());
        }
      }
      sleepFor(PROBE_INTERVAL);
    }
  }

  private void probeStream(String streamId) {
    LoadStreamResponse stream =
        await(
            store.loadStream(
                LoadStreamRequest.newBuilder().setStreamId(streamId).setHeadOnly(true).build()));
    long currentEpoch = stream.getOwnership().getEpoch();
    Long staleEpoch = epochs.put(streamId, currentEpoch);
    if (staleEpoch == null || staleEpoch == currentEpoch) {
      return;
    }
    long position = stream.getHead().getNextPosition();
    StreamRecord last = store.scanRecords(streamId, position - 1).findFirst().orElseThrow();
    StreamRecord.Builder record = last.toBuilder().setRequestId("stale-" + staleEpoch);
    await(
        store.appendRecords(
            AppendRequest.newBuilder()
                .setStreamId(streamId)
                .setEpoch(staleEpoch)
                .setExpectedPosition(position)
                .addRecords(
                    record.setDigest(Digests.computeDigest(last.getDigest(), record.build())))
                .build()));
    violations.addViolation(
        Violations.Kind.FENCING,
        "Stream %s accepted epoch %d after a handoff to epoch %d"
            .formatted(streamId, staleEpoch, currentEpoch));
  }
}
