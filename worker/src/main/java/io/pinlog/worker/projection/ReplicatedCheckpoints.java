package io.pinlog.worker.projection;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BuildProgress;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds the checkpoints that every known standby of the database has flushed, and that therefore
 * survive a failover. It queries only for deletions. The runner's loop runs the checks, and any
 * thread may read their result.
 */
final class ReplicatedCheckpoints {
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  /**
   * Only logical senders and slots have a database. A sender's position needs pg_read_all_stats,
   * but its slot's does not. The user may lack SELECT on the views of these functions.
   */
  private static final String SLOWEST_STANDBY_SQL =
      """
      SELECT name, lsn - '0/0', pg_current_wal_flush_lsn() - '0/0', pg_postmaster_start_time()::text
      FROM (
        SELECT coalesce(slot.slot_name::text, application_name), coalesce(flush_lsn, restart_lsn)
        FROM pg_catalog.pg_stat_get_wal_senders() sender
        JOIN pg_catalog.pg_stat_get_activity(NULL) activity USING (pid)
        FULL JOIN pg_catalog.pg_get_replication_slots() slot ON slot.active_pid = sender.pid
        WHERE activity.datid IS NULL AND slot.datoid IS NULL AND coalesce(application_name, '')
          NOT IN ('pg_basebackup', 'pg_receivewal', 'barman_receive_wal')) AS standby (name, lsn)
      WHERE lsn IS NOT NULL AND name <> ALL (
        string_to_array(coalesce(current_setting('pinlog.ignored_standbys', true), ''), ','))
      ORDER BY lsn LIMIT 1
      """;

  private record Standby(String name, long flushLsn, long primaryLsn, String primaryStartTime) {}

  /** {@code builds} were committed below the {@code primaryLsn} of {@code standby}. */
  private record Reading(JdbcBuilds builds, Optional<Standby> standby, long startNanos) {
    boolean isFlushedAt(Reading later) {
      return later.standby.isEmpty()
          || (standby.isPresent() && later.standby.get().flushLsn() >= standby.get().primaryLsn());
    }

    boolean hasSamePrimary(Reading other) {
      return standby
          .map(Standby::primaryStartTime)
          .equals(other.standby.map(Standby::primaryStartTime));
    }
  }

  private final JdbcSession session;
  private final JdbcCatalog catalog;
  private final WorkerEnvironment environment;
  private volatile boolean isRequested;
  private volatile JdbcBuilds replicated = JdbcBuilds.NONE;
  private volatile @Nullable Reading lastReading;

  /** The oldest reading that a standby has not flushed. Under load, the newest never is. */
  private volatile @Nullable Reading unflushed;

  ReplicatedCheckpoints(JdbcSession session, JdbcCatalog catalog, WorkerEnvironment environment) {
    this.session = session;
    this.catalog = catalog;
    this.environment = environment;
  }

  void requestCheck() {
    isRequested = true;
  }

  /** Returns whether a check has succeeded that began at or after {@code nanoTime}. */
  boolean hasCheckedSince(long nanoTime) {
    Reading last = lastReading;
    return last != null && last.startNanos() - nanoTime >= 0;
  }

  void runCheckIfDue() {
    long startNanos = environment.getNanoTime();
    Reading earlier = unflushed;
    if (!isRequested
        && (earlier == null || hasCheckedSince(startNanos - RETRY_INTERVAL.toNanos()))) {
      return;
    }
    isRequested = false;
    Reading current;
    try {
      current =
          session.callInTransaction(
              () -> new Reading(catalog.queryBuilds(), querySlowestStandby(), startNanos));
    } catch (PinlogException e) {
      isRequested = true;
      throw e;
    }
    Reading last = lastReading;
    if (current.isFlushedAt(current)) {
      replicated = current.builds();
      unflushed = null;
    } else if (last == null || !last.hasSamePrimary(current)) {
      // The database may have been restored, so earlier positions mean nothing.
      replicated = JdbcBuilds.NONE;
      unflushed = current;
    } else if (earlier == null) {
      unflushed = current;
    } else if (earlier.isFlushedAt(current)) {
      replicated = earlier.builds();
      unflushed = current;
    }
    lastReading = current;
  }

  private Optional<Standby> querySlowestStandby() throws SQLException {
    return session
        .queryRows(
            row -> new Standby(row.getString(1), row.getLong(2), row.getLong(3), row.getString(4)),
            SLOWEST_STANDBY_SQL)
        .stream()
        .findFirst();
  }

  /**
   * Lowers each build's watermark to its replicated one, or to 0 unless a check began at or after
   * {@code minCheckNanos}.
   */
  void limitWatermarks(ProjectionResponse.Builder status, long minCheckNanos) {
    JdbcBuilds builds = hasCheckedSince(minCheckNanos) ? replicated : JdbcBuilds.NONE;
    for (BuildProgress.Builder progress : status.getBuildsBuilderList()) {
      long replicatedIndex =
          builds.listBuilds().stream()
              .filter(build -> build.getDeployedId() == progress.getId())
              .filter(build -> build.getVersion() == progress.getVersion())
              .mapToLong(build -> build.getCursor().getLowIndex())
              .min()
              .orElse(0);
      progress.setWatermark(Math.min(progress.getWatermark(), replicatedIndex));
    }
  }

  /** Names the standby that has held up deletions for longer than a retry, if there is one. */
  Optional<String> describeLaggingStandby() {
    Reading earlier = unflushed;
    Reading last = lastReading;
    if (earlier == null
        || last == null
        || last.startNanos() - earlier.startNanos() < RETRY_INTERVAL.toNanos()) {
      return Optional.empty();
    }
    return last.standby()
        .map(
            standby ->
                "Deletions wait until the database's standby '%s' has flushed the checkpoint. If it will never be promoted, drop its slot, or name it in pinlog.ignored_standbys"
                    .formatted(standby.name()));
  }
}
