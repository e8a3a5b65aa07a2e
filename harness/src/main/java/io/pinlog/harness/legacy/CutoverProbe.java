package io.pinlog.harness.legacy;

import com.google.protobuf.ByteString;
import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.client.Futures;
import io.pinlog.client.WorkflowClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Observes a cutover as callers do. For one open claim in each bucket, it alternates between a
 * signal to Pinlog and a write to the legacy database. A legacy commit that begins after a signal
 * was acknowledged shows that the claim was writable in both systems.
 */
public final class CutoverProbe implements AutoCloseable {
  private static final int CONNECTION_COUNT = 32;
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(100);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(10);
  private static final Payload NOTE =
      Payload.newBuilder()
          .setType("NoteAdded")
          .setSchemaVersion(1)
          .setData(ByteString.copyFromUtf8("{\"author\":\"probe\",\"body\":\"Cut over\"}"))
          .build();

  /**
   * What the probe observed.
   *
   * @param dualWriteCount the legacy commits to a claim that had already accepted a signal
   * @param maxUnwritableMs the longest time from a write's first attempt until either system
   *     accepted it
   */
  public record Result(long dualWriteCount, long maxUnwritableMs) {}

  private final ClaimModel model;
  private final WorkflowClient workflows;
  private final String streamPrefix;
  private final BlockingQueue<LegacyBackend.Session> sessions =
      new ArrayBlockingQueue<>(CONNECTION_COUNT, /* fair= */ true);
  private final Map<Integer, Integer> revisions = new ConcurrentHashMap<>();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Future<Result>> results = new ArrayList<>();
  private volatile boolean finishing;

  CutoverProbe(
      LegacyBackend backend, ClaimModel model, RequestExecutor executor, String streamPrefix) {
    this.model = model;
    this.workflows = new WorkflowClient(executor);
    this.streamPrefix = streamPrefix;
    while (sessions.remainingCapacity() > 0) {
      sessions.add(backend.openSession());
    }
  }

  /** Waits until every claim has accepted its signal, so the cutover must have been requested. */
  public Result awaitResult() {
    finishing = true;
    return results.stream()
        .map(Futures::await)
        .reduce(
            new Result(0, 0),
            (left, right) ->
                new Result(
                    left.dualWriteCount() + right.dualWriteCount(),
                    Math.max(left.maxUnwritableMs(), right.maxUnwritableMs())));
  }

  @Override
  public void close() throws IOException {
    threads.shutdownNow();
    threads.close();
    for (LegacyBackend.Session session : sessions) {
      session.close();
    }
  }

  /** Returns a view of each probed claim's last committed revision. */
  Map<Integer, Integer> startThreads(int firstClaimId, int bucketCount) {
    Set<Integer> buckets = new HashSet<>();
    for (int id = firstClaimId; buckets.size() < bucketCount; id++) {
      int claimId = id;
      if (model.getStatus(claimId).equals("OPEN")
          && buckets.add(
              Imports.computeBucket(bucketCount, Slots.computeSlot(streamPrefix + claimId)))) {
        Duration phase = WRITE_INTERVAL.multipliedBy(buckets.size()).dividedBy(bucketCount);
        results.add(threads.submit(() -> probeClaim(claimId, phase)));
      }
    }
    return revisions;
  }

  private Result probeClaim(int claimId, Duration initialDelay)
      throws IOException, InterruptedException {
    Thread.sleep(initialDelay);
    long maxNanos = 0;
    boolean signalled = false;
    while (!signalled) {
      long startNanos = System.nanoTime();
      signalled = trySignal(claimId);
      while (!signalled && !tryLegacyWrite(claimId)) {
        Thread.sleep(RETRY_INTERVAL);
        signalled = trySignal(claimId);
      }
      maxNanos = Math.max(maxNanos, System.nanoTime() - startNanos);
      if (!signalled) {
        Thread.sleep(WRITE_INTERVAL);
      }
    }
    long dualWriteCount = 0;
    for (boolean lastAttempt = false; !lastAttempt; Thread.sleep(WRITE_INTERVAL)) {
      lastAttempt = finishing;
      dualWriteCount += tryLegacyWrite(claimId) ? 1 : 0;
    }
    return new Result(dualWriteCount, TimeUnit.NANOSECONDS.toMillis(maxNanos));
  }

  private boolean trySignal(int claimId) {
    while (true) {
      try {
        Futures.await(workflows.sendSignal(streamPrefix + claimId, "probe", NOTE));
        return true;
      } catch (PinlogException e) {
        if (e.getCode() == ErrorCode.NOT_CUT_OVER) {
          return false;
        }
        // After an unanswered attempt, the client reports the refusal as UNAVAILABLE, and names it.
        if (e.getCode() != ErrorCode.UNAVAILABLE
            || !e.getFailure().getMessage().contains(ErrorCode.NOT_CUT_OVER.name())) {
          throw e;
        }
      }
    }
  }

  private boolean tryLegacyWrite(int claimId) throws IOException, InterruptedException {
    int revision = revisions.getOrDefault(claimId, ClaimModel.ABSENT) + 1;
    LegacyBackend.Session session = sessions.take();
    try {
      boolean committed = session.commitRevision(claimId, revision);
      if (committed) {
        revisions.put(claimId, revision);
      }
      return committed;
    } finally {
      sessions.add(session);
    }
  }
}
