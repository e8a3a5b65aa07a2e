package io.pinlog.benchmarks.throughput;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.local.load.Acknowledgement;
import io.pinlog.local.load.HistoryAudit;
import io.pinlog.local.postgres.LocalPostgres;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;

/**
 * The peer: an event store on PostgreSQL with client-side batching. Each connection sends whatever
 * is queued as one statement. Unlike Pinlog, it neither stores nor deduplicates request IDs.
 */
final class PostgresAppender implements Appender, HistoryAudit.ChangeScanner, AutoCloseable {
  private static final long EPOCH = 1;
  private static final int MAX_QUEUED_COUNT = 1 << 20;
  private static final int PAGE_SIZE = 8_192;

  /** A prime, so multiplying by it permutes the IDs. It spreads the hot rows over the pages. */
  private static final long ID_MULTIPLIER = 2_654_435_761L;

  private static final String SCHEMA_SQL =
      """
      CREATE TABLE streams (id bigint PRIMARY KEY, epoch bigint NOT NULL, next_position bigint NOT NULL)
        WITH (fillfactor = 70);
      CREATE TABLE all_events (stream_id bigint, position bigint, epoch bigint NOT NULL,
        payload bytea NOT NULL);
      ALTER TABLE all_events ALTER payload SET STORAGE PLAIN
      """;

  private static final String EVENTS_TABLE_SQL =
      """
      CREATE TABLE events (PRIMARY KEY (stream_id, position)) INHERITS (all_events)
        WITH (autovacuum_enabled = off)
      """;

  private static final String APPEND_SQL =
      """
      WITH accepted AS (
        UPDATE streams SET next_position = next_position + 1
        FROM unnest(?::int8[], ?::int8[], ?::int8[], ?::bytea[]) batch (id, epoch, position, payload)
        WHERE streams.id = batch.id AND streams.epoch = batch.epoch AND next_position = batch.position
        RETURNING batch.id, batch.position, batch.epoch, batch.payload)
      INSERT INTO events SELECT * FROM accepted RETURNING stream_id
      """;

  private record Append(
      long id,
      long epoch,
      long position,
      Payload payload,
      CompletableFuture<Acknowledgement> result) {}

  private final LocalPostgres primary;
  private final int[] streamIndexesById;
  private final BlockingQueue<Append> queue = new LinkedBlockingQueue<>(MAX_QUEUED_COUNT);
  private final ExecutorService senders = Executors.newCachedThreadPool();
  private int rotationCount;

  PostgresAppender(LocalPostgres primary, int streamCount, int connectionCount, int maxBatchSize)
      throws SQLException {
    this.primary = primary;
    this.streamIndexesById = new int[streamCount];
    for (int index = 0; index < streamCount; index++) {
      streamIndexesById[getRowId(index)] = index;
    }
    try (Connection connection = primary.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(SCHEMA_SQL);
      statement.execute(EVENTS_TABLE_SQL);
      statement.execute(
          "INSERT INTO streams SELECT id, %d, 0 FROM generate_series(0, %d) id"
              .formatted(EPOCH, streamCount - 1));
      statement.execute("VACUUM (FREEZE, ANALYZE) streams");
    }
    for (int index = 0; index < connectionCount; index++) {
      Connection connection = primary.openConnection();
      senders.execute(() -> sendBatches(connection, maxBatchSize));
    }
  }

  @Override
  public String getStreamIdPrefix() {
    return "postgres/";
  }

  @Override
  public long getEpoch(String streamId) {
    return EPOCH;
  }

  @Override
  public CompletableFuture<Acknowledgement> appendEvent(
      int streamIndex, long epoch, long position, String requestId, Payload payload) {
    Append append =
        new Append(getRowId(streamIndex), epoch, position, payload, new CompletableFuture<>());
    queue.add(append);
    return append.result();
  }

