package io.pinlog.worker;

import io.pinlog.client.Credentials;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.ReleaseClient;
import io.pinlog.worker.deploy.BackgroundLoop;
import io.pinlog.worker.environment.SystemEnvironment;
import io.pinlog.worker.link.StoreSocket;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** A worker that is connected to its node over the network. */
public final class Worker implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

  private final PinlogClient client;
  private final StoreSocket socket;
  private final WorkerRuntime runtime;
  private final BackgroundLoop preloader;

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
                client, socket::sendBatch, new ReleaseClient(client)::downloadRelease),
            new SystemEnvironment(),
            WorkerExtensions.FACTORIES);
    runtime.setRouteUpdater(
        group -> client.suggestLeader(group.getGroupId(), config.nodeAddress()));
    preloader = ReleasePreloader.createLoop(client, runtime.getContext());
  }

  /** Returns once it has connected. The worker becomes available in the background. */
  public static Worker start(WorkerConfig config, Path linkSocket, Credentials credentials)
      throws IOException {
    Worker worker = new Worker(config, linkSocket, credentials);
    Thread.startVirtualThread(
        () -> {
          if (new RuntimeCheck(worker.client, worker.runtime.getContext()).admitsWorker()) {
            worker.socket.startThreads(worker.runtime.getLink());
          }
        });
    worker.preloader.start();
    return worker;
  }

  /** See {@link WorkerRuntime#getRestartRequest}. */
  public CompletableFuture<?> getRestartRequest() {
    return runtime.getRestartRequest();
  }

  @Override
  public void close() {
    preloader.close();
    socket.close();
    runtime.close();
    client.close();
  }
}
