package io.pinlog.worker.ownership;

import com.google.common.base.Suppliers;
import io.pinlog.api.Backoff;
import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Acquisition;
import io.pinlog.api.v1.ApplicationOwnership;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.PartitionState;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.environment.WakeupSignal;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One partition during one term of its leadership by the worker's node. The store first hands every
 * application off to this worker. Its thread repeats that for each newly installed generation.
 * Thread-safe.
 *
 * <p>The state is read from, and the handoff is sent to, the worker's own node only. A deposed node
 * refuses both, so an outdated assignment cannot take the partition back from its new owner.
 */
public final class OwnedPartition {
  private static final Logger LOG = LoggerFactory.getLogger(OwnedPartition.class);
  private static final Duration RECONCILE_INTERVAL = Duration.ofSeconds(5);
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(5);
  private static final Backoff RETRY_BACKOFF = new Backoff(2, 200);

  private final LedGroup group;
  private final String owner;
  private final StoreClient localStore;
  private final OwnershipListener listener;
  private final WorkerEnvironment environment;
  private final long assignedNanos;
  // One instance, because a revocation fails a whole backlog.
  private final Supplier<PinlogException> revocation;
  private final WakeupSignal roundRequests;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Set<OwnedApplication> fenceRequests = ConcurrentHashMap.newKeySet();

  // The successful handoffs of unfinished rounds. Repeating them could fail every retry by
  // overload.
  private final Set<OwnedApplication> unpublishedHandoffs = ConcurrentHashMap.newKeySet();

  private volatile Map<String, OwnedApplication> applicationsByType = Map.of();
  private volatile List<OwnedApplication> applications = List.of();
  private final CompletableFuture<Acquisition> acquisition = new CompletableFuture<>();
  private volatile boolean revoked;
  // A round reflects everything that was committed before it was requested.
  private long requestedRound = 1;
  private volatile long completedRound;
  // Completed and replaced after each round. Revocation also completes it.
  private volatile CompletableFuture<Boolean> roundEnd = new CompletableFuture<>();
  // Requests wait for this round, because it is expected to change an epoch.
  private volatile long requiredRound = 1;
  private long configurationIndex;
  private volatile int featureLevel;

  public OwnedPartition(
      LedGroup group,
      String owner,
      StoreClient localStore,
      OwnershipListener listener,
      WorkerEnvironment environment) {
    this.group = group;
    this.owner = owner;
    this.localStore = localStore;
    this.listener = listener;
    this.environment = environment;
    this.revocation =
        Suppliers.memoize(
            () ->
                new PinlogException(
                    ErrorCode.NOT_LEADER,
                    "Worker %s no longer owns partition %d".formatted(owner, group.getGroupId())));
    this.assignedNanos = environment.getNanoTime();
    this.roundRequests = new WakeupSignal(environment);
    this.configurationIndex = group.getConfigurationIndex();
  }

  public void startReconciling() {
    startThread(this::runRounds);
  }

  /** Completes the first round with the handoffs that the store has proposed. */
  public void adoptAcquisition(Acquisition result) {
    acquisition.complete(result);
  }

  public int getGroupId() {
    return group.getGroupId();
  }

  /** Returns the lowest feature level at which a command that is sent now is applied. */
  public int getFeatureLevel() {
    return featureLevel;
  }

  public SlotRange getSlots() {
    return group.getSlots();
  }

  public String getOwner() {
    return owner;
  }

  public WorkerEnvironment getEnvironment() {
    return environment;
  }

  public boolean isRevoked() {
    return revoked;
  }

  public void checkNotRevoked() {
    if (revoked) {
      throw revocation.get();
    }
  }

  /** Returns whether {@code other} is the same group in the same term, with the same slots. */
  public boolean isSameLeadership(LedGroup other) {
    return other.getGroupId() == group.getGroupId()
        && other.getTerm() == group.getTerm()
        && other.getSlots().equals(group.getSlots());
  }

  public long getAssignedNanos() {
    return assignedNanos;
  }

  public long getTerm() {
    return group.getTerm();
  }

