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

  public record Cutover(int bucketsPerWave, int maxLagMs, int maxFenceWaitMs) {}

  /** A {@code maxRowsPerSecond} of 0 means no limit. */
  public record Verification(boolean enabled, int maxRowsPerSecond) {}
}
