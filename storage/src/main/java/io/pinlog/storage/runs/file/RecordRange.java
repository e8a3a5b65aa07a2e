package io.pinlog.storage.runs.file;

/**
 * Selects the records from a position of a stream onwards, in key order, whose log index is above
 * {@code lowIndex} and at most {@code highIndex}.
 */
public final class RecordRange {
  public static final RecordRange ALL = new RecordRange(RunKeys.createSlotKey(0), 0);

  /** The state key of the first stream, or a key that {@link RunKeys#createSlotKey} returned. */
  public final byte[] startKey;

  public final long startPosition;
  public final long lowIndex;
  public final long highIndex;

  public RecordRange(byte[] startKey, long startPosition) {
    this(startKey, startPosition, -1, Long.MAX_VALUE);
  }

  public RecordRange(byte[] startKey, long startPosition, long lowIndex, long highIndex) {
    this.startKey = startKey;
    this.startPosition = startPosition;
    this.lowIndex = lowIndex;
    this.highIndex = highIndex;
  }

  /** Returns the lowest key of a chunk with a selected record. */
  public byte[] createChunkKey() {
    return startPosition == 0 ? startKey : RunKeys.createChunkKey(startKey, startPosition);
  }

  public boolean overlapsIndexes(long minLogIndex, long maxLogIndex) {
    return maxLogIndex > lowIndex && minLogIndex <= highIndex;
  }
}
