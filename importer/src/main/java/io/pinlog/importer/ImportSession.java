package io.pinlog.importer;

import com.google.common.collect.Comparators;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.ImportPhase;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.client.Futures;
import io.pinlog.importer.config.ImportConfiguration;
import io.pinlog.importer.copy.ChunkCopier;
import io.pinlog.importer.copy.RowRetractor;
import io.pinlog.importer.cutover.CutoverContext;
import io.pinlog.importer.cutover.CutoverCoordinator;
import io.pinlog.importer.cutover.CutoverParts;
import io.pinlog.importer.cutover.CutoverVerifier;
import io.pinlog.importer.cutover.FenceMarkers;
import io.pinlog.importer.cutover.MarkerGate;
import io.pinlog.importer.environment.ImportEnvironment;
import io.pinlog.importer.environment.ParallelTasks;
import io.pinlog.importer.feed.FeedSender;
import io.pinlog.importer.feed.Spool;
import io.pinlog.importer.source.ChangeSource;
import io.pinlog.importer.source.Fence;
import io.pinlog.importer.state.BucketClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The threads that copy, feed and cut over from one checkpoint. The first failure ends them all.
 */
final class ImportSession implements CutoverContext, AutoCloseable {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(40);
  private static final Duration REPORT_INTERVAL = Duration.ofMillis(500);

  private static final Duration SOURCE_CHECK_INTERVAL = Duration.ofSeconds(2);
  private static final Duration COMPLETION_DELAY_PER_ROW = Duration.ofNanos(10_000);
  private static final Duration MAX_COMPLETION_DELAY = Duration.ofSeconds(2);

  private final ImportEnvironment environment;
  private final ImportConfiguration configuration;
  private final ImportDefinition definition;
  private final ImportOwnership ownership;
  private final BucketClient buckets;
  private final ImportProgress initialProgress;
  private final List<BucketState> initialStates;
  private final ChangeSource source;
  private final Spool spool;
  private final FeedSender sender;
  private final RowRetractor retractor;
  private final ChunkCopier copier;
  private final MarkerGate gate;
  private final CutoverVerifier verifier;
  private final CutoverCoordinator coordinator;
  private final boolean stopsOnRefusal;
  private final ExecutorService threads;
  private final ReentrantLock progressLock = new ReentrantLock();
  private final CompletableFuture<Boolean> outcome = new CompletableFuture<>();

  ImportSession(
      ImportConfiguration configuration,
      ImportDefinition definition,
      ImportOwnership ownership,
      BucketClient buckets,
      List<BucketState> states,
      ImportProgress progress,
      boolean stopsOnRefusal)
      throws IOException {
    this.stopsOnRefusal = stopsOnRefusal;
    this.environment = buckets.getEnvironment();
    this.threads = Executors.newThreadPerTaskExecutor(environment.getThreadFactory());
    this.configuration = configuration;
    this.definition = definition;
    this.ownership = ownership;
    this.buckets = buckets;
    this.initialProgress = progress;
    this.initialStates = states;
    this.source = environment.createSource(configuration.mapping());
    // Until the first heartbeat arrives, the lag must not pass the cutover gate.
    long heartbeatTimeMs =
        Math.min(
            environment.getTimeMs() - configuration.cutover().maxLagMs() - 1,
            progress.getReportTimeMs() - progress.getLagMs());
    this.spool =
        new Spool(
            environment, configuration.feed(), states, progress.getCheckpoint(), heartbeatTimeMs);
    source.setFeedTarget(
        new SessionFeedTarget(
            ownership,
            progress.getImporterEpoch(),
            buckets,
            spool,
            definition,
            configuration.exemptions()));
    FenceMarkers markers = new FenceMarkers(buckets);
    this.sender =
        new FeedSender(spool, buckets, markers, states, configuration.feed().maxChangesPerSecond());
    this.retractor = new RowRetractor(buckets, configuration.copy().maxRowsPerSecond());
    this.copier =
        new ChunkCopier(source, definition, buckets, progress.getCopiedChunkCount(), configuration);
    this.gate = new MarkerGate(spool, sender, buckets);
    this.verifier = new CutoverVerifier(configuration, definition, source, buckets, sender, gate);
    this.coordinator =
        new CutoverCoordinator(
            new CutoverParts(
                configuration.cutover(),
                buckets,
                source.getFence(),
                buckets.readSourceOwner(),
                spool,
                sender,
                markers,
                verifier,
                this),
            gate);
  }

