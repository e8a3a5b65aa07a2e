package io.pinlog.worker.search;

import static io.pinlog.client.Futures.await;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.pinlog.api.PinlogException;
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
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.worker.deploy.BackgroundLoop;
import io.pinlog.worker.extension.WorkerContext;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Computes the rows that one partition's indexes ask for. It keeps no progress of its own, and
 * replays as background work, which yields to steps. Each index has its own loop, so that a slow
 * view delays no other.
 */
final class Indexer {
  /** A longer interval lets more steps of one stream share a row, and delays searches. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** How long the store holds the poll of an idle index. Any log entry ends the wait. */
  private static final int IDLE_WAIT_MS = 20_000;

  /** A change of the partition's configuration ends the wait. */
  private static final Duration IDLE_INTERVAL = Duration.ofHours(1);

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  /** The states that are held at a time. */
  private static final int REPLAY_BATCH_COUNT = 64;

  private final WorkerContext context;
  private final LedGroup group;
  private final BackgroundLoop loop;
  private final Map<Long, BackgroundLoop> loopsByIndexId = new LinkedHashMap<>();
  private boolean closed;
  private long configurationIndex;

  private Indexer(WorkerContext context, LedGroup group) {
    this.context = context;
    this.group = group;
    loop =
        new BackgroundLoop(
            context.getEnvironment(),
            "The indexer of partition " + group.getGroupId(),
            RETRY_INTERVAL,
            () -> runIteration(this::updateLoops));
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

  synchronized void close() {
    closed = true;
    loop.close();
    retainLoops(List.of());
  }

  private Duration updateLoops() {
    retainLoops(getWork(SearchQuery.newBuilder().setGetWork(0)).getIdsList());
    return IDLE_INTERVAL;
  }

  private synchronized void retainLoops(List<Long> indexIds) {
    for (long indexId : List.copyOf(loopsByIndexId.keySet())) {
      if (!indexIds.contains(indexId)) {
        requireNonNull(loopsByIndexId.remove(indexId)).close();
      }
    }
    for (long indexId : indexIds) {
      if (!closed && !loopsByIndexId.containsKey(indexId)) {
        AtomicLong idleLogIndex = new AtomicLong();
        BackgroundLoop indexLoop =
            new BackgroundLoop(
                context.getEnvironment(),
                "Index %d of partition %d".formatted(indexId, group.getGroupId()),
                RETRY_INTERVAL,
                () -> runIteration(() -> updateIndex(indexId, idleLogIndex)));
        loopsByIndexId.put(indexId, indexLoop);
        indexLoop.start();
      }
    }
  }

  /** {@code idleLogIndex} keeps that of the last poll. */
  private Duration updateIndex(long indexId, AtomicLong idleLogIndex) {
    IndexWork work =
        getWork(
            SearchQuery.newBuilder()
                .setGetWork(indexId)
                .setWaitMs(IDLE_WAIT_MS)
                .setIdleLogIndex(idleLogIndex.get()));
    idleLogIndex.set(work.getIdleLogIndex());
    if (!work.getIdsList().contains(indexId)) {
      // The last rows of a deleted index have been removed.
      loop.wakeUp();
    } else if (work.hasBatch()) {
      writeBatch(work.getBatch());
    }
    return work.getBatch().getHasMore() ? Duration.ZERO : POLL_INTERVAL;
  }

  private Duration runIteration(Supplier<Duration> iteration) {
    context.yieldToFailoverBacklog();
    try {
      return iteration.get();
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

  private IndexWork getWork(SearchQuery.Builder search) {
    var query =
        StoreQuery.newBuilder()
            .setSearch(
                search
                    .setFeatureLevel(group.getFeatureLevel())
                    .setTimeMs(context.getEnvironment().getTimeMs()));
    return execute(Request.newBuilder().setStoreQuery(query)).getSearch().getWork();
  }

  private void writeBatch(IndexBatch batch) {
    IndexBatch.Builder result =
        batch.toBuilder().clearRows().clearAssignments().clearFeatureLevel();
    Map<Integer, List<IndexRow>> rowsByVersion =
        batch.getRowsList().stream()
            .collect(
                Collectors.groupingBy(
                    IndexRow::getLogicVersion, TreeMap::new, Collectors.toList()));
    for (List<IndexRow> versionRows : rowsByVersion.values()) {
      RowComputer computer =
          new RowComputer(
              context,
              batch.getIndex().getIndex().getFieldsList(),
              batch.getFeatureLevel(),
              batch.getAssignmentsOrDefault(
                  versionRows.getFirst().getLogicVersion(),
                  VersionAssignment.getDefaultInstance()));
      for (List<IndexRow> rows : Lists.partition(versionRows, REPLAY_BATCH_COUNT)) {
        List<IndexRow> computedRows = computer.computeRows(rows);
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

  private StoreResponse execute(Request.Builder request) {
    request.setGroupId(group.getGroupId()).setPartitionSlots(group.getSlots());
    return await(context.getExecutor().execute(request.build())).getStore();
  }
}
