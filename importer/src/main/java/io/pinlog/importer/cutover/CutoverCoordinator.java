package io.pinlog.importer.cutover;

import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BucketPhase;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FenceAttempt;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.api.v1.ImportPhase;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.importer.config.ImportConfiguration;
import io.pinlog.importer.environment.ImportEnvironment;
import io.pinlog.importer.feed.FeedSender;
import io.pinlog.importer.feed.Spool;
import io.pinlog.importer.source.Fence;
import io.pinlog.importer.source.SourceOwner;
import io.pinlog.importer.state.BucketClient;
import io.pinlog.importer.verify.MappingException;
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
 * Verifies every bucket, and then cuts them over in waves: catch up, fold the recent changes, arm,
 * fence, fold the last changes, activate. A wave catches up while legacy writes continue, so its
 * fence lasts for a few round trips, whatever the overall lag.
 */
public final class CutoverCoordinator {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);
  private static final Duration IDLE_INTERVAL = Duration.ofMillis(100);
  private static final Duration GATE_TIMEOUT = Duration.ofMillis(500);

  /** Counts from the request to close the fence, and leaves time to reopen it within a second. */
  private static final Duration ACTIVATION_TIMEOUT = Duration.ofMillis(800);

  /** After this many attempts, a bucket's transactions are presumed to overlap. */
  private static final int SHORT_ATTEMPT_COUNT = 3;

  private final ImportEnvironment environment;
  private final ImportConfiguration.Cutover settings;
  private final BucketClient buckets;
  private final Fence fence;
  private final SourceOwner owner;
  private final Spool spool;
  private final FeedSender sender;
  private final MarkerGate gate;
  private final CutoverVerifier verifier;
  private final CutoverContext context;
  private final AttemptResolver resolver;
  private final WatchdogGate watchdogGate;
  private int waveSize;
  private boolean wasRequested;
  private boolean markerRequested;
  private volatile @Nullable String waitDescription;

  public CutoverCoordinator(
      ImportConfiguration.Cutover settings,
      BucketClient buckets,
      Fence fence,
      Spool spool,
      FeedSender sender,
      MarkerGate gate,
      CutoverVerifier verifier,
      CutoverContext context) {
    this.environment = buckets.getEnvironment();
    this.settings = settings;
    this.buckets = buckets;
    this.fence = fence;
    this.owner = buckets.readSourceOwner();
    this.spool = spool;
    this.sender = sender;
    this.gate = gate;
    this.verifier = verifier;
    this.resolver = new AttemptResolver(buckets, fence, owner);
    this.context = context;
    this.watchdogGate = new WatchdogGate(buckets);
    this.waveSize = settings.bucketsPerWave();
  }

  /** Cuts over the requested buckets until all are live. Every chunk must be loaded. */
  public void cutOverBuckets() throws InterruptedException {

    // Each new request verifies the changes since the last one before it fences any bucket.
    int verifiedRequestCount = -1;
    while (true) {
      int requestedCount = readRequestedBucketCount();
      spool.setManualFenceAllowed(requestedCount > 0);
      wasRequested |= requestedCount > 0;
      if (requestedCount == 0) {
        stopWaiting();
        if (wasRequested) {
          discardHeldMarker();
        }
      }
      try {
        if (requestedCount > verifiedRequestCount || verifier.hasDeploymentChanged()) {
          verifyBuckets(listImportingBuckets());
        } else if (requestedCount == 0 || !advanceCutover(requestedCount)) {
          stopWaiting();
          if (requestedCount == buckets.getNamespace().getBucketCount()) {
            return;
          }
          environment.sleepFor(IDLE_INTERVAL);
        }
        verifiedRequestCount = requestedCount;
      } catch (MappingException e) {
        stopWaiting();
        verifier.recordFailure(e);
        verifiedRequestCount = 0;
        if (requestedCount > 0) {
          context.refuseCutover(e.getFailure());
        }
        discardHeldMarker();
      }
    }
  }

  public Optional<String> describeWait() {
    return verifier.describeWait().or(() -> Optional.ofNullable(waitDescription));
  }

  /** Returns false if the first {@code requestedCount} buckets are live. */
  private boolean advanceCutover(int requestedCount) throws InterruptedException {
    List<BucketState> importing = listImportingBuckets();
    // Buckets with failed attempts go last, so one long legacy transaction delays only its own.
    List<BucketState> pending =
        importing.stream()
            .filter(state -> state.getBucket() < requestedCount)
            .sorted(Comparator.comparingLong(BucketState::getAttempt))
            .toList();
    if (pending.isEmpty()) {
      return false;
    }
    if (verifier.needsVerification(importing)) {
      verifyBuckets(importing);
      return true;
    }
    switch (fence) {
      case Fence.Automatic automatic ->
          runWave(automatic, pending.subList(0, Math.min(waveSize, pending.size())));
      case Fence.Manual manual -> awaitMarker(manual, pending);
    }
    return true;
  }

  private void verifyBuckets(List<BucketState> importing) throws InterruptedException {
    waitDescription = null;
    verifier.verifyBuckets(importing, () -> readRequestedBucketCount() > 0);
    context.storeProgress();
  }

  private void stopWaiting() {
    sender.setPriorityBuckets(List.of());
    waitDescription = null;
    if (fence instanceof Fence.Manual manual) {
      manual.setMarkerRequested(false);
      markerRequested = false;
      verifier.setMarkerExpected(false);
    }
  }

  /** The legacy writers may resume, so a new session must look for a later marker. */
  private void discardHeldMarker() {
    if (gate.isHoldingManualMarker()) {
      throw new PinlogException(ErrorCode.UNAVAILABLE, "The fence marker was not applied");
    }
  }

  private List<BucketState> listImportingBuckets() {
    return resolver.resolveAllAttempts().stream()
        .filter(state -> !Imports.isLive(state.getPhase()))
        .toList();
  }

  private void runWave(Fence.Automatic automaticFence, List<BucketState> wave)
      throws InterruptedException {
    Optional<String> blocker = watchdogGate.findBlocker();
    if (blocker.isEmpty()) {
      // A fence stays closed while the standbys flush it, so none closes while one is behind.
      blocker = automaticFence.awaitStandbys(GATE_TIMEOUT);
    }
    if (blocker.isPresent()) {
      sender.setPriorityBuckets(List.of());
      waitDescription = blocker.get();
      environment.sleepFor(IDLE_INTERVAL.multipliedBy(2));
      return;
    }
    List<BucketState> caughtUp = catchUpBuckets(wave);
    verifier.checkRecentChanges(caughtUp);
    context.checkSource();
    long startTimeMs = environment.getTimeMs();
    if (!drainContendedBucket(automaticFence, caughtUp)) {
      awaitRetry(caughtUp);
      return;
    }
    List<BucketState> armed =
        resolver
            .collectResponses(
                caughtUp.stream()
                    .filter(this::isCaughtUp)
                    .map(state -> armBucket(state, startTimeMs)))
            .stream()
            .filter(state -> state.getPhase() == BucketPhase.BUCKET_ARMED)
            .toList();
    if (armed.isEmpty()) {
      return;
    }
    boolean activated;
    try {
      // A cancellation that this read misses lists the buckets later, and so finds them armed.
      activated = readRequestedBucketCount() > 0 && activateBuckets(automaticFence, armed);
    } catch (MappingException e) {
      resolver.resolveAttempts(armed);
      throw e;
    }
    resolver.resolveAttempts(
        armed.stream()
            .map(state -> isActivated(state) ? sender.getLatestState(state.getBucket()) : state)
            .toList());
    waveSize =
        activated
            ? Math.min(2 * waveSize, settings.bucketsPerWave())
            : Math.max(1, armed.size() / 2);
    if (!activated) {
      awaitRetry(armed);
    }
  }

  /**
   * Waits for the long transactions of a bucket whose attempts keep failing. That precedes the next
   * attempt, because the nodes' watchdog aborts one after a second.
   */
  private boolean drainContendedBucket(Fence.Automatic automaticFence, List<BucketState> wave) {
    return wave.size() != 1
        || wave.getFirst().getAttempt() < SHORT_ATTEMPT_COUNT
        || automaticFence.drainBucket(
            wave.getFirst().getBucket(), Duration.ofMillis(settings.maxFenceWaitMs()));
  }

  private void awaitRetry(List<BucketState> wave) throws InterruptedException {
    waitDescription =
        "a retry of buckets %s, whose fence or activation timed out. If they always have a legacy transaction with more than %d ms to run, raise cutover.maxFenceWaitMs"
            .formatted(
                wave.stream().map(BucketState::getBucket).toList(), settings.maxFenceWaitMs());
    // Legacy writers queued behind the fence's lock request, and get this interval to proceed.
    environment.sleepFor(GATE_TIMEOUT);
  }

  /** Closes the fences, and returns whether every bucket became live in time. */
  private boolean activateBuckets(Fence.Automatic automaticFence, List<BucketState> armed)
      throws InterruptedException {
    long deadlineNanos = environment.getNanoTime() + ACTIVATION_TIMEOUT.toNanos();
    Supplier<Duration> timeout = () -> Duration.ofNanos(deadlineNanos - environment.getNanoTime());
    MarkerGate.Wave markers = gate.expectMarkers(armed);
    boolean approved = false;
    try {
      if (automaticFence.closeBuckets(owner, armed)
          && automaticFence.awaitStandbys(timeout.get()).isEmpty()) {
        environment.awaitCompletion(markers.arrival(), timeout.get());
        approved =
            markers.arrival().isDone()
                && awaitAppliedChanges(armed, timeout.get())
                && verifier.checkLastChanges(armed, timeout.get());
      }
    } finally {
      markers.approval().complete(approved);
    }
    return approved && waitUntil(() -> armed.stream().allMatch(this::isActivated), timeout.get());
  }

  private void awaitMarker(Fence.Manual manualFence, List<BucketState> pending)
      throws InterruptedException {
    if (catchUpBuckets(pending).size() == pending.size() && !gate.isHoldingManualMarker()) {
      verifier.checkBeforeMarker(pending);
      requestMarker(manualFence);
      waitUntil(gate::isHoldingManualMarker, IDLE_INTERVAL);
    }
    if (gate.isHoldingManualMarker() && awaitAppliedChanges(pending, GATE_TIMEOUT)) {
      verifier.checkRecentChanges(pending);
      // The check can fold whole buckets, during which the operator may have aborted.
      if (readRequestedBucketCount() > 0) {
        gate.approveManualMarker();
        // A refusal could not stop the markers in flight, so nothing is verified until they land.
        BooleanSupplier applied = () -> pending.stream().allMatch(gate::hasAppliedManualMarker);
        while (!waitUntil(applied, IDLE_INTERVAL) && readRequestedBucketCount() > 0) {
          waitDescription = "the partitions to apply the accepted marker";
        }
      }
    }
  }

  /** The legacy writers stop at the request, so it waits until a marker is known to verify. */
  private void requestMarker(Fence.Manual manualFence) {
    if (!markerRequested) {
      Optional<String> blocker = manualFence.checkTrialMarker();
      if (blocker.isPresent()) {
        waitDescription = blocker.get();
        return;
      }
      markerRequested = true;
      verifier.setMarkerExpected(true);
    }
    String cutoverId = context.readProgress().getCutoverId();
    if (cutoverId.isEmpty()) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE, "The cutover was requested without an ID, and now gets one");
    }
    manualFence.setMarkerRequested(true);
    waitDescription =
        "the fence marker: stop the legacy writers, then append the line that the SQL of pinlog import marker-sql --cutover-id %s prints to the change log%s"
            .formatted(cutoverId, manualFence.describeUnreadMarker().map(". "::concat).orElse(""));
  }

  private boolean awaitAppliedChanges(List<BucketState> states, Duration timeout)
      throws InterruptedException {
    Predicate<BucketState> applied = gate.createAppliedCondition();
    return waitUntil(() -> states.stream().allMatch(applied), timeout);
  }

  /** Returns the buckets that passed the gate. */
  private List<BucketState> catchUpBuckets(List<BucketState> wave) throws InterruptedException {
    sender.setPriorityBuckets(wave);
    if (waitUntil(
        () -> gate.isHoldingManualMarker() || wave.stream().allMatch(this::isCaughtUp),
        GATE_TIMEOUT)) {
      waitDescription = null;
      return wave;
    }
    waitDescription = "the lag of the next buckets to fall to " + settings.maxLagMs() + " ms";
    return wave.stream().filter(this::isCaughtUp).toList();
  }

  private boolean isCaughtUp(BucketState state) {
    return spool.getLagMs(state.getBucket()) <= settings.maxLagMs();
  }

  private CompletableFuture<BucketState> armBucket(BucketState state, long timeMs) {
    return buckets.updateBucket(
        state.getBucket(),
        ImportCommand.newBuilder()
            .setArm(
                FenceAttempt.newBuilder()
                    .setAttempt(state.getAttempt() + 1)
                    .setTimeMs(timeMs)
                    .setAwaitsStandbys(true)));
  }

  /** The sender's state can predate a rollback, so only a newer attempt counts. */
  private boolean isActivated(BucketState earlierState) {
    BucketState latest = sender.getLatestState(earlierState.getBucket());
    return Imports.isLive(latest.getPhase())
        && latest.getAttempt() > earlierState.getSettledAttempt();
  }

  private int readRequestedBucketCount() {
    ImportProgress progress = context.readProgress();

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
