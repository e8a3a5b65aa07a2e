package io.pinlog.importer.cutover;

import static io.pinlog.importer.cutover.CutoverParts.GATE_TIMEOUT;
import static io.pinlog.importer.cutover.CutoverParts.IDLE_INTERVAL;

import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.importer.feed.FeedSender;
import io.pinlog.importer.source.Fence;
import io.pinlog.importer.state.BucketClient;
import io.pinlog.importer.verify.MappingException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Verifies every bucket, and then cuts over those that the operator has requested: each by itself
 * behind an automatic fence, or all at the marker of a manual one.
 */
public final class CutoverCoordinator {
  private final CutoverParts parts;
  private final BucketClient buckets;
  private final Fence fence;
  private final FeedSender sender;
  private final MarkerGate gate;
  private final CutoverVerifier verifier;
  private final CutoverContext context;
  private boolean wasRequested;
  private boolean markerRequested;
  private boolean deploymentChanged;
  private volatile @Nullable String waitDescription;

  public CutoverCoordinator(CutoverParts parts, MarkerGate gate) {
    this.parts = parts;
    this.buckets = parts.buckets();
    this.fence = parts.fence();
    this.sender = parts.sender();
    this.gate = gate;
    this.verifier = parts.verifier();
    this.context = parts.context();
  }

  /** Cuts over the requested buckets until all are live. Every chunk must be loaded. */
  public void cutOverBuckets() throws InterruptedException {
    // Each new request verifies the changes since the last one before it fences any bucket.
    int verifiedRequestCount = -1;
    while (true) {
      int requestedCount = parts.readRequestedBucketCount();
      parts.spool().setManualFenceAllowed(requestedCount > 0);
      wasRequested |= requestedCount > 0;
      if (requestedCount == 0) {
        stopWaiting();
        if (wasRequested) {
          discardHeldMarker();
        }
      }
      try {
        if (requestedCount > verifiedRequestCount || hasDeploymentChanged()) {
          verifyBuckets(listImportingBuckets());
        } else if (requestedCount == 0 || !advanceCutover(requestedCount)) {
          stopWaiting();
          if (requestedCount == buckets.getNamespace().getBucketCount()) {
            return;
          }
          buckets.getEnvironment().sleepFor(IDLE_INTERVAL);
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
    List<BucketState> pending =
        importing.stream().filter(state -> state.getBucket() < requestedCount).toList();
    if (pending.isEmpty()) {
      return false;
    }
    if (verifier.needsVerification(importing)) {
      verifyBuckets(importing);
      return true;
    }
    switch (fence) {
      case Fence.Automatic automatic -> runCutover(automatic, pending, requestedCount);
      case Fence.Manual manual -> awaitMarker(manual, pending);
    }
    return true;
  }

  private void verifyBuckets(List<BucketState> importing) throws InterruptedException {
    waitDescription = null;
    deploymentChanged = false;
    verifier.verifyBuckets(importing, () -> parts.readRequestedBucketCount() > 0);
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
    return parts.resolver().resolveAllAttempts().stream()
        .filter(state -> !Imports.isLive(state.getPhase()))
        .toList();
  }

  private void runCutover(
      Fence.Automatic automaticFence, List<BucketState> pending, int requestedCount)
      throws InterruptedException {
    try (CutoverRun run =
        new CutoverRun(parts, automaticFence, blocker -> waitDescription = blocker.orElse(null))) {
      run.cutOverBuckets(
          pending,
          waiting ->
              parts.readRequestedBucketCount() != requestedCount
                  || hasDeploymentChanged()
                  || verifier.needsVerification(waiting));
    }
  }

  /** Stays true until the next verification. */
  private boolean hasDeploymentChanged() throws InterruptedException {
    deploymentChanged = deploymentChanged || verifier.hasDeploymentChanged();
    return deploymentChanged;
  }

  private void awaitMarker(Fence.Manual manualFence, List<BucketState> pending)
      throws InterruptedException {
    if (catchUpBuckets(pending) && !gate.isHoldingManualMarker()) {
      verifier.checkBeforeMarker(pending);
      requestMarker(manualFence);
      parts.waitUntil(gate::isHoldingManualMarker, IDLE_INTERVAL);
    }
    if (gate.isHoldingManualMarker() && awaitAppliedChanges(pending, GATE_TIMEOUT)) {
      verifier.checkRecentChanges(pending);
      // The check can fold whole buckets, during which the operator may have aborted.
      if (parts.readRequestedBucketCount() > 0) {
        gate.approveManualMarker();
        // A refusal could not stop the markers in flight, so nothing is verified until they land.
        BooleanSupplier applied = () -> pending.stream().allMatch(gate::hasAppliedManualMarker);
        while (!parts.waitUntil(applied, IDLE_INTERVAL) && parts.readRequestedBucketCount() > 0) {
          waitDescription =
              "the partitions to apply the accepted marker"
                  + manualFence.describeUnreadMarker().map(". "::concat).orElse("");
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
    return parts.waitUntil(() -> states.stream().allMatch(applied), timeout);
  }

  private boolean catchUpBuckets(List<BucketState> pending) throws InterruptedException {
    sender.setPriorityBuckets(pending);
    boolean caughtUp =
        parts.waitUntil(
            () -> gate.isHoldingManualMarker() || pending.stream().allMatch(parts::isCaughtUp),
            GATE_TIMEOUT);
    waitDescription = caughtUp ? null : parts.describeLagWait();
    return caughtUp;
  }
}
