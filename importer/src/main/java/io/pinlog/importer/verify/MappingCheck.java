package io.pinlog.importer.verify;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.CheckMappingRequest;
import io.pinlog.api.v1.CheckMappingResponse;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.MappingCheckpoint;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.importer.environment.ImportEnvironment;
import io.pinlog.importer.environment.ParallelTasks;
import io.pinlog.importer.feed.RateLimiter;
import io.pinlog.importer.state.BucketClient;
import io.pinlog.importer.state.BucketPlacement;
import io.pinlog.importer.state.VerificationStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Has the workers fold buckets through the workflow's mapping. A bucket is folded as a whole once
 * per release; later checks fold only the streams that have changed. Blocking and thread-safe.
 */
public final class MappingCheck {

  private static final int MAX_BATCH_STREAM_COUNT = 500;

  /** A worker holds the states of a batch in memory. */
  private static final long TARGET_BATCH_BYTES = 1 << 20;

  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private final ImportEnvironment environment;
  private final ImportNamespace namespace;
  private final BucketStreams streams;
  private final VerificationStore store;
  private final IntFunction<BucketState> latestStateByBucket;
  private final RateLimiter rateLimiter;
  private final BucketPlacement placement;
  private final int threadCount;
  private volatile int batchStreamCount = 8;
  private volatile @Nullable String waitDescription;
  private volatile boolean markerExpected;

  /** {@code latestStateByBucket} returns a state that the bucket has reached. */
  public MappingCheck(
      BucketClient buckets,
      VerificationStore store,
      IntFunction<BucketState> latestStateByBucket,
      int maxRowsPerSecond) {
    this.environment = buckets.getEnvironment();
    this.namespace = buckets.getNamespace();
    this.streams = new BucketStreams(buckets);
    this.store = store;
    this.placement = buckets.readPlacement();
    this.threadCount = placement.computeThreadCount();
    this.latestStateByBucket = latestStateByBucket;
    this.rateLimiter = new RateLimiter(environment, maxRowsPerSecond);
  }

  /**
   * Covers every record that the buckets have stored so far, under their current releases. Returns
   * the number of streams folded, or throws {@link MappingException}.
   */
  public long checkBuckets(List<BucketState> states, Runnable bucketListener) {
    return checkBuckets(states, bucketListener, /* isFenced= */ false);
  }

  /** Like {@link #checkBuckets}, but writes wait for it, so the workers do not throttle it. */
  public void checkFencedBuckets(List<BucketState> states) {
    checkBuckets(states, () -> {}, /* isFenced= */ true);
  }

  private long checkBuckets(List<BucketState> states, Runnable bucketListener, boolean isFenced) {
    Map<Integer, BucketState> statesByBucket = Maps.uniqueIndex(states, BucketState::getBucket);
    LongAdder streamCount = new LongAdder();
    Set<Integer> checked =
        Maps.filterValues(statesByBucket, state -> findCheckpoint(state).isPresent()).keySet();
    ParallelTasks.processItems(
        environment,
        placement.groupIntoRuns(checked),
        threadCount,
        run -> {
          streamCount.add(foldChangedStreams(run, isFenced));
          bucketListener.run();
        });
    ParallelTasks.processItems(
        environment,
        placement.listBuckets(
            Maps.filterValues(statesByBucket, state -> findCheckpoint(state).isEmpty())
                ::containsKey),
        threadCount,
        bucket -> {
          streamCount.add(foldAllStreams(Objects.requireNonNull(statesByBucket.get(bucket))));
          bucketListener.run();
        });
    return streamCount.sum();
  }

  /**
   * Returns the buckets that have applied a feed record since their last check, with the others of
   * their runs. A run is read from its oldest checkpoint, so none of its buckets may fall behind.
   */
  public List<BucketState> selectChangedBuckets(List<BucketState> states) {
    Set<Integer> selected =
        placement.groupIntoRuns(Lists.transform(states, BucketState::getBucket)).stream()
            .filter(run -> run.stream().anyMatch(this::hasChanged))
            .flatMap(List::stream)
            .collect(Collectors.toSet());
    return states.stream().filter(state -> selected.contains(state.getBucket())).toList();
  }

  /** While a manual marker is expected, writes may be waiting, so no check is throttled. */
  public void setMarkerExpected(boolean expected) {
    markerExpected = expected;
  }

  public boolean isMarkerExpected() {
    return markerExpected;
  }

  /** Returns the deployment generation that serves the bucket; 0 without a workflow. */
  public long readGeneration(int bucket) throws InterruptedException {
    return hasWorkflow() ? sendCheck(bucket, createRequest()).getGeneration() : 0;
  }

  public Optional<String> describeWait() {
    return Optional.ofNullable(waitDescription);
  }

  /** A stream type without an application has no mapping that could fail. */
  private boolean hasWorkflow() {
    return namespace.getPin().getLogicVersion() > 0;
  }

  private long getSequence(int bucket) {
    return latestStateByBucket.apply(bucket).getLastSequence();
  }

  private boolean hasChanged(int bucket) {
    return store
        .findMappingCheckpoint(bucket)
        .filter(checkpoint -> checkpoint.getSequence() == getSequence(bucket))
        .isEmpty();
  }

  private Optional<MappingCheckpoint> findCheckpoint(BucketState state) {
    return store
        .findMappingCheckpoint(state.getBucket())
        .filter(checkpoint -> checkpoint.getLogIndex() >= state.getRetractionLogIndex());
  }

