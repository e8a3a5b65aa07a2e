package io.pinlog.importer.source;

/**
 * The feed offset of a change log is the byte offset of a line, with the number of the pass over
 * the file in the upper bits. A restored file is read in a new pass, so feed offsets only ever
 * rise.
 */
public final class LogOffsets {
  private static final long PASS_SIZE = 1L << 48;

  private LogOffsets() {}

  public static long getFileOffset(long feedOffset) {
    return feedOffset % PASS_SIZE;
  }

  public static long getPassStart(long feedOffset) {
    return feedOffset - getFileOffset(feedOffset);
  }

  public static long getNextPassStart(long feedOffset) {
    return Math.addExact(getPassStart(feedOffset), PASS_SIZE);
  }
}
