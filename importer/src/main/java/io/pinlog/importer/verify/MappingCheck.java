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
import io.pinlog.importer.state.VerificationStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Has the workers fold buckets through the workflow's mapping. A bucket is folded as a whole once
 * per release; later checks fold only the streams that have changed. Blocking and thread-safe.
 */
public final class MappingCheck {
  private static final int CONCURRENT_BUCKET_COUNT = 16;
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
  private volatile int batchStreamCount = 8;
  private volatile @Nullable String waitDescription;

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
    this.latestStateByBucket = latestStateByBucket;
    this.rateLimiter = new RateLimiter(environment, maxRowsPerSecond);
  }

  /**
   * Covers every record that the buckets have stored so far, under their current releases. Returns
   * the number of streams folded, or throws {@link MappingException}.
   */
  public long checkBuckets(List<BucketState> states, Runnable bucketListener) {
    Map<Integer, BucketState> statesByBucket = Maps.uniqueIndex(states, BucketState::getBucket);
    LongAdder streamCount = new LongAdder();
    ParallelTasks.processItems(
        environment,
        BucketStreams.interleavePartitions(statesByBucket.keySet().stream()),
        CONCURRENT_BUCKET_COUNT,
        bucket -> {
          streamCount.add(checkBucket(Objects.requireNonNull(statesByBucket.get(bucket))));
          bucketListener.run();
        });
    return streamCount.sum();
  }

  /** Returns the buckets that have applied a feed record since their last check. */
  public List<BucketState> selectChangedBuckets(List<BucketState> states) {
    return states.stream()
        .filter(
            state ->
                store
                    .findMappingCheckpoint(state.getBucket())
                    .filter(
                        checkpoint -> checkpoint.getSequence() == getSequence(state.getBucket()))
                    .isEmpty())
        .toList();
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

  private long checkBucket(BucketState state) throws InterruptedException {
    while (true) {
      BucketFold fold = new BucketFold(state.getBucket());
      if (hasWorkflow()) {
        Optional<MappingCheckpoint> previous =
            store
                .findMappingCheckpoint(state.getBucket())
                .filter(checkpoint -> checkpoint.getLogIndex() >= state.getRetractionLogIndex());
        if (previous.isPresent()) {
          fold.foldChangedStreams(previous.get());
        } else {
          rateLimiter.acquireUnits(state.getCopiedRowCount() + state.getAppendedChangeCount());
          fold.foldAllStreams();
        }
      }
      if (!fold.releaseChanged) {
        store.setMappingCheckpoint(state.getBucket(), fold.checkpoint.build());
        return fold.streamCount;
      }
      store.clearMappingCheckpoint(state.getBucket());
    }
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
        if (e.getCode() == ErrorCode.INVALID_ARGUMENT) {
          waitDescription =
              "the upgrade of the nodes that run Pinlog 0.1.0, which cannot verify a mapping: "
                  + e.getMessage();
        } else if (e.isRetryable()) {
          waitDescription = "a worker to verify the mapping: " + e.getMessage();
        } else {
          throw e;
        }
        environment.sleepFor(RETRY_DELAY);
      }
    }
  }

  /** One pass over a bucket. It is void if a release changes meanwhile. */
  private final class BucketFold {
    private final int bucket;
    private final MappingCheckpoint.Builder checkpoint;
    private boolean releaseChanged;
    private long streamCount;

    BucketFold(int bucket) {
      this.bucket = bucket;
      this.checkpoint = MappingCheckpoint.newBuilder().setSequence(getSequence(bucket));
    }

    void foldAllStreams() throws InterruptedException {
      checkpoint.setLogIndex(streams.readLogIndex(bucket));
      streams.scanHeads(
          bucket, heads -> foldStreams(Lists.transform(heads, StreamHead::getStreamId)));
    }

    void foldChangedStreams(MappingCheckpoint previous) throws InterruptedException {
      BucketStreams.ChangedStreams changed =
          streams.listChangedStreams(bucket, previous.getLogIndex());
      checkpoint
          .setLogIndex(changed.logIndex())
          .putAllReleaseChecksums(previous.getReleaseChecksumsMap());
      foldStreams(List.copyOf(changed.streamIds()));
    }

    /** Sends a request even for an empty list, to learn the releases. */
    private void foldStreams(List<String> streamIds) throws InterruptedException {
      int start = 0;
      while (!releaseChanged) {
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
              bucket,
              createRequest()
                  .addAllLogicVersions(checkpoint.getReleaseChecksumsMap().keySet())
                  .addAllStreamIds(streamIds));
      if (response.hasFailure()) {
        store.clearMappingCheckpoint(bucket);
        throw new MappingException(bucket, response);
      }
      response
          .getReleaseChecksumsMap()
          .forEach(
              (version, checksum) -> {
                releaseChanged |=
                    checkpoint.getReleaseChecksumsOrDefault(version, checksum) != checksum;
                checkpoint.putReleaseChecksums(version, checksum);
              });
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
