package io.pinlog.importer.copy;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.pinlog.importer.feed.PageFile;
import io.pinlog.importer.source.ChunkReader.Row;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Groups the rows of one read of a chunk by bucket. A chunk's key range is fixed, but its size is
 * not, so rows beyond the memory limit go to a temporary file. Not thread-safe.
 */
final class ChunkBuffer implements AutoCloseable {
  private static final int ROW_OVERHEAD_BYTES = 128;

  private record KeyedRow(String key, Row row) {}

  /** The rows in {@code extents} precede {@code rows}. */
  private record Slice(List<PageFile.Extent> extents, List<KeyedRow> rows) {}

  private final Path spillDirectory;
  private final long maxMemoryBytes;
  private final Map<Integer, Slice> slicesByBucket = new HashMap<>();
  private long memoryBytes;
  private @Nullable PageFile file;

  ChunkBuffer(Path spillDirectory, long maxMemoryBytes) {
    this.spillDirectory = spillDirectory;
    this.maxMemoryBytes = maxMemoryBytes;
  }

  void addRow(int bucket, String key, Row row) {
    slicesByBucket
        .computeIfAbsent(bucket, _ -> new Slice(new ArrayList<>(), new ArrayList<>()))
        .rows()
        .add(new KeyedRow(key, row));
    memoryBytes += ROW_OVERHEAD_BYTES + key.length() + row.image().size();
    if (memoryBytes > maxMemoryBytes) {
      try {
        spillRows();
      } catch (IOException e) {
        throw new UncheckedIOException("Cannot write a chunk to " + spillDirectory + ": " + e, e);
      }
    }
  }

  /** Returns the bucket's rows by key, in the order of addition. */
  Map<String, List<Row>> removeRows(int bucket) {
    Map<String, List<Row>> rowsByKey = new LinkedHashMap<>();
    Slice slice = slicesByBucket.remove(bucket);
    if (slice != null) {
      List<KeyedRow> rows = readSpilledRows(slice);
      rows.addAll(slice.rows());
      rows.forEach(
          row -> rowsByKey.computeIfAbsent(row.key(), _ -> new ArrayList<>()).add(row.row()));
    }
    return rowsByKey;
  }

  @Override
  public void close() {
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void spillRows() throws IOException {
    if (file == null) {
      file = new PageFile(spillDirectory);
    }
    for (Slice slice : slicesByBucket.values()) {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      CodedOutputStream output = CodedOutputStream.newInstance(bytes);
      for (KeyedRow row : slice.rows()) {
        output.writeStringNoTag(row.key());
        output.writeStringNoTag(row.row().table());
        output.writeBytesNoTag(row.row().image());
      }
      output.flush();
      slice.rows().clear();
      slice.extents().add(file.writeBytes(bytes.toByteArray()));
    }
    memoryBytes = 0;
  }

  private List<KeyedRow> readSpilledRows(Slice slice) {
    List<KeyedRow> rows = new ArrayList<>();
    try {
      for (PageFile.Extent extent : slice.extents()) {
        CodedInputStream input =
            CodedInputStream.newInstance(requireNonNull(file).readBytes(extent));
        while (!input.isAtEnd()) {
          rows.add(
              new KeyedRow(input.readString(), new Row(input.readString(), input.readBytes())));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read a chunk from " + spillDirectory + ": " + e, e);
    }
    return rows;
  }
}
