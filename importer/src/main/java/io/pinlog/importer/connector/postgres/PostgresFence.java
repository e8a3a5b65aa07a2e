package io.pinlog.importer.connector.postgres;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.importer.source.Fence;
import io.pinlog.importer.source.SourceOwner;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * Closes and reopens rows of the fence table. Each change is a single statement that commits by
 * itself, so a paused process never holds a lock that blocks legacy writers.
 */
final class PostgresFence implements Fence.Automatic {

  /** After this many attempts, a bucket's transactions are presumed to overlap. */
  private static final int SHORT_ATTEMPT_COUNT = 3;

  private static final Duration STANDBY_TIMEOUT = Duration.ofSeconds(10);

  private final Database database;
  private final Database.Session session;
  private final Database.Session longTimeoutSession;
  private final String schema;
  private final Function<SourceOwner, String> commentByOwner;

  PostgresFence(Database database, String schema, Function<SourceOwner, String> commentByOwner) {
    // The timeouts are below the default deadlock_timeout, so the fence fails and not a writer.
    this.session = createSession(database, 250);
    this.longTimeoutSession = createSession(database, 700);
    this.database = database;
    this.schema = schema;
    this.commentByOwner = commentByOwner;
  }

  /** New writers queue behind the wait, so the long one delays only a single bucket. */
  @Override
  public boolean closeBuckets(SourceOwner owner, List<BucketState> buckets) {
    boolean contended =
        buckets.size() == 1 && buckets.getFirst().getAttempt() > SHORT_ATTEMPT_COUNT;
    try {
      callFunction(contended ? longTimeoutSession : session, "close_fences", owner, buckets);
      return true;
    } catch (PinlogException e) {
      if (Database.isLockContention(e)) {
        return false;
      }
      throw e;
    }
  }

  @Override
  public void reopenBuckets(SourceOwner owner, List<BucketState> buckets) {
    callFunction(session, "reopen_fences", owner, buckets);
  }

  @Override
  public boolean isInstalled(SourceOwner owner) {
    try (Database.Session reader = database.createSession()) {
      return reader.queryLong(
              "SELECT count(*) FROM pg_namespace WHERE nspname = ? AND obj_description(oid, 'pg_namespace') = ?",
              schema,
              commentByOwner.apply(owner))
          > 0;
    }
  }

  @Override
  public Set<Integer> readOpenBuckets(SourceOwner owner) {
    if (!isInstalled(owner)) {
      return Set.of();
    }
    try (Database.Session reader = database.createSession()) {
      return Set.copyOf(
          reader.queryRows(
              "SELECT bucket FROM " + schema + ".fence WHERE NOT closed", row -> row.getInt(1)));
    }
  }

  @Override
  public void requireReplication() {
    try (Database.Session flushSession =
        database.createSession("synchronous_commit = on").withNetworkTimeout(STANDBY_TIMEOUT)) {
      new StandbyFlush(flushSession, schema, "reopening").awaitStandbys();
    } catch (PinlogException e) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "The source accepts legacy writes again, but no synchronous standby has confirmed that. Repeat this command when one has returned, or after a failover. "
              + e.getMessage(),
          e);
    }
  }

  private static Database.Session createSession(Database database, int statementTimeoutMs) {
    return database
        .createSession("statement_timeout = " + statementTimeoutMs)
        .withNetworkTimeout(Duration.ofSeconds(2));
  }

  /** The statement resolves the function and reads the schema's comment in one transaction. */
  private void callFunction(
      Database.Session caller, String function, SourceOwner owner, List<BucketState> buckets) {
    String comment = commentByOwner.apply(owner);
    List<String> rows =
        caller.queryTexts(
            "SELECT %1$s.%2$s(?, ?) WHERE obj_description('%1$s'::regnamespace, 'pg_namespace') = ?"
                .formatted(schema, function),
            buckets.stream().mapToInt(BucketState::getBucket).toArray(),
            buckets.stream().mapToLong(BucketState::getAttempt).toArray(),
            comment);
    if (rows.isEmpty()) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Schema %s belongs to another import, so its fence is left unchanged: expected the comment \"%s\""
              .formatted(schema, comment));
    }
  }
}
