package io.pinlog.worker.deploy;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.Outcomes;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.JobRequest;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.internal.JobPoller;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;

/** Deletes what rollouts leave behind: outcomes, manifests and snapshots. Not thread-safe. */
final class GarbageCollector {
  static final Duration INTERVAL = Duration.ofHours(1);

  /** A rollout request is recognized as a repetition for this many later ones. */
  private static final int RETAINED_OUTCOME_COUNT = 256;

  private final WorkerEnvironment environment;
  private final RequestExecutor executor;
  private final ApplicationRepository repository;
  private boolean started;

  GarbageCollector(
      WorkerEnvironment environment, RequestExecutor executor, ApplicationRepository repository) {
    this.environment = environment;
    this.executor = executor;
    this.repository = repository;
  }

  /** Returns the delay before the next call. The first call, after a failover, does no work. */
  Duration collectGarbage() {
    if (started) {
      if (!environment.isTimeDisputed()) {
        repository.deleteOldOutcomes(
            RETAINED_OUTCOME_COUNT,
            environment.getTimeMs() - Outcomes.REFUSAL_RETENTION.toMillis());
      }
      repository.deleteUnusedManifests();
      JobRequest job =
          JobRequest.newBuilder()
              .setJobId(environment.createUniqueId().toString())
              .setCollectSnapshots(Empty.getDefaultInstance())
              .build();
      JobPoller poller =
          new JobPoller(executor, job, await(new ClusterClient(executor).listPartitions()));
      JobProgress progress;
      do {
        progress = poller.pollPartitions();
      } while (!progress.getFinished());
    }
    started = true;
    return INTERVAL;
  }
}
