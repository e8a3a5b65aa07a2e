package io.pinlog.importer.cutover;

import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ImportPhase;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.importer.config.ImportConfiguration;
import io.pinlog.importer.environment.ImportEnvironment;
import io.pinlog.importer.feed.FeedSender;
import io.pinlog.importer.feed.Spool;
import io.pinlog.importer.source.Fence;
import io.pinlog.importer.source.SourceOwner;
import io.pinlog.importer.state.BucketClient;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** The parts of a session that a cutover uses. Thread-safe. */
public record CutoverParts(
    ImportConfiguration.Cutover settings,
    BucketClient buckets,
    Fence fence,
    SourceOwner owner,
    Spool spool,
    FeedSender sender,
    FenceMarkers markers,
    CutoverVerifier verifier,
    CutoverContext context) {
  /** How long a condition before a fence is awaited, until the others are checked again. */
  static final Duration GATE_TIMEOUT = Duration.ofMillis(500);

  static final Duration IDLE_INTERVAL = Duration.ofMillis(100);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  AttemptResolver resolver() {
    return new AttemptResolver(buckets, fence, owner);
  }

  boolean isCaughtUp(BucketState state) {
    return spool.getLagMs(state.getBucket()) <= settings.maxLagMs();
  }

  String describeLagWait() {
    return "the lag of the next buckets to fall to " + settings.maxLagMs() + " ms";
  }

  int readRequestedBucketCount() {
    ImportProgress progress = context.readProgress();
    return progress.getPhase() == ImportPhase.IMPORT_PHASE_CUTTING_OVER
        ? progress.getCutoverBucketCount()
        : 0;
  }

  boolean waitUntil(BooleanSupplier condition, Duration timeout) throws InterruptedException {
    ImportEnvironment environment = buckets.getEnvironment();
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
