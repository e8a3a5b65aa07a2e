package io.pinlog.worker.deploy;

import static io.pinlog.client.Futures.await;

import com.google.common.collect.Comparators;
import io.pinlog.api.PinlogException;
import io.pinlog.api.ProjectionBuilds;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.BuildChange;
import io.pinlog.api.v1.DeployedProjection;
import io.pinlog.api.v1.ProjectionView;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.client.ProjectionClient;
import io.pinlog.worker.deploy.builds.BuildSwitches;
import io.pinlog.worker.deploy.plan.Plan;
import io.pinlog.worker.deploy.plan.ProjectorBindings;
import io.pinlog.worker.deploy.plan.RolloutJobs;
import io.pinlog.worker.deploy.plan.RolloutTransitions;
import io.pinlog.worker.deploy.plan.Transition;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Switches or cancels one application's pending builds, between its rollouts. It has its own
 * thread, so a partition that does not answer delays no rollback. Like {@link RolloutDriver}, it
 * writes by compare-and-set on the state that it has decided from.
 */
final class BuildDriver implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BuildDriver.class);
  private static final Duration IDLE_INTERVAL = Duration.ofMinutes(1);
  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration MAX_POLL_INTERVAL = Duration.ofSeconds(1);

  private final WorkerEnvironment environment;
  private final String application;
  private final ProjectionClient projections;
  private final ApplicationRepository repository;
  private final Runnable handoffStarter;
  private final BackgroundLoop loop;
  private final Map<String, BuildSwitches> switchesByProjection = new HashMap<>();
  private long polledGeneration;
  private Duration pollInterval = MIN_POLL_INTERVAL;

  /** {@code handoffStarter} runs after each generation that this driver commits. */
  BuildDriver(
      WorkerEnvironment environment,
      String application,
      RequestExecutor executor,
      ApplicationRepository repository,
      Runnable handoffStarter) {
    this.environment = environment;
    this.application = application;
    this.repository = repository;
    this.handoffStarter = handoffStarter;
    projections =
        new ProjectionClient(executor).allowCheckpointAge(ProjectionBuilds.POLLED_CHECKPOINT_AGE);
    loop =
        new BackgroundLoop(
            environment, "builds-" + application, MAX_POLL_INTERVAL, this::pollPendingBuilds);
    loop.start();
  }

  /** Call this when a job has ended. */
  void wakeUp() {
    loop.wakeUp();
  }

  @Override
  public void close() {
    loop.close();
  }

  private Duration pollPendingBuilds() {
    ApplicationRepository.StoredState stored = repository.readState(application);
    ApplicationState state = stored.state();
    List<String> names =
        state.getDeployment().getProjectionBuildsList().stream()
            .filter(DeployedProjection::hasPending)
            .map(DeployedProjection::getName)
            .toList();
    if (names.isEmpty()) {
      return IDLE_INTERVAL;
    } else if (RolloutJobs.findNextJob(state).isPresent()) {
      return MAX_POLL_INTERVAL;
    } else if (polledGeneration != state.getDeployment().getGeneration()) {
      polledGeneration = state.getDeployment().getGeneration();
      pollInterval = MIN_POLL_INTERVAL;
      switchesByProjection.clear();
    }
    for (String name : names) {
      Optional<BuildSwitches.Decision> decision =
          readStatus(name)
              .flatMap(
                  status ->
                      switchesByProjection
                          .computeIfAbsent(name, _ -> new BuildSwitches())
                          .decideBuild(state.getDeployment(), status));
      if (decision.isPresent()) {
        commitDecision(stored, name, decision.get());
        break;
      }
    }
    Duration delay = pollInterval;
    pollInterval = Comparators.min(delay.multipliedBy(2), MAX_POLL_INTERVAL);
    return delay;
  }

  /** One projection without a status must not delay the others. */
  private Optional<ProjectionView> readStatus(String name) {
    try {
      return Optional.of(await(projections.getStatus(name)));
    } catch (PinlogException e) {
      LOG.debug("Cannot read the status of projection {}", name, e);
      return Optional.empty();
    }
  }

  /** The generation has no rollout in the state, so an operator's command need not wait for it. */
  private void commitDecision(
      ApplicationRepository.StoredState stored, String name, BuildSwitches.Decision decision) {
    long generation = decision.deployment().getGeneration();
    RolloutRequest request =
        RolloutRequest.newBuilder()
            .setApplication(application)
            .setRequestId("build-" + generation)
            .setChangeBuild(
                BuildChange.newBuilder().setProjection(name).setAction(decision.action()))
            .build();
    Plan plan =
        new Plan(
            ProjectorBindings.pruneProjectors(decision.deployment()),
            stored.state().getParentGeneration(),
            List.of(),
            List.of());
    Transition committed =
        RolloutTransitions.startRollout(stored.state(), request, plan, environment.getTimeMs());
    ApplicationState next = committed.state().toBuilder().clearRollout().build();
    if (repository.writeTransition(
        stored, new Transition(next, List.of(), committed.generation()))) {
      LOG.info("{} of projection {}, generation {}", decision.action(), name, generation);
      handoffStarter.run();
    }
  }
}
