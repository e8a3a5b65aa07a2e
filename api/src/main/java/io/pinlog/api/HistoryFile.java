package io.pinlog.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.InvalidProtocolBufferException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.StreamChange;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;

/**
 * The file that {@code pinlog stream export} writes: a header, then length-delimited {@link
 * StreamChange} messages, all in gzip, whose trailer reveals truncation and corruption.
 */
public final class HistoryFile {
  private static final byte[] MAGIC = "PINLOG-HISTORY".getBytes(UTF_8);
  private static final int FORMAT_VERSION = 1;
  private static final int BUFFER_BYTES = 64 << 10;

  private HistoryFile() {}

  /** Writes a new file, which exists only once it is complete, and returns the record count. */
  public static long writeChanges(Path file, Iterator<StreamChange> changes) throws IOException {
    if (Files.exists(file)) {
      throw new PinlogException(ErrorCode.INVALID_ARGUMENT, "The file " + file + " already exists");
    }
    Path directory = file.getParent();
    if (directory != null && !Files.isDirectory(directory)) {
      throw new PinlogException(
          ErrorCode.NOT_FOUND, "The directory " + directory + " does not exist");
    }
    Path temporary = Path.of(file + "." + UUID.randomUUID() + ".tmp");
    long recordCount = 0;
    try {
      try (OutputStream raw = PrivateFiles.openOutput(temporary);
          OutputStream output = new GZIPOutputStream(raw, BUFFER_BYTES)) {
        output.write(MAGIC);
        output.write(FORMAT_VERSION);
        for (; changes.hasNext(); recordCount++) {
          changes.next().writeDelimitedTo(output);
        }
      }
      DurableFiles.moveFile(temporary, file);
      return recordCount;
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  /** Passes each stream's records to {@code consumer} in order. */
  public static void readChanges(Path file, Consumer<StreamChange> consumer) throws IOException {
    try (InputStream raw = Files.newInputStream(file);
        InputStream input = new BufferedInputStream(new GZIPInputStream(raw, BUFFER_BYTES))) {
      if (!Arrays.equals(input.readNBytes(MAGIC.length), MAGIC)) {
        throw new IOException(file + " is not a history export");
      }
      int version = input.read();
      if (version != FORMAT_VERSION) {
        throw new IOException(
            "%s: expected history format version %d, found %d"
                .formatted(file, FORMAT_VERSION, version));
      }
      for (StreamChange change = StreamChange.parseDelimitedFrom(input);
          change != null;
          change = StreamChange.parseDelimitedFrom(input)) {
        consumer.accept(change);
      }
    } catch (EOFException | ZipException | InvalidProtocolBufferException e) {
      throw new IOException(
          file
              + ": expected a complete file from `pinlog stream export --output`, found a truncated, damaged or different one",
          e);
    }
  }
}
