package io.pinlog.importer;

import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.AcquireBucketRequest;
import io.pinlog.api.v1.BucketPhase;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FenceAttempt;
import io.pinlog.api.v1.ImportAction;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.ImportPhase;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.importer.cutover.AttemptResolver;
import io.pinlog.importer.environment.ImportEnvironment;
import io.pinlog.importer.environment.ParallelTasks;
import io.pinlog.importer.environment.SystemImportEnvironment;
import io.pinlog.importer.source.ChangeSource;
import io.pinlog.importer.source.Fence;
import io.pinlog.importer.source.SourceOwner;
import io.pinlog.importer.state.BucketClient;
import io.pinlog.importer.state.BucketPlacement;
import io.pinlog.importer.state.ImportRegistry;
import io.pinlog.importer.state.VerificationStore;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Observes and controls an import from any process. Every method blocks and is safe to repeat. */
public final class ImportAdministrator {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private static final Duration MEASUREMENT_TIMEOUT = Duration.ofSeconds(3);
  private static final int MAX_RECORDED_ACTIONS = 100;

  private final ImportEnvironment environment;
  private final ImportRegistry registry;
  private final ImportDefinition definition;
  private final ImportNamespace namespace;
  private final String name;
  private final BucketClient buckets;

  /** Throws {@code NOT_FOUND} if no importer has created the import yet. */
  public ImportAdministrator(RequestExecutor executor, String name) {
    this(SystemImportEnvironment.INSTANCE, executor, name);
  }

  public ImportAdministrator(ImportEnvironment environment, RequestExecutor executor, String name) {
    this.environment = environment;
    this.registry = new ImportRegistry(executor);
    this.definition = registry.getDefinition(name);
    this.namespace = definition.getNamespace();
    this.name = name;
    this.buckets = new BucketClient(environment, executor, namespace);
  }

  /** Does not connect to the source, so the retained log size is known only with an importer. */
  public ImportStatus getStatus() {
    return readStatus(_ -> Optional.empty());
  }

  /** Like {@link #getStatus}, but asks the source for a log size that no importer reports. */
  public ImportStatus measureStatus() {
    return readStatus(this::measureRetainedBytes);
  }

  private Optional<Long> measureRetainedBytes(ChangeSource source) {
    AtomicLong bytes = new AtomicLong();
    try {
      return ParallelTasks.runWithTimeout(
              environment, MEASUREMENT_TIMEOUT, () -> bytes.set(source.getRetainedBytes()))
          ? Optional.of(bytes.get())
          : Optional.empty();
    } catch (PinlogException e) {
      return Optional.empty();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    }
  }

  private ImportStatus readStatus(Function<ChangeSource, Optional<Long>> retainedBytesReader) {
    long nowMs = System.currentTimeMillis();
    ImportProgress progress = registry.getProgress(name);
    try (ChangeSource source = environment.createSource(namespace)) {
      return ImportStatus.create(
          definition,
          progress,
          nowMs,
          buckets.listBuckets(),
          source.formatOffset(progress.getCheckpoint()),
          () -> retainedBytesReader.apply(source));
    }
  }

  /**
   * Polls until {@code condition} holds. Throws if the importer fails or the import is abandoned.
   */
  public ImportStatus awaitStatus(Predicate<ImportStatus> condition) throws InterruptedException {
    while (true) {
      ImportStatus status = getStatus();
      if (condition.test(status)) {
        return status;
      }
      if (status.phase() == ImportStatus.Phase.ABANDONED) {
        throw createConflict("was abandoned");
      }
      if (status.failure() != null) {
        throw new PinlogException(
            status.failure().code(), "The importer has stopped: " + status.failure().message());
      }
      // Each poll queries every partition.
      environment.sleepFor(
          POLL_INTERVAL.multipliedBy(
              BucketPlacement.computeScaleFactor(namespace.getBucketCount())));
    }
  }

  /** Cuts every bucket over, at any lag, and waits for the import to complete. */
  public ImportStatus cutOverImport(Consumer<ImportStatus> listener) throws InterruptedException {
    return cutOverBuckets(namespace.getBucketCount(), listener);
  }

