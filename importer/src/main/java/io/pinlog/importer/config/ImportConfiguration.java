package io.pinlog.importer.config;

import java.nio.file.Path;

/** A validated configuration file. The cluster stores only {@code mapping}. */
public record ImportConfiguration(
    ImportMapping mapping,
    Copy copy,
    Feed feed,
    Cutover cutover,
    Verification verification,
    Exemptions exemptions) {
  /**
   * A {@code maxRowsPerSecond} of 0 means no limit, and a {@code chunkRowCount} of 0 the default.
   */
  public record Copy(int connectionCount, int chunkRowCount, int maxRowsPerSecond) {}

  /** A {@code maxChangesPerSecond} of 0 means no limit. */
  public record Feed(int maxChangesPerSecond, Path spoolDirectory, long maxSpoolBytes) {}

  /** A {@code bucketsPerWave} of 0 selects the default. */
  public record Cutover(int bucketsPerWave, int maxLagMs, int maxFenceWaitMs) {
    private static final int DEFAULT_CONCURRENCY_DIVISOR = 16;
    private static final int MAX_DEFAULT_CONCURRENCY = 128;

    /** Returns how many of {@code bucketCount} buckets are cut over at a time. */
    public int computeConcurrency(int bucketCount) {
      return bucketsPerWave > 0
          ? bucketsPerWave
          : Math.clamp(bucketCount / DEFAULT_CONCURRENCY_DIVISOR, 1, MAX_DEFAULT_CONCURRENCY);
    }
  }

  /** A {@code maxRowsPerSecond} of 0 means no limit. */
  public record Verification(boolean enabled, int maxRowsPerSecond) {}
}
