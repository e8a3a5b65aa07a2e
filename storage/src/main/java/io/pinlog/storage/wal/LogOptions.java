package io.pinlog.storage.wal;

/**
 * The settings of a {@link SegmentedLog}.
 *
 * @param initialSegmentBytes the size of the first segment after a start; sizes then double
 * @param maxSegmentBytes the largest preallocated size; a large batch extends its segment
 * @param retentionBytes the total size above which groups are asked to compact
 * @param repairable whether peers can restore lost entries; if not, a corrupt log is not opened
 */
public record LogOptions(
    int initialSegmentBytes, int maxSegmentBytes, long retentionBytes, boolean repairable) {
  public static final long DEFAULT_RETENTION_BYTES = 512L << 20;

  private static final int MIN_SEGMENT_BYTES = 1 << 20;
  private static final int MAX_SEGMENT_BYTES = 32 << 20;

  /** Sizes segments at a sixteenth of {@code retentionBytes}, from 1 to 32 MiB. */
  public static LogOptions createForRetention(long retentionBytes, boolean repairable) {
    int segmentBytes =
        Math.clamp(Long.highestOneBit(retentionBytes / 16), MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES);
    return new LogOptions(MIN_SEGMENT_BYTES, segmentBytes, retentionBytes, repairable);
  }
}
