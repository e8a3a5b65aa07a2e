package io.pinlog.importer.connector.postgres;

import static java.util.stream.Collectors.joining;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.SourceDescription;
import io.pinlog.api.v1.SourceTable;
import io.pinlog.api.v1.TransactionSnapshot;
import io.pinlog.importer.source.ChunkReader;
import io.pinlog.importer.source.RowChange;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Reads each chunk with COPY, in its own short REPEATABLE READ transaction. */
final class PostgresChunkReader implements ChunkReader {
  private static final String SNAPSHOT_SQL =
      """
      SELECT pg_snapshot_xmin(s)::text::bigint, pg_snapshot_xmax(s)::text::bigint,
        ARRAY(SELECT pg_snapshot_xip(s)::text::bigint),
        (extract(epoch FROM clock_timestamp()) * 1000)::bigint
      FROM pg_current_snapshot() s WHERE NOT pg_is_in_recovery()
      """;

  private final Database.Session session;
  private final SourceDescription description;
  private final ChunkLayout layout;
  private final HighWaterMark highWaterMark;

  PostgresChunkReader(
      Database database, SourceDescription description, HighWaterMark highWaterMark) {

    this.session =
        database.createSession(
            ValueFormats.listSessionSettings(description).toArray(String[]::new));
    this.highWaterMark = highWaterMark;
    this.description = description;
    this.layout = new ChunkLayout(description);
  }

  @Override
  public Optional<Chunk> readUnflushedChunk(
      int chunk, long floor, BiConsumer<String, Row> rowConsumer) {
    // The lock precedes the snapshot, because a table rewrite in between would hide every row.
    session.executeScript(
        description.getTablesList().stream()
            .map(SourceTable::getSqlName)
            .collect(
                joining(
                    ", ",
                    "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; LOCK TABLE ",
                    " IN ACCESS SHARE MODE")));
    // A URL with several hosts can lead to a standby, whose snapshots omit running transactions.
    Chunk result =
        session.queryRows(SNAPSHOT_SQL, PostgresChunkReader::createEmptyChunk).stream()
            .findFirst()
            .orElseThrow(
                () ->
                    new PinlogException(
                        ErrorCode.UNAVAILABLE, "Expected a primary server, found a standby"));
    boolean aboveFloor = result.snapshot().getXmin() > floor;
    if (aboveFloor) {
      Catalog.requireUnchangedTables(session, description);
      for (SourceTable table : description.getTablesList()) {
        copyRows(table, chunk, rowConsumer);
      }
    }
    session.executeScript("COMMIT");
    return aboveFloor ? Optional.of(result) : Optional.empty();
  }

  /** Only the snapshot's own connection proves that the server has not restarted in between. */
  @Override
  public void flushSourceLog() {
    highWaterMark.persistHistory(session);
  }

  @Override
  public int findChunk(String key) {
    return layout.findChunk(key);
  }

  @Override
  public void close() {
    session.close();
  }

  private static Chunk createEmptyChunk(ResultSet row) throws SQLException {
    TransactionSnapshot snapshot =
        TransactionSnapshot.newBuilder()
            .setXmin(row.getLong(1))
            .setXmax(row.getLong(2))
            .addAllInProgress(List.of((Long[]) row.getArray(3).getArray()))
            .build();
    return new Chunk(snapshot, row.getLong(4));
  }

  private void copyRows(SourceTable table, int chunk, BiConsumer<String, Row> rowConsumer) {
    String columns =
        table.getColumnsList().stream()
            .map(column -> Database.quoteIdentifier(column.getName()))
            .collect(joining(", "));
    String sql =
        "COPY (SELECT %s FROM %s WHERE %s) TO STDOUT"
            .formatted(columns, table.getSqlName(), layout.formatCondition(table, chunk));
    RowEncoder encoder = new RowEncoder(table);
    byte[] @Nullable [] values = new byte[table.getColumnsCount()][];
    CopyOut copy =
        session.callConnection(
            connection -> connection.unwrap(PGConnection.class).getCopyAPI().copyOut(sql));
    for (byte[] line = session.awaitResponse(copy::readFromCopy);
        line != null;
        line = session.awaitResponse(copy::readFromCopy)) {
      parseLine(line, values);
      RowChange.Image image = encoder.encodeRow(values);
      rowConsumer.accept(image.key(), new Row(table.getName(), image.json()));
    }
  }

  /** Parses COPY's text format, which writes no octal or hexadecimal escapes. Overwrites line. */
  private static void parseLine(byte[] line, byte[] @Nullable [] values) {
    int index = 0;
    for (int column = 0; column < values.length; column++) {
      boolean isNull = line[index] == '\\' && line[index + 1] == 'N';
      int length = 0;
      for (byte next = line[index++]; next != '\t' && next != '\n'; next = line[index++]) {
        line[length++] = next == '\\' ? decodeEscape(line[index++]) : next;
      }
      values[column] = isNull ? null : Arrays.copyOf(line, length);
    }
  }

  private static byte decodeEscape(byte letter) {
    return switch (letter) {
      case 'b' -> '\b';
      case 'f' -> '\f';
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      case 'v' -> 0x0b;
      default -> letter;
    };
  }
}