  /** Cuts the first {@code bucketCount} buckets over, and waits until they are live. */
  public ImportStatus cutOverBuckets(int bucketCount, Consumer<ImportStatus> listener)
      throws InterruptedException {
    requestCutover(bucketCount);
    return awaitStatus(
        status -> {
          listener.accept(status);
          return switch (status.phase()) {
            case COPYING, STREAMING -> {
              ImportStatus.FailureReport failure = status.mappingFailure();
              throw failure == null
                  ? createConflict("had its cutover aborted or rolled back")
                  : ImportStatus.createRefusal(failure.code(), failure.message());
            }
            case CUTTING_OVER ->
                bucketCount < status.bucketCount()
                    && status.liveBucketCount() >= bucketCount
                    && areFirstBucketsLive(bucketCount);
            case COMPLETED -> true;
            case ABANDONED -> false;
          };
        });
  }

  /** An aborted cutover can have left any other buckets live. */
  private boolean areFirstBucketsLive(int bucketCount) {
    return buckets.listBuckets().stream()
            .filter(state -> state.getBucket() < bucketCount && Imports.isLive(state.getPhase()))
            .count()
        == bucketCount;
  }

  /** Asks the importer to cut the first {@code bucketCount} buckets over once they are copied. */
  public void requestCutover(int bucketCount) {
    try (ChangeSource source = environment.createSource(namespace)) {
      if (source.getFence() instanceof Fence.Manual && bucketCount != namespace.getBucketCount()) {
        throw new PinlogException(
            ErrorCode.INVALID_ARGUMENT,
            "Import %s reads a change log, whose fence marker covers all buckets: expected %d buckets, found %d"
                .formatted(name, namespace.getBucketCount(), bucketCount));
      }
      if (bucketCount < 1 || bucketCount > namespace.getBucketCount()) {
        throw new PinlogException(
            ErrorCode.INVALID_ARGUMENT,
            "Import %s: expected 1 to %d buckets, found %d"
                .formatted(name, namespace.getBucketCount(), bucketCount));
      }
      registry.updateProgress(
          name,
          progress -> {
            if (progress.getPhase() != ImportPhase.IMPORT_PHASE_COMPLETED) {
              requireInProgress(progress.getPhase());
              if (progress.getPhase() != ImportPhase.IMPORT_PHASE_CUTTING_OVER
                  || bucketCount > progress.getCutoverBucketCount()) {
                requireCurrentImporter(progress);
              }
              if (source.getFence() instanceof Fence.Manual) {
                CutoverIds.assignId(progress);
              }
              recordAction(progress, "cutover", environment)
                  .setPhase(ImportPhase.IMPORT_PHASE_CUTTING_OVER)
                  .setCutoverBucketCount(Math.max(bucketCount, progress.getCutoverBucketCount()));
            }
          });
    }
  }

  /**
   * An importer of release 0.3.0 would not await the source's standbys, and would let a change
   * log's writers stop for a marker that lacks this cutover's ID.
   */
  private void requireCurrentImporter(ImportProgress.Builder progress) {
    if (progress.getTrialOwnerEpoch() != ImporterEpochs.getOwnerEpoch(progress)) {
      throw createConflict(
          "was last run by an earlier release; run pinlog import start with this one first");
    }
  }

  /** Stops the cutover and reopens its fences. Live buckets stay live, and the feed continues. */
  public void abortCutover() {
    stopCutover("abort");
  }

  private void stopCutover(String action) {
    fenceMarkers(
        progress -> {
          requireInProgress(progress.getPhase());
          recordAction(progress, action, environment)
              .setPhase(ImportPhase.IMPORT_PHASE_IMPORTING)
              .clearCutoverBucketCount()
              .clearWaitingFor();
        });
    resolveAttempts();
  }

