package io.pinlog.importer.cutover;

import io.pinlog.api.Imports;
import io.pinlog.api.v1.BucketPhase;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.FenceAttempt;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.api.v1.ImportPhase;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.importer.config.ImportConfiguration;
import io.pinlog.importer.environment.ImportEnvironment;
import io.pinlog.importer.feed.FeedSender;
import io.pinlog.importer.feed.Spool;
import io.pinlog.importer.source.Fence;
import io.pinlog.importer.state.BucketClient;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Cuts buckets over in waves: catch up, gate, arm, fence, activate. A wave catches up while legacy
 * writes continue, so its fence lasts for one round trip of the feed, whatever the overall lag.
 */
public final class CutoverCoordinator {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);
  private static final Duration IDLE_INTERVAL = Duration.ofMillis(100);
  private static final Duration GATE_TIMEOUT = Duration.ofMillis(500);

  /** Counts from the request to close the fence, and leaves time to reopen it within a second. */
  private static final Duration ACTIVATION_TIMEOUT = Duration.ofMillis(800);

  private final ImportEnvironment environment;
  private final ImportConfiguration.Cutover settings;
  private final BucketClient buckets;
  private final Fence fence;
  private final Spool spool;
  private final FeedSender sender;
  private final Supplier<ImportProgress> progressReader;
  private final Runnable sourceCheck;
  private final AttemptResolver resolver;
  private final WatchdogGate watchdogGate;
  private int waveSize;
  private volatile @Nullable String waitDescription;

  /**
   * {@code progressReader} must read linearizably. {@code sourceCheck} throws if the source shows a
   * gap that its feed does not.
   */
  public CutoverCoordinator(
      ImportConfiguration.Cutover settings,
      BucketClient buckets,
      Fence fence,
      Spool spool,
      FeedSender sender,
      Supplier<ImportProgress> progressReader,
      Runnable sourceCheck) {
    this.environment = buckets.getEnvironment();
    this.settings = settings;
    this.buckets = buckets;
    this.fence = fence;
    this.spool = spool;
    this.sender = sender;
    this.progressReader = progressReader;
    this.resolver = new AttemptResolver(buckets, fence);
    this.sourceCheck = sourceCheck;
    this.watchdogGate = new WatchdogGate(buckets);
    this.waveSize = settings.bucketsPerWave();
  }

  /** Cuts over the requested buckets until all are live. Every chunk must be loaded. */
  public void cutOverBuckets() throws InterruptedException {
    while (true) {
      int requestedCount = readRequestedBucketCount();
      spool.setManualFenceAllowed(requestedCount > 0);
      List<BucketState> pending =
          requestedCount == 0 ? List.of() : listPendingBuckets(requestedCount);
      if (!pending.isEmpty()) {
        switch (fence) {
          case Fence.Automatic automatic ->
              runWave(automatic, pending.subList(0, Math.min(waveSize, pending.size())));
          case Fence.Manual manual -> awaitMarker(manual, pending);
        }
        continue;
      }
      sender.setPriorityBuckets(List.of());
      waitDescription = null;
      if (requestedCount == buckets.getNamespace().getBucketCount()) {
        return;
      }
      if (fence instanceof Fence.Manual manual) {
        manual.setMarkerRequested(false);
      }
      environment.sleepFor(IDLE_INTERVAL);
    }
  }

  public Optional<String> describeWait() {
    return Optional.ofNullable(waitDescription);
  }

  /** Buckets with failed attempts go last, so one long legacy transaction delays only its own. */
  private List<BucketState> listPendingBuckets(int requestedCount) {
    return resolver.resolveAllAttempts().stream()
        .filter(state -> state.getBucket() < requestedCount && !Imports.isLive(state.getPhase()))
        .sorted(Comparator.comparingLong(BucketState::getAttempt))
        .toList();
  }

  private void runWave(Fence.Automatic automaticFence, List<BucketState> wave)
      throws InterruptedException {
    Optional<String> blocker = watchdogGate.findBlocker();
    if (blocker.isPresent()) {
      sender.setPriorityBuckets(List.of());
      waitDescription = blocker.get();
      environment.sleepFor(IDLE_INTERVAL.multipliedBy(2));
      return;
    }
    List<BucketState> caughtUp = catchUpBuckets(wave);
    sourceCheck.run();
    List<BucketState> armed =
        resolver.collectResponses(caughtUp.stream().map(this::armBucket)).stream()
            .filter(state -> state.getPhase() == BucketPhase.BUCKET_ARMED)
            .toList();
    if (armed.isEmpty()) {
      return;
    }
    // A cancellation that this read misses lists the buckets later, and so finds them armed.
    boolean requested = readRequestedBucketCount() > 0;
    long startNanos = environment.getNanoTime();
    boolean activated =
        requested
            && automaticFence.closeBuckets(armed)
            && waitUntil(
                () -> armed.stream().allMatch(this::isActivated),
                ACTIVATION_TIMEOUT.minusNanos(environment.getNanoTime() - startNanos));
    resolver.resolveAttempts(
        armed.stream()
            .map(state -> isActivated(state) ? sender.getLatestState(state.getBucket()) : state)
            .toList());
    waveSize =
        activated
            ? Math.min(2 * waveSize, settings.bucketsPerWave())
            : Math.max(1, armed.size() / 2);
    if (!activated) {
      waitDescription =
          "a retry of buckets "
              + armed.stream().map(BucketState::getBucket).toList()
              + ", whose fence or activation timed out; a long legacy transaction causes this";
      // Legacy writers queued behind the fence's lock request, and get this interval to proceed.
      environment.sleepFor(GATE_TIMEOUT);
    }
  }

  private void awaitMarker(Fence.Manual manualFence, List<BucketState> pending)
      throws InterruptedException {
    if (catchUpBuckets(pending).size() == pending.size()) {
      manualFence.setMarkerRequested(true);
      waitDescription =
          "the fence marker: stop the legacy writers, then append {\"pinlog\":\"fence\"} to the change log";
      waitUntil(() -> pending.stream().allMatch(this::isActivated), GATE_TIMEOUT);
    }
  }

  /** Returns the buckets that passed the gate. */
  private List<BucketState> catchUpBuckets(List<BucketState> wave) throws InterruptedException {
    sender.setPriorityBuckets(wave);
    Predicate<BucketState> caughtUp =
        state -> spool.getLagMs(state.getBucket()) <= settings.maxLagMs();
    if (waitUntil(() -> wave.stream().allMatch(caughtUp), GATE_TIMEOUT)) {
      waitDescription = null;
      return wave;
    }
    waitDescription = "the lag of the next buckets to fall to " + settings.maxLagMs() + " ms";
    return wave.stream().filter(caughtUp).toList();
  }

  private CompletableFuture<BucketState> armBucket(BucketState state) {
    return buckets.updateBucket(
        state.getBucket(),
        ImportCommand.newBuilder()
            .setArm(
                FenceAttempt.newBuilder()
                    .setAttempt(state.getAttempt() + 1)
                    .setTimeMs(environment.getTimeMs())));
  }

  /** The sender's state can predate a rollback, so only a newer attempt counts. */
  private boolean isActivated(BucketState earlierState) {
    BucketState latest = sender.getLatestState(earlierState.getBucket());
    return Imports.isLive(latest.getPhase())
        && latest.getAttempt() > earlierState.getSettledAttempt();
  }

  private int readRequestedBucketCount() {
    ImportProgress progress = progressReader.get();
    return progress.getPhase() == ImportPhase.IMPORT_PHASE_CUTTING_OVER
        ? progress.getCutoverBucketCount()
        : 0;
  }

  private boolean waitUntil(BooleanSupplier condition, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = environment.getNanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (environment.getNanoTime() - deadlineNanos > 0) {
        return false;
      }
      environment.sleepFor(POLL_INTERVAL);
    }
    return true;
  }
}
