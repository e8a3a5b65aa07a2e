package io.pinlog.server.node;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.client.Addresses;
import io.pinlog.client.Credentials;
import io.pinlog.client.PinlogClient;
import io.pinlog.server.backup.RestoreActivator;
import io.pinlog.server.cluster.ClusterNode;
import io.pinlog.server.dispatch.Dispatcher;
import io.pinlog.server.dispatch.LocalSignals;
import io.pinlog.server.forward.FanOutRelay;
import io.pinlog.server.forward.ForwarderFactory;
import io.pinlog.server.forward.PauseDetector;
import io.pinlog.server.forward.RequestRelay;
import io.pinlog.server.grpc.AppendTruncation;
import io.pinlog.server.grpc.CallAuthenticator;
import io.pinlog.server.grpc.ClientConnections;
import io.pinlog.server.grpc.ExchangeService;
import io.pinlog.server.grpc.HealthReporter;
import io.pinlog.server.grpc.PublicServices;
import io.pinlog.server.http.HttpApi;
import io.pinlog.server.http.RouteTable;
import io.pinlog.server.limits.FairBudget;
import io.pinlog.server.limits.MemoryBudget;
import io.pinlog.server.limits.RequestBudgets;
import io.pinlog.server.membership.ClusterNodeConfig;
import io.pinlog.server.monitoring.ImportMonitor;
import io.pinlog.server.monitoring.LeaderMetrics;
import io.pinlog.server.release.ReleaseStore;
import io.pinlog.server.security.AccessControl;
import io.pinlog.server.security.NodeSecurity;
import io.pinlog.server.security.TokenAccessControl;
import io.pinlog.server.worker.WorkerLink;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node: its replicas, its port and its worker. */
public final class NodeServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeServer.class);

  /** How long the node retries a request that it forwards for a thin client. */
  private static final Duration FORWARDING_TIMEOUT = Duration.ofSeconds(15);

  /** Starts the worker, which attaches to the node at {@code localAddress}. */
  public interface WorkerLauncher {
    AutoCloseable startWorker(String localAddress, Credentials credentials, WorkerLink link)
        throws IOException;
  }

  /** Closed in the reverse of the order in which they were added. */
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  private final PortListener listener;
  private final ClusterNode node;
  private final PinlogClient client;
  private final WorkerLink workerLink;

  /**
   * Recovers the data directory, binds the port and starts the worker.
   *
   * @param fatalErrorHandler must stop the process
   */
  public NodeServer(
      NodeConfig config,
      WorkerLauncher launcher,
      ImportMonitor imports,
      Consumer<Throwable> fatalErrorHandler)
      throws IOException {
    InetSocketAddress bindAddress = config.resolveListenAddress();
    String localAddress = formatLocalAddress(bindAddress);
    Credentials credentials = NodeSecurity.getCredentials(config.security());
    try {
      listener = addResource(new PortListener(config.security()));
      node =
          addResource(
              ClusterNode.openSilent(
                  new ClusterNodeConfig(
                      config.dataDirectory(),
                      config.clusterIdFile(),
                      config.advertisedAddress(),
                      config.seedAddresses(),
                      config.zone(),
                      credentials,
                      config.memoryBytes(),
                      fatalErrorHandler)));
      workerLink = addResource(new WorkerLink(node));
      node.addLedGroupsListener(workerLink::updateAssignment);
      node.setWorkerMonitor(workerLink);
      client =
          addResource(
              PinlogClient.newBuilder(localAddress)
                  .setRequestTimeout(FORWARDING_TIMEOUT)
                  .setCredentials(credentials)
                  .build());
      // The worker's JVM starts while this one loads the services; it retries until it attaches.
      addResource(launcher.startWorker(localAddress, credentials, workerLink));
      startServices(config, imports, bindAddress, fatalErrorHandler);
      addResource(node::handOffLeadership);
      node.startReplication();
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
    LOG.info("Listening on {}", config.listenAddress());
  }

  public ClusterNode getClusterNode() {
    return node;
  }

  /** Returns the client through which the node forwards requests. */
  public PinlogClient getClient() {
    return client;
  }

  /** Closes {@code resource} when the node stops, before anything that was started earlier. */
  public synchronized <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  /** Hands off the node's leaderships, then stops everything. */
  @Override
  public synchronized void close() {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception e) {
        LOG.warn("A component failed to stop", e);
      }
    }
  }

  private void startServices(
      NodeConfig config,
      ImportMonitor imports,
      InetSocketAddress bindAddress,
      Consumer<Throwable> fatalErrorHandler)
      throws IOException {
    NodeMetrics metrics = addResource(new NodeMetrics(node, workerLink));
    Optional.ofNullable(config.security()).ifPresent(metrics::addCertificateExpiry);
    metrics.addCollector(
        new LeaderMetrics(client, this::listActiveGroups, imports).createCollector());
    ReleaseStore releases =
        addResource(
            new ReleaseStore(
                config.dataDirectory().resolve("releases"),
                node,
                config.advertisedAddress(),
                client,
                fatalErrorHandler));
    node.addScrubTarget(releases);
    node.setReleaseMonitor(releases);
    NodeSecurity security = config.security();
    AccessControl access =
        security == null
            ? AccessControl.UNSECURED
            : addResource(
                new TokenAccessControl(
                    security,
                    config.dataDirectory(),
                    client,
                    () -> node.getClusterMap().getNodesCount(),
                    metrics.createBudget("authorization"),
                    fatalErrorHandler));
    PauseDetector pauses =
        addResource(
            PauseDetector.startDetector(
                () ->
                    FeatureLevels.getActiveLevel(node.getClusterMap())
                        < FeatureLevels.FOURTH_LEVEL));
    Dispatcher dispatcher =
        new Dispatcher(
            node,
            workerLink,
            releases,
            new FanOutRelay(client, releases),
            new RequestRelay(client, access, pauses),
            access,
            metrics.createBudget("store_requests"),
            new FairBudget(metrics.createBudget("leases")),
            metrics.getRegistry());

    List<ServerServiceDefinition> services = new ArrayList<>();
    services.add(
        new ExchangeService(
                dispatcher,
                metrics.createBudget("responses"),
                () -> node.getLoop().deferExecutor(requireNonNull(listener.findCurrentLoop())))
            .bindService());
    services.add(ProtoReflectionServiceV1.newInstance().bindService());

    services.add(
        addResource(new HealthReporter(() -> node.isReady() && workerLink.isAvailable()))
            .createService());

    MemoryBudget forwardingBudget = metrics.createBudget("forwarding");
    RequestBudgets requestBudgets =
        new RequestBudgets(
            metrics.createBudget("forwarding_small"),
            forwardingBudget,
            new FairBudget(metrics.createBudget("reservations")),
            new FairBudget(metrics.createBudget("waits")));
    LocalSignals localSignals =
        new LocalSignals(
            node, dispatcher, forwardingBudget, listener::findCurrentLoop, FORWARDING_TIMEOUT);
    ForwarderFactory forwarders =
        new ForwarderFactory(
            client,
            executor -> pauses.wrapExecutor(localSignals.wrapExecutor(executor)),
            access,
            forwardingBudget,
            metrics.createBudget("subscriptions"),
            requestBudgets,
            () -> node.getClusterMap().getGroupsCount() - 1,
            config.dataDirectory());
    services.addAll(new PublicServices(forwarders, requestBudgets).createServices());
    services.replaceAll(
        service ->
            ServerInterceptors.intercept(
                AppendTruncation.wrapService(service),
                new ClientConnections(),
                new CallAuthenticator(access)));

    RouteTable routes =
        RouteTable.createRoutes(this::findReadinessProblem, metrics.getRegistry(), imports);
    List<String> allowedHosts = new ArrayList<>(config.allowedHosts());
    allowedHosts.add(Addresses.parseAddress(config.listenAddress()).getHost());
    allowedHosts.add(Addresses.parseAddress(config.advertisedAddress()).getHost());
    HttpApi http = new HttpApi(routes, allowedHosts, access, forwarders, requestBudgets);

    try {
      listener.bindPort(
          bindAddress, services, node::initializePeerPipeline, http::initializePipeline);
    } catch (IOException e) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "Cannot listen on %s: %s"
              .formatted(config.listenAddress(), Throwables.getRootCause(e).getMessage()),
          e);
    }
    addResource(listener::closePort);
    releases.startTasks();
    addResource(
        new RestoreActivator(client, node::getPreparedCatalogs, node::hasDeferredRevocation));
  }

  /**
   * Returns the led groups, without those of a standby or a fenced cluster, which report nothing.
   */
  private List<LedGroup> listActiveGroups() {
    return node.findStandbyUrl().isPresent()
        ? List.of()
        : node.getLedGroups().stream().filter(group -> !group.getIsPassive()).toList();
  }

  private Optional<String> findReadinessProblem() {
    if (!node.isReady()) {
      return Optional.of(node.getNodeStatus().getProblem());
    }
    return workerLink.isAvailable() ? Optional.empty() : Optional.of("The worker is not attached");
  }

  private static String formatLocalAddress(InetSocketAddress bindAddress) {
    InetAddress host = bindAddress.getAddress();
    InetAddress localHost = host.isAnyLocalAddress() ? InetAddress.getLoopbackAddress() : host;
    return HostAndPort.fromParts(localHost.getHostAddress(), bindAddress.getPort()).toString();
  }
}
