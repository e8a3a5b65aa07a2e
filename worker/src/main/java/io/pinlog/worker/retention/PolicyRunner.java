package io.pinlog.worker.retention;

import static io.pinlog.client.Futures.await;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ArchiveLocation;
import io.pinlog.api.v1.ClosedStreamCursor;
import io.pinlog.api.v1.ClosedStreamSource;
import io.pinlog.api.v1.DeleteStreamsCommand;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.IndexStreamsCommand;
import io.pinlog.api.v1.InspectionPage;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.ListClosedStreamsRequest;
import io.pinlog.api.v1.RetentionCommand;
import io.pinlog.api.v1.RetentionPolicy;
import io.pinlog.api.v1.RetentionState;
import io.pinlog.api.v1.RetentionStatus;
import io.pinlog.api.v1.StoredRetention;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamInspection;
import io.pinlog.client.ClusterClient;
import io.pinlog.worker.archive.HistoryArchiver;
import io.pinlog.worker.deploy.job.Waits;
import io.pinlog.worker.environment.WorkerEnvironment;
import io.pinlog.worker.extension.RecordConverter;
import io.pinlog.worker.extension.WorkerContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the workflows that one policy has expired in one partition, oldest first. It keeps its
 * position in the index of close times, so a poll passes neither deleted entries nor blocked
 * workflows again. Only {@link #describeProgress} is thread-safe.
 */
final class PolicyRunner {
  /** The partition applies nothing else during a command. */
  private static final int BATCH_STREAM_COUNT = 32;

  private static final int MAX_BLOCKED_COUNT = 256;
  private static final long MIN_POLL_INTERVAL_MS = 250;
  private static final long MAX_POLL_INTERVAL_MS = 60_000;

  /** A record gets its time before it commits, so the newest part of the index can still grow. */
  private static final long MAX_COMMIT_DELAY_MS = 10_000;

  /** A rescan finds what a slower commit or a clock step has added behind the position. */
  private static final Duration RESCAN_INTERVAL = Duration.ofMinutes(1);

  /** A longer batch has mostly waited, such as for a stalled upload, and needs no equal pause. */
  private static final Duration MAX_PAUSE = Duration.ofSeconds(10);

  /** The log index that the slowest projection has applied, and its name. */
  record Watermark(long logIndex, String projection) {
    boolean coversStream(StreamInspection stream) {
      return stream.getLastLogIndex() <= logIndex;
    }

    String describeProblem() {
      return "Projection %s has not applied the expired workflows yet".formatted(projection);
    }
  }

  private record Obstacle(long closeTimeMs, String problem) {}

  private final WorkerContext context;
  private final WorkerEnvironment environment;
  private final RetentionStore store;
  private final DeletionHolds holds;
  private final UnindexedDeliveries unindexedDeliveries;
  private final Multiset<String> uploadingStreamIds;
  private final RetentionPolicy policy;
  private final Duration pollInterval;

  /** The expired workflows behind {@link #cursor} that are retried before the next rescan. */
  private final Map<String, Obstacle> blockedStreams = new LinkedHashMap<>();

  private ClosedStreamCursor cursor = ClosedStreamCursor.getDefaultInstance();
  private long rescanNanos;
  private long retryNanos;
  private @Nullable ArchiveLocation location;
  private @Nullable HistoryArchiver archiver;

  /** Whether the last expiry, which may be an earlier owner's, may lack its keys in the archive. */
  private boolean mayLackKeys = true;

  private volatile List<Obstacle> obstacles = List.of();

  PolicyRunner(
      WorkerContext context,
      RetentionStore store,
      DeletionHolds holds,
      Multiset<String> uploadingStreamIds,
      UnindexedDeliveries unindexedDeliveries,
      RetentionPolicy policy) {
    this.context = context;
    this.environment = context.getEnvironment();
    this.store = store;
    this.holds = holds;
    this.uploadingStreamIds = uploadingStreamIds;
    this.unindexedDeliveries = unindexedDeliveries;
    this.policy = policy;
    pollInterval =
        Duration.ofMillis(
            Math.clamp(
                policy.getClosedAfterMs() / 100, MIN_POLL_INTERVAL_MS, MAX_POLL_INTERVAL_MS));
    rescanNanos = environment.getNanoTime();
    retryNanos = rescanNanos;
  }

  /** Processes one page, and returns the delay before the next. */
  Duration applyPolicy(
      RetentionState state, StoredRetention stored, Supplier<Watermark> watermark) {
    long startNanos = environment.getNanoTime();
    if (!stored.getIndexed()) {
      indexPage(stored.getNextUnindexedId());
      return Duration.ofNanos(environment.getNanoTime() - startNanos);
    } else if (!policy.getArchiveUrl().isEmpty()
        && ReadOnlyArchives.isReadOnly(state, getLocation())) {
      throw ReadOnlyArchives.createRefusal(getLocation());
    } else if (!policy.getArchiveUrl().isEmpty()
        && !state.getArchivesList().contains(getLocation())) {
      // Before the first upload, so that a deletion on request knows every archive with a copy.
      store.executeCommand(RetentionCommand.newBuilder().setAddArchive(getLocation()));
      return Duration.ZERO;
    }
    if (mayLackKeys && !policy.getArchiveUrl().isEmpty()) {
      // No expiry begins before the keys of the previous one are in the archive.
      publishKeys(state, store.listLastArchived(policy.getStreamType()));
    }
    if (startNanos - rescanNanos >= 0) {
      rescanNanos = startNanos + RESCAN_INTERVAL.toNanos();
      cursor = ClosedStreamCursor.getDefaultInstance();
    }
    if (startNanos - retryNanos >= 0 && !blockedStreams.isEmpty()) {
      retryNanos = startNanos + pollInterval.multipliedBy(4).toNanos();
      expireStreams(
          state, blockedStreams.keySet().stream().map(store::inspectStream).toList(), watermark);
    }
    long timeMs = environment.getTimeMs();
    InspectionPage page =
        store.listClosedStreams(
            createListing().setMaxCloseTimeMs(timeMs - policy.getClosedAfterMs()).setStart(cursor));
    if (!expireStreams(state, page.getStreamsList(), watermark)) {
      return Duration.ofMillis(MIN_POLL_INTERVAL_MS * 4);
    } else if (page.hasNext()) {
      cursor = page.getNext();
      return Duration.ZERO;
    }
    cursor =
        ClosedStreamCursor.newBuilder()
            .setCloseTimeMs(timeMs - Math.max(policy.getClosedAfterMs(), MAX_COMMIT_DELAY_MS))
            .build();
    obstacles = List.copyOf(blockedStreams.values());
    return pollInterval;
  }

  RetentionStatus.Builder describeProgress() {
    RetentionStatus.Builder status = RetentionStatus.newBuilder();
    long maxCloseTimeMs = environment.getTimeMs() - policy.getClosedAfterMs();
    for (Obstacle obstacle : obstacles) {
      status.setLagMs(Math.max(status.getLagMs(), maxCloseTimeMs - obstacle.closeTimeMs()));
      if (status.getProblem().isEmpty()) {
        status.setProblem(obstacle.problem());
      }
    }
    return status;
  }

  private void indexPage(String firstStreamId) {
    InspectionPage page =
        store.listClosedStreams(
            createListing()
                .setSource(ClosedStreamSource.UNINDEXED_HEADS)
                .setMaxCloseTimeMs(Long.MAX_VALUE)
                .setStart(ClosedStreamCursor.newBuilder().setStreamId(firstStreamId)));
    store.executeCommand(
        RetentionCommand.newBuilder()
            .setIndexStreams(
                IndexStreamsCommand.newBuilder()
                    .setStreamType(policy.getStreamType())
                    .setPage(page)));
  }

  /**
   * Returns false if it has stopped for a projection or a hold, which the later streams would await
   * too.
   */
  private boolean expireStreams(
      RetentionState state, List<StreamInspection> streams, Supplier<Watermark> watermark) {
    for (List<StreamInspection> batch : Lists.partition(streams, BATCH_STREAM_COUNT)) {
      publishObstacle(batch.getFirst(), "");
      if (holds.isHeld()) {
        return false;
      }
      long startNanos = environment.getNanoTime();
      Watermark applied = watermark.get();
      List<StreamInspection> projected = batch.stream().takeWhile(applied::coversStream).toList();
      List<StreamInspection> deletable = projected.stream().filter(this::checkDeletable).toList();
      if (!deletable.isEmpty()) {
        deleteStreams(state, deletable, watermark);
      }
      Waits.awaitCompletion(
          environment,
          new CompletableFuture<>(),
          Comparators.min(Duration.ofNanos(environment.getNanoTime() - startNanos), MAX_PAUSE));
      if (projected.size() < batch.size()) {
        publishObstacle(batch.get(projected.size()), applied.describeProblem());
        return false;
      }
    }
    return true;
  }

  /** Returns whether {@code stream} can be deleted, and otherwise records why not. */
  private boolean checkDeletable(StreamInspection stream) {
    String streamId = stream.getHead().getStreamId();
    if (stream.getCloseTimeMs() == 0
        || stream.getCloseTimeMs() > environment.getTimeMs() - policy.getClosedAfterMs()) {
      blockedStreams.remove(streamId); // It has been deleted or reset.
      return false;
    }
    Optional<String> problem =
        stream.getHead().hasParking()
            ? Optional.of("Stream " + streamId + " is parked; unpark or delete it")
            : store.findRefusal(stream, unindexedDeliveries).map(Failure::getMessage);
    problem.ifPresent(text -> addBlockedStream(stream, text));
    return problem.isEmpty();
  }

  private void deleteStreams(
      RetentionState state, List<StreamInspection> candidates, Supplier<Watermark> watermark) {
    var command =
        DeleteStreamsCommand.newBuilder().setConfigurationIndex(state.getConfigurationIndex());
    Map<String, String> problems = new ConcurrentHashMap<>();
    boolean hasArchive = !policy.getArchiveUrl().isEmpty();
    if (hasArchive) {
      command.setArchiveNumber(state.getArchivesList().indexOf(getLocation()) + 1);
    }
    Map<String, ByteString> keys = hasArchive ? archiveStreams(candidates, problems) : Map.of();
    List<StreamInspection> streams = new ArrayList<>();
    mayLackKeys = true;
    // A hold or a rebuild may have started during the checks or the upload.
    List<StreamInspection> results =
        holds.runAfterHolds(
            () -> {
              streams.addAll(selectReadyStreams(candidates, problems, watermark.get()));
              return streams.isEmpty()
                  ? List.<StreamInspection>of()
                  : store.deleteStreams(command.setTimeMs(environment.getTimeMs()), streams, keys);
            });
    for (int index = 0; index < results.size(); index++) {
      if (results.get(index).hasTombstone()) {
        blockedStreams.remove(streams.get(index).getHead().getStreamId());
        store.eraseQuarantine(streams.get(index));
      } else {
        addBlockedStream(streams.get(index), "");
      }
    }
    if (hasArchive) {
      publishKeys(state, results.stream().filter(result -> hasKey(result, keys)).toList());
    }
  }

  /** Records why the other candidates are not ready. */
  private List<StreamInspection> selectReadyStreams(
      List<StreamInspection> candidates, Map<String, String> problems, Watermark applied) {
    List<StreamInspection> streams = new ArrayList<>();
    for (StreamInspection stream : candidates) {
      String problem = problems.get(stream.getHead().getStreamId());
      if (problem != null) {
        addBlockedStream(stream, problem);
      } else if (applied.coversStream(stream)) {
        streams.add(stream);
      } else {
        addBlockedStream(stream, applied.describeProblem());
      }
    }
    return streams;
  }

  private static boolean hasKey(StreamInspection result, Map<String, ByteString> keys) {
    return result.getTombstone().getArchiveHash().equals(keys.get(result.getHead().getStreamId()));
  }

  /** Omits the tombstones of other archives. */
  private void publishKeys(RetentionState state, List<StreamInspection> expired) {
    int archiveNumber = state.getArchivesList().indexOf(getLocation()) + 1;
    Map<String, ByteString> keys = new TreeMap<>();
    for (StreamInspection stream : expired) {
      if (stream.getTombstone().getArchiveNumber() == archiveNumber) {
        keys.put(stream.getHead().getStreamId(), stream.getTombstone().getArchiveHash());
      }
    }
    if (!keys.isEmpty()) {
      getArchiver().publishKeys(keys);
    }
    mayLackKeys = false;
  }

  private HistoryArchiver getArchiver() {
    if (archiver == null) {
      archiver = new HistoryArchiver(context, RetentionExtension.openArchive(getLocation()));
    }
    return archiver;
  }

  private int getFeatureLevel() {
    return context.getAssignment().getGroupsList().stream()
        .mapToInt(LedGroup::getFeatureLevel)
        .max()
        .orElse(FeatureLevels.THIRD_LEVEL);
  }

  private Map<String, ByteString> archiveStreams(
      List<StreamInspection> streams, Map<String, String> problems) {
    Deployment deployment =
        RecordConverter.findDeployment(context, policy.getStreamType())
            .orElseThrow(
                () ->
                    new PinlogException(
                        ErrorCode.UNAVAILABLE,
                        "The worker has not acquired stream type "
                            + policy.getStreamType()
                            + " yet"));
    // A node of release 0.3.0 could not read an encrypted part.
    FeatureLevels.requireFourthLevel(getFeatureLevel(), "Expiry with an archive");
    List<StreamHead> heads = Lists.transform(streams, StreamInspection::getHead);
    heads.forEach(head -> uploadingStreamIds.add(head.getStreamId()));
    try {
      return getArchiver().archiveHistories(heads, deployment, problems::put);
    } finally {
      heads.forEach(head -> uploadingStreamIds.remove(head.getStreamId()));
    }
  }

  private void addBlockedStream(StreamInspection stream, String problem) {
    if (blockedStreams.size() < MAX_BLOCKED_COUNT) {
      blockedStreams.put(
          stream.getHead().getStreamId(), new Obstacle(stream.getCloseTimeMs(), problem));
    }
  }

  private void publishObstacle(StreamInspection next, String problem) {
    if (next.getCloseTimeMs() > 0) {
      obstacles =
          Stream.concat(
                  Stream.of(new Obstacle(next.getCloseTimeMs(), problem)),
                  blockedStreams.values().stream())
              .toList();
    }
  }

  private ArchiveLocation getLocation() {
    if (location == null) {
      location =
          ArchiveLocation.newBuilder()
              .setStreamType(policy.getStreamType())
              .setUrl(policy.getArchiveUrl())
              .setClusterId(
                  await(new ClusterClient(context.getExecutor()).getClusterMap()).getClusterId())
              .build();
    }
    return location;
  }

  private ListClosedStreamsRequest.Builder createListing() {
    return ListClosedStreamsRequest.newBuilder().setStreamType(policy.getStreamType());
  }
}
