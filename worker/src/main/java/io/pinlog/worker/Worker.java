package io.pinlog.worker;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Credentials;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.ReleaseClient;
import io.pinlog.worker.deploy.BackgroundLoop;
import io.pinlog.worker.environment.SystemEnvironment;
import io.pinlog.worker.link.StoreSocket;
import io.pinlog.worker.logic.JarSource;
import io.pinlog.worker.replay.BackgroundReplay;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker that is connected to its node over the network. */
public final class Worker implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration INITIAL_LOAD_TIMEOUT = Duration.ofSeconds(2);
  private static final int HEAP_BYTES_PER_REPLAY_CACHE_BYTE = 64;

  private final PinlogClient client;
  private final StoreSocket socket;
  private final WorkerRuntime runtime;
  private final BackgroundLoop preloader;
  private final BackgroundLoop replayLoop;
  private final CompletableFuture<?> restartRequest;

  private Worker(WorkerConfig config, Path linkSocket, Credentials credentials) throws IOException {
    socket = new StoreSocket(linkSocket);
    client =
        PinlogClient.newBuilder(config.nodeAddress())
            .setRequestTimeout(REQUEST_TIMEOUT)
            .setCredentials(credentials)
            .build();
    runtime =
        WorkerRuntime.start(
            config,
            new ClusterAccess(
                client, socket::sendBatch, createJarSource(new ReleaseClient(client))),
            new SystemEnvironment(),
            WorkerExtensions.FACTORIES);
    runtime.setRouteUpdater(
        group -> client.suggestLeader(group.getGroupId(), config.nodeAddress()));
    preloader = runtime.createFailoverPreparation(client);
    replayLoop =
        createReplayLoop(
            runtime.createBackgroundReplay(
                config.memoryBytes() / HEAP_BYTES_PER_REPLAY_CACHE_BYTE));
    restartRequest =
        RestartSchedule.delayRequest(
            runtime.getRestartRequest(),
            runtime.getUrgentRestartRequest(),
            new ClusterClient(client.withTimeout(RestartSchedule.LOOKUP_TIMEOUT)),
            runtime.getContext().getEnvironment());
  }

  /** Returns once it has connected. The worker becomes available in the background. */
  public static Worker start(WorkerConfig config, Path linkSocket, Credentials credentials)
      throws IOException {
    return start(config, linkSocket, credentials, List.of());
  }

  /**
   * Also loads {@code initialReleases} from its node. That needs no leader, so after a power
   * failure it overlaps the elections and the replay of the log.
   */
  public static Worker start(
      WorkerConfig config,
      Path linkSocket,
      Credentials credentials,
      List<ByteString> initialReleases)
      throws IOException {
    Worker worker = new Worker(config, linkSocket, credentials);
    CompletableFuture<?> loads = worker.loadReleases(initialReleases);
    Thread.startVirtualThread(
        () -> {
          if (new RuntimeCheck(worker.client, worker.runtime.getContext()).admitsWorker()) {
            loads.join();
            worker.socket.startThreads(worker.runtime.getLink());
            worker.preloader.start();
            if (BackgroundReplay.CPU_PERCENT > 0) {
              worker.replayLoop.start();
            }
          }
        });
    return worker;
  }

  /** See {@link WorkerRuntime#getRestartRequest} and {@link RestartSchedule}. */
  public CompletableFuture<?> getRestartRequest() {
    return restartRequest;
  }

  @Override
  public void close() {
    preloader.close();
    replayLoop.close();
    socket.close();
    runtime.close();
    client.close();
  }

  private BackgroundLoop createReplayLoop(BackgroundReplay replay) {
    return new BackgroundLoop(
        runtime.getContext().getEnvironment(),
        "background-replay",
        BackgroundReplay.ROUND_INTERVAL,
        () -> {
          try {
            runtime.getContext().yieldToFailoverBacklog();
            return replay.runRound(Futures.await(new ClusterClient(client).getNodeStatus()));
          } catch (PinlogException e) {
            LOG.debug("A round of background replay has failed", e);
            return BackgroundReplay.ROUND_INTERVAL;
          }
        });
  }

  private static JarSource createJarSource(ReleaseClient releases) {
    return new JarSource() {
      @Override
      public CompletableFuture<byte[]> downloadJar(ByteString release) {
        return releases.downloadRelease(release);
      }

      @Override
      public CompletableFuture<Long> fetchSize(ByteString release) {
        // The size of a damaged copy may be unknown, and only the download repairs that copy.
        return releases.fetchReleaseSize(release).exceptionally(_ -> 0L);
      }
    };
  }

  /** The result never fails: a release that is slow or refused affects only its own streams. */
  private CompletableFuture<?> loadReleases(List<ByteString> releases) {
    return CompletableFuture.allOf(
            releases.stream()
                .map(
                    release ->
                        CompletableFuture.supplyAsync(
                            () -> runtime.getContext().getRelease(release),
                            Thread::startVirtualThread))
                .toArray(CompletableFuture<?>[]::new))
        .orTimeout(INITIAL_LOAD_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .handle((_, _) -> true);
  }
}
