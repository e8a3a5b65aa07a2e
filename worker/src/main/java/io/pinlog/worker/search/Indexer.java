package io.pinlog.worker.search;

import static io.pinlog.client.Futures.await;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.SearchValues;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.IndexBatch;
import io.pinlog.api.v1.IndexRow;
import io.pinlog.api.v1.IndexWork;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.SearchCommand;
import io.pinlog.api.v1.SearchQuery;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StoreResponse;
import io.pinlog.engine.SearchFields;
import io.pinlog.engine.loading.InterruptChecks;
import io.pinlog.worker.deploy.BackgroundLoop;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.logic.HistoryReplayer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Computes the rows that one partition's indexes ask for. It keeps no progress of its own, and
 * replays as background work, which yields to steps.
 */
final class Indexer {
  /** A longer interval lets more steps of one stream share a row, and delays searches. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** Without indexes, a change of the partition's configuration ends the wait. */
  private static final Duration IDLE_INTERVAL = Duration.ofHours(1);

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  /** The states that are held at a time. */
  private static final int REPLAY_BATCH_COUNT = 64;

  /** Bounds an index's progress. Beyond it a batch fails, and is computed again. */
  private static final int MAX_TIMED_OUT_COUNT = 1000;

  private static final long MIN_BACKOFF_MS = 500;
  private static final long MAX_BACKOFF_MS = 60_000;

  /** Limits the time that a view which always times out takes from the other rows. */
  private record Backoff(long delayMs, long endTimeMs) {}

  private final Map<Long, Backoff> backoffsByIndexId = new HashMap<>();
  private final WorkerContext context;
  private final LedGroup group;
  private final BackgroundLoop loop;
  private List<Long> indexIds = List.of();
  private long configurationIndex;

  private Indexer(WorkerContext context, LedGroup group) {
    this.context = context;
    this.group = group;
    loop =
        new BackgroundLoop(
            context.getEnvironment(),
            "The indexer of partition " + group.getGroupId(),
            RETRY_INTERVAL,
            this::runIteration);
  }

  static Indexer start(WorkerContext context, LedGroup group) {
    Indexer indexer = new Indexer(context, group);
    indexer.loop.start();
    return indexer;
  }

  /** The creation and the deletion of an index change {@code index}. */
  void observeConfiguration(long index) {
    if (index != configurationIndex) {
      configurationIndex = index;
      loop.wakeUp();
    }
  }

  void close() {
    loop.close();
  }

  private Duration runIteration() {
    context.yieldToFailoverBacklog();
    try {
      if (indexIds.isEmpty()) {
        indexIds = getWork(0, false).getIdsList();
      }
      boolean hasMore = false;
      for (long indexId : List.copyOf(indexIds)) {
        Backoff backoff = backoffsByIndexId.getOrDefault(indexId, new Backoff(0, 0));
        boolean retryTimeouts = context.getEnvironment().getTimeMs() >= backoff.endTimeMs();
        IndexWork work = getWork(indexId, retryTimeouts);
        indexIds = work.getIdsList();
        if (work.hasBatch()) {
          boolean hasNewTimeout = writeBatch(work.getBatch());
          if (retryTimeouts && hasNewTimeout) {
            long delayMs = Math.clamp(2 * backoff.delayMs(), MIN_BACKOFF_MS, MAX_BACKOFF_MS);
            backoffsByIndexId.put(
                indexId, new Backoff(delayMs, context.getEnvironment().getTimeMs() + delayMs));
          } else if (retryTimeouts) {
            backoffsByIndexId.remove(indexId);
          }
          hasMore |= work.getBatch().getHasMore();
        }
      }
      return indexIds.isEmpty() ? IDLE_INTERVAL : hasMore ? Duration.ZERO : POLL_INTERVAL;
    } catch (PinlogException e) {
      // A failover, a split, a restore, or a write that was repeated.
      if (e.isRetryable()
          || e.getCode() == ErrorCode.CONFLICT
          || e.getCode() == ErrorCode.WRONG_PARTITION) {
        return RETRY_INTERVAL;
      }
      throw e;
    }
  }

  private IndexWork getWork(long indexId, boolean retryTimeouts) {
    var query =
        StoreQuery.newBuilder()
            .setSearch(
                SearchQuery.newBuilder().setGetWork(indexId).setRetryTimeouts(retryTimeouts));
    return execute(Request.newBuilder().setStoreQuery(query)).getSearch().getWork();
  }

