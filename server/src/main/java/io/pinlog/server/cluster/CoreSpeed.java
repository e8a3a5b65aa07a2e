package io.pinlog.server.cluster;

import com.google.common.primitives.Longs;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.storage.wal.ChecksummedFile;
import java.io.UncheckedIOException;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.zip.Deflater;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The speed of one core, in compressions per second, by the fastest of a process's first samples.
 * The result is stored, because a speed that is unknown or slightly different after a restart would
 * move leaders to or from a node that is still cold. Not thread-safe.
 */
final class CoreSpeed {
  private static final Logger LOG = LoggerFactory.getLogger(CoreSpeed.class);
  private static final int SAMPLE_BYTES = 32 << 10;
  private static final int RUNS_PER_SAMPLE = 4;

  /** A node's cores are busiest just after its start. */
  private static final int MIN_SAMPLE_COUNT = 10;

  static final int MAX_SAMPLE_COUNT = 60;

  /** A smaller difference from the stored speed is noise. */
  private static final double MIN_CHANGE_RATIO = 1.25;

  private final ChecksummedFile file;
  private final LongSupplier sampleNanos;
  private long storedSpeed;
  private long measuredSpeed;
  private int sampleCount;

  CoreSpeed(ChecksummedFile file, LongSupplier sampleNanos) {
    this.file = file;
    this.sampleNanos = sampleNanos;
    try {
      byte[] content = file.loadContent();
      storedSpeed = content == null ? 0 : Longs.fromByteArray(content);
    } catch (CorruptDataException | UncheckedIOException e) {
      LOG.warn("Measuring the core speed again: {}", e.getMessage());
    }
  }

  /** Takes a sample if one is needed, and returns the speed, or 0 while it is unknown. */
  long updateSpeed() {
    if (sampleCount < MAX_SAMPLE_COUNT) {
      measuredSpeed = Math.max(measuredSpeed, 1_000_000_000L / sampleNanos.getAsLong());
      if (++sampleCount == MAX_SAMPLE_COUNT
          && Math.max(measuredSpeed, storedSpeed)
              >= MIN_CHANGE_RATIO * Math.min(measuredSpeed, storedSpeed)) {
        storedSpeed = measuredSpeed;
        byte[] content = Longs.toByteArray(measuredSpeed);
        // A write to a full disk is repeated until it succeeds.
        Thread.startVirtualThread(() -> saveContent(content));
      }
    }
    return storedSpeed > 0 || sampleCount < MIN_SAMPLE_COUNT ? storedSpeed : measuredSpeed;
  }

  /**
   * Returns the nanoseconds of the fastest of several compressions. They run in native code, so
   * they do not depend on what the JVM has compiled, and the fastest was not preempted.
   */
  static long timeCompressions() {
    byte[] input = new byte[SAMPLE_BYTES];
    byte[] output = new byte[2 * SAMPLE_BYTES];
    new Random(0).nextBytes(input);
    long minDurationNanos = Long.MAX_VALUE;
    for (int run = 0; run < RUNS_PER_SAMPLE; run++) {
      try (Deflater deflater = new Deflater()) {
        deflater.setInput(input);
        deflater.finish();
        long startNanos = System.nanoTime();
        deflater.deflate(output);
        minDurationNanos = Math.clamp(System.nanoTime() - startNanos, 1, minDurationNanos);
      }
    }
    return minDurationNanos;
  }

  private void saveContent(byte[] content) {
    try {
      file.saveContent(content);
    } catch (UncheckedIOException e) {
      LOG.warn("Cannot store the core speed: {}", e.getMessage());
    }
  }
}
