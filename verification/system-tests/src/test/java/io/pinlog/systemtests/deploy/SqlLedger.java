package io.pinlog.systemtests.deploy;

import io.pinlog.local.postgres.LocalPostgres;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Builds a JDBC projection whose statements are not idempotent, and queries its tables. */
final class SqlLedger {
  /** What one SQL snapshot showed for a partition. */
  record Sample(int groupId, long watermark, Map<String, Long> countsByStream) {}

  private final LocalPostgres postgres;
  private final String name;

  SqlLedger(LocalPostgres postgres, String name) {
    this.postgres = postgres;
    this.name = name;
  }

  /** {@code amountSql} computes what an event adds to the total; its parameter is the amount. */
  Path buildRelease(Path outputDirectory, int version, String secret, String amountSql)
      throws IOException {
    return buildRelease(outputDirectory, version, secret, amountSql, "");
  }

  /** The projector also runs the Java statements of {@code extraCode} for each event. */
  Path buildRelease(
      Path outputDirectory, int version, String secret, String amountSql, String extraCode)
      throws IOException {
    return Files.write(
        Files.createTempFile(outputDirectory, name, ".jar"),
        ReleaseCompiler.compileRelease(
            """
      import io.pinlog.sdk.*;
      record Add(long amount) {}
      record Total(long value) {}
      @Workflow(type = "%1$s", version = 1, startsOn = Add.class)
      class Counter implements Logic<Total, Add> {
        public Total createInitialState() { return new Total(0); }
        public Total applyEvent(Total total, Add add, Context context) {
          return new Total(total.value() + add.amount());
        }
      }
      @Projection(type = "%1$s", name = "%1$s", version = %2$s, jdbcSecret = "%3$s")
      class Ledger implements JdbcProjector<Add> {
        public void createTables(SqlBatch sql) {
          sql.addStatement("CREATE TABLE entries (stream text, position bigint, time timestamptz)");
          sql.addStatement("CREATE TABLE total AS SELECT 0::bigint AS amount");
        }
        public void applyEvent(Add add, RecordInfo record, SqlBatch sql) {
          sql.addStatement("INSERT INTO entries VALUES (?, ?, ?)",
              record.streamId(), record.position(), record.time());
          sql.addStatement("UPDATE total SET amount = amount + %4$s", add.amount());
          %5$s
        }
      }
      """
                .formatted(name, version, secret, amountSql, extraCode)));
  }

  long readTotal() {
    return Long.parseLong(queryColumn("SELECT amount FROM " + name + ".total").getFirst());
  }

  List<String> readEntries() {
    return queryColumn("SELECT stream || '@' || position FROM " + name + ".entries");
  }

  /** Reads the watermarks and the rows in one statement, and so from one snapshot. */
  List<Sample> readSamples() throws SQLException {
    String sql =
        """
        SELECT NULL, group_id, watermark FROM %1$s.pinlog_watermarks
        UNION ALL SELECT stream, 0, count(*) FROM %1$s.entries GROUP BY stream
        """
            .formatted(name);
    Map<String, Long> countsByStream = new HashMap<>();
    List<Sample> samples = new ArrayList<>();
    try (Connection connection = postgres.openConnection();
        ResultSet rows = connection.createStatement().executeQuery(sql)) {
      while (rows.next()) {
        if (rows.getString(1) == null) {
          samples.add(new Sample(rows.getInt(2), rows.getLong(3), countsByStream));
        } else {
          countsByStream.put(rows.getString(1), rows.getLong(3));
        }
      }
    }
    return samples;
  }

  List<String> queryColumn(String sql) {
    try (Connection connection = postgres.openConnection();
        Statement statement = connection.createStatement()) {
      List<String> values = new ArrayList<>();
      if (statement.execute(sql)) {
        ResultSet rows = statement.getResultSet();
        while (rows.next()) {
          values.add(rows.getString(1));
        }
      }
      return values;
    } catch (SQLException e) {
      throw new IllegalStateException(sql, e);
    }
  }
}
