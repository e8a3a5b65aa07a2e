package io.pinlog.worker;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ReplicaReport;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.deploy.BackgroundLoop;
import io.pinlog.worker.extension.WorkerContext;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads each newly deployed release once, so that a failover does not wait for it. A worker whose
 * node leads no partition gets no signals, so it also repeats its warm-up.
 */
final class ReleasePreloader {
  private static final Logger LOG = LoggerFactory.getLogger(ReleasePreloader.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  private final RequestExecutor executor;
  private final WorkerContext context;
  private final Set<ByteString> attemptedReleases = new HashSet<>();

  private ReleasePreloader(RequestExecutor executor, WorkerContext context) {
    this.executor = executor;
    this.context = context;
  }

  /** Returns a loop that has not started. */
  static BackgroundLoop createLoop(RequestExecutor executor, WorkerContext context) {
    ReleasePreloader preloader = new ReleasePreloader(executor, context);
    return new BackgroundLoop(
        context.getEnvironment(),
        "release-preloader",
        POLL_INTERVAL,
        () -> {
          try {
            preloader.loadNewReleases();
          } catch (PinlogException e) {
            LOG.debug("Cannot preload the deployed releases", e);
          }
          return POLL_INTERVAL;
        });
  }

  private void loadNewReleases() {
    List<ReplicaReport> partitions =
        WorkerWarmup.listPartitions(Futures.await(new ClusterClient(executor).getNodeStatus()));
    if (partitions.isEmpty()) {
      return;
    }
    List<ByteString> releases =
        WorkerWarmup.readDeployments(new StoreClient(executor), partitions.getFirst().getGroupId())
            .stream()
            .map(Deployment::getCurrentRelease)
            .toList();
    attemptedReleases.retainAll(releases);
    boolean hasLoadedRelease = false;
    for (ByteString release : releases) {
      if (attemptedReleases.add(release)) {
        context.getRelease(release);
        hasLoadedRelease = true;
      }
    }
    if (hasLoadedRelease && partitions.stream().noneMatch(ReplicaReport::getServing)) {
      Futures.await(WorkerWarmup.startWarmup(executor, context));
    }
  }
}