  public List<OwnedApplication> getApplications() {
    return applications;
  }

  /** Runs {@code task} on a virtual thread that is interrupted when the partition is revoked. */
  public void startThread(InterruptibleTask task) {
    try {
      threads.execute(
          () -> {
            try {
              task.run();
            } catch (InterruptedException e) {
              Thread.currentThread().interrupt();
            }
          });
    } catch (RejectedExecutionException e) {
      LOG.debug("Partition {} was revoked before a task started", getGroupId(), e);
    }
  }

  public synchronized void updateGroup(LedGroup current) {
    featureLevel = current.getFeatureLevel();
    if (current.getConfigurationIndex() != configurationIndex) {
      configurationIndex = current.getConfigurationIndex();
      requiredRound = requestRound();
    }
  }

  /**
   * Ends the epoch of {@code application}, so that an append with an unknown outcome cannot commit
   * later.
   */
  public synchronized void fenceEpoch(OwnedApplication application) {
    if (applications.contains(application) && fenceRequests.add(application)) {
      requiredRound = requestRound();
    }
  }

  public synchronized void revoke() {
    revoked = true;
    threads.shutdownNow();
    roundEnd.complete(true);
  }

  /**
   * Returns the ownership of a stream type, waiting while a handoff is in progress. After
   * revocation it returns the last ownership, which the store refuses once it is stale.
   */
  public OwnedApplication awaitApplication(String streamType) {
    awaitRound(requiredRound);
    OwnedApplication application = applicationsByType.get(streamType);
    if (application == null) {
      awaitReconciliation();
      application = applicationsByType.get(streamType);
    }
    if (application == null) {
      throw new PinlogException(
          ErrorCode.NOT_FOUND,
          "Expected a deployed application with workflow type %s, found none"
              .formatted(streamType));
    }
    return application;
  }

  /** Returns whether requests must wait for a handoff. */
  public boolean isHandoffPending() {
    return completedRound < requiredRound;
  }

  public void awaitHandoff() {
    awaitRound(requiredRound);
  }

  /** Returns what {@link #awaitApplication} would, or null if it would wait. */
  public @Nullable OwnedApplication findApplication(String streamType) {
    return isHandoffPending() ? null : applicationsByType.get(streamType);
  }

  /** Returns the generation of a stream type at its last handoff, or 0 if there has been none. */
  public long getLastGeneration(String streamType) {
    OwnedApplication application = applicationsByType.get(streamType);
    return application == null ? 0 : application.deployment().getGeneration();
  }

  /** Reads the partition state again, and waits for any handoff that it calls for. */
  public void awaitReconciliation() {
    awaitRound(requestRound());
  }

  private synchronized long requestRound() {
    roundRequests.wakeUp();
    return ++requestedRound;
  }

