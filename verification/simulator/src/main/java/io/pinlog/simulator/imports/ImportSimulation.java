package io.pinlog.simulator.imports;

import io.pinlog.api.Imports;
import io.pinlog.api.Protocol;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.simulator.cluster.ReplicatedStore;
import io.pinlog.simulator.kernel.Coverage;
import io.pinlog.simulator.kernel.Scheduler;
import io.pinlog.simulator.kernel.Violation;
import io.pinlog.simulator.workload.Workload;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One run: an import under faults, then its cutover, then a check of every replica's streams. */
public final class ImportSimulation {
  static final String STREAM_PREFIX = "claim/legacy:";
  static final int BUCKET_COUNT = 4;

  private static final int PARTITION_COUNT = 2;
  private static final long FAULT_PHASE_MS = 25_000;
  private static final long RECOVERY_TIMEOUT_MS = 120_000;

  final Scheduler scheduler;
  final Coverage coverage = new Coverage(List.of(ImportPath.values()));
  final BitSet acquiredBuckets = new BitSet();
  final BitSet copiedBuckets = new BitSet();
  final BitSet liveBuckets = new BitSet();
  final int[] rollbackCounts = new int[BUCKET_COUNT];
  final SourceModel source;
  final WorkerModel worker = new WorkerModel(this);

  /** Without verification, a lost change shows in the final streams instead of stopping the run. */
  final boolean verificationEnabled;

  private final ImportPrograms programs;
  private final ReplicatedStore store;
  private final List<ImportProcess> importers = new ArrayList<>();
  private final double messageDelayProbability;
  private long requestCount;

  private ImportSimulation(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.messageDelayProbability = scheduler.drawElement(List.of(0.0, 0.005, 0.03));
    this.verificationEnabled = scheduler.drawBoolean(0.7);
    this.source = new SourceModel(this, scheduler);
    this.programs = new ImportPrograms(this, scheduler);
    // With few faults in the store, the import reaches its later phases during its own faults.
    this.store =
        new ReplicatedStore(
            scheduler,
            IntStream.rangeClosed(0, PARTITION_COUNT)
                .<Workload>mapToObj(
                    groupId ->
                        new GroupModel(
                            this,
                            groupId,
                            groupId == Protocol.METADATA_GROUP_ID
                                ? SlotRange.getDefaultInstance()
                                : Imports.computeSlots(PARTITION_COUNT, groupId - 1)))
                .toList(),
            scheduler.drawElement(List.of(2_000L, FAULT_PHASE_MS)));
  }

  /**
   * Runs the simulation that {@code seed} determines, on the current platform thread.
   *
   * @throws Violation if an invariant does not hold
   */
  public static Coverage runSeed(long seed, @Nullable Consumer<String> traceOutput) {
    return new ImportSimulation(new Scheduler(seed, traceOutput)).runImport();
  }

  static int computeBucket(int claim) {
    return Imports.computeBucket(BUCKET_COUNT, Slots.computeSlot(STREAM_PREFIX + claim));
  }

  String createRequestId() {
    return Long.toString(++requestCount);
  }

  Response createMapResponse() {
    return store.createMapResponse();
  }

  boolean isInFaultPhase() {
    return scheduler.getTimeMillis() < FAULT_PHASE_MS;
  }

  /** Returns whether a bucket is writable in neither system. */
  boolean hasFencedBucket() {
    return !source.closedBuckets.equals(liveBuckets);
  }

  long drawMessageDelayMs() {
    return scheduler.drawDuration(
        isInFaultPhase() && scheduler.drawBoolean(messageDelayProbability) ? 8_000 : 5);
  }

