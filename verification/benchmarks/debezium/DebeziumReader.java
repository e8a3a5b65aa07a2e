import io.debezium.embedded.Connect;
import io.debezium.engine.ChangeEvent;
import io.debezium.engine.DebeziumEngine;
import java.util.List;
import java.util.Properties;
import org.apache.kafka.connect.source.SourceRecord;

/**
 * Counts Debezium's records without converting or storing them, and prints their rate per second.
 * Timing starts after the first batch. Arguments: PORT USER SNAPSHOT_MODE RECORD_COUNT.
 */
final class DebeziumReader
    implements DebeziumEngine.ChangeConsumer<ChangeEvent<SourceRecord, SourceRecord>> {
  private long remainingCount;
  private long timedCount;
  private long startNanos;

  private DebeziumReader(long recordCount) {
    remainingCount = recordCount;
  }

  public static void main(String[] arguments) {
    Properties properties = new Properties();
    properties.put("name", "baseline");
    properties.put("topic.prefix", "baseline");
    properties.put("connector.class", "io.debezium.connector.postgresql.PostgresConnector");
    properties.put("offset.storage", "org.apache.kafka.connect.storage.MemoryOffsetBackingStore");
    properties.put("database.hostname", "127.0.0.1");
    properties.put("database.port", arguments[0]);
    properties.put("database.user", arguments[1]);
    properties.put("database.dbname", "postgres");
    properties.put("schema.include.list", "public");
    properties.put("plugin.name", "pgoutput");
    properties.put("slot.name", "debezium");
    properties.put("publication.name", "debezium");
    properties.put("publication.autocreate.mode", "disabled");
    properties.put("tombstones.on.delete", "false");
    properties.put("snapshot.mode", arguments[2]);
    properties.put("snapshot.max.threads", "4");
    properties.put("snapshot.fetch.size", "10000");
    properties.put("max.batch.size", "8192");
    properties.put("max.queue.size", "65536");
    properties.put("poll.interval.ms", "5");
    DebeziumEngine.create(Connect.class)
        .using(properties)
        .using((succeeded, message, error) -> exitWithError(message, error))
        .notifying(new DebeziumReader(Long.parseLong(arguments[3])))
        .build()
        .run();
  }

  @Override
  public void handleBatch(
      List<ChangeEvent<SourceRecord, SourceRecord>> records,
      DebeziumEngine.RecordCommitter<ChangeEvent<SourceRecord, SourceRecord>> committer) {
    if (records.isEmpty()) {
      return;
    }
    if (startNanos == 0) {
      startNanos = System.nanoTime();
    } else {
      timedCount += records.size();
    }
    remainingCount -= records.size();
    if (remainingCount <= 0) {
      System.out.println(Math.round(timedCount * 1e9 / (System.nanoTime() - startNanos)));
      System.exit(0);
    }
  }

  private static void exitWithError(String message, Throwable error) {
    System.err.println(message + ": " + error);
    System.exit(1);
  }
}