  /** Returns when every bucket is completed. */
  void runUntilCompleted() {
    source.requireIntactSource(definition, initialProgress);
    source.recordGeneration(buckets.readSourceOwner());
    source.resumeImport(definition, initialProgress, initialStates);
    verifier.loadState(initialStates);
    startPeriodicTask(this::checkSource, SOURCE_CHECK_INTERVAL);

    startTask(() -> source.readFeed(definition, initialProgress.getCheckpoint(), gate));
    startPeriodicTask(source::emitHeartbeat, HEARTBEAT_INTERVAL);
    startPeriodicTask(this::storeProgress, REPORT_INTERVAL);
    startTask(this::startWriters);
    Futures.await(outcome);
    storeProgress();
  }

  @Override
  public void close() throws IOException {
    threads.shutdownNow();
    source.close();
    threads.close();
    spool.close();
  }

  @Override
  public ImportProgress readProgress() {
    return ownership.readProgress(initialProgress.getImporterEpoch());
  }

  @Override
  public void refuseCutover(Failure mappingFailure) {
    ownership.updateProgress(
        progress ->
            progress
                .setPhase(ImportPhase.IMPORT_PHASE_IMPORTING)
                .clearCutoverBucketCount()
                .setVerification(verifier.getProgress()));
    if (stopsOnRefusal) {
      throw ImportStatus.createRefusal(mappingFailure.getCode(), mappingFailure.getMessage());
    }
  }

  @Override
  public void checkSource() {
    source.requireIntactSource(definition, initialProgress);
    verifier.requireNoRewrite();
  }

  private void startWriters() throws InterruptedException {
    // The checksum of the first checkpoint lets the next session detect a restored source.
    storeProgress();
    retractor.retractRows(initialStates);
    startTask(sender::sendBatches);
    for (int index = 0; index < configuration.copy().connectionCount(); index++) {
      startTask(copier::copyChunks);
    }
    startTask(this::completeBuckets);
  }

  private void completeBuckets() throws InterruptedException {
    while (!copier.isComplete()) {
      environment.sleepFor(HEARTBEAT_INTERVAL);
    }
    while (!outcome.isDone()) {
      coordinator.cutOverBuckets();
      // Changes that already follow a marker must reach the quarantine before the feed is removed.
      long liveTimeMs = environment.getTimeMs();
      while (spool.getMaxLagMs() >= environment.getTimeMs() - liveTimeMs) {
        environment.sleepFor(HEARTBEAT_INTERVAL);
      }
      environment.sleepFor(computeCompletionDelay());
      try {
        buckets.broadcastCommand(
            ImportCommand.newBuilder().setComplete(Empty.getDefaultInstance()));
        outcome.complete(true);
      } catch (PinlogException e) {
        // CONFLICT means that a concurrent rollback has returned a bucket to the source.
        if (e.getCode() != ErrorCode.CONFLICT) {
          throw e;
        }
      }
    }
  }

  /**
   * Completion starts a step in every stream and deletes the row fingerprints. The writes that the
   * last fence refused get ahead of that work, for a time in proportion to it.
   */
  private Duration computeCompletionDelay() {
    long rowCount =
        initialStates.stream()
            .map(state -> sender.getLatestState(state.getBucket()))
            .mapToLong(state -> state.getCopiedRowCount() + state.getAppendedChangeCount())
            .sum();
    return Comparators.min(MAX_COMPLETION_DELAY, COMPLETION_DELAY_PER_ROW.multipliedBy(rowCount));
  }

  /** The checkpoint is stored before the source learns of it and discards the changes below it. */
  @Override
  public void storeProgress() {
    progressLock.lock();
    try {
      long checkpoint = spool.getCheckpoint();
      int checksum = source.computeCheckpointChecksum(checkpoint);
      long retainedBytes = source.getRetainedBytes();
      ownership.updateProgress(
          progress -> {
            progress
                .setCheckpoint(checkpoint)
                .setCheckpointChecksum(checksum)
                .setCopiedChunkCount(copier.getCopiedChunkCount())
                .setReportTimeMs(environment.getTimeMs())
                .setLagMs(spool.getMaxLagMs())
                .setSpooledChangeCount(spool.getRecordCount())
                .setRetainedSourceBytes(retainedBytes)
                .setSourceWatched(source.getFence() instanceof Fence.Automatic)
                .setVerification(verifier.getProgress())
                .setWaitingFor(
                    retractor
                        .describeWait()
                        .or(copier::describeWait)
                        .or(coordinator::describeWait)
                        .orElse(""));
            copier.estimateRemainingMs().ifPresent(progress::setCopyRemainingMs);
          });
      source.acknowledgeCheckpoint(checkpoint);
    } finally {
      progressLock.unlock();
    }
  }

  private void startPeriodicTask(ParallelTasks.Task task, Duration interval) {
    startTask(
        () -> {
          while (!outcome.isDone()) {
            task.run();
            environment.sleepFor(interval);
          }
        });
  }

  private void startTask(ParallelTasks.Task task) {
    threads.execute(() -> ParallelTasks.runTask(task, outcome));
  }
}
