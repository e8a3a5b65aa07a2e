package io.pinlog.simulator.imports;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.TransactionSnapshot;
import io.pinlog.importer.source.RowChange;
import io.pinlog.simulator.kernel.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The behavior of PostgreSQL on which the import depends. Each claim is one row with a revision.
 * Transaction IDs are not in commit order, and a commit reaches the log before snapshots see it. A
 * rollback does not flush the log, and a crash makes the server reuse every unflushed ID.
 */
final class SourceModel {
  static final int CLAIM_COUNT = 12;
  static final int CHUNK_COUNT = 3;

  /**
   * The entry at list index i has the offset i. {@code heartbeatTimeMs} is 0 unless it is a
   * heartbeat.
   */
  record LogEntry(
      long transactionId,
      SortedMap<Integer, Integer> revisionsByClaim,
      List<BucketState> markers,
      long heartbeatTimeMs) {}

  final List<LogEntry> log = new ArrayList<>();
  final int[] committedRevisions = new int[CLAIM_COUNT];
  final int[] visibleRevisions = new int[CLAIM_COUNT];
  final BitSet closedBuckets = new BitSet();
  long nextTransactionId = 1;
  long confirmedOffset;

  /** The standby has flushed the entries below this offset. */
  long standbyOffset;

  int slotId;
  int createdSlotId = -1;

  /** The generation that the source checks, and the latest one that an importer has resumed. */
  int recordedGeneration;

  int resumedGeneration;
  int restartCount;

  /** No commit completes before the next crash, but reads and rollbacks do. */
  boolean logStalled;

  /** Above every transaction ID in the flushed log. */
  private long flushedTransactionIdLimit = 1;

  private final ImportSimulation simulation;
  private final Scheduler scheduler;
  private final long[] lastAttempts = new long[ImportSimulation.BUCKET_COUNT];
  private final long[] fenceOffsets = new long[ImportSimulation.BUCKET_COUNT];
  private final SortedMap<Long, Set<Integer>> lockedClaimsByTransaction = new TreeMap<>();

  SourceModel(ImportSimulation simulation, Scheduler scheduler) {
    this.simulation = simulation;
    this.scheduler = scheduler;
  }

  static RowChange.Image createImage(int claim, int revision) {
    return new RowChange.Image(
        Integer.toString(claim), ByteString.copyFromUtf8("{\"revision\":" + revision + "}"));
  }

  /** Starts a transaction on one or two claims, and schedules the next. */
  void runWriters() {
    scheduler.scheduleTask(scheduler.drawDuration(400), this::runWriters);
    Set<Integer> claims =
        new TreeSet<>(
            scheduler.random.ints(scheduler.random.nextInt(1, 3), 0, CLAIM_COUNT).boxed().toList());
    if (claims.stream().map(ImportSimulation::computeBucket).anyMatch(closedBuckets::get)) {
      simulation.coverage.incrementCount(ImportPath.LEGACY_WRITE_REFUSED);
    } else if (streamLockedClaims().noneMatch(claims::contains)) {
      long transactionId = nextTransactionId++;
      lockedClaimsByTransaction.put(transactionId, claims);
      scheduleUnlessCrashed(
          scheduler.drawDuration(600), () -> commitTransaction(transactionId, claims));
    }
  }

  /** Rolls a transaction back, and schedules the next. */
  void runRollbacks() {
    scheduler.scheduleTask(10 + scheduler.drawDuration(100), this::runRollbacks);
    nextTransactionId++;
  }

  /** Lets the standby catch up, and schedules the next flush. During the faults, it can stall. */
  void runStandby() {
    standbyOffset = log.size();
    boolean stalls = simulation.isInFaultPhase() && scheduler.drawBoolean(0.01);
    scheduler.scheduleTask(10 + scheduler.drawDuration(stalls ? 5_000 : 40), this::runStandby);
  }

  boolean isFenceOnStandby(int bucket) {
    return fenceOffsets[bucket] < standbyOffset;
  }

