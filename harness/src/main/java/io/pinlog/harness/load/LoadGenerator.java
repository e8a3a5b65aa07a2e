package io.pinlog.harness.load;

import io.pinlog.api.PinlogException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/**
 * Sends a workload's writes to Zipf-distributed streams, and records every outcome for {@link
 * HistoryAudit}. One thread controls it.
 */
public final class LoadGenerator implements AutoCloseable {
  /** A write that waits for this bound still counts its latency from its intended send time. */
  private static final int MAX_IN_FLIGHT_COUNT = 60_000;

  private static final int PRELOAD_IN_FLIGHT_COUNT = 4_096;
  private static final long BUSY_STREAM_DELAY_NANOS = 100_000;

  private final Workload workload;
  private final Violations violations;
  private final ZipfSampler sampler;
  private final SplittableRandom random;
  private final RequestLog requestLog = new RequestLog();
  private final List<Measurement> measurements = new CopyOnWriteArrayList<>();
  private volatile boolean stopping;
  private @Nullable CompletableFuture<?> run;

  /** Collects the latency of writes acknowledged since its start. Measurements may overlap. */
  public final class Measurement {
    private final long startNanos = System.nanoTime();
    private final Recorder recorder = new Recorder(3_600_000_000L, 3);

    public LatencySummary finish() {
      measurements.remove(this);
      return LatencySummary.fromMicroseconds(
          recorder.getIntervalHistogram(), (System.nanoTime() - startNanos) / 1e9);
    }
  }

  public LoadGenerator(Workload workload, long seed, Violations violations) {
    this.workload = workload;
    this.violations = violations;
    this.sampler = new ZipfSampler(workload.getStreamCount());
    this.random = new SplittableRandom(seed);
  }

  /** Writes {@code recordCounts(streamIndex)} records to each stream, interleaved, and waits. */
  public void preloadStreams(IntUnaryOperator recordCounts) {
    stopLoad();
    Semaphore permits = new Semaphore(PRELOAD_IN_FLIGHT_COUNT);
    int[] streamIndexes = IntStream.range(0, workload.getStreamCount()).toArray();
    int[] remainingCounts = IntStream.of(streamIndexes).map(recordCounts).toArray();
    while (streamIndexes.length > 0) {
      streamIndexes =
          IntStream.of(streamIndexes).filter(index -> remainingCounts[index] > 0).toArray();
      for (int streamIndex : streamIndexes) {
        remainingCounts[streamIndex]--;
        permits.acquireUninterruptibly();
        while (!workload.tryReserveStream(streamIndex)) {
          LockSupport.parkNanos(BUSY_STREAM_DELAY_NANOS);
        }
        sendWrite(streamIndex, System.nanoTime(), permits);
      }
    }
    permits.acquireUninterruptibly(PRELOAD_IN_FLIGHT_COUNT);
  }

  /**
   * Sends at a fixed rate, whatever the cluster's speed, at least once and until {@link #stopLoad}.
   */
  public void startOpenLoop(double ratePerSecond) {
    startOpenLoop(ratePerSecond, Duration.ZERO);
  }

  /** Delays writes by up to {@code linger} to batch them. The delay counts as their latency. */
  public void startOpenLoop(double ratePerSecond, Duration linger) {
    startRun(
        () -> {
          Semaphore permits = new Semaphore(MAX_IN_FLIGHT_COUNT);
          long startNanos = System.nanoTime();
          for (long sentCount = 0; sentCount == 0 || !stopping; sentCount++) {
            long intendedNanos = startNanos + (long) (sentCount * 1e9 / ratePerSecond);
            while (intendedNanos - System.nanoTime() > 0) {
              LockSupport.parkNanos(intendedNanos + linger.toNanos() - System.nanoTime());
            }
            permits.acquireUninterruptibly();
            sendWrite(reserveStream(), intendedNanos, permits);
          }
          permits.acquireUninterruptibly(MAX_IN_FLIGHT_COUNT);
        });
  }

  /**
   * Keeps {@code inFlightCount} writes in flight until {@link #stopLoad}, to find the maximum rate.
   */
  public void startClosedLoop(int inFlightCount) {
    startRun(
        () -> {
          Semaphore permits = new Semaphore(inFlightCount);
          while (!stopping) {
            permits.acquireUninterruptibly();
            sendWrite(reserveStream(), System.nanoTime(), permits);
          }
          permits.acquireUninterruptibly(inFlightCount);
        });
  }

  /** Stops sending, and waits for every write in flight. */
  public void stopLoad() {
    if (run != null) {
      stopping = true;
      run.join();
      run = null;
    }
  }

  public Measurement startMeasurement() {
    Measurement measurement = new Measurement();
    measurements.add(measurement);
    return measurement;
  }

  /** Stops the load, checks the stored histories, and returns the count of acknowledged writes. */
  public long auditHistories(HistoryAudit.HistoryReader reader) {
    stopLoad();
    return new HistoryAudit(workload, requestLog, violations).auditStreams(reader);
  }

  @Override
  public void close() {
    stopLoad();
  }

  private void startRun(Runnable loop) {
    stopLoad();
    stopping = false;
    run =
        CompletableFuture.runAsync(
            loop, Thread.ofPlatform().name("load-generator").daemon()::start);
  }

  private int reserveStream() {
    int streamIndex;
    do {
      streamIndex = sampler.drawIndex(random);
    } while (!workload.tryReserveStream(streamIndex));
    return streamIndex;
  }

  private void sendWrite(int streamIndex, long intendedNanos, Semaphore permits) {
    int requestNumber = requestLog.addRequest(streamIndex);
    workload
        .sendWrite(
            streamIndex, Integer.toString(requestNumber), workload.createPayload(requestNumber))
        .whenComplete(
            (acknowledgement, error) -> {
              if (error == null) {
                long latencyMicros = (System.nanoTime() - intendedNanos) / 1_000;
                for (Measurement measurement : measurements) {
                  measurement.recorder.recordValue(latencyMicros);
                }
                requestLog.setAcknowledgement(requestNumber, acknowledgement);
              } else {
                PinlogException failure = PinlogException.from(error);
                violations.addViolation(
                    Violations.Kind.FAILED,
                    "Stream %s, request %d: %s: %s"
                        .formatted(
                            workload.getStreamId(streamIndex),
                            requestNumber,
                            failure.getCode(),
                            failure.getMessage()));
              }
              permits.release();
            });
  }
}
