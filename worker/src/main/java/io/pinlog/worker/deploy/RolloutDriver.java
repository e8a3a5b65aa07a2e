package io.pinlog.worker.deploy;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.JobRequest;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.VersionCounts;
import io.pinlog.client.internal.JobPoller;
import io.pinlog.worker.deploy.job.Waits;
import io.pinlog.worker.deploy.plan.RolloutJobs;
import io.pinlog.worker.deploy.plan.RolloutTransitions;
import io.pinlog.worker.deploy.plan.Transition;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the jobs that one application's stored state calls for, on a thread of its own.
 *
 * <p>It holds no state that matters: each outcome is applied by compare-and-set, and only if the
 * stored state still calls for the same job. Any number of drivers may therefore run at once.
 */
final class RolloutDriver implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RolloutDriver.class);
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(10);
  private static final Duration UPGRADE_POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);
  private static final Duration FINALIZATION_RETRY_INTERVAL = Duration.ofHours(1);

  /** Polling thousands of partitions five times a second would saturate a one-core coordinator. */
  private static final long POLL_NANOS_PER_PARTITION = 500_000;

  /** Between polls, the stored state is read this often, so that a rollback does not wait. */
  private static final Duration STATE_READ_INTERVAL = Duration.ofMillis(200);

  private final WorkerEnvironment environment;
  private final String application;
  private final RequestExecutor executor;
  private final ApplicationRepository repository;
  private final RolloutStarter starter;
  private final BackgroundLoop loop;
  private final BuildDriver builds;
  private volatile Rollout latestProgress = Rollout.getDefaultInstance();

  RolloutDriver(
      WorkerEnvironment environment,
      String application,
      RequestExecutor executor,
      ApplicationRepository repository,
      RolloutStarter starter) {
    this.environment = environment;
    this.application = application;
    this.executor = executor;
    this.repository = repository;
    this.starter = starter;
    loop =
        new BackgroundLoop(
            environment, "rollout-" + application, RETRY_INTERVAL, this::advanceState);
    builds = new BuildDriver(environment, application, executor, repository, loop::wakeUp);
    loop.start();
  }

  /** Waits until the current job has ended, or for {@code timeout}. */
  void awaitJob(Duration timeout) {
    loop.awaitIteration(timeout);
  }

  /** Returns {@code stored} with the progress that partitions have reported since it was stored. */
  Rollout addProgress(Rollout stored) {
    Rollout latest = latestProgress;
    return latest.getRequest().equals(stored.getRequest()) && latest.getPhase() == stored.getPhase()
        ? latest
        : stored;
  }

  @Override
  public void close() {
    loop.close();
    builds.close();
  }

  private Duration advanceState() {
    ApplicationState state = repository.readState(application).state();
    Optional<JobRequest> job = RolloutJobs.findNextJob(state);
    if (job.isPresent()) {
      runJob(job.get());
      builds.wakeUp();
      return Duration.ZERO;
    }
    long nowMs = environment.getTimeMs();
    if (starter.readFeatureLevel(state) < FeatureLevels.FOURTH_LEVEL) {
      return UPGRADE_POLL_INTERVAL;
    }
    Optional<RolloutRequest> upgrade = starter.findUpgradeRequest(state);
    if (upgrade.isPresent()) {
      // A rollback may start meanwhile, and needs this loop for its jobs.
      if (starter.prepareRollout(upgrade.get()).isPresent()) {
        return Duration.ZERO;
      }
      Rollout rollout = starter.findOrStartRollout(upgrade.get());
      if (!rollout.hasFailure()) {
        return Duration.ZERO;
      }
      LOG.warn("Cannot upgrade application {}: {}", application, rollout.getFailure().getMessage());
    } else if (RolloutTransitions.isFinalizationDue(state, nowMs)) {
      // The request ID limits a failing finalization to one attempt per interval.
      starter.findOrStartRollout(
          RolloutRequest.newBuilder()
              .setApplication(application)
              .setRequestId(
                  RolloutTransitions.AUTOMATIC_FINALIZATION_PREFIX
                      + nowMs / FINALIZATION_RETRY_INTERVAL.toMillis())
              .setFinalizeTakeover(Empty.getDefaultInstance())
              .build());
    }
    return IDLE_INTERVAL;
  }

  private void runJob(JobRequest job) {
    JobPoller poller =
        new JobPoller(executor, job, await(new ClusterClient(executor).listPartitions()));
    JobProgress progress = JobProgress.getDefaultInstance();
    CompletableFuture<VersionCounts> counts = null;
    long nextPollNanos = environment.getNanoTime();
    while (true) {
      ApplicationRepository.StoredState stored = repository.readState(application);
      ApplicationState state = stored.state();
      if (RolloutJobs.findNextJob(state)
          .filter(next -> next.getJobId().equals(job.getJobId()))
          .isEmpty()) {
        poller.cancelJob();
        return;
      }
      try {
        if (RolloutJobs.isDecided(job, progress)) {
          writeTransition(
              stored, RolloutTransitions.completeJob(state, progress, environment.getTimeMs()));
        } else if (nextPollNanos - environment.getNanoTime() > STATE_READ_INTERVAL.toNanos()) {
          Waits.awaitCompletion(environment, new CompletableFuture<>(), STATE_READ_INTERVAL);
        } else {
          Rollout rollout = state.getRollout();
          if (counts == null && RolloutStarter.affectsStreams(rollout)) {
            // Not awaited: a partition without a quorum must not delay the others' handoffs.
            counts = VersionCounts.fetchCounts(executor);
          }
          progress = poller.pollPartitions();
          nextPollNanos =
              environment.getNanoTime()
                  + (job.hasReplay() ? poller.countUnfinishedPartitions() : 0)
                      * POLL_NANOS_PER_PARTITION;
          if (counts != null && counts.state() == Future.State.SUCCESS) {
            rollout = RolloutStarter.addOpenCounts(rollout, counts.resultNow());
          }
          // The handoff of an earlier generation is no progress of this rollout.
          if (job.hasReplay() || !RolloutTransitions.isUncommitted(state)) {
            latestProgress = RolloutTransitions.attachProgress(rollout, progress);
          }
        }
      } catch (PinlogException e) {
        if (e.isRetryable()) {
          LOG.debug("Job {} continues after: {}", job.getJobId(), e.getMessage());
        } else if (state.hasRollout()) {
          writeTransition(stored, RolloutTransitions.failRollout(state, e.getFailure()));
        } else {
          throw e;
        }
      }
    }
  }

  private void writeTransition(ApplicationRepository.StoredState stored, Transition transition) {
    if (repository.writeTransition(stored, transition)) {
      for (Rollout rollout : transition.finishedRollouts()) {
        LOG.info(
            "{} of application {}, generation {}: {} {}",
            rollout.getRequest().getOperationCase(),
            application,
            rollout.getGeneration(),
            rollout.getPhase(),
            rollout.getFailure().getMessage());
      }
    }
  }
}
