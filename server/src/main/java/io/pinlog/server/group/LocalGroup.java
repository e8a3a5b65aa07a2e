package io.pinlog.server.group;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.core.CommitWatches;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * This node's replica of one group. Thread-safe and non-blocking.
 *
 * <p>Futures never fail: they yield one response per request, in order and without a call ID, and
 * an error is a failure response. Their callbacks must not block.
 */
public interface LocalGroup {
  /**
   * Returns whether {@code query} reads many streams. A batch is answered as a whole, so a step's
   * read must not share a batch or a thread with such a query (journal/takeover.md).
   */
  static boolean isScan(Request query) {
    return switch (query.getStoreQuery().getOperationCase()) {
      case READ_HISTORIES,
          LIST_STREAMS,
          LIST_DELIVERIES,
          READ_EFFECT_QUEUE,
          READ_CHANGES,
          CONSUMER_GROUP,
          LIST_UNUSED_SNAPSHOTS,
          SEARCH ->
          true;
      case SCHEDULE -> query.getStoreQuery().getSchedule().hasList();
      case ROWS ->
          query.getStoreQuery().getRows().getReadRows().hasRows()
              || query.getStoreQuery().getRows().hasListArchivedStreams();
      case RETENTION -> query.getStoreQuery().getRetention().hasListClosedStreams();
      default -> query.hasBackupQuery();
    };
  }

  int getGroupId();

  boolean isLeader();

  long getTerm();

  /** Returns the cluster's active feature level. */
  int getFeatureLevel();

  CommitWatches getWatches();

  /** Replicates and applies validated commands in order. Concurrent calls share log entries. */
  CompletableFuture<List<Response>> executeCommands(List<Request> commands);

  /**
   * Answers queries after a linearizable read barrier, which concurrent calls share.
   *
   * @param decorator wraps the function that executes one query on a read thread
   */
  CompletableFuture<List<Response>> executeQueries(
      List<Request> queries, UnaryOperator<Function<Request, Response>> decorator);

  default CompletableFuture<List<Response>> executeQueries(List<Request> queries) {
    return executeQueries(queries, UnaryOperator.identity());
  }

  /**
   * Like {@link #executeCommands}, for a serialized {@code RequestBatch} of {@code count} appends.
   */
  CompletableFuture<List<Response>> executeAppends(ByteString appends, int count);

  /**
   * Answers queries from the applied state, which is outdated if another node has become leader.
   */
  CompletableFuture<List<Response>> executeQueriesWithoutBarrier(List<Request> queries);

  /**
   * Returns the refusal of a request of the token with {@code revocationKey}, or null. A deposed
   * leader may miss a revocation, so the request must still commit or pass a read barrier.
   */
  @Nullable Response findTokenRefusal(String revocationKey);

  /** Like {@link #findTokenRefusal}, after a read barrier. */
  CompletableFuture<Optional<Response>> confirmToken(String revocationKey);

  /** Returns why a partition has no worker, if it is a standby's or is fenced, or else null. */
  @Nullable Response findPassiveRefusal();

  /** Returns the refusal of a rollout, which a fenced group could not store, or else null. */
  @Nullable Response findRolloutRefusal();

  /** Returns the application that owns a stream type, or an empty string. */
  String findApplication(String streamType);

  /** Returns a {@code NOT_LEADER} failure with the leader's address, if that is known. */
  Response createNotLeaderResponse();
}
