package io.pinlog.local.load;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/**
 * Sends a workload's writes to Zipf-distributed streams, and records every outcome for {@link
 * HistoryAudit}. One thread controls it.
 */
public final class LoadGenerator implements AutoCloseable {
  /** After this many draws of busy streams, the draws are uniform. */
  private static final int MAX_SKEWED_DRAW_COUNT = 12;

  /** A closed loop acquires permits in batches, which saves a thread wake-up per write. */
  private static final int PERMIT_BATCH_COUNT = 128;

  private static final int PRELOAD_IN_FLIGHT_COUNT = 4_096;
  private static final long BUSY_STREAM_DELAY_NANOS = 100_000;

  private final Workload workload;
  private final Violations violations;
  private volatile ZipfSampler sampler;
  private final SplittableRandom random;
  private final RequestLog requestLog = new RequestLog();
  private final List<Measurement> measurements = new CopyOnWriteArrayList<>();
  private final List<Measurement> refusalMeasurements = new CopyOnWriteArrayList<>();
  private volatile int maxInFlightCount = 60_000;
  private int senderCount = 1;
  private int skewedDrawCount = MAX_SKEWED_DRAW_COUNT;
  private volatile double openLoopRate;
  private volatile boolean bursty;
  private volatile boolean stopping;
  private @Nullable CompletableFuture<?> run;

  /** Collects the latency of writes acknowledged since its start. Measurements may overlap. */
  public final class Measurement {
    private final long startNanos = System.nanoTime();
    private final Recorder recorder = new Recorder(3_600_000_000L, 3);
    private final LongAdder count = new LongAdder();

    public long getCount() {
      return count.sum();
    }

    /** Removes and returns the latencies that have been collected so far, in microseconds. */
    public Histogram drainHistogram() {
      return recorder.getIntervalHistogram();
    }

