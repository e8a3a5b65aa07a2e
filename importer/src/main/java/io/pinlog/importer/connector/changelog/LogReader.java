package io.pinlog.importer.connector.changelog;

import io.pinlog.api.PinlogException;
import io.pinlog.client.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the events of a change log in order. Decoding is most of the work and needs no earlier
 * line, so it runs ahead in the common pool. Not thread-safe.
 */
final class LogReader {
  private static final int BATCH_BYTES = 128 << 10;
  private static final int MAX_READ_AHEAD_BYTES = 32 * BATCH_BYTES;

  /** The line from {@code offset} to {@code endOffset} in the file. */
  record Entry(long offset, long endOffset, LogEvent event) {}

  /** {@code error} belongs to the line after the entries. */
  private record Batch(Iterator<Entry> entries, @Nullable PinlogException error) {}

  private final LogFile file;
  private final EnvelopeDecoder decoder;
  private final LogFile.Cursor cursor;
  private final long endOffset;
  private final Deque<CompletableFuture<Batch>> pendingBatches = new ArrayDeque<>();
  private Batch currentBatch = new Batch(Collections.emptyIterator(), null);
  private long returnedOffset;
  private long readOffset;

  LogReader(LogFile file, EnvelopeDecoder decoder, long offset) {
    this(file, decoder, offset, Long.MAX_VALUE);
  }

  /** Treats the first line that starts at or above {@code endOffset} as the end of the file. */
  LogReader(LogFile file, EnvelopeDecoder decoder, long offset, long endOffset) {
    this.endOffset = endOffset;
    this.file = file;
    this.decoder = decoder;
    this.cursor = file.openCursor(offset);
    this.returnedOffset = offset;
    this.readOffset = offset;
  }

  /** Visits the lines from {@code offset} that start below {@code endOffset}. */
  static void visitEntries(
      LogFile file, EnvelopeDecoder decoder, long offset, long endOffset, Consumer<Entry> visitor) {
    LogReader reader = new LogReader(file, decoder, offset, endOffset);
    for (Entry entry = reader.readEntry(); entry != null; entry = reader.readEntry()) {
      visitor.accept(entry);
    }
  }

  /** Returns null if this call has found the end of the file. */
  @Nullable Entry readEntry() {
    while (!currentBatch.entries().hasNext()) {
      if (currentBatch.error() != null) {
        throw file.locateError(returnedOffset, currentBatch.error());
      }
      readAhead();
      if (pendingBatches.isEmpty()) {
        return null;
      }
      currentBatch = Futures.await(pendingBatches.removeFirst());
    }
    Entry entry = currentBatch.entries().next();
    returnedOffset = entry.endOffset();
    return entry;
  }

  boolean hasPartialLine() {
    return cursor.hasPartialLine();
  }

  private void readAhead() {
    while (readOffset - returnedOffset < MAX_READ_AHEAD_BYTES) {
      List<LogFile.Line> lines = new ArrayList<>();
      for (long batchEnd = readOffset + BATCH_BYTES; readOffset < batchEnd; ) {
        LogFile.Line line = readOffset < endOffset ? cursor.readLine() : null;
        if (line == null) {
          // A reader that keeps up with the log does not wait for another thread.
          if (!lines.isEmpty()) {
            pendingBatches.addLast(CompletableFuture.completedFuture(decodeLines(lines)));
          }
          return;
        }
        lines.add(line);
        readOffset += line.content().size();
      }
      pendingBatches.addLast(CompletableFuture.supplyAsync(() -> decodeLines(lines)));
    }
  }

  private Batch decodeLines(List<LogFile.Line> lines) {
    List<Entry> entries = new ArrayList<>(lines.size());
    try {
      for (LogFile.Line line : lines) {
        entries.add(
            new Entry(
                line.offset(), line.offset() + line.content().size(), decoder.decodeEvent(line)));
      }
      return new Batch(entries.iterator(), null);
    } catch (PinlogException e) {
      return new Batch(entries.iterator(), e);
    }
  }
}