  private long foldAllStreams(BucketState state) throws InterruptedException {
    while (true) {
      RunFold fold = new RunFold(List.of(state.getBucket()), /* isFenced= */ false);
      if (hasWorkflow()) {
        if (!markerExpected) {
          rateLimiter.acquireUnits(state.getCopiedRowCount() + state.getAppendedChangeCount());
        }
        fold.checkpoint.setLogIndex(streams.readLogIndex(state.getBucket()));
        streams.scanHeads(
            state.getBucket(),
            heads -> fold.foldStreams(Lists.transform(heads, StreamHead::getStreamId)));
      }
      fold.updateCheckpoints();
      if (!fold.invalidated) {
        return fold.streamCount;
      }
    }
  }

  /** Clears the checkpoints of {@code run} if its releases have changed. */
  private long foldChangedStreams(List<Integer> run, boolean isFenced) throws InterruptedException {
    RunFold fold = new RunFold(run, isFenced);
    try {
      if (hasWorkflow()) {
        fold.foldSinceCheckpoints();
      }
    } catch (PinlogException e) {
      if (e.getCode() != ErrorCode.WRONG_PARTITION || run.size() == 1) {
        throw e;
      }
      return foldChangedStreams(run.subList(0, run.size() / 2), isFenced)
          + foldChangedStreams(run.subList(run.size() / 2, run.size()), isFenced);
    }
    fold.updateCheckpoints();
    return fold.streamCount;
  }

  private CheckMappingRequest.Builder createRequest() {
    return CheckMappingRequest.newBuilder()
        .setStreamType(StreamIds.getType(namespace.getStreamPrefix()))
        .addLogicVersions(namespace.getPin().getLogicVersion());
  }

  /** Retries here, because the feed needs no worker and must not restart for the lack of one. */
  private CheckMappingResponse sendCheck(int bucket, CheckMappingRequest.Builder request)
      throws InterruptedException {
    while (true) {
      try {
        Response response =
            streams.sendRequest(bucket, Request.newBuilder().setCheckMapping(request));
        waitDescription = null;
        return response.getCheckMapping();
      } catch (PinlogException e) {
        if (!e.isRetryable()) {
          throw e;
        }
        waitDescription = "a worker to verify the mapping: " + e.getMessage();
        environment.sleepFor(RETRY_DELAY);
      }
    }
  }

  /** One pass over adjacent buckets of a partition. A change of a release invalidates it. */
  private final class RunFold {
    private final List<Integer> run;
    private final boolean isFenced;
    private final Map<Integer, Long> sequencesByBucket;
    private final MappingCheckpoint.Builder checkpoint = MappingCheckpoint.newBuilder();
    private boolean invalidated;
    private long streamCount;

    RunFold(List<Integer> run, boolean isFenced) {
      this.isFenced = isFenced;
      this.run = run;
      this.sequencesByBucket = Maps.toMap(run, MappingCheck.this::getSequence);
    }

    void foldSinceCheckpoints() throws InterruptedException {
      long lowIndex = Long.MAX_VALUE;
      for (int bucket : run) {
        // Without a checkpoint, every record counts as changed.
        MappingCheckpoint previous =
            store.findMappingCheckpoint(bucket).orElse(MappingCheckpoint.getDefaultInstance());
        lowIndex = Math.min(lowIndex, previous.getLogIndex());
        addReleases(previous.getReleaseChecksumsMap());
      }
      BucketStreams.ChangedStreams changed = streams.listChangedStreams(run, lowIndex);
      checkpoint.setLogIndex(changed.logIndex());
      foldStreams(List.copyOf(changed.streamIds()));
    }

    void updateCheckpoints() {
      sequencesByBucket.forEach(
          (bucket, sequence) -> {
            if (invalidated) {
              store.clearMappingCheckpoint(bucket);
            } else {
              store.setMappingCheckpoint(bucket, checkpoint.setSequence(sequence).build());
            }
          });
    }

    private void addReleases(Map<Integer, Integer> checksumsByVersion) {
      checksumsByVersion.forEach(
          (version, checksum) -> {
            if (checkpoint.getReleaseChecksumsOrDefault(version, checksum) == checksum) {
              checkpoint.putReleaseChecksums(version, checksum);

            } else {
              invalidated = true;
            }
          });
    }

    /** Sends a request even for an empty list, to learn the releases. */
    private void foldStreams(List<String> streamIds) throws InterruptedException {
      int start = 0;
      while (!invalidated) {
        int end = Math.min(streamIds.size(), start + batchStreamCount);
        foldBatch(streamIds.subList(start, end));
        if (end == streamIds.size()) {
          return;
        }
        start = end;
      }
    }

    private void foldBatch(List<String> streamIds) throws InterruptedException {
      CheckMappingResponse response =
          sendCheck(
              run.getFirst(),
              createRequest()
                  .addAllLogicVersions(checkpoint.getReleaseChecksumsMap().keySet())
                  .addAllStreamIds(streamIds)
                  .setUrgent(isFenced || markerExpected));
      if (response.hasFailure()) {
        run.forEach(store::clearMappingCheckpoint);
        throw new MappingException(run.getFirst(), response);
      }
      addReleases(response.getReleaseChecksumsMap());
      streamCount += streamIds.size();
      if (response.getFoldedBytes() > 0) {
        batchStreamCount =
            Math.clamp(
                TARGET_BATCH_BYTES * streamIds.size() / response.getFoldedBytes(),
                1,
                MAX_BATCH_STREAM_COUNT);
      }
    }
  }
}