    public LatencySummary finish() {
      measurements.remove(this);
      refusalMeasurements.remove(this);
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

  /** Restricts open and closed loops to the first {@code streamCount} streams. */
  public void setActiveStreamCount(int streamCount) {
    sampler = new ZipfSampler(streamCount);
  }

  /** Makes later loops draw every active stream equally often. */
  public void disableSkew() {
    skewedDrawCount = 0;
  }

  /** Bounds later open loops. A write's wait for this bound counts as its latency. */
  public void setMaxInFlightCount(int maxInFlightCount) {
    this.maxInFlightCount = maxInFlightCount;
  }

  /** Divides later open loops between this many threads. */
  public void setSenderCount(int senderCount) {
    this.senderCount = senderCount;
  }

  /** Makes later open loops send at twice their mean rate for the first 100 ms of each second. */
  public void enableBursts() {
    bursty = true;
  }

  /** Returns the number of writes that have been passed to the workload. */
  public int getSentCount() {
    return requestLog.getRequestCount();
  }

  /** Writes {@code recordCounts(streamIndex)} records to each stream, interleaved, and waits. */
  public void preloadStreams(IntUnaryOperator recordCounts) {
    preloadStreams(0, workload.getStreamCount(), recordCounts);
  }

  /** Preloads the streams from {@code startIndex} to {@code endIndex}, exclusive. */
  public void preloadStreams(int startIndex, int endIndex, IntUnaryOperator recordCounts) {
    stopLoad();
    Semaphore permits = new Semaphore(PRELOAD_IN_FLIGHT_COUNT);
    int[] streamIndexes = IntStream.range(startIndex, endIndex).toArray();
    int[] remainingCounts = IntStream.of(streamIndexes).map(recordCounts).toArray();
    while (streamIndexes.length > 0) {
      streamIndexes =
          IntStream.of(streamIndexes)
              .filter(index -> remainingCounts[index - startIndex] > 0)
              .toArray();
      for (int streamIndex : streamIndexes) {
        remainingCounts[streamIndex - startIndex]--;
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
    openLoopRate = ratePerSecond;
    int threadCount = senderCount;
    startRun(
        threadCount,
        threadRandom -> {
          int permitCount = Math.ceilDiv(maxInFlightCount, threadCount);
          Semaphore permits = new Semaphore(permitCount);
          long startNanos = System.nanoTime();
          double currentRate = ratePerSecond;
          for (long sentCount = 0; sentCount == 0 || !stopping; sentCount++) {
            if (currentRate != openLoopRate) {
              currentRate = openLoopRate;
              startNanos = System.nanoTime();
              sentCount = 0;
            }
            long intendedNanos =
                startNanos
                    + (long) (1e9 * applyBursts((double) sentCount * threadCount / currentRate));
            while (intendedNanos - System.nanoTime() > 0) {
              LockSupport.parkNanos(intendedNanos + linger.toNanos() - System.nanoTime());
            }
            permits.acquireUninterruptibly();
            sendWrite(reserveStream(threadRandom), intendedNanos, permits);
          }
          permits.acquireUninterruptibly(permitCount);
        });
  }

  /** Restarts the running open loop's schedule, without waiting for the writes in flight. */
  public void setOpenLoopRate(double ratePerSecond) {
    openLoopRate = ratePerSecond;
  }

  /**
   * Keeps {@code inFlightCount} writes in flight until {@link #stopLoad}, to find the maximum rate.
   */
  public void startClosedLoop(int inFlightCount) {
    startRun(
        1,
        threadRandom -> {
          Semaphore permits = new Semaphore(inFlightCount);
          int batchSize = Math.ceilDiv(inFlightCount, PERMIT_BATCH_COUNT);
          while (!stopping) {
            permits.acquireUninterruptibly(batchSize);
            long intendedNanos = System.nanoTime();
            for (int index = 0; index < batchSize; index++) {
              sendWrite(reserveStream(threadRandom), intendedNanos, permits);
            }
          }
          permits.acquireUninterruptibly(inFlightCount);
        });
  }

  /**
   * Sends {@code count} random earlier writes again, one at a time. Each must get its first answer.
   */
  public void repeatWrites(int count) {
    stopLoad();
    for (int index = 0; index < count; index++) {
      int number = random.nextInt(getSentCount());
      Acknowledgement expected = requestLog.findAcknowledgement(number);
      if (expected != null) {
        int streamIndex = requestLog.getStreamIndex(number);
        Acknowledgement found =
            workload
                .sendWrite(streamIndex, Integer.toString(number), workload.createPayload(number))
                .join();
        if (!found.equals(expected)) {
          violations.addViolation(
              Violations.Kind.DUPLICATED,
              "Stream %s, repeated request %d: expected %s, found %s"
                  .formatted(workload.getStreamId(streamIndex), number, expected, found));
        }
      }
    }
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

  /**
   * Collects the latency of writes that fail with {@code OVERLOADED}. Until the measurement
   * finishes, such a write is a violation only if the audit finds it stored.
   */
  public Measurement startRefusalMeasurement() {
    Measurement measurement = new Measurement();
    refusalMeasurements.add(measurement);
    return measurement;
  }

  /** Like {@link #auditHistories}, in one scan of all streams. */
  public long auditChanges(HistoryAudit.ChangeScanner scanner) {
    stopLoad();
    return new HistoryAudit(workload, requestLog, violations).auditChanges(scanner);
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

  private void startRun(int threadCount, Consumer<SplittableRandom> loop) {
    stopLoad();
    stopping = false;
    CompletableFuture<?>[] senders = new CompletableFuture<?>[threadCount];
    for (int index = 0; index < threadCount; index++) {
      SplittableRandom threadRandom = index == threadCount - 1 ? random : random.split();
      senders[index] =
          CompletableFuture.runAsync(
              () -> loop.accept(threadRandom),
              Thread.ofPlatform().name("load-generator").daemon()::start);
    }

    run = CompletableFuture.allOf(senders);
  }

  /** Maps the send time of a write in a uniform schedule to its time in this generator's. */
  private double applyBursts(double seconds) {
    if (!bursty) {
      return seconds;
    }
    double fraction = seconds - Math.floor(seconds);
    return Math.floor(seconds)
        + (fraction < 0.2 ? fraction / 2 : 0.1 + (fraction - 0.2) * 0.9 / 0.8);
  }

  private int reserveStream(SplittableRandom threadRandom) {
    ZipfSampler activeSampler = sampler;
    for (long drawCount = 0; ; drawCount++) {
      int streamIndex =
          drawCount < skewedDrawCount
              ? activeSampler.drawIndex(threadRandom)
              : threadRandom.nextInt(activeSampler.getCount());
      streamIndex = workload.selectStream(streamIndex);
      if (workload.tryReserveStream(streamIndex)) {
        return streamIndex;
      }
    }
  }

  private static void recordLatency(List<Measurement> measurements, long intendedNanos) {
    long latencyMicros = (System.nanoTime() - intendedNanos) / 1_000;
    for (Measurement measurement : measurements) {
      measurement.recorder.recordValue(latencyMicros);
      measurement.count.increment();
    }
  }

  private void sendWrite(int streamIndex, long intendedNanos, Semaphore permits) {
    int requestNumber = requestLog.addRequest(streamIndex);
    workload
        .sendWrite(
            streamIndex, Integer.toString(requestNumber), workload.createPayload(requestNumber))
        .whenComplete(
            (acknowledgement, error) -> {
              if (error == null) {
                recordLatency(measurements, intendedNanos);
                requestLog.setAcknowledgement(requestNumber, acknowledgement);
              } else if (!refusalMeasurements.isEmpty()
                  && PinlogException.from(error).getCode() == ErrorCode.OVERLOADED) {
                recordLatency(refusalMeasurements, intendedNanos);
                requestLog.setRefused(requestNumber);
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
