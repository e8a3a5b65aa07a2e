package io.pinlog.importer.connector.postgres;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FeedRecord;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.SourceColumn;
import io.pinlog.api.v1.SourceTable;
import io.pinlog.importer.source.FeedListener;
import io.pinlog.importer.source.FeedTransaction;
import io.pinlog.importer.source.RowChange;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;

/** Decodes version 1 of the pgoutput protocol, which sends whole transactions in commit order. */
final class PgoutputDecoder {
  private static final long POSTGRES_EPOCH_MS =
      Instant.parse("2000-01-01T00:00:00Z").toEpochMilli();
  private static final Pattern HEARTBEAT = Pattern.compile("heartbeat ([0-9]{1,18})");
  private static final Pattern FENCE_MARKER =
      Pattern.compile("fence ([0-9]{1,5}) ([1-9][0-9]{0,17})");

  /**
   * {@code columnIndexes} maps the feed's column order to that of {@code table}, or to -1 for a
   * generated column.
   */
  private record Relation(SourceTable table, List<Integer> columnIndexes, RowEncoder encoder) {}

  private final ImportDefinition definition;
  private final String messagePrefix;
  private final FeedListener listener;
  private final ChunkLayout layout;
  private final Map<Integer, Relation> relations = new HashMap<>();
  private long recentTransactionId;
  private long committedLsn;
  private @Nullable FeedTransaction transaction;

  PgoutputDecoder(
      ImportDefinition definition,
      String messagePrefix,
      long recentTransactionId,
      FeedListener listener) {
    this.definition = definition;
    this.messagePrefix = messagePrefix;
    this.recentTransactionId = recentTransactionId;
    this.listener = listener;
    this.layout = new ChunkLayout(definition.getSource());
  }

  /** Returns the 64-bit ID nearest to {@code recentId} whose low 32 bits are {@code narrowId}. */
  static long widenTransactionId(int narrowId, long recentId) {
    int difference = narrowId - (int) recentId;
    return recentId + difference;
  }

  /** Returns the end of the last decoded transaction, or 0. */
  long getCommittedLsn() {
    return committedLsn;
  }

  boolean isInTransaction() {
    return transaction != null;
  }

  void decodeMessage(ByteBuffer message) throws InterruptedException {
    try {
      dispatchMessage(message);
    } catch (BufferUnderflowException | IndexOutOfBoundsException e) {
      throw createProtocolError("a truncated message", e);
    }
  }

  private void dispatchMessage(ByteBuffer message) throws InterruptedException {
    char type = (char) message.get();
    switch (type) {
      case 'B' -> decodeBegin(message);
      case 'C' -> {
        // The flags and the commit LSN precede the end LSN.
        committedLsn = message.getLong(message.position() + 1 + Long.BYTES);
        listener.onCommit(committedLsn);
        transaction = null;
      }
      case 'R' -> decodeRelation(message);
      case 'I' -> decodeChange(RowChange.Operation.INSERT, message);
      case 'U' -> decodeChange(RowChange.Operation.UPDATE, message);
      case 'D' -> decodeChange(RowChange.Operation.DELETE, message);
      case 'M' -> decodeLogicalMessage(message);
      case 'T' -> {
        // The relation count and the options precede the first OID.
        Relation relation = getRelation(message.getInt(message.position() + Integer.BYTES + 1));
        throw createGapError(
            relation.table().getName(),
            "it was truncated, and the feed does not name the deleted rows");
      }
      case 'O', 'Y' -> {} // Origins and type names do not affect the rows.
      default -> throw createProtocolError("type " + type, null);
    }
  }

  private void decodeBegin(ByteBuffer message) {
    long commitLsn = message.getLong();
    long timeMs = POSTGRES_EPOCH_MS + message.getLong() / 1000;
    recentTransactionId = widenTransactionId(message.getInt(), recentTransactionId);
    transaction =
        new FeedTransaction(
            definition.getNamespace(),
            listener,
            commitLsn,
            LogSequenceNumber.valueOf(commitLsn).asString(),
            recentTransactionId,
            timeMs);
  }