  /**
   * Stops the cutover and returns the live buckets to the source. Throws {@code CONFLICT}, and
   * changes nothing, if a workflow has appended. An append during the call keeps its bucket live.
   * So does a restore or a promotion, which is reported after the other buckets have been returned.
   */
  public void rollBackCutover() {
    List<BucketState> states = buckets.listBuckets();
    boolean hasLiveBucket = states.stream().anyMatch(state -> Imports.isLive(state.getPhase()));
    Set<Integer> restoredBuckets = new HashSet<>();
    if (hasLiveBucket) {
      try (ChangeSource source = environment.createSource(namespace)) {
        source.requireOwner(buckets.readSourceOwner());
        // An importer completes no bucket until all are live.
        if (source.getFence() instanceof Fence.Automatic
            && !states.stream().allMatch(state -> Imports.isLive(state.getPhase()))) {
          states.stream()
              .filter(state -> state.getPhase() == BucketPhase.BUCKET_COMPLETED)
              .forEach(state -> restoredBuckets.add(state.getBucket()));
        }
      }
    }
    Predicate<BucketState> isReturnable = state -> !restoredBuckets.contains(state.getBucket());
    try {
      BucketClient.awaitAll(
          states.stream()
              .filter(isReturnable)
              .map(
                  state ->
                      buckets.sendCommand(
                          state.getBucket(),
                          ImportCommand.newBuilder()
                              .setCheckRollback(Empty.getDefaultInstance()))));
    } catch (PinlogException e) {
      // This call may repeat a partly refused one, whose reopenings a failover has lost.
      throw e.getCode() == ErrorCode.CONFLICT ? replicateReopeningsAfter(e) : e;
    }
    stopCutover("rollback");
    List<BucketState> live =
        buckets.listBuckets().stream()
            .filter(state -> Imports.isLive(state.getPhase()))
            .filter(isReturnable)
            .toList();
    // A completed bucket of a change log has no totals, so no later marker would match. If all are
    // live now, the first listing may have seen an importer's completion.
    if (live.stream().anyMatch(state -> state.getPhase() == BucketPhase.BUCKET_COMPLETED)
        || (!restoredBuckets.isEmpty()
            && live.size() + restoredBuckets.size() == namespace.getBucketCount())) {
      throw createConflict(
          "began to complete during the rollback, so no bucket was returned; pinlog import cutover finishes it");
    }
    List<PinlogException> refusals =
        BucketClient.awaitAll(live.stream().map(this::rollBackBucket)).stream()
            .flatMap(Optional::stream)
            .toList();
    // The importer's session may have started while these buckets were live.
    if (!live.isEmpty()) {
      fenceMarkers(_ -> {});
    }
    resolveAttempts();
    if (!refusals.isEmpty()) {
      PinlogException first = refusals.getFirst();
      throw replicateReopeningsAfter(
          new PinlogException(
              first.getCode(),
              "The rollback failed for %d buckets; the others take legacy writes again. %s"
                  .formatted(refusals.size(), first.getMessage()),
              first));
    }
    if (!restoredBuckets.isEmpty()) {
      throw replicateReopeningsAfter(
          createConflict(
              "keeps %d buckets that a restore or a promotion has completed, and whose streams workflows own; the others take legacy writes again"
                  .formatted(restoredBuckets.size())));
    }
    replicateReopenings();
  }

  /** Returns {@code refusal}, with the reason if the other buckets' reopenings are unconfirmed. */
  private PinlogException replicateReopeningsAfter(PinlogException refusal) {
    try {
      replicateReopenings();
      return refusal;
    } catch (PinlogException e) {
      return new PinlogException(
          refusal.getCode(),
          refusal.getFailure().getMessage()
              + ". For the buckets that are not live: "
              + e.getFailure().getMessage(),
          e);
    }
  }

  private void replicateReopenings() {
    try (ChangeSource source = environment.createSource(namespace)) {
      if (new AttemptResolver(buckets, source.getFence(), buckets.readSourceOwner())
          .repeatReopenings()) {
        requireReplication(source);
      }
    }
  }

  /**
   * Ends an import that has no live bucket, and removes what it installed in the source. The
   * imported streams stay, read-only.
   */
  public void abandonImport() {
    if (registry.getProgress(name).getPhase() != ImportPhase.IMPORT_PHASE_ABANDONED) {
      abortCutover();
      registry.updateProgress(
          name,
          progress -> {
            ImportRegistry.requireGeneration(namespace, progress.getGeneration());
            if (progress.getPhase() != ImportPhase.IMPORT_PHASE_IMPORTING
                || buckets.listBuckets().stream()
                    .anyMatch(
                        state ->
                            state.getPhase() == BucketPhase.BUCKET_ARMED
                                || Imports.isLive(state.getPhase()))) {
              throw createConflict(
                  "has buckets that are cut over; run pinlog import rollback first");
            }
            recordAction(progress, "abandon", environment)
                .setPhase(ImportPhase.IMPORT_PHASE_ABANDONED)
                .clearLagMs()
                .clearSpooledChangeCount()
                .clearRetainedSourceBytes();
          });
    }
    // Also on a repeated call, because an earlier release's abandonment kept the failures.
    registry.updateProgress(name, Imports::clearFailuresIfAbandoned);
    declareGeneration();
    BucketClient.awaitAll(
        buckets.listBuckets().stream()
            .map(
                state ->
                    buckets.sendCommand(
                        state.getBucket(),
                        ImportCommand.newBuilder()
                            .setAbandonGeneration(namespace.getGeneration()))));
    new VerificationStore(buckets).deleteState();
    SourceOwner owner = buckets.readSourceOwner();
    try (ChangeSource source = environment.createSource(namespace)) {
      source.removeFeed(owner);
      source.removeFence(owner);
      requireReplication(source);
    }
  }

