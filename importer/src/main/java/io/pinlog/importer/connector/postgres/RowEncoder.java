package io.pinlog.importer.connector.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import com.google.common.base.Utf8;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.SourceColumn;
import io.pinlog.api.v1.SourceTable;
import io.pinlog.importer.source.RowChange;
import io.pinlog.importer.source.StreamKeys;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.Oid;

/**
 * Encodes one table's rows as JSON. Integers and booleans are native; every other value is
 * PostgreSQL's text form in a string, which loses nothing. Not thread-safe.
 */
final class RowEncoder {
  private static final JsonFactory JSON = new JsonFactory().setRootValueSeparator("");

  private final SourceTable table;
  private final List<SerializedString> columnNames;
  private final int[] keyColumns;
  private final ByteArrayBuilder output = new ByteArrayBuilder(4096);
  private final JsonGenerator generator;

  RowEncoder(SourceTable table) {
    this.table = table;
    this.columnNames =
        table.getColumnsList().stream()
            .map(column -> new SerializedString(column.getName()))
            .toList();
    this.keyColumns =
        table.getStreamKeyList().stream().mapToInt(name -> findColumn(table, name)).toArray();
    try {
      this.generator = JSON.createGenerator(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the index of the column, or -1. */
  static int findColumn(SourceTable table, String name) {
    return table.getColumnsList().stream().map(SourceColumn::getName).toList().indexOf(name);
  }

  /** {@code values} holds each column's UTF-8 text, or null for NULL. */
  RowChange.Image encodeRow(byte[] @Nullable [] values) {
    try {
      generator.writeStartObject();
      for (int column = 0; column < values.length; column++) {
        generator.writeFieldName(columnNames.get(column));
        writeValue(table.getColumns(column), values[column]);
      }
      generator.writeEndObject();
      generator.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ByteString json = UnsafeByteOperations.unsafeWrap(output.toByteArray());
    output.reset();
    List<String> keyValues = new ArrayList<>(keyColumns.length);
    for (int column : keyColumns) {
      byte[] value = values[column];
      if (value == null) {
        throw new PinlogException(
            ErrorCode.INVALID_ARGUMENT,
            "Table %s: expected a value in the stream key column %s, found NULL"
                .formatted(table.getName(), columnNames.get(column)));
      }
      keyValues.add(new String(value, UTF_8));
    }
    return new RowChange.Image(StreamKeys.formatKey(keyValues), json);
  }

  private void writeValue(SourceColumn column, byte @Nullable [] value) throws IOException {
    if (value == null) {
      generator.writeNull();
      return;
    }
    // The generator copies numbers and UTF-8 without validating them.
    switch (column.getTypeOid()) {
      case Oid.INT2, Oid.INT4, Oid.INT8 -> {
        Long number = Longs.tryParse(new String(value, UTF_8));
        checkValue(number != null, column, "an integer");
        generator.writeNumber(requireNonNull(number).longValue());
      }
      case Oid.BOOL -> {
        checkValue(value.length > 0 && (value[0] == 't' || value[0] == 'f'), column, "t or f");
        generator.writeBoolean(value[0] == 't');
      }
      default -> {
        checkValue(Utf8.isWellFormed(value), column, "UTF-8");
        generator.writeUTF8String(value, 0, value.length);
      }
    }
  }

  private void checkValue(boolean valid, SourceColumn column, String expected) {
    if (!valid) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Table %s: expected %s in column %s, found a malformed value"
              .formatted(table.getName(), expected, column.getName()));
    }
  }
}
