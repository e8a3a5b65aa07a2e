package io.pinlog.local.legacy;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.local.legacy.ClaimModel.RowChange;
import io.pinlog.local.postgres.LocalPostgres;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** Keeps the legacy tables in PostgreSQL. */
final class PostgresBackend implements LegacyBackend {
  private static final String FENCED_SQL_STATE = "PL001";
  private static final int SEED_BATCH_CLAIM_COUNT = 5_000;
  private static final Duration RECONNECT_TIMEOUT = Duration.ofMinutes(2);

  private static final String TABLES_SQL =
      """
      CREATE TABLE claims (id bigint NOT NULL, shipment_id text, claimant text, status text,
        amount_cents bigint, filed_at_ms bigint, revision bigint);
      CREATE TABLE claim_items (id bigint NOT NULL, claim_id bigint NOT NULL, description text,
        amount_cents bigint, revision bigint);
      CREATE TABLE claim_notes (id bigint NOT NULL, claim_id bigint NOT NULL, author text,
        body text, revision bigint);
      """;
  private static final String INDEXES_SQL =
      """
      ALTER TABLE claims ADD PRIMARY KEY (id);
      ALTER TABLE claim_items ADD PRIMARY KEY (id);
      ALTER TABLE claim_notes ADD PRIMARY KEY (id);
      CREATE INDEX ON claim_items (claim_id);
      CREATE INDEX ON claim_notes (claim_id);
      ANALYZE claims, claim_items, claim_notes;
      """;

  private final LocalPostgres server;
  private final ClaimModel model;

  PostgresBackend(LocalPostgres server, ClaimModel model) {
    this.server = server;
    this.model = model;
  }

  @Override
  public void seedClaims(int claimCount) throws IOException {
    try (Connection connection = server.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(TABLES_SQL);
      IntStream.range(0, Math.ceilDiv(claimCount, SEED_BATCH_CLAIM_COUNT))
          .parallel()
          .map(batchIndex -> batchIndex * SEED_BATCH_CLAIM_COUNT)
          .forEach(
              firstId ->
                  copyClaims(firstId, Math.min(claimCount, firstId + SEED_BATCH_CLAIM_COUNT)));
      statement.execute(INDEXES_SQL);
    } catch (SQLException e) {
      throw new IOException("Cannot seed " + claimCount + " claims", e);
    }
  }

  @Override
  public Map<String, String> getSourceSettings() {
    return Map.of("type", "postgres", "url", server.getJdbcUrl(), "user", LocalPostgres.USER);
  }

  @Override
  public Session openSession() {
    return new PostgresSession();
  }

  @Override
  public void requestFence() {
    // The importer closes the fence, bucket by bucket.
  }

  @Override
  public void close() {
    server.close();
  }

  private void copyClaims(int firstId, int endId) {
    Map<String, StringBuilder> csvByTable = new HashMap<>();
    for (int id = firstId; id < endId; id++) {
      model
          .createRows(id, 0)
          .forEach(
              (rowId, row) ->
                  appendCsv(
                      csvByTable.computeIfAbsent(rowId.table(), _ -> new StringBuilder()), row));
    }
    try (Connection connection = server.openConnection()) {
      for (Map.Entry<String, StringBuilder> entry : csvByTable.entrySet()) {
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn(
                "COPY " + entry.getKey() + " FROM STDIN (FORMAT csv)",
                new StringReader(entry.getValue().toString()));
      }
    } catch (IOException | SQLException e) {
      throw new IllegalStateException("Cannot seed claims %d to %d".formatted(firstId, endId), e);
    }
  }

  private static void appendCsv(StringBuilder csv, JsonNode row) {
    row.forEach(
        value -> csv.append('"').append(value.asText().replace("\"", "\"\"")).append("\","));
    csv.setCharAt(csv.length() - 1, '\n');
  }

  private static String formatStatement(RowChange change, List<JsonNode> parameters) {
    change.after().forEach(parameters::add);
    if (change.before().isNull()) {
      return "INSERT INTO "
          + change.table()
          + " VALUES (?"
          + ", ?".repeat(change.after().size() - 1)
          + ")";
    }
    parameters.add(change.before().get("id"));
    if (change.after().isNull()) {
      return "DELETE FROM " + change.table() + " WHERE id = ?";
    }
    return change
        .after()
        .propertyStream()
        .map(column -> column.getKey() + " = ?")
        .collect(joining(", ", "UPDATE " + change.table() + " SET ", " WHERE id = ?"));
  }

  private final class PostgresSession implements Session {
    private @Nullable Connection connection;

    @Override
    public boolean commitRevision(int claimId, int revision)
        throws IOException, InterruptedException {
      long deadlineNanos = System.nanoTime() + RECONNECT_TIMEOUT.toNanos();
      while (true) {
        try {
          if (connection == null) {
            connection = server.openConnection();
            // The server may have crashed between the commit and its acknowledgement.
            if (isCommitted(connection, claimId, revision)) {
              return true;
            }
          }
          executeTransaction(connection, model.createChanges(claimId, revision));
          return true;
        } catch (SQLException e) {
          if (FENCED_SQL_STATE.equals(e.getSQLState())) {
            return false;
          }
          if (!LocalPostgres.isDisconnection(e) || System.nanoTime() - deadlineNanos > 0) {
            throw new IOException(
                "Cannot write revision %d of claim %d".formatted(revision, claimId), e);
          }
          this.close();
          Thread.sleep(50);
        }
      }
    }

    @Override
    public void close() throws IOException {
      try {
        if (connection != null) {
          connection.close();
          connection = null;
        }
      } catch (SQLException e) {
        throw new IOException("Cannot close the connection to " + server.getJdbcUrl(), e);
      }
    }

    /** The driver sends the statements before one Sync message, so they commit together. */
    private static void executeTransaction(Connection connection, List<RowChange> changes)
        throws SQLException {
      List<JsonNode> parameters = new ArrayList<>();
      StringJoiner sql = new StringJoiner("; ");
      changes.forEach(change -> sql.add(formatStatement(change, parameters)));
      try (PreparedStatement statement = connection.prepareStatement(sql.toString())) {
        for (int index = 0; index < parameters.size(); index++) {
          JsonNode value = parameters.get(index);
          statement.setObject(index + 1, value.isNumber() ? value.numberValue() : value.asText());
        }
        statement.execute();
      }
    }

    private static boolean isCommitted(Connection connection, int claimId, int revision)
        throws SQLException {
      try (PreparedStatement statement =
          connection.prepareStatement("SELECT FROM claims WHERE id = ? AND revision = ?")) {
        statement.setLong(1, claimId);
        statement.setLong(2, revision);
        return statement.executeQuery().next();
      }
    }
  }
}
