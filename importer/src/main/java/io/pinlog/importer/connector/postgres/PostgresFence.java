package io.pinlog.importer.connector.postgres;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.importer.source.FeedTarget;
import io.pinlog.importer.source.Fence;
import io.pinlog.importer.source.SourceOwner;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Closes and reopens rows of the fence table. Each change is a single statement that commits by
 * itself, so a paused process blocks legacy writers for no longer than a drained bucket's timeout.
 */
final class PostgresFence implements Fence.Automatic {

  private static final Duration STANDBY_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration STANDBY_POLL_INTERVAL = Duration.ofMillis(5);

  /** A fence that waits for a long transaction occupies one of these connections. */
  private static final int CLOSING_SESSION_COUNT = 4;

  /** {@code session} holds the lock of {@code bucket}. */
  private record Drain(int bucket, Database.Session session) {}

  private record Reopening(SourceOwner owner, List<BucketState> buckets, AtomicBoolean committed) {}

  private final Database database;
  private final Queue<Reopening> waitingReopenings = new ConcurrentLinkedQueue<>();
  private final Object reopeningLock = new Object();
  private final Database.Session reopeningSession;

  /** The last one that was used goes first, so the others connect only under contention. */
  private final BlockingDeque<Database.Session> closingSessions = new LinkedBlockingDeque<>();

  private final Database.Session standbySession;
  private final String schema;
  private final Function<SourceOwner, String> commentByOwner;

  private final Set<String> knownStandbys = new ConcurrentSkipListSet<>();
  private volatile @Nullable FeedTarget target;

  private volatile @Nullable Drain drain;

  PostgresFence(Database database, String schema, Function<SourceOwner, String> commentByOwner) {
    this.reopeningSession = createFenceSession(database);
    for (int index = 0; index < CLOSING_SESSION_COUNT; index++) {
      closingSessions.add(createFenceSession(database));
    }
    this.standbySession = database.createSession().preferKnownPrimary();
    this.database = database;
    this.schema = schema;
    this.commentByOwner = commentByOwner;
  }

  private static Database.Session createFenceSession(Database database) {
    // The timeout is below the default deadlock_timeout, so the fence fails and not a writer.
    return database
        .createSession("statement_timeout = 250")
        .preferKnownPrimary()
        .withNetworkTimeout(Duration.ofSeconds(2));
  }

  @Override
  public boolean closeBuckets(SourceOwner owner, List<BucketState> buckets) {
    Drain current = drain;
    if (current != null
        && buckets.size() == 1
        && buckets.getFirst().getBucket() == current.bucket()) {
      try {
        return closeFences(current.session(), owner, buckets);
      } finally {
        releaseDrainedBucket();
      }
    }
    Database.Session session;
    try {
      session = closingSessions.takeFirst();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new PinlogException(ErrorCode.UNAVAILABLE, "Interrupted before closing a fence", e);
    }
    try {
      return closeFences(session, owner, buckets);
    } finally {
      closingSessions.addFirst(session);
    }
  }

  private boolean closeFences(
      Database.Session session, SourceOwner owner, List<BucketState> buckets) {
    try {
      callFunction(session, "close_fences", owner, buckets);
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
    Reopening own = new Reopening(owner, buckets, new AtomicBoolean());
    waitingReopenings.add(own);
    synchronized (reopeningLock) {
      try {
        if (!own.committed().get()) {
          commitReopenings(owner);
        }
      } finally {
        waitingReopenings.remove(own);
      }
    }
  }

  /** A stall of the feed ends all attempts at once, and their commits must not add up. */
  private void commitReopenings(SourceOwner owner) {
    List<Reopening> batch =
        waitingReopenings.stream()
            .filter(reopening -> reopening.owner().equals(owner) && !reopening.committed().get())
            .toList();
    // Every process locks the rows in the same order.
    List<BucketState> buckets =
        batch.stream()
            .flatMap(reopening -> reopening.buckets().stream())
            .sorted(Comparator.comparingInt(BucketState::getBucket))
            .toList();
    callFunction(reopeningSession, "reopen_fences", owner, buckets);
    batch.forEach(reopening -> reopening.committed().set(true));
  }

  @Override
  public boolean drainBucket(int bucket, Duration timeout) {
    releaseDrainedBucket();
    // The server ends the session, and so releases its lock, if this process stalls.
    Database.Session holder =
        database.createSession(
            "statement_timeout = " + timeout.toMillis(), "idle_session_timeout = 500");
    try {
      holder.executeScript(
          "SELECT pg_advisory_lock(%s, %d)"
              .formatted(InstallScript.formatLockClass(schema), bucket));
    } catch (PinlogException e) {
      if (Database.isLockContention(e)) {
        return false;
      }
      throw e;
    }
    drain = new Drain(bucket, holder);
    return true;
  }

  private void releaseDrainedBucket() {
    Drain current = drain;
    drain = null;
    if (current != null) {
      current.session().close();
    }
  }

  /** Precedes {@link #awaitStandbys} and {@link #recordStandbys}. */
  void setFeedTarget(FeedTarget target) {
    knownStandbys.addAll(target.readProgress().getStandbysList());
    this.target = target;
  }

  /** Stores the connected standbys, so that a cutover also waits for one that has disconnected. */
  void recordStandbys() {
    if (target != null) {
      readStandbys();
    }
  }

  @Override
  public Optional<String> awaitStandbys(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    long lsn = standbySession.queryLong("SELECT pg_current_wal_flush_lsn() - '0/0'");
    List<String> ignoredNames = requireNonNull(target).exemptions().ignoredStandbys();
    while (true) {
      Optional<String> lagging =
          readStandbys().findLaggingStandby(lsn, knownStandbys, ignoredNames);
      if (lagging.isEmpty() || System.nanoTime() - deadlineNanos > 0) {
        return lagging;
      }
      Thread.sleep(STANDBY_POLL_INTERVAL);
    }
  }

  private Standbys readStandbys() {
    Standbys standbys = new Standbys(standbySession);
    if (knownStandbys.addAll(standbys.listConnectedStandbys())) {
      requireNonNull(target)
          .updateProgress(progress -> progress.clearStandbys().addAllStandbys(knownStandbys));
    }
    return standbys;
  }

  @Override
  public Optional<Map<Integer, Long>> readOpenFences(SourceOwner owner) {
    try (Database.Session reader = database.createSession()) {
      if (reader.queryLong(
              "SELECT count(*) FROM pg_namespace WHERE nspname = ? AND obj_description(oid, 'pg_namespace') IS NULL",
              schema)
          > 0) {
        throw new PinlogException(
            ErrorCode.CONFLICT,
            "The source's fences may be open: schema %s has lost the comment that names its import, as in a dump without comments. If it is this import's, run COMMENT ON SCHEMA %1$s IS %s, and then pinlog import resync"
                .formatted(schema, Database.quoteLiteral(commentByOwner.apply(owner))));
      }
      if (reader.queryLong(
              "SELECT count(*) FROM pg_namespace WHERE nspname = ? AND obj_description(oid, 'pg_namespace') = ?",
              schema,
              commentByOwner.apply(owner))
          == 0) {
        return Optional.empty();
      }
      return Optional.of(
          ImmutableMap.copyOf(
              reader.queryRows(
                  "SELECT bucket, attempt FROM %1$s.fence JOIN %1$s.last_attempt USING (bucket) WHERE NOT closed"
                      .formatted(schema),
                  row -> Map.entry(row.getInt(1), row.getLong(2)))));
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