  void stallLogAndCrash() {
    logStalled = true;
    scheduleUnlessCrashed(scheduler.drawDuration(3_000), this::crashServer);
  }

  long appendMessage(List<BucketState> markers, long heartbeatTimeMs) {
    appendAndFlush(new LogEntry(nextTransactionId++, new TreeMap<>(), markers, heartbeatTimeMs));
    return log.size();
  }

  TransactionSnapshot takeSnapshot() {
    if (!Arrays.equals(committedRevisions, visibleRevisions)) {
      simulation.coverage.incrementCount(ImportPath.COMMIT_MISSING_FROM_SNAPSHOT);
    }
    return TransactionSnapshot.newBuilder()
        .setXmin(
            lockedClaimsByTransaction.isEmpty()
                ? nextTransactionId
                : lockedClaimsByTransaction.firstKey())
        .setXmax(nextTransactionId)
        .addAllInProgress(lockedClaimsByTransaction.keySet())
        .build();
  }

  /** Returns false while a writer holds the lock of one of the buckets. */
  boolean closeFences(List<BucketState> buckets) {
    if (streamLockedClaims()
        .map(ImportSimulation::computeBucket)
        .anyMatch(locked -> buckets.stream().anyMatch(state -> state.getBucket() == locked))) {
      return false;
    }
    List<BucketState> closed =
        buckets.stream()
            .filter(state -> lastAttempts[state.getBucket()] < state.getAttempt())
            .toList();
    for (BucketState state : closed) {
      lastAttempts[state.getBucket()] = state.getAttempt();
      closedBuckets.set(state.getBucket());
      fenceOffsets[state.getBucket()] = log.size();
    }
    appendMessage(closed, 0);
    return true;
  }

  void reopenFences(List<BucketState> buckets) {
    for (BucketState state : buckets) {
      if (lastAttempts[state.getBucket()] <= state.getAttempt()) {
        ImportInvariant.SINGLE_WRITER.checkCondition(
            !simulation.liveBuckets.get(state.getBucket()),
            "the fence of live bucket " + state.getBucket() + " was reopened");
        lastAttempts[state.getBucket()] = state.getAttempt();
        closedBuckets.clear(state.getBucket());
      }
    }
  }

  private void commitTransaction(long transactionId, Set<Integer> claims) {
    if (logStalled) {
      return;
    }
    SortedMap<Integer, Integer> revisions = new TreeMap<>();
    claims.forEach(claim -> revisions.put(claim, ++committedRevisions[claim]));
    appendAndFlush(new LogEntry(transactionId, revisions, List.of(), 0));
    scheduleUnlessCrashed(
        scheduler.drawDuration(600),
        () -> {
          revisions.forEach((claim, revision) -> visibleRevisions[claim] = revision);
          lockedClaimsByTransaction.remove(transactionId);
        });
  }

  private void appendAndFlush(LogEntry entry) {
    log.add(entry);
    flushedTransactionIdLimit = nextTransactionId;
  }

  /** Recovery makes the logged commits visible and aborts the other transactions. */
  private void crashServer() {
    if (flushedTransactionIdLimit < nextTransactionId) {
      simulation.coverage.incrementCount(ImportPath.TRANSACTION_IDS_REUSED);
    }
    nextTransactionId = flushedTransactionIdLimit;
    System.arraycopy(committedRevisions, 0, visibleRevisions, 0, CLAIM_COUNT);
    lockedClaimsByTransaction.clear();
    logStalled = false;
    restartCount++;
  }

  private void scheduleUnlessCrashed(long delayMillis, Runnable task) {
    int expectedRestartCount = restartCount;
    scheduler.scheduleTask(
        delayMillis,
        () -> {
          if (restartCount == expectedRestartCount) {
            task.run();
          }
        });
  }

  private Stream<Integer> streamLockedClaims() {
    return lockedClaimsByTransaction.values().stream().flatMap(Set::stream);
  }
}
