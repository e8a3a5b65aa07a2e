package io.pinlog.worker.task;

import com.google.common.collect.Lists;
import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.BucketPhase;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.ImportQuery;
import io.pinlog.api.v1.ImportResponse;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.ListStreamsResponse;
import io.pinlog.api.v1.PartitionState;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.ownership.OwnedApplication;
import io.pinlog.worker.ownership.OwnedPartition;
import io.pinlog.worker.stream.StreamService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the streams of one partition that need attention although no request addresses them: parked
 * streams after a deploy or a failover, and imported streams whose timers have not started.
 */
public final class StreamSweeper {
  private static final Logger LOG = LoggerFactory.getLogger(StreamSweeper.class);
  private static final int PAGE_SIZE = 64;

  /** Each resumption replays a history on the threads that also run live steps. */
  private static final int CONCURRENT_STREAM_COUNT = 8;

  private static final Duration DELAY_PER_STREAM = Duration.ofMillis(2);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final OwnedPartition partition;
  private final RequestExecutor executor;
  private final StoreClient store;
  private final StreamService streams;
  private final Semaphore sweepRequests = new Semaphore(0);
  // Used only by the sweeper's thread.
  private final Map<String, Integer> sweptGenerationsByPrefix = new HashMap<>();

  public StreamSweeper(OwnedPartition partition, RequestExecutor executor, StreamService streams) {
    this.partition = partition;
    this.executor = executor;
    this.store = new StoreClient(executor);
    this.streams = streams;
  }

  /** Sweeps on request until the partition is revoked. */
  public void startSweeping() {
    partition.startThread(this::runSweeps);
  }

  public void requestSweep() {
    sweepRequests.release();
  }

  private void runSweeps() throws InterruptedException {
    while (!partition.isRevoked()) {
      sweepRequests.acquire();
      streams.yieldToFailoverBacklog(partition);
      sweepRequests.drainPermits();
      try {
        resumeParkedStreams();
        completeImports();
      } catch (PinlogException | OutOfMemoryError e) {
        if (!PinlogException.from(e).isRetryable()) {
          LOG.warn("The sweep of partition {} failed", partition.getGroupId(), e);
        }
        partition.getEnvironment().sleepFor(RETRY_DELAY);
        requestSweep();
      }
    }
  }

  private void resumeParkedStreams() throws InterruptedException {
    PartitionState state = Futures.await(store.getPartitionState(partition.getGroupId()));
    if (state.getVersionCountsList().stream().anyMatch(count -> count.getParkedCount() > 0)) {
      resumeStreams(ListStreamsRequest.newBuilder().setParkedOnly(true));
    }
  }

  private void completeImports() throws InterruptedException {
    for (ImportNamespace namespace :
        queryImports(ImportQuery.newBuilder().setListNamespaces(Empty.getDefaultInstance()))
            .getNamespacesList()) {
      String prefix = namespace.getStreamPrefix();
      if (sweptGenerationsByPrefix.getOrDefault(prefix, -1) == namespace.getGeneration()) {
        continue;
      }
      List<SlotRange> ranges =
          namespace.getCompleted() ? List.of(partition.getSlots()) : listRestoredBuckets(namespace);
      for (SlotRange slots : ranges) {
        completeStreams(prefix, slots);
      }
      if (!ranges.isEmpty()) {
        sweptGenerationsByPrefix.put(prefix, namespace.getGeneration());
      }
    }
  }

  private void completeStreams(String prefix, SlotRange slots) throws InterruptedException {
    try {
      resumeStreams(
          ListStreamsRequest.newBuilder()
              .setSlots(slots)
              .setStreamIdPrefix(prefix)
              .setImportedOnly(true)
              .addStatuses(StreamStatus.STREAM_OPEN));
    } catch (PinlogException e) {
      // A partition that lies within an abandoned bucket lacks its state, and so reports
      // completion.
      if (e.getCode() != ErrorCode.NOT_CUT_OVER) {
        throw e;
      }
    }
  }

  /** A restore from the middle of a cutover completes the live buckets, and abandons the others. */
  private List<SlotRange> listRestoredBuckets(ImportNamespace namespace) {
    List<SlotRange> completed = new ArrayList<>();
    for (BucketState bucket :
        queryImports(
                ImportQuery.newBuilder()
                    .setImportName(namespace.getImportName())
                    .setListBuckets(Empty.getDefaultInstance()))
            .getBucketsList()) {
      if (bucket.getPhase() == BucketPhase.BUCKET_COMPLETED) {
        completed.add(Imports.computeSlots(namespace.getBucketCount(), bucket.getBucket()));
      } else if (bucket.getPhase() != BucketPhase.BUCKET_ABANDONED) {
        return List.of();
      }
    }
    return completed;
  }

  private ImportResponse queryImports(ImportQuery.Builder query) {
    return Futures.await(
            executor.execute(
                Request.newBuilder()
                    .setGroupId(partition.getGroupId())
                    .setImportQuery(query)
                    .build()))
        .getImportResponse();
  }

  private void resumeStreams(ListStreamsRequest.Builder request) throws InterruptedException {
    request.setMaxStreamCount(PAGE_SIZE);
    do {
      ListStreamsResponse page =
          Futures.await(store.listStreams(partition.getGroupId(), request.build()));
      for (OwnedApplication application : partition.getApplications()) {
        page.getHeadsList()
            .forEach(head -> streams.repeatMismatchReport(head, application.deployment()));
      }
      List<StreamHead> heads = page.getHeadsList().stream().filter(this::canResume).toList();
      for (List<StreamHead> group : Lists.partition(heads, CONCURRENT_STREAM_COUNT)) {
        group.stream()
            .map(head -> streams.resumeStream(partition, head.getStreamId()))
            .toList()
            .forEach(resumption -> awaitResumption(resumption, request.getParkedOnly()));
        partition.getEnvironment().sleepFor(DELAY_PER_STREAM.multipliedBy(group.size()));
      }
      partition.getEnvironment().sleepFor(DELAY_PER_STREAM);
      request.setCursor(page.getCursor());
    } while (!request.getCursor().isEmpty());
  }

  /** A parked stream whose bucket was rolled back resumes in the sweep of its import. */
  private static void awaitResumption(CompletableFuture<Boolean> resumption, boolean isParked) {
    try {
      Futures.await(resumption);
    } catch (PinlogException e) {
      if (!isParked || e.getCode() != ErrorCode.NOT_CUT_OVER) {
        throw e;
      }
    }
  }

  private boolean canResume(StreamHead head) {
    return partition.getApplications().stream()
        .anyMatch(application -> StreamService.canResume(head, application.deployment()));
  }
}
