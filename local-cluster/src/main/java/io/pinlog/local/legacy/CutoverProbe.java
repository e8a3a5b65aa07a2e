package io.pinlog.local.legacy;

import com.google.common.base.Stopwatch;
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
import java.time.Instant;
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
   */
  public record Result(long dualWriteCount, Write slowestWrite) {
    public long maxUnwritableMs() {
      return slowestWrite.durationMs();
    }
  }

  /**
   * One write, from its first attempt until either system accepted it.
   *
   * @param signalMs the part of {@code durationMs} that was spent waiting for Pinlog
   */
  public record Write(
      int claimId,
      Instant startTime,
      long durationMs,
      int signalCount,
      long signalMs,
      boolean signalled) {
    static final Write NONE = new Write(0, Instant.EPOCH, 0, 0, 0, false);

    Write selectSlower(Write other) {
      return other.durationMs > durationMs ? other : this;
    }
  }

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
            new Result(0, Write.NONE),
            (left, right) ->
                new Result(
                    left.dualWriteCount() + right.dualWriteCount(),
                    left.slowestWrite().selectSlower(right.slowestWrite())));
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
    Write write = writeClaim(claimId);
    Write slowest = write;
    while (!write.signalled()) {
      Thread.sleep(WRITE_INTERVAL);
      write = writeClaim(claimId);
      slowest = slowest.selectSlower(write);
    }
    long dualWriteCount = 0;
    for (boolean lastAttempt = false; !lastAttempt; Thread.sleep(WRITE_INTERVAL)) {
      lastAttempt = finishing;
      dualWriteCount += tryLegacyWrite(claimId) ? 1 : 0;
    }
    return new Result(dualWriteCount, slowest);
  }

  private Write writeClaim(int claimId) throws IOException, InterruptedException {
    Instant startTime = Instant.now();
    Stopwatch total = Stopwatch.createStarted();
    Stopwatch signals = Stopwatch.createUnstarted();
    for (int signalCount = 1; ; signalCount++) {
      signals.start();
      boolean signalled = trySignal(claimId);
      signals.stop();
      if (signalled || tryLegacyWrite(claimId)) {
        return new Write(
            claimId,
            startTime,
            total.elapsed().toMillis(),
            signalCount,
            signals.elapsed().toMillis(),
            signalled);
      }
      Thread.sleep(RETRY_INTERVAL);
    }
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
