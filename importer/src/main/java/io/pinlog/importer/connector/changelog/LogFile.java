package io.pinlog.importer.connector.changelog;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.importer.source.LegacyPayloads;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** A file of JSON lines that may only grow. Thread-safe; each cursor belongs to one thread. */
final class LogFile implements AutoCloseable {
  private static final int READ_BYTES = 256 << 10;
  private static final int CHECKSUM_BYTES = 4096;
  private static final int MAX_LINE_BYTES = 32 << 20;

  /** {@code content} includes the line terminator. */
  record Line(long offset, ByteString content) {}

  private final Path path;
  private @Nullable FileChannel channel;
  private @Nullable Object fileKey;

  LogFile(Path path) {
    this.path = path;
  }

  Cursor openCursor(long offset) {
    return new Cursor(offset);
  }

  long getSize() {
    try {
      return getChannel().size();
    } catch (IOException e) {
      throw createReadError(e);
    }
  }

  int computeChecksumBelow(long offset) {
    ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(offset, CHECKSUM_BYTES));
    while (buffer.hasRemaining()) {
      if (readBytes(buffer, offset - buffer.remaining()) < 0) {
        throw createGapError("expected at least %d bytes, found %d".formatted(offset, getSize()));
      }
    }
    return Hashes.computeCrc32c(UnsafeByteOperations.unsafeWrap(buffer.array()));
  }

  void requireChecksumBelow(long offset, int expectedChecksum) {
    if (computeChecksumBelow(offset) != expectedChecksum) {
      throw createGapError(
          "the bytes below offset " + offset + " differ from those that were read");
    }
  }

  /**
   * Adds the number of the line at {@code offset} to {@code error}, by reading the file up to it.
   */
  PinlogException locateError(long offset, PinlogException error) {
    long lineNumber = 1;
    Cursor cursor = openCursor(0);
    for (Line line = cursor.readLine();
        line != null && line.offset() < offset;
        line = cursor.readLine()) {
      lineNumber++;
    }
    return new PinlogException(
        error.getCode(),
        "%s, line %d (offset %d): %s".formatted(path, lineNumber, offset, error.getMessage()),
        error);
  }

  @Override
  public synchronized void close() {
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException e) {
      throw createReadError(e);
    }
  }

  private synchronized FileChannel getChannel() throws IOException {
    if (channel == null) {
      fileKey = Files.readAttributes(path, BasicFileAttributes.class).fileKey();
      channel = FileChannel.open(path);
    }
    return channel;
  }

  private synchronized void requireSameFile() {
    try {
      if (!Objects.equals(
          fileKey, Files.readAttributes(path, BasicFileAttributes.class).fileKey())) {
        // An editor replaces the file when it saves. Reopening it verifies the checkpoint.
        throw new PinlogException(ErrorCode.UNAVAILABLE, "Change log " + path + " was replaced");
      }
    } catch (IOException e) {
      throw createReadError(e);
    }
  }

  private int readBytes(ByteBuffer buffer, long offset) {
    try {
      return getChannel().read(buffer, offset);
    } catch (IOException e) {
      throw createReadError(e);
    }
  }

  private PinlogException createReadError(IOException cause) {
    return cause instanceof NoSuchFileException
        ? new PinlogException(ErrorCode.NOT_FOUND, "Change log " + path + " does not exist", cause)
        : new PinlogException(
            ErrorCode.INVALID_ARGUMENT, "Cannot read change log " + path + ": " + cause, cause);
  }

  private PinlogException createGapError(String detail) {
    return new PinlogException(
        ErrorCode.IMPORT_GAP, "Change log " + path + " was truncated or rewritten: " + detail);
  }

  final class Cursor {
    /** The bytes from {@link #offset} that were read but not yet returned. */
    private ByteBuffer buffer = ByteBuffer.allocate(READ_BYTES).limit(0);

    private long offset;

    /** The checksum of the bytes below the end of the buffer, or empty before the first read. */
    private OptionalInt endChecksum = OptionalInt.empty();

    private Cursor(long offset) {
      this.offset = offset;
    }

    /** Returns null at the end of the file. A last line needs no terminator once it is complete. */
    @Nullable Line readLine() {
      int length = 0;
      do {

        for (; length < buffer.remaining(); length++) {
          int index = buffer.position() + length;
          byte next = buffer.get(index);
          if (next == '\n' || next == '\r') {
            boolean crlf =
                next == '\r' && index + 1 < buffer.limit() && buffer.get(index + 1) == '\n';
            return takeLine(length + (crlf ? 2 : 1));
          }
        }
      } while (fillBuffer());
      requireSameFile();
      return hasPartialLine() && isCompleteObject() ? takeLine(length) : null;
    }

    boolean hasPartialLine() {
      return buffer.hasRemaining();
    }

    private Line takeLine(int length) {
      Line line = new Line(offset, ByteString.copyFrom(buffer, length));
      offset += length;
      return line;
    }

    private boolean fillBuffer() {
      if (buffer.remaining() >= MAX_LINE_BYTES) {
        throw new PinlogException(
            ErrorCode.LIMIT_EXCEEDED,
            "%s, offset %d: expected a line of less than %d bytes"
                .formatted(path, offset, MAX_LINE_BYTES));
      }
      long endOffset = offset + buffer.remaining();
      buffer =
          buffer.remaining() == buffer.capacity()
              ? ByteBuffer.allocate(buffer.capacity() * 2).put(buffer)
              : buffer.compact();
      int byteCount = readBytes(buffer, endOffset);
      buffer.flip();
      endChecksum.ifPresent(checksum -> requireChecksumBelow(endOffset, checksum));
      if (byteCount > 0 || endChecksum.isEmpty()) {
        endChecksum = OptionalInt.of(computeChecksumBelow(offset + buffer.remaining()));
      }
      return byteCount > 0;
    }

    private boolean isCompleteObject() {
      try {
        return LegacyPayloads.EXACT_READER
            .readTree(ByteString.copyFrom(buffer.duplicate()).newInput())
            .isObject();
      } catch (IOException e) {
        return false;
      }
    }
  }
}