  private void decodeRelation(ByteBuffer message) {
    int oid = message.getInt();
    String name = readString(message) + "." + readString(message);
    SourceTable table =
        definition.getSource().getTablesList().stream()
            .filter(candidate -> candidate.getRelationOidsList().contains(oid))
            .findFirst()
            .orElseThrow(
                () ->
                    createGapError(
                        name, "it was not a mapped table or partition when the import started"));
    message.get(); // The replica identity; each old tuple is checked instead.
    List<SourceColumn> columns = new ArrayList<>();
    for (int remainingCount = message.getShort(); remainingCount > 0; remainingCount--) {
      message.get(); // The key flag.
      columns.add(
          SourceColumn.newBuilder()
              .setName(readString(message))
              .setTypeOid(message.getInt())
              .setTypeModifier(message.getInt())
              .build());
    }
    Catalog.requireSameColumns(
        table,
        columns.stream()
            .filter(column -> !table.getGeneratedColumnsList().contains(column.getName()))
            .toList(),
        "at position " + getTransaction().formatPosition());
    relations.put(
        oid,
        new Relation(
            table,
            columns.stream().map(column -> RowEncoder.findColumn(table, column.getName())).toList(),
            new RowEncoder(table)));
  }

  private void decodeChange(RowChange.Operation operation, ByteBuffer message)
      throws InterruptedException {
    Relation relation = getRelation(message.getInt());
    // The new tuple overwrites the old one, so an unchanged TOAST value keeps its old content.
    byte[] @Nullable [] values = new byte[relation.table().getColumnsCount()][];
    RowChange.Image before =
        operation == RowChange.Operation.INSERT
            ? null
            : decodeTuple(relation, 'O', message, values);
    RowChange.Image after =
        operation == RowChange.Operation.DELETE
            ? null
            : decodeTuple(relation, 'N', message, values);
    for (RowChange change :
        new RowChange(relation.table().getName(), operation, before, after).splitByStream()) {
      getTransaction()
          .emitChange(change, FeedRecord.newBuilder().setChunk(layout.findChunk(change.getKey())));
    }
  }

  private RowChange.Image decodeTuple(
      Relation relation, char expectedKind, ByteBuffer message, byte[] @Nullable [] values) {
    if (message.get() != expectedKind || message.getShort() != relation.columnIndexes().size()) {
      throw createGapError(
          relation.table().getName(),
          "expected a full row image; the table's REPLICA IDENTITY is no longer FULL");
    }
    for (int column : relation.columnIndexes()) {
      char kind = (char) message.get();
      if (column < 0) {
        int length = kind == 't' ? readLength(message) : 0;
        message.position(message.position() + length);
      } else if (kind == 't') {
        byte[] value = new byte[readLength(message)];
        message.get(value);
        values[column] = value;
      } else if (kind == 'n') {
        values[column] = null;
      } else if (kind != 'u' || values[column] == null) {
        throw createGapError(
            relation.table().getName(),
            "expected a value for column %s, found the marker '%c'"
                .formatted(relation.table().getColumns(column).getName(), kind));
      }
    }
    return relation.encoder().encodeRow(values);
  }

  private void decodeLogicalMessage(ByteBuffer message) throws InterruptedException {
    boolean transactional = message.get() == 1;
    message.getLong(); // The message's LSN.
    if (!transactional || !readString(message).equals(messagePrefix)) {
      return;
    }
    String content = ByteString.copyFrom(message, readLength(message)).toStringUtf8();
    Matcher heartbeat = HEARTBEAT.matcher(content);
    Matcher marker = FENCE_MARKER.matcher(content);
    if (heartbeat.matches()) {
      listener.onHeartbeat(Long.parseLong(heartbeat.group(1)));
    } else if (marker.matches()) {
      getTransaction()
          .emitFenceMarker(Integer.parseInt(marker.group(1)), Long.parseLong(marker.group(2)));
    }
  }

  private Relation getRelation(int oid) {
    Relation relation = relations.get(oid);
    if (relation == null) {
      throw createProtocolError(
          "a change before its relation " + Integer.toUnsignedString(oid), null);
    }
    return relation;
  }

  private FeedTransaction getTransaction() {
    if (transaction == null) {
      throw createProtocolError("a change outside a transaction", null);
    }
    return transaction;
  }

  private PinlogException createGapError(String table, String detail) {
    return new PinlogException(
        ErrorCode.IMPORT_GAP,
        "Table %s, position %s: %s".formatted(table, getTransaction().formatPosition(), detail));
  }

  private static PinlogException createProtocolError(String found, @Nullable Throwable cause) {
    return new PinlogException(
        ErrorCode.UNKNOWN_VERSION,
        "Expected a message of pgoutput protocol 1, found " + found,
        cause);
  }

  private static int readLength(ByteBuffer message) {
    int length = message.getInt();
    if (length < 0 || length > message.remaining()) {
      throw createProtocolError(
          "a length of %d with %d bytes remaining".formatted(length, message.remaining()), null);
    }
    return length;
  }

  private static String readString(ByteBuffer message) {
    int length = 0;
    while (message.get(message.position() + length) != 0) {
      length++;
    }
    String text = ByteString.copyFrom(message, length).toStringUtf8();
    message.get();
    return text;
  }
}
