package io.pinlog.importer.connector.changelog;

import io.pinlog.api.PinlogException;
import org.jspecify.annotations.Nullable;

/** Reads the events of a change log in order. Not thread-safe. */
final class LogReader {
  /** The line from {@code offset} to {@code endOffset} in the file. */
  record Entry(long offset, long endOffset, LogEvent event) {}

  private final LogFile file;
  private final EnvelopeDecoder decoder;
  private final LogFile.Cursor cursor;

  LogReader(LogFile file, EnvelopeDecoder decoder, long offset) {
    this.file = file;
    this.decoder = decoder;
    this.cursor = file.openCursor(offset);
  }

  /** Returns null at the end of the file. */
  @Nullable Entry readEntry() {
    LogFile.Line line = cursor.readLine();
    if (line == null) {
      return null;
    }
    try {
      return new Entry(
          line.offset(), line.offset() + line.content().size(), decoder.decodeEvent(line));
    } catch (PinlogException e) {
      throw file.locateError(line.offset(), e);
    }
  }

  boolean hasPartialLine() {
    return cursor.hasPartialLine();
  }
}
