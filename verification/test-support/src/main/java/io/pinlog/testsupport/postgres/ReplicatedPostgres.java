package io.pinlog.testsupport.postgres;

import io.pinlog.local.postgres.LocalPostgres;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A PostgreSQL primary with two standbys, tuned for appends. As in a Pinlog partition, a commit
 * waits for an fsync on two of the three servers. journal/throughput-benchmarks.md explains the
 * settings.
 */
public final class ReplicatedPostgres implements AutoCloseable {
  private static final List<String> STANDBY_NAMES = List.of("standby1", "standby2");
  private static final int WAL_SEGMENT_MIB = 64;
  private static final int WAL_MIB = 3 * 1024;
  private static final Map<String, String> SETTINGS =
      Map.ofEntries(
          Map.entry("wal_level", "replica"),
          Map.entry("synchronous_standby_names", "ANY 1 (" + String.join(",", STANDBY_NAMES) + ")"),
          Map.entry("synchronous_commit", "on"),
          Map.entry("fsync", "on"),
          Map.entry("wal_sync_method", "fdatasync"),
          Map.entry("shared_buffers", "4GB"),
          Map.entry("wal_buffers", "64MB"),
          Map.entry("min_wal_size", WAL_MIB + "MB"),
          // A checkpoint starts at about half of max_wal_size.
          Map.entry("max_wal_size", 2 * WAL_MIB + "MB"),
          Map.entry("checkpoint_timeout", "15min"),
          Map.entry("wal_receiver_status_interval", "1s"),
          Map.entry("work_mem", "32MB"),
          Map.entry("jit", "off"),
          Map.entry("random_page_cost", "1.1"),
          Map.entry("plan_cache_mode", "force_generic_plan"));

  /** Keeps glibc from unmapping, and faulting in again, the memory of every batch. */
  private static final List<String> ALLOCATOR_PREFIX =
      List.of(
          "env", "MALLOC_TRIM_THRESHOLD_=" + (256 << 20), "MALLOC_MMAP_THRESHOLD_=" + (32 << 20));

  private final List<LocalPostgres> servers = new ArrayList<>();

  private ReplicatedPostgres() {}

  /**
   * Starts the servers under {@code commandPrefix}, in subdirectories of {@code parentDirectory}.
   */
  public static ReplicatedPostgres start(Path parentDirectory, List<String> commandPrefix)
      throws IOException, SQLException {
    List<String> prefix = Stream.concat(commandPrefix.stream(), ALLOCATOR_PREFIX.stream()).toList();
    ReplicatedPostgres cluster = new ReplicatedPostgres();
    try {
      LocalPostgres primary =
          LocalPostgres.start(
              parentDirectory,
              prefix,
              server -> server.initializeDatabase(SETTINGS, WAL_SEGMENT_MIB));
      cluster.servers.add(primary);
      for (String name : STANDBY_NAMES) {
        cluster.servers.add(
            LocalPostgres.start(
                parentDirectory, prefix, server -> server.initializeStandby(primary, name)));
      }
      cluster.preallocateWal();
      return cluster;
    } catch (IOException | SQLException | RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  public LocalPostgres getPrimary() {
    return servers.getFirst();
  }

  public List<ProcessHandle> listPostmasters() throws IOException {
    List<ProcessHandle> postmasters = new ArrayList<>();
    for (LocalPostgres server : servers) {
      postmasters.add(server.getPostmaster());
    }
    return postmasters;
  }

  /** Writes all dirty pages of the primary, and then those of the standbys. */
  public void runCheckpoints() throws SQLException {
    executeSql(getPrimary(), "CHECKPOINT");
    // A standby can only write a restart point for a checkpoint that it has replayed.
    executeSql(
        getPrimary(),
        """
        SET statement_timeout = '2min';
        DO $$ DECLARE end_lsn pg_lsn := pg_current_wal_flush_lsn(); BEGIN
          WHILE EXISTS (SELECT FROM pg_stat_replication WHERE replay_lsn < end_lsn) LOOP
            PERFORM pg_sleep(0.02);
          END LOOP;
        END $$
        """);
    for (LocalPostgres standby : servers.subList(1, servers.size())) {
      executeSql(standby, "CHECKPOINT");
    }
  }

  private static void executeSql(LocalPostgres server, String sql) throws SQLException {
    try (Connection connection = server.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  @Override
  public void close() {
    servers.parallelStream().forEach(LocalPostgres::close);
  }

  /**
   * Creates the segments that a long-running server would have recycled. A new server fills each
   * segment with zeros while commits wait, which more than halves its rate.
   */
  private void preallocateWal() throws SQLException {
    List<String> segmentNames = new ArrayList<>();
    try (Connection connection = getPrimary().openConnection();
        PreparedStatement statement =
            connection.prepareStatement(
                "SELECT pg_walfile_name(pg_current_wal_lsn() + n * ?) FROM generate_series(2, ?) n")) {
      statement.setLong(1, (long) WAL_SEGMENT_MIB << 20);
      statement.setInt(2, WAL_MIB / WAL_SEGMENT_MIB);
      try (ResultSet rows = statement.executeQuery()) {
        while (rows.next()) {
          segmentNames.add(rows.getString(1));
        }
      }
    }
    servers.parallelStream()
        .map(server -> server.getDataDirectory().resolve("pg_wal"))
        .forEach(directory -> segmentNames.forEach(name -> createSegment(directory.resolve(name))));
  }

  private static void createSegment(Path file) {
    // Larger writes would leave large page cache folios, which make small commits more expensive.
    ByteBuffer zeros = ByteBuffer.allocate(8 << 10);
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      for (int index = 0; index < (WAL_SEGMENT_MIB << 20) / zeros.capacity(); index++) {
        zeros.clear();
        while (zeros.hasRemaining()) {
          channel.write(zeros);
        }
      }
      channel.force(true);
      LocalPostgres.setServerOwner(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
