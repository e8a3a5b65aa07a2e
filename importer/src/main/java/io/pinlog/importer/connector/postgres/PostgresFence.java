package io.pinlog.importer.connector.postgres;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BucketState;
import io.pinlog.importer.source.Fence;
import java.time.Duration;
import java.util.List;

/**
 * Closes and reopens rows of the fence table. Each change is a single statement that commits by
 * itself, so a paused process never holds a lock that blocks legacy writers.
 */
final class PostgresFence implements Fence.Automatic {

  private final Database.Session session;
  private final String schema;

  PostgresFence(Database database, String schema) {
    // The timeout is below the default deadlock_timeout, so the fence fails and not a writer.
    this.session =
        database
            .createSession("statement_timeout = '250ms'")
            .withNetworkTimeout(Duration.ofSeconds(2));
    this.schema = schema;
  }

  @Override
  public boolean closeBuckets(List<BucketState> buckets) {
    try {
      executeForBuckets("SELECT " + schema + ".close_fences(?, ?)", buckets);
      return true;
    } catch (PinlogException e) {
      if (Database.isLockContention(e)) {
        return false;
      }
      throw e;
    }
  }

  @Override
  public void reopenBuckets(List<BucketState> buckets) {
    executeForBuckets("SELECT " + schema + ".reopen_fences(?, ?)", buckets);
  }

  private void executeForBuckets(String sql, List<BucketState> buckets) {
    session.queryTexts(
        sql,
        buckets.stream().mapToInt(BucketState::getBucket).toArray(),
        buckets.stream().mapToLong(BucketState::getAttempt).toArray());
  }
}
