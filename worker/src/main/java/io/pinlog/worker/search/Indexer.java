package io.pinlog.worker.search;

import static io.pinlog.client.Futures.await;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.SearchValues;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.IndexBatch;
import io.pinlog.api.v1.IndexRow;
import io.pinlog.api.v1.IndexWork;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RowFailure;
import io.pinlog.api.v1.SearchCommand;
import io.pinlog.api.v1.SearchQuery;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StoreResponse;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.engine.SearchFields;
import io.pinlog.worker.deploy.BackgroundLoop;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.HydratedState;
import io.pinlog.worker.logic.LogicWatchdog;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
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

  /** The first backoff of a failed row. It doubles up to {@code MAX_DOUBLING_COUNT} times. */
  private static final long BACKOFF_MS = 500;

  /** For a history that no release replays, and a call whose repetition may restart the worker. */
  private static final long LONG_BACKOFF_MS = 30_000;

  private static final int MAX_DOUBLING_COUNT = 10;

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
        indexIds = getWork(0).getIdsList();
      }
      boolean hasMore = false;
      for (long indexId : List.copyOf(indexIds)) {
        IndexWork work = getWork(indexId);
        indexIds = work.getIdsList();
        if (work.hasBatch()) {
          writeBatch(work.getBatch());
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

  private IndexWork getWork(long indexId) {
    var query =
        StoreQuery.newBuilder()
            .setSearch(
                SearchQuery.newBuilder()
                    .setGetWork(indexId)
                    .setTimeMs(context.getEnvironment().getTimeMs()));
    return execute(Request.newBuilder().setStoreQuery(query)).getSearch().getWork();
  }

  private void writeBatch(IndexBatch batch) {
    List<String> fields = batch.getIndex().getIndex().getFieldsList();
    IndexBatch.Builder result = batch.toBuilder().clearRows();
    Map<Integer, List<IndexRow>> rowsByVersion =
        batch.getRowsList().stream()
            .collect(
                Collectors.groupingBy(
                    IndexRow::getLogicVersion, TreeMap::new, Collectors.toList()));
    for (List<IndexRow> versionRows : rowsByVersion.values()) {
      for (List<IndexRow> rows : Lists.partition(versionRows, REPLAY_BATCH_COUNT)) {
        List<IndexRow> computedRows = computeRows(rows, fields);
        for (int index = 0; index < rows.size(); index++) {
          IndexRow stored = rows.get(index);
          IndexRow computed = computedRows.get(index);
          if (stored.hasFailure()
              || computed.hasFailure()
              || !computed.getValuesList().equals(stored.getValuesList())) {
            result.addRows(computed.toBuilder().setStreamId(stored.getStreamId()));
          }
        }
      }
    }
    var command = StoreCommand.newBuilder().setSearch(SearchCommand.newBuilder().setWrite(result));
    execute(Request.newBuilder().setStoreCommand(command));
  }

  /**
   * Computes each of {@code rows}, which have one version. A result has the values of the query
   * result, or a failure, whatever its cause. That of a deleted stream is empty.
   */
  private List<IndexRow> computeRows(List<IndexRow> rows, List<String> fields) {
    IndexRow first = rows.getFirst();
    if (first.getRelease().isEmpty()) {
      return rows.stream()
          .map(row -> createFailedRow(row, fields, ErrorCode.UNKNOWN_VERSION, LONG_BACKOFF_MS))
          .toList();
    }
    Map<String, IndexRow> rowsById = Maps.uniqueIndex(rows, IndexRow::getStreamId);
    try {
      return context.inspectStreams(
          Lists.transform(rows, IndexRow::getStreamId),
          first.getLogicVersion(),
          first.getRelease(),
          /* urgent= */ false,
          (head, state) ->
              computeRow(requireNonNull(rowsById.get(head.getStreamId())), fields, head, state));
    } catch (PinlogException e) {
      boolean isDeleted = e.getCode() == ErrorCode.STREAM_DELETED;
      if (!isDeleted && !isCodeFailure(e)) {
        throw e;
      } else if (rows.size() > 1) {
        return rows.stream().map(row -> computeRows(List.of(row), fields).getFirst()).toList();
      } else if (isDeleted) {
        return List.of(IndexRow.getDefaultInstance());
      }
      boolean hasDiverged = HistoryReplayer.isDivergence(e);
      List<ByteString> withdrawn = first.getWithdrawnReleasesList();
      if (hasDiverged && !withdrawn.isEmpty()) {
        // Like a query, use the last withdrawn release that replays the stream.
        IndexRow fallback =
            first.toBuilder()
                .setRelease(withdrawn.getLast())
                .clearWithdrawnReleases()
                .addAllWithdrawnReleases(withdrawn.subList(0, withdrawn.size() - 1))
                .build();
        return computeRows(List.of(fallback), fields);
      }
      long backoffMs = hasDiverged || LogicWatchdog.isAbandonment(e) ? LONG_BACKOFF_MS : BACKOFF_MS;
      return List.of(createFailedRow(first, fields, e.getCode(), backoffMs));
    }
  }

  private IndexRow computeRow(
      IndexRow stored, List<String> fields, StreamHead head, HydratedState state) {
    if (head.getPin().getLogicVersion() != stored.getLogicVersion()) {
      // Its earlier records have no row yet, so the watermark must not pass them.
      throw new PinlogException(
          ErrorCode.UNAVAILABLE, "Stream " + head.getStreamId() + " has just migrated");
    }
    try {
      return IndexRow.newBuilder()
          .addAllValues(SearchFields.encodeFields(state.getInstance(), fields))
          .build();
    } catch (PinlogException e) {
      // A view's failure is no divergence, so no withdrawn release may replace it.
      return createFailedRow(stored, fields, e.getCode(), BACKOFF_MS);
    }
  }

  private static boolean isCodeFailure(PinlogException error) {
    return HistoryReplayer.isReplayFailure(error) || error.getCode() == ErrorCode.LIMIT_EXCEEDED;
  }

  /** The row stores its backoff, which therefore survives a restart that the retry causes. */
  private IndexRow createFailedRow(
      IndexRow stored, List<String> fields, ErrorCode code, long firstBackoffMs) {
    int earlierCount = stored.getFailure().getAttemptCount();
    long backoffMs = firstBackoffMs << Math.min(earlierCount, MAX_DOUBLING_COUNT);
    return IndexRow.newBuilder()
        .addAllValues(Collections.nCopies(fields.size(), SearchValues.MISSING))
        .setFailure(
            RowFailure.newBuilder()
                .setCode(code)
                .setAttemptCount(earlierCount + 1)
                .setRetryTimeMs(context.getEnvironment().getTimeMs() + backoffMs))
        .build();
  }

  private StoreResponse execute(Request.Builder request) {
    request.setGroupId(group.getGroupId()).setPartitionSlots(group.getSlots());
    return await(context.getExecutor().execute(request.build())).getStore();
  }
}