  /** Picks any node that considers itself the leader. Without one, the request is lost. */
  void deliverRequest(Request request, Consumer<Response> responseHandler) {
    int groupId = store.resolveGroupId(request);
    List<ReplicatedStore.StoreProcess> leaders =
        LongStream.rangeClosed(1, store.getNodeCount())
            .mapToObj(store::findProcess)
            .flatMap(Optional::stream)
            .filter(process -> process.findLedGroup(groupId).isPresent())
            .toList();
    if (!leaders.isEmpty()) {
      scheduler.drawElement(leaders).executeRequest(groupId, request, responseHandler);
    }
  }

  void scheduleTargetedFault() {
    if (scheduler.drawBoolean(0.3)) {
      scheduler.scheduleTask(scheduler.drawDuration(100), this::injectFault);
    }
  }

  /** The store's own faults rarely split a partition after a bucket has become live. */
  void scheduleTargetedSplit(int groupId) {
    if (isInFaultPhase() && scheduler.drawBoolean(0.2)) {
      scheduler.scheduleTask(scheduler.drawDuration(100), () -> store.requestSplit(groupId));
    }
  }

  private Coverage runImport() {
    List<ImportProcess> processes =
        new ArrayList<>(
            List.of(
                new ImportProcess(this, programs::runOperator),
                new ImportProcess(this, programs::runPausedOperator),
                new ImportProcess(this, programs::runWatchdog),
                new ImportProcess(this, programs::runCache),
                new ImportProcess(this, programs::runWriter)));
    source.runWriters();
    source.runRollbacks();
    source.runStandby();
    double faultProbability = scheduler.drawElement(List.of(0.01, 0.03, 0.08));
    waitUntil(
        "the cutover completes",
        () -> {
          if (scheduler.drawBoolean(faultProbability)) {
            injectFault();
          }
          if (programs.created
              && !programs.completed
              && (importers.isEmpty() || !importers.getLast().isRunning())
              && scheduler.drawBoolean(0.3)) {
            startImporter();
          }
          return programs.completed && store.haveFaultsEnded();
        });
    processes.addAll(importers);
    processes.forEach(ImportProcess::killProcess);
    // Delayed messages must arrive before the replicas are compared.
    scheduler.runFor(Math.clamp(FAULT_PHASE_MS + 8_000 - scheduler.getTimeMillis(), 0, 8_000));
    waitUntil(
        "every thread ends",
        () -> processes.stream().allMatch(process -> process.threads.haveTerminated()));
    store.checkConvergence();
    return coverage;
  }

  private void startImporter() {
    importers.add(new ImportProcess(this, programs::runImporter));
  }

  private void injectFault() {
    if (!isInFaultPhase() || importers.isEmpty() || !importers.getLast().isRunning()) {
      return;
    }
    ImportPath fault =
        scheduler.drawElement(
            List.of(
                ImportPath.IMPORTER_KILLED,
                ImportPath.IMPORTER_PAUSED,
                ImportPath.SOURCE_RESTARTED));
    scheduler.writeTrace(() -> "fault " + fault);
    coverage.incrementCount(fault);
    coverage.incrementCount(
        hasFencedBucket()
            ? ImportPath.IMPORTER_FAULT_WHILE_FENCED
            : copiedBuckets.cardinality() < BUCKET_COUNT
                ? ImportPath.IMPORTER_FAULT_IN_COPY
                : ImportPath.IMPORTER_FAULT_IN_FEED);
    switch (fault) {
      case IMPORTER_KILLED -> importers.getLast().killProcess();
      case IMPORTER_PAUSED -> {
        importers.getLast().pauseProcess(scheduler.random.nextInt(5_000));
        if (scheduler.drawBoolean(0.7)) {
          startImporter();
        }
      }
      default -> source.stallLogAndCrash();
    }
  }

  private void waitUntil(String goal, BooleanSupplier condition) {
    for (long elapsedMs = 0; !condition.getAsBoolean(); elapsedMs += 100) {
      ImportInvariant.LIVENESS.checkCondition(
          elapsedMs < RECOVERY_TIMEOUT_MS, "timed out waiting until " + goal);
      scheduler.runFor(100);
    }
  }
}