  /** Returns whether a row of {@code batch} has timed out. */
  private boolean writeBatch(IndexBatch batch) {
    Set<String> timedOutIds = new LinkedHashSet<>(batch.getProgress().getTimedOutStreamIdsList());
    batch.getRowsList().forEach(row -> timedOutIds.remove(row.getStreamId()));
    int earlierCount = timedOutIds.size();
    List<String> fields = batch.getIndex().getIndex().getFieldsList();
    IndexBatch.Builder result = batch.toBuilder().clearRows();
    Map<Integer, List<IndexRow>> rowsByVersion =
        batch.getRowsList().stream()
            .collect(
                Collectors.groupingBy(
                    IndexRow::getLogicVersion, TreeMap::new, Collectors.toList()));
    for (List<IndexRow> versionRows : rowsByVersion.values()) {
      for (List<IndexRow> rows : Lists.partition(versionRows, REPLAY_BATCH_COUNT)) {
        List<List<ByteString>> values = computeValues(rows, fields, timedOutIds);
        for (int index = 0; index < rows.size(); index++) {
          IndexRow row = rows.get(index);
          if (!values.get(index).isEmpty() && !values.get(index).equals(row.getValuesList())) {
            result.addRowsBuilder().setStreamId(row.getStreamId()).addAllValues(values.get(index));
          }
        }
      }
    }
    if (timedOutIds.size() > MAX_TIMED_OUT_COUNT) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE, "More than " + MAX_TIMED_OUT_COUNT + " rows have timed out");
    }
    result.getProgressBuilder().clearTimedOutStreamIds().addAllTimedOutStreamIds(timedOutIds);
    var command = StoreCommand.newBuilder().setSearch(SearchCommand.newBuilder().setWrite(result));
    execute(Request.newBuilder().setStoreCommand(command));
    return timedOutIds.size() > earlierCount;
  }

  /**
   * Returns the values of each of {@code rows}, which have one version; none if it is deleted. Adds
   * the streams that exceed the deadline to {@code timedOutIds}.
   */
  private List<List<ByteString>> computeValues(
      List<IndexRow> rows, List<String> fields, Set<String> timedOutIds) {
    IndexRow first = rows.getFirst();
    List<ByteString> missing = Collections.nCopies(fields.size(), SearchValues.MISSING);
    if (first.getRelease().isEmpty()) {
      return Collections.nCopies(rows.size(), missing);
    }
    try {
      return context.inspectStreams(
          Lists.transform(rows, IndexRow::getStreamId),
          first.getLogicVersion(),
          first.getRelease(),
          /* urgent= */ false,
          (head, state) -> {
            if (head.getPin().getLogicVersion() != first.getLogicVersion()) {
              // Its earlier records have no row yet, so the watermark must not pass them.
              throw new PinlogException(
                  ErrorCode.UNAVAILABLE, "Stream " + head.getStreamId() + " has just migrated");
            }
            return SearchFields.encodeFields(state.getInstance(), fields);
          });
    } catch (PinlogException e) {
      boolean isDeleted = e.getCode() == ErrorCode.STREAM_DELETED;
      if (!isDeleted
          && !HistoryReplayer.isReplayFailure(e)
          && e.getCode() != ErrorCode.LIMIT_EXCEEDED) {
        throw e;
      } else if (rows.size() == 1) {
        if (e.getFailure().getMessage().contains(InterruptChecks.DEADLINE_MESSAGE)) {
          timedOutIds.add(first.getStreamId());
          return List.of(missing);
        }
        List<ByteString> withdrawn = first.getWithdrawnReleasesList();
        if (HistoryReplayer.isReplayFailure(e) && !withdrawn.isEmpty()) {
          // Like a query, use the last withdrawn release that replays the stream.
          IndexRow fallback =
              first.toBuilder()
                  .setRelease(withdrawn.getLast())
                  .clearWithdrawnReleases()
                  .addAllWithdrawnReleases(withdrawn.subList(0, withdrawn.size() - 1))
                  .build();
          return computeValues(List.of(fallback), fields, timedOutIds);
        }
        return List.of(isDeleted ? List.of() : missing);
      }
      List<List<ByteString>> values = new ArrayList<>();
      rows.forEach(row -> values.addAll(computeValues(List.of(row), fields, timedOutIds)));
      return values;
    }
  }

  private StoreResponse execute(Request.Builder request) {
    request.setGroupId(group.getGroupId()).setPartitionSlots(group.getSlots());
    return await(context.getExecutor().execute(request.build())).getStore();
  }
}
