package io.pinlog.importer.cutover;

import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.SourceDescription;
import io.pinlog.api.v1.VerificationProgress;
import io.pinlog.importer.config.ImportConfiguration;
import io.pinlog.importer.environment.ImportEnvironment;
import io.pinlog.importer.environment.ParallelTasks;
import io.pinlog.importer.feed.FeedSender;
import io.pinlog.importer.source.ChangeSource;
import io.pinlog.importer.state.BucketClient;
import io.pinlog.importer.state.VerificationStore;
import io.pinlog.importer.verify.ChecksumComparison;
import io.pinlog.importer.verify.MappingCheck;
import io.pinlog.importer.verify.MappingException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether buckets may be cut over: their rows must match the source, and their streams must
 * fold through the workflow's mapping. Different rows throw {@code IMPORT_GAP}, and a failing
 * mapping throws {@link MappingException}. The getters are thread-safe, and so are the checks of
 * recent and last changes in different buckets.
 */
public final class CutoverVerifier {
  private static final Duration FEED_POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration DEPLOYMENT_POLL_INTERVAL = Duration.ofSeconds(2);

  /** After a round that folds no more than this, few changes are left for the fence. */
  private static final int MAX_FINAL_ROUND_STREAM_COUNT = 64;

  private final ImportEnvironment environment;
  private final boolean enabled;
  private final int priorityBucketCount;
  private final int bucketCount;
  private final ChangeSource source;
  private final SourceDescription description;
  private final FeedSender sender;
  private final MarkerGate gate;
  private final VerificationStore store;
  private final ChecksumComparison comparison;

  private final MappingCheck mapping;

  private volatile String rewriteVersion = "";
  private volatile BitSet liveBuckets = new BitSet();
  private volatile @Nullable Failure mappingFailure;
  private int deploymentBucket;
  private long checkedGeneration;
  private long nextDeploymentPollNanos;

  public CutoverVerifier(
      ImportConfiguration configuration,
      ImportDefinition definition,
      ChangeSource source,
      BucketClient buckets,
      FeedSender sender,
      MarkerGate gate) {
    this.environment = buckets.getEnvironment();
    this.enabled = configuration.verification().enabled();
    this.bucketCount = definition.getNamespace().getBucketCount();
    this.priorityBucketCount = configuration.cutover().computeConcurrency(bucketCount);
    this.source = source;
    this.description = definition.getSource();
    this.sender = sender;
    this.gate = gate;
    this.store = new VerificationStore(buckets);
    this.comparison = new ChecksumComparison(configuration, definition, source, buckets, store);
    this.mapping =
        new MappingCheck(
            buckets,
            store,
            sender::getLatestState,
            configuration.verification().maxRowsPerSecond());
    this.nextDeploymentPollNanos = environment.getNanoTime();
  }

  /** A later restart of the source breaks its connections, and so ends this object's session. */
  public void loadState(List<BucketState> states) {
    String version = source.readRewriteVersion(description);
    if (!enabled && !version.isEmpty()) {
      throw new PinlogException(
          ErrorCode.IMPORT_GAP,
          "The tables %s were altered and rewritten, and the feed does not carry new values. Enable the verification, which compares them, or run pinlog import resync"
              .formatted(version));
    }
    rewriteVersion = version;
    store.loadState(source.readIncarnation() + version);
    List<BucketState> importing =
        states.stream().filter(state -> !Imports.isLive(state.getPhase())).toList();
    setImportingBuckets(importing);
    if (!enabled) {
      discardVerification(importing);
    }
  }