  private void awaitRound(long round) {
    if (completedRound >= round) {
      return;
    }
    long deadline = environment.getNanoTime() + WAIT_TIMEOUT.toNanos();
    // roundEnd is read first, so a round that ends after the comparison completes it.
    for (var end = roundEnd; completedRound < round; end = roundEnd) {
      long remainingNanos = deadline - environment.getNanoTime();
      checkNotRevoked();
      if (remainingNanos <= 0 || Thread.currentThread().isInterrupted()) {
        throw new PinlogException(
            ErrorCode.UNAVAILABLE,
            "Worker %s has not acquired partition %d yet".formatted(owner, getGroupId()));
      }
      try {
        environment.awaitCompletion(end, Duration.ofNanos(remainingNanos));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private void runRounds() throws InterruptedException {
    long retryDelayMs = RETRY_BACKOFF.initialMs();
    environment.awaitCompletion(acquisition, WAIT_TIMEOUT);
    boolean adopts = acquisition.isDone() && !acquisition.resultNow().getFailed();
    while (!revoked) {
      try {
        if (adopts) {
          adopts = false;
          completeRound(
              1,
              acquisition.resultNow().getApplicationsList().stream()
                  .map(
                      acquired ->
                          new OwnedApplication(
                              getGroupId(),
                              getSlots(),
                              acquired.getEpoch(),
                              acquired.getDeployment()))
                  .toList());
        }
        reconcileOwnership(awaitRoundRequest());
        retryDelayMs = RETRY_BACKOFF.initialMs();
      } catch (RuntimeException | OutOfMemoryError e) {
        if (retryDelayMs == RETRY_BACKOFF.maxMs() && !PinlogException.from(e).isRetryable()) {
          LOG.warn("Cannot acquire partition {}: {}", getGroupId(), e.toString());
        }
        environment.sleepFor(Duration.ofMillis(retryDelayMs));
        retryDelayMs = RETRY_BACKOFF.computeNextDelayMs(retryDelayMs);
      }
    }
  }

  private long awaitRoundRequest() throws InterruptedException {
    long deadline = environment.getNanoTime() + RECONCILE_INTERVAL.toNanos();
    while (getRequestedRound() == completedRound && deadline - environment.getNanoTime() > 0) {
      roundRequests.awaitWakeup(Duration.ofNanos(deadline - environment.getNanoTime()));
    }
    return getRequestedRound();
  }

  private synchronized long getRequestedRound() {
    return requestedRound;
  }

  private void reconcileOwnership(long round) {
    PartitionState state = Futures.await(localStore.getPartitionConfiguration(getGroupId()));
    List<CompletableFuture<OwnedApplication>> handoffs =
        state.getApplicationsList().stream().map(this::acquireApplication).toList();
    List<OwnedApplication> current = handoffs.stream().map(Futures::await).toList();
    unpublishedHandoffs.clear();
    completeRound(round, current);
  }

  private void completeRound(long round, List<OwnedApplication> current) {
    List<OwnedApplication> acquired =
        current.stream().filter(application -> !applications.contains(application)).toList();
    Map<String, OwnedApplication> currentByType = new HashMap<>();
    for (OwnedApplication application : current) {
      application
          .deployment()
          .getStreamTypesList()
          .forEach(type -> currentByType.put(type.getStreamType(), application));
    }
    boolean wasRequired;
    synchronized (this) {
      wasRequired = completedRound < requiredRound;
      applications = current;
      applicationsByType = currentByType;
      fenceRequests.retainAll(current);
      completedRound = round;
      CompletableFuture<Boolean> end = roundEnd;
      roundEnd = new CompletableFuture<>();
      end.complete(true);
    }
    for (OwnedApplication application : acquired) {
      LOG.info(
          "Acquired {} generation {} in partition {} at epoch {}",
          application.deployment().getApplication(),
          application.deployment().getGeneration(),
          getGroupId(),
          application.epoch());
    }
    if (wasRequired || !acquired.isEmpty()) {
      listener.onOwnershipChanged(this, acquired);
    }
  }

  /**
   * A new term always hands off, even to the same owner, which fences the appends of earlier terms.
   */
  private CompletableFuture<OwnedApplication> acquireApplication(ApplicationOwnership stored) {
    Deployment target = stored.getDeploymentsList().getLast();
    HandoffRequest.Builder request = Deployments.createHandoff(stored, owner);
    long epoch = request.getExpectedEpoch();
    OwnedApplication latest = new OwnedApplication(getGroupId(), getSlots(), epoch, target);
    if (unpublishedHandoffs.contains(latest)) {
      return CompletableFuture.completedFuture(latest);
    }
    int index = applications.indexOf(latest);
    if (index >= 0 && !fenceRequests.contains(applications.get(index))) {
      return CompletableFuture.completedFuture(applications.get(index));
    }
    return localStore
        .handOff(
            getGroupId(), request.setRequestId(environment.createUniqueId().toString()).build())
        .thenApply(
            response -> {
              OwnedApplication acquired =
                  new OwnedApplication(getGroupId(), getSlots(), response.getEpoch(), target);
              unpublishedHandoffs.add(acquired);
              return acquired;
            });
  }

  /** Background work that ends when its thread is interrupted. */
  @FunctionalInterface
  public interface InterruptibleTask {
    void run() throws InterruptedException;
  }
}
