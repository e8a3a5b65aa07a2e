package io.pinlog.storage.wal;

import java.io.IOException;
import java.util.List;

/**
 * Removes all earlier entries from the files of an open log. Calls block and must be serialized.
 */
public final class LogPurger {
  /** Marks a segment that recovery rejected. */
  static final String REJECTED_SUFFIX = ".corrupt";

  private final LogDirectory directory;
  private final LogWriter writer;
  private long lastPurgedSequence;

  LogPurger(LogDirectory directory, LogWriter writer) {
    this.directory = directory;
    this.writer = writer;
  }

  /** Deletes the spare and the rejected files, and asks every group to compact its whole log. */
  public void startPurge() throws IOException {
    lastPurgedSequence = writer.retireAllSegments();
    for (String name : directory.listFiles()) {
      if (name.endsWith(REJECTED_SUFFIX)) {
        directory.deleteFile(name);
      }
    }
  }

  /** Returns whether all segments from before {@link #startPurge} have been durably deleted. */
  public boolean advancePurge() throws IOException {
    // An idle log releases its segments only after a batch.
    writer.writeBatch(List.of());
    String lastName = Segment.formatFileName(lastPurgedSequence);
    // Segments are deleted in order.
    if (directory.listFiles().contains(lastName)) {
      return false;
    }
    directory.syncDirectory();
    return true;
  }
}
