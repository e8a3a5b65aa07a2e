package io.pinlog.worker;

import io.pinlog.api.RequestExecutor;
import io.pinlog.client.Credentials;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.ReleaseClient;
import io.pinlog.worker.deploy.BackgroundLoop;
import io.pinlog.worker.environment.SystemEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A worker that is connected to its node over the network. */
public final class Worker implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration LOCAL_REQUEST_TIMEOUT = Duration.ofSeconds(5);

  /** At 40,000 steps/s, one I/O thread is busy more than half of the time (journal/takeover.md). */
  private static final int CORES_PER_CLIENT = 16;

  private static final int MAX_CLIENT_COUNT = 4;

  private final List<PinlogClient> clients;
  private final PinlogClient client;
  private final WorkerRuntime runtime;
  private final NodeLink link;
  private final BackgroundLoop preloader;

  private Worker(WorkerConfig config, Credentials credentials) {
    int clientCount =
        Math.clamp(
            Runtime.getRuntime().availableProcessors() / CORES_PER_CLIENT, 1, MAX_CLIENT_COUNT);
    clients = Stream.generate(() -> createClient(config, credentials)).limit(clientCount).toList();
    client = clients.getFirst();
    RequestExecutor localExecutor =
        request -> client.executeOnNode(config.nodeAddress(), request, LOCAL_REQUEST_TIMEOUT);
    runtime =
        WorkerRuntime.start(
            config,
            new ClusterAccess(
                new StripedExecutor(clients),
                localExecutor,
                new ReleaseClient(client)::downloadRelease),
            new SystemEnvironment(),
            WorkerExtensions.FACTORIES);
    preloader =
        ReleasePreloader.createLoop(client.withTimeout(WorkerWarmup.TIMEOUT), runtime.getContext());
    link =
        new NodeLink(
            config,
            credentials,
            client.getEventLoop(),
            runtime,
            group ->
                clients.forEach(
                    each -> each.suggestLeader(group.getGroupId(), config.nodeAddress())));
  }

  private static PinlogClient createClient(WorkerConfig config, Credentials credentials) {
    return PinlogClient.newBuilder(config.nodeAddress())
        .setRequestTimeout(REQUEST_TIMEOUT)
        // With one client, the thread that receives an append's response also sends the signal's.
        .setIoThreadCount(1)
        .setCredentials(credentials)
        .build();
  }

  /**
   * Returns at once. The worker attaches to its node in the background, and after every failure.
   */
  public static Worker start(WorkerConfig config, Credentials credentials) {
    Worker worker = new Worker(config, credentials);
    CompletableFuture<Boolean> admission =
        CompletableFuture.supplyAsync(
            new RuntimeCheck(worker.client, worker.runtime.getContext())::admitsWorker,
            Thread::startVirtualThread);
    WorkerWarmup.startWarmup(
            worker.client.withTimeout(WorkerWarmup.TIMEOUT), worker.runtime.getContext())
        .handle((_, _) -> true)
        .thenAcceptBoth(
            admission,
            (_, admitted) -> {
              if (admitted) {
                worker.link.start();
                worker.preloader.start();
              }
            });
    return worker;
  }

  /** See {@link WorkerRuntime#getRestartRequest}. */
  public CompletableFuture<?> getRestartRequest() {
    return runtime.getRestartRequest();
  }

  @Override
  public void close() {
    preloader.close();
    link.close();
    runtime.close();
    clients.forEach(PinlogClient::close);
  }
}
