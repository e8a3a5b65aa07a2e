package io.pinlog.worker.deploy;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.JobRequest;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.RolloutPhase;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.internal.JobPoller;
import io.pinlog.worker.deploy.plan.RolloutJobs;
import io.pinlog.worker.deploy.plan.RolloutTransitions;
import io.pinlog.worker.deploy.plan.Transition;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** Runs a rollout's checks on a private copy of the state. Each poll advances it. Thread-safe. */
final class DryRun {
  private final Lock lock = new ReentrantLock();
  private final WorkerEnvironment environment;
  private final RequestExecutor executor;
  private Transition transition;
  private @Nullable JobPoller poller;

  DryRun(WorkerEnvironment environment, RequestExecutor executor, Transition start) {
    this.environment = environment;
    this.executor = executor;
    // A pending handoff is the driver's work.
    ApplicationState state =
        start.state().toBuilder()
            .setInstalledGeneration(start.state().getDeployment().getGeneration())
            .build();
    transition = new Transition(state, start.finishedRollouts(), null);
  }

  Rollout pollRollout(RolloutRequest request) {
    lock.lock();
    try {
      return advanceRollout(request);
    } finally {
      lock.unlock();
    }
  }

  private Rollout advanceRollout(RolloutRequest request) {
    while (true) {
      for (Rollout finished : transition.finishedRollouts()) {
        if (finished.getRequest().equals(request)) {
          return finished;
        }
      }
      ApplicationState state = transition.state();
      if (!RolloutTransitions.isUncommitted(state)) {
        return state.getRollout().toBuilder().setPhase(RolloutPhase.ROLLOUT_COMPLETED).build();
      }
      JobRequest.Builder job = RolloutJobs.findNextJob(state).orElseThrow().toBuilder();
      job.getReplayBuilder().setDryRun(true);
      if (poller == null) {
        // Workers keep a finished job by ID, and the request ID may return with another rollout.
        job.setJobId(environment.createUniqueId().toString());
        poller =
            new JobPoller(
                executor, job.build(), await(new ClusterClient(executor).listPartitions()));
      }
      JobProgress progress = poller.pollPartitions();
      if (!RolloutJobs.isDecided(job.build(), progress)) {
        return RolloutTransitions.attachProgress(state.getRollout(), progress);
      }
      poller.cancelJob();
      poller = null;
      transition = RolloutTransitions.completeJob(state, progress, environment.getTimeMs());
    }
  }
}
