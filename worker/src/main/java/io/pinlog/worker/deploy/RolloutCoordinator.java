package io.pinlog.worker.deploy;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Comparators;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Outcomes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.RolloutPhase;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Accepts rollouts and drives them, for as long as this node leads the metadata group. */
final class RolloutCoordinator implements AutoCloseable {
  private static final Duration POLL_DURATION = Duration.ofMillis(250);
  private static final Duration MIN_DISCOVERY_INTERVAL = Duration.ofSeconds(1);
  private static final Duration DISCOVERY_INTERVAL = Duration.ofMinutes(1);
  private static final Duration DISCOVERY_RETRY_INTERVAL = Duration.ofMillis(200);
  private static final int MAX_DRY_RUN_COUNT = 64;

  private final WorkerEnvironment environment;
  private final RequestExecutor executor;
  private final ApplicationRepository repository;
  private final RolloutStarter starter;
  private final Map<String, RolloutDriver> drivers = new HashMap<>();
  private final Cache<RolloutRequest, DryRun> dryRuns;
  private final BackgroundLoop discovery;
  private final BackgroundLoop collection;
  private final BackgroundLoop manifestLoading;
  private Duration discoveryDelay = DISCOVERY_INTERVAL;
  private boolean closed;

  RolloutCoordinator(
      WorkerEnvironment environment,
      RequestExecutor executor,
      ApplicationRepository repository,
      ManifestCatalog catalog) {
    this.environment = environment;
    this.executor = executor;
    this.repository = repository;
    dryRuns =
        Caffeine.newBuilder()
            .maximumSize(MAX_DRY_RUN_COUNT)
            .expireAfterAccess(Duration.ofMinutes(1))
            .ticker(environment::getNanoTime)
            .executor(Runnable::run)
            .build();
    starter = new RolloutStarter(environment, executor, repository, catalog);
    discovery =
        new BackgroundLoop(
            environment, "rollout-discovery", DISCOVERY_RETRY_INTERVAL, this::startDrivers);
    discovery.start();
    collection =
        new BackgroundLoop(
            environment,
            "garbage-collection",
            GarbageCollector.INTERVAL,
            new GarbageCollector(environment, executor, repository)::collectGarbage);
    collection.start();
    manifestLoading =
        new BackgroundLoop(
            environment, "manifest-loading", DISCOVERY_INTERVAL, () -> loadManifests(catalog));
    manifestLoading.start();
  }

  /** Starts or finds the rollout, and returns its state once it has advanced or after a delay. */
  Rollout pollRollout(RolloutRequest request) {
    StreamIds.validateName("application", request.getApplication());
    StreamIds.validateName("rollout request ID", request.getRequestId());
    Optional<Rollout> preparation = starter.prepareRollout(request);
    if (preparation.isPresent()) {
      return preparation.get();
    }
    Rollout rollout = request.getDryRun() ? pollDryRun(request) : pollStoredRollout(request);
    if (rollout.hasFailure() && !request.getDryRun() && isOutcomeFinal()) {
      return rollout.toBuilder().setFailure(Outcomes.markFinal(rollout.getFailure())).build();
    }
    // Counted after the handoff, when a withdrawn version can gain no more streams.
    return rollout.getPhase() == RolloutPhase.ROLLOUT_COMPLETED
        ? starter.countOpenStreams(rollout)
        : rollout;
  }

  /** Returns {@code state} with the current progress of its rollout. */
  synchronized ApplicationState addProgress(ApplicationState state) {
    RolloutDriver driver = drivers.get(state.getDeployment().getApplication());
    if (!state.hasRollout()) {
      return state;
    }
    Rollout.Builder rollout =
        (driver == null ? state.getRollout() : driver.addProgress(state.getRollout())).toBuilder();
    // A listing needs no right to read streams, so it must not quote their data.
    if (rollout.hasPreparation()) {
      rollout.getPreparationBuilder().clearFailures().clearFieldChanges();
    }
    if (rollout.hasVerification()) {
      rollout.getVerificationBuilder().clearFailures().clearFieldChanges();
    }
    return state.toBuilder().setRollout(rollout).build();
  }

  @Override
  public synchronized void close() {
    closed = true;
    discovery.close();
    collection.close();
    manifestLoading.close();
    drivers.values().forEach(RolloutDriver::close);
  }

  /** A coordinator of release 0.3.0 keeps no outcome for a minimum time. */
  private boolean isOutcomeFinal() {
    return starter.readActiveLevel() >= FeatureLevels.FOURTH_LEVEL;
  }

  private Rollout pollStoredRollout(RolloutRequest request) {
    Rollout rollout = starter.findOrStartRollout(request);
    checkRetry(request, rollout.getRequest());
    if (rollout.getPhase() == RolloutPhase.ROLLOUT_COMPLETED || rollout.hasFailure()) {
      return rollout;
    }
    RolloutDriver driver = getDriver(request.getApplication());
    driver.awaitJob(POLL_DURATION);
    return driver.addProgress(starter.findOrStartRollout(request));
  }

  /** Workers that report one generation's shadow mismatches share a request ID on purpose. */
  private static void checkRetry(RolloutRequest request, RolloutRequest original) {
    if (!request.toBuilder().setRequestedBy(original.getRequestedBy()).build().equals(original)
        && !(request.hasShadowMismatch() && original.hasShadowMismatch())) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Application %s: expected request ID %s to repeat its %s request, found a different %s request; use a new request ID"
              .formatted(
                  request.getApplication(),
                  request.getRequestId(),
                  original.getOperationCase(),
                  request.getOperationCase()));
    }
  }

  private Rollout pollDryRun(RolloutRequest request) {
    DryRun dryRun = dryRuns.getIfPresent(request);
    if (dryRun == null) {
      dryRun =
          new DryRun(
              environment,
              executor,
              starter.planStart(repository.readState(request.getApplication()).state(), request));
      dryRuns.put(request, dryRun);
    }
    return dryRun.pollRollout(request);
  }

  /** After an upgrade this analyzes every deployed JAR, for which no rollout should wait. */
  private Duration loadManifests(ManifestCatalog catalog) {
    repository.listStates().forEach(state -> catalog.prefetchManifests(state.getDeployment()));
    return GarbageCollector.INTERVAL;
  }

  /**
   * A restore or a promotion writes states without a request to this coordinator. It writes them
   * one at a time, into a cluster that had none, so the delay grows only once one exists.
   */
  private Duration startDrivers() {
    List<ApplicationState> states = repository.listStates();
    states.forEach(state -> getDriver(state.getDeployment().getApplication()));
    discoveryDelay =
        states.isEmpty()
            ? MIN_DISCOVERY_INTERVAL
            : Comparators.min(discoveryDelay.multipliedBy(2), DISCOVERY_INTERVAL);
    return discoveryDelay;
  }

  private synchronized RolloutDriver getDriver(String application) {
    if (closed) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE, "This node no longer leads the metadata group");
    }
    return drivers.computeIfAbsent(
        application, name -> new RolloutDriver(environment, name, executor, repository, starter));
  }
}