  /** Only an importer declares a resynchronization to the partitions, and none may have run. */
  private void declareGeneration() {
    BucketClient owner =
        new BucketClient(
            environment,
            buckets.getExecutor(),
            namespace,
            registry.getProgress(name).getImporterEpoch());
    ImportCommand.Builder command =
        ImportCommand.newBuilder()
            .setAcquire(AcquireBucketRequest.newBuilder().setNamespace(namespace));
    BucketClient.awaitAll(
        buckets.listBuckets().stream()
            .filter(state -> state.getGeneration() < namespace.getGeneration())
            .map(state -> owner.sendCommand(state.getBucket(), command)));
  }

  /** Ends the nodes' checks of an ended import's source. Changes nothing in the source. */
  public void detachSource() {
    registry.updateProgress(
        name,
        progress -> {
          if (!Imports.hasEnded(progress.build())) {
            throw createConflict(
                "is not completed: expected COMPLETED or ABANDONED, found " + progress.getPhase());
          }
          recordAction(progress, "detach", environment).clearSourceWatched().clearSourceWarning();
        });
  }

  private static void requireReplication(ChangeSource source) {
    if (source.getFence() instanceof Fence.Automatic fence) {
      fence.requireReplication();
    }
  }

  private CompletableFuture<Optional<PinlogException>> rollBackBucket(BucketState state) {
    FenceAttempt.Builder attempt =
        FenceAttempt.newBuilder().setAttempt(state.getAttempt()).setTimeMs(environment.getTimeMs());
    return buckets
        .sendCommand(state.getBucket(), ImportCommand.newBuilder().setRollback(attempt))
        .handle((_, error) -> Optional.ofNullable(error).map(PinlogException::from));
  }

  /** The node that receives the write adds the name of the caller's token. */
  static ImportProgress.Builder recordAction(
      ImportProgress.Builder progress, String action, ImportEnvironment environment) {
    if (progress.getActionsCount() >= MAX_RECORDED_ACTIONS) {
      progress.removeActions(0);
    }
    return progress.addActions(
        ImportAction.newBuilder().setAction(action).setTimeMs(environment.getTimeMs()));
  }

  /** Applies {@code update}, and fences the markers of a change log that are in flight. */
  private void fenceMarkers(Consumer<ImportProgress.Builder> update) {
    try (ChangeSource source = environment.createSource(namespace)) {
      if (source.getFence() instanceof Fence.Manual) {
        ImporterEpochs.fenceBuckets(
            buckets,
            registry.updateProgress(
                name,
                progress -> {
                  update.accept(progress);

                  ImporterEpochs.renewEpoch(progress);
                }));
      } else {
        registry.updateProgress(name, update);
      }
    }
  }

  private void resolveAttempts() {
    try (ChangeSource source = environment.createSource(namespace)) {
      new AttemptResolver(buckets, source.getFence(), buckets.readSourceOwner())
          .resolveAllAttempts();
    }
  }

  private void requireInProgress(ImportPhase phase) {
    if (phase == ImportPhase.IMPORT_PHASE_COMPLETED) {
      throw createConflict("is completed: workflows own its streams and may have appended to them");
    }
    if (phase == ImportPhase.IMPORT_PHASE_ABANDONED) {
      throw createConflict("was abandoned");
    }
  }

  private PinlogException createConflict(String detail) {
    return new PinlogException(ErrorCode.CONFLICT, "Import " + name + " " + detail);
  }
}
