package io.pinlog.systemtests.knownissues;

import static org.awaitility.Awaitility.await;

import io.pinlog.core.testing.KnownIssue;
import io.pinlog.importer.ImportAdministrator;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.postgres.LocalPostgres;
import io.pinlog.systemtests.ClusterExtension;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A transaction of 3 s starts in one bucket every 200 ms. */
class OverlappingTransactionsIssueTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(options -> options.setNodeCount(1).setPartitionCount(1));

  @Test
  @KnownIssue(symptom = "the last bucket is cut over")
  void bucketIsCutOver(@TempDir Path directory) throws IOException, SQLException {
    try (LocalPostgres postgres = LocalPostgres.start(Map.of("fsync", "off"));
        ScheduledExecutorService writers = Executors.newScheduledThreadPool(20)) {
      executeSql(postgres, "CREATE TABLE notes (id serial PRIMARY KEY, claim_id int NOT NULL)");
      CLUSTER.runCommand("stream", "handoff", "claim", "--owner", "test").requireSuccess();
      Path configurationFile =
          Files.writeString(
              directory.resolve("import.yaml"),
              """
              name: notes
              streamPrefix: "claim/notes:"
              source: {type: postgres, url: "%s", user: %s}
              tables: [{name: notes, streamKey: claim_id}]
              """
                  .formatted(postgres.getJdbcUrl(), LocalPostgres.USER));
      try (CliProcess _ =
          CLUSTER.startCommand(Map.of(), "import", "start", configurationFile.toString())) {
        ImportAdministrator administrator =
            await()
                .atMost(Duration.ofMinutes(2))
                .ignoreExceptions()
                .until(
                    () -> new ImportAdministrator(CLUSTER.getClient(), "notes"),
                    result -> result.getStatus().verified());
        for (int index = 0; index < 15; index++) {
          var _ =
              writers.scheduleWithFixedDelay(
                  () -> insertNote(postgres), 200L * index, 1, TimeUnit.MILLISECONDS);
        }
        await()
            .atMost(Duration.ofMinutes(1))
            .until(() -> administrator.getStatus().appliedChangeCount() > 0);
        int bucketCount = administrator.getStatus().bucketCount();
        administrator.requestCutover(bucketCount);
        await()
            .atMost(Duration.ofMinutes(2))
            .until(() -> administrator.getStatus().liveBucketCount() >= bucketCount - 1);

        await("the last bucket is cut over")
            .atMost(Duration.ofSeconds(15))
            .until(() -> administrator.getStatus().liveBucketCount() == bucketCount);
      }
    }
  }

  /** A closed fence ends this writer. */
  private static void insertNote(LocalPostgres postgres) {
    try {
      executeSql(postgres, "INSERT INTO notes (claim_id) VALUES (1); SELECT pg_sleep(3)");
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void executeSql(LocalPostgres postgres, String sql) throws SQLException {
    try (Connection connection = postgres.openConnection()) {
      connection.createStatement().execute(sql);
    }
  }
}
