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
  public static final LogOptions DEFAULT = new LogOptions(1 << 20, 32 << 20, 512L << 20, true);

  public LogOptions withRepairable(boolean value) {
    return new LogOptions(initialSegmentBytes, maxSegmentBytes, retentionBytes, value);
  }
}