  @Override
  public void scanChanges(Consumer<List<StreamChange>> pageConsumer) {
    try (Connection connection = openBinaryConnection();
        PreparedStatement statement =
            connection.prepareStatement(
                "SELECT stream_id, position, epoch, payload FROM all_events ORDER BY 1, 2")) {
      connection.setAutoCommit(false);
      statement.setFetchSize(PAGE_SIZE);
      try (ResultSet rows = statement.executeQuery()) {
        List<StreamChange> page = new ArrayList<>();
        while (rows.next()) {
          page.add(readChange(rows));
          if (page.size() == PAGE_SIZE) {
            pageConsumer.accept(page);
            page = new ArrayList<>();
          }
        }
        pageConsumer.accept(page);
      }
    } catch (SQLException e) {
      throw new IllegalStateException("Cannot read the table all_events", e);
    }
  }

  /** Directs later appends to an empty table. The audit reads all tables. */
  void rotateEventsTable() throws SQLException {
    try (Connection connection = primary.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("ALTER TABLE events RENAME TO events_" + rotationCount++);
      statement.execute(EVENTS_TABLE_SQL);
    }
  }

  @Override
  public void close() {
    senders.shutdownNow();
    senders.close();
  }

  private int getRowId(int streamIndex) {
    return (int) (streamIndex * ID_MULTIPLIER % streamIndexesById.length);
  }

  private Connection openBinaryConnection() throws SQLException {
    return DriverManager.getConnection(
        primary.getJdbcUrl() + "?prepareThreshold=-1", LocalPostgres.USER, "");
  }

  private StreamChange readChange(ResultSet row) throws SQLException {
    byte[] data = row.getBytes(4);
    return StreamChange.newBuilder()
        .setStreamId(getStreamIdPrefix() + streamIndexesById[row.getInt(1)])
        .setRecord(
            StreamRecord.newBuilder()
                .setPosition(row.getLong(2))
                .setEpoch(row.getLong(3))
                .setRequestId(Integer.toString(AppendWorkload.getRequestNumber(data)))
                .setPayload(AppendWorkload.wrapPayload(data)))
        .build();
  }

  private void sendBatches(Connection connection, int maxBatchSize) {
    try (connection) {
      while (true) {
        List<Append> batch = new ArrayList<>(List.of(queue.take()));
        queue.drainTo(batch, maxBatchSize - 1);
        try {
          sendBatch(connection, batch);
        } catch (SQLException e) {
          batch.forEach(append -> append.result().completeExceptionally(e));
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (SQLException e) {
      throw new IllegalStateException("Cannot close a PostgreSQL connection", e);
    }
  }

  private static void sendBatch(Connection connection, List<Append> batch) throws SQLException {
    // Index order gives the server locality.
    batch.sort(Comparator.comparingLong(Append::id));
    long[] ids = batch.stream().mapToLong(Append::id).toArray();
    boolean[] accepted = new boolean[ids.length];
    try (PreparedStatement statement = connection.prepareStatement(APPEND_SQL)) {
      statement.setObject(1, ids);
      statement.setObject(2, batch.stream().mapToLong(Append::epoch).toArray());
      statement.setObject(3, batch.stream().mapToLong(Append::position).toArray());
      statement.setObject(
          4,
          batch.stream()
              .map(append -> append.payload().getData().toByteArray())
              .toArray(byte[][]::new));
      // With autocommit, the driver returns only after the server has reported the commit.
      try (ResultSet rows = statement.executeQuery()) {
        while (rows.next()) {
          accepted[Arrays.binarySearch(ids, rows.getLong(1))] = true;
        }
      }
    }
    for (int index = 0; index < ids.length; index++) {
      Append append = batch.get(index);
      if (accepted[index]) {
        append.result().complete(new Acknowledgement(append.position(), append.epoch(), 0));
      } else {
        String message =
            "Row %d of streams is not at epoch %d and position %d"
                .formatted(append.id(), append.epoch(), append.position());
        append.result().completeExceptionally(new PinlogException(ErrorCode.CONFLICT, message));
      }
    }
  }
}