  /**
   * Thread-safe. Ends the session after a rewrite, so that the next one compares the rows again.
   */
  public void requireNoRewrite() {
    String version = source.readRewriteVersion(description);
    if (!version.equals(rewriteVersion)) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE, "A rewrite of the tables " + version + " may have changed values");
    }
  }

  public VerificationProgress getProgress() {
    VerificationProgress.Builder progress = store.computeProgress(liveBuckets);
    Optional.ofNullable(mappingFailure).ifPresent(progress::setMappingFailure);
    return (enabled ? progress : progress.clearPercent()).build();
  }

  Optional<String> describeWait() {
    return mapping.describeWait();
  }

  boolean needsVerification(List<BucketState> importing) {
    return enabled
        && importing.stream()
            .map(BucketState::getBucket)
            .anyMatch(
                bucket ->
                    !store.isCompared(bucket) || store.findMappingCheckpoint(bucket).isEmpty());
  }

  /** Verifies what is left of {@code importing}, which are all the buckets that are not live. */
  void verifyBuckets(List<BucketState> importing, BooleanSupplier cutoverRequested)
      throws InterruptedException {
    setImportingBuckets(importing);
    if (!enabled) {
      discardVerification(importing);
    } else if (!importing.isEmpty()) {
      comparison.requireCurrentColumns(importing);
      deploymentBucket = importing.getLast().getBucket();
      ParallelTasks.processItems(
          environment,
          List.<ParallelTasks.Task>of(
              () -> checkMapping(importing), () -> compareRows(importing, cutoverRequested)),
          /* maxThreadCount= */ 2,
          ParallelTasks.Task::run);
      store.saveState();
    } else {
      compareRows(importing, cutoverRequested);
      store.saveState();
    }
  }

  void recordFailure(MappingException failure) {
    mappingFailure = failure.getFailure();
    deploymentBucket = failure.getBucket();
    checkedGeneration = failure.getGeneration();
    store.clearMappingCheckpoint(failure.getBucket());
    store.saveState();
  }

  /** Returns whether a rollout may have broken or repaired the mapping since its last check. */
  boolean hasDeploymentChanged() throws InterruptedException {
    if (!enabled
        || liveBuckets.cardinality() == bucketCount
        || environment.getNanoTime() - nextDeploymentPollNanos < 0) {
      return false;
    }
    nextDeploymentPollNanos = environment.getNanoTime() + DEPLOYMENT_POLL_INTERVAL.toNanos();
    return mapping.readGeneration(deploymentBucket) != checkedGeneration;
  }

  /** Folds the changes since the last check, and whole buckets whose release has changed. */
  void checkRecentChanges(List<BucketState> states) {
    if (enabled) {
      comparison.requireCurrentColumns(states);
      mapping.checkBuckets(states, () -> {});
      checkChangedBuckets(states);
    }
  }

  /**
   * Folds the changes since the last check while a manual marker is awaited. A new release is found
   * by {@link #hasDeploymentChanged}, and at the latest by the marker's {@link
   * #checkRecentChanges}.
   */
  void checkBeforeMarker(List<BucketState> states) {
    if (mapping.isMarkerExpected()) {
      checkChangedBuckets(states);
    } else {
      checkRecentChanges(states);
    }
  }

  void setMarkerExpected(boolean expected) {
    mapping.setMarkerExpected(expected);
  }

  /** Folds the changes since the last check, in rounds that get shorter, while writes continue. */
  private void checkChangedBuckets(List<BucketState> states) {
    for (long previousCount = Long.MAX_VALUE; enabled; ) {
      long streamCount = mapping.checkBuckets(mapping.selectChangedBuckets(states), () -> {});
      if (streamCount <= MAX_FINAL_ROUND_STREAM_COUNT || streamCount > previousCount / 2) {
        return;
      }
      previousCount = streamCount;
    }
  }

  /** Folds the changes since {@link #checkRecentChanges}. Returns false after {@code timeout}. */
  boolean checkLastChanges(List<BucketState> states, Duration timeout) throws InterruptedException {
    List<BucketState> changed = enabled ? mapping.selectChangedBuckets(states) : List.of();
    return changed.isEmpty()
        || ParallelTasks.runWithTimeout(
            environment, timeout, () -> mapping.checkFencedBuckets(changed));
  }

  private void checkMapping(List<BucketState> importing) throws InterruptedException {
    checkedGeneration = mapping.readGeneration(deploymentBucket);
    mappingFailure = null;
    mapping.checkBuckets(importing, store::saveStateIfDue);
  }

  private void compareRows(List<BucketState> importing, BooleanSupplier cutoverRequested)
      throws InterruptedException {
    // A bucket with a quarantined change is known to differ, and stays unverified.
    Stream<BucketState> live =
        liveBuckets.stream()
            .filter(store::needsNewComparison)
            .mapToObj(sender::getLatestState)
            .filter(state -> state.getQuarantinedChangeCount() == 0);
    List<BucketState> pending =
        Stream.concat(
                live, importing.stream().filter(state -> !store.isCompared(state.getBucket())))
            .toList();
    if (!pending.isEmpty()) {
      comparison.scanSource();
      long offset = source.emitHeartbeat();
      while (!gate.hasRead(offset)) {
        awaitFeedProgress(pending, gate.createAppliedCondition(), cutoverRequested);
      }
      Predicate<BucketState> applied = gate.createAppliedCondition();
      while (!pending.stream().allMatch(applied)) {
        awaitFeedProgress(pending, applied, cutoverRequested);
      }
      sender.setPriorityBuckets(List.of());
      comparison.compareBuckets(pending);
    }
    store.clearScan();
  }

  /** A cutover is accepted at any lag, so the feed's rate limit must not delay its verification. */
  private void awaitFeedProgress(
      List<BucketState> states, Predicate<BucketState> applied, BooleanSupplier cutoverRequested)
      throws InterruptedException {
    int count = cutoverRequested.getAsBoolean() ? priorityBucketCount : 0;
    sender.setPriorityBuckets(states.stream().filter(applied.negate()).limit(count).toList());
    environment.sleepFor(FEED_POLL_INTERVAL);
  }

  /** Keeps a cutover without the final checks from being reported as verified. */
  private void discardVerification(List<BucketState> importing) {
    importing.forEach(state -> store.clearMappingCheckpoint(state.getBucket()));
    store.saveState();
  }

  private void setImportingBuckets(List<BucketState> importing) {
    BitSet live = new BitSet();
    live.set(0, bucketCount);
    importing.forEach(state -> live.clear(state.getBucket()));
    liveBuckets = live;
  }
}
