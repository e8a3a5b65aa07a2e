package io.pinlog.client.internal.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.grpc.ManagedChannel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.pinlog.api.Backoff;
import io.pinlog.api.Failures;
import io.pinlog.api.MapDeltas;
import io.pinlog.api.Outcomes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterRequest;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Sends each call to the leader of its group, and retries it until its deadline.
 *
 * <p>A call whose leader is known goes from the calling thread to the connection without a lock.
 * Everything else runs on one event loop. While a group has no leader, its calls wait and only one
 * per tick probes a replica, so an election causes no retry storm. If the replicas keep naming a
 * leader that does not answer, one of them relays the calls.
 */
public final class Router {
  public static final Failure CLOSED_FAILURE =
      Failures.createFailure(ErrorCode.UNAVAILABLE, "The client is closed");

  private static final Request CLUSTER_MAP_REQUEST =
      Request.newBuilder()
          .setCluster(ClusterRequest.newBuilder().setGetClusterMap(Empty.getDefaultInstance()))
          .build();
  private static final int TICK_MS = 10;
  private static final int EXPIRY_TICKS = 10;

  /** A longer wait is an outage, and frequent probes would slow the nodes that are starting. */
  private static final Duration FAST_PROBE_DURATION = Duration.ofSeconds(2);

  private static final int SLOW_PROBE_TICKS = 5;
  private static final int MAX_REDIRECT_COUNT = 2;
  private static final Backoff UNAVAILABLE_BACKOFF = new Backoff(8, 100);
  private static final Backoff OVERLOADED_BACKOFF = new Backoff(8, 500);
  private static final Duration MISSING_ROUTE_REFRESH_INTERVAL = Duration.ofMillis(100);
  private static final Duration STALE_ROUTE_REFRESH_INTERVAL = Duration.ofMillis(500);
  private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(2);

  /** Longer than replicas still name a failed leader once it has missed this client's ping. */
  private static final Duration RELAY_DELAY = Duration.ofMillis(800);

  /** After this time, a probe finds out whether the leader has changed. */
  private static final Duration RELAY_DURATION = Duration.ofSeconds(1);

  /** A node of release 0.3.0 refuses to relay. */
  private static final Duration RELAY_REFUSAL_DURATION = Duration.ofSeconds(10);

  /**
   * A group with this many calls in {@link #BUSY_WINDOW} gets connections to all of its replicas.
   * So a client's connections follow its traffic, and not the size of the cluster.
   */
  private static final int BUSY_CALL_COUNT = 16;

  private static final Duration BUSY_WINDOW = Duration.ofSeconds(10);
  private static final int CONNECT_INTERVAL_MS = 1_000;

  private record Retry(long dueNanos, Call call) {}

  private final EventLoopGroup loops;
  private final EventLoop loop;
  private final long connectTimeoutNanos;
  final ClientEnvironment environment;
  final MessagePacer pacer;
  private final Map<String, NodeConnection> connections = new ConcurrentHashMap<>();
  private final List<String> seedAddresses;
  private final RoutingTable table;
  private final Queue<Retry> retries =
      new PriorityQueue<>(Comparator.comparingLong(Retry::dueNanos));
  private final Set<GroupRoute> leaderlessRoutes = new LinkedHashSet<>();
  private final Map<NodeConnection, Long> relayRefusalNanos = new HashMap<>();
  private final Queue<Call> unroutedCalls = new ArrayDeque<>();
  private volatile Consumer<ClusterMap> mapListener = map -> {};
  private volatile boolean anyNodeReached;
  private volatile boolean closed;
  private String refreshError = "No node has returned the cluster map";
  private long lastRefreshNanos;
  private boolean refreshing;
  private boolean tickScheduled;
  private long tickCount;

  public Router(
      List<String> seedAddresses,
      EventLoopGroup loops,
      Duration connectTimeout,
      ClientEnvironment environment) {
    this(seedAddresses, loops, connectTimeout, MessagePacer.DEFAULT_MESSAGE_RATE, environment);
  }

  public Router(
      List<String> seedAddresses,
      EventLoopGroup loops,
      Duration connectTimeout,
      int messageRate,
      ClientEnvironment environment) {
    this.environment = environment;
    this.pacer = new MessagePacer(messageRate, environment.getNanoTime());
    this.lastRefreshNanos = environment.getNanoTime() - STALE_ROUTE_REFRESH_INTERVAL.toNanos();
    this.loops = loops;
    this.loop = loops.next();
    this.connectTimeoutNanos = connectTimeout.toNanos();
    this.seedAddresses = seedAddresses;
    this.table = new RoutingTable(seedAddresses);
  }

  /** {@code listener} gets each new cluster map, on an event loop. */
  public void setMapListener(Consumer<ClusterMap> listener) {
    mapListener = listener;
  }

  public NodeConnection getConnection(String address) {
    return connections.computeIfAbsent(address, key -> new NodeConnection(key, loops.next(), this));
  }

  /** The call's timeout starts now. */
  public Call createCall(Request request, Duration timeout) {
    return new Call(request, timeout, environment.getNanoTime());
  }

  String getClusterId() {
    return table.getClusterId();
  }

  public void routeCall(Call call) {
    GroupRoute route = table.findRoute(call.request);
    NodeConnection leader = route == null ? null : route.leader;
    call.route = route;
    call.relay = null;
    if (route != null && leader != null && leader.isResponsive()) {
      leader.sendCall(call);
      countCall(route, call);
    } else {
      runOnLoop(call, () -> enqueueCall(call));
    }
  }

  private void countCall(GroupRoute route, Call call) {
    int callCount = route.callCount + 1;
    if (callCount <= BUSY_CALL_COUNT
        && call.request.getTargetCase() != Request.TargetCase.TARGET_NOT_SET) {
      route.callCount = callCount;
      if (callCount == BUSY_CALL_COUNT) {
        loop.execute(() -> connectReplicas(route));
      }
    }
  }

  /** A new leader then need not accept every client's connection while it has a backlog. */
  private void connectReplicas(GroupRoute route) {
    long nowNanos = environment.getNanoTime();
    if (!closed && nowNanos - route.countStartNanos < BUSY_WINDOW.toNanos()) {
      route.replicaAddresses.forEach(address -> getConnection(address).connectInAdvance());
    }
    route.countStartNanos = nowNanos;
    loop.schedule(() -> route.callCount = 0, CONNECT_INTERVAL_MS, MILLISECONDS);
  }

  public void suggestLeader(int groupId, String address) {
    NodeConnection node = getConnection(address);
    loop.execute(
        () -> {
          GroupRoute route = table.findRoute(Request.newBuilder().setGroupId(groupId).build());
          if (route != null) {
            route.leader = node;
            releaseWaitingCalls(route);
          }
        });
  }

  public CompletableFuture<ClusterMap> fetchClusterMap(Duration timeout) {
    return fetchClusterMap(ClusterMap.getDefaultInstance(), timeout);
  }

  /** The node may answer with only the changes since {@code cached}. */
  private CompletableFuture<ClusterMap> fetchClusterMap(ClusterMap cached, Duration timeout) {
    Request.Builder request = CLUSTER_MAP_REQUEST.toBuilder();
    if (cached.getVersion() > 0) {
      request
          .getClusterBuilder()
          .getCachedMapBuilder()
          .setClusterId(cached.getClusterId())
          .setVersion(cached.getVersion());
    }
    Call call = createCall(request.build(), timeout);
    call.usesConnectTimeout = true;
    routeCall(call);
    return call.future.thenApplyAsync(
        response -> {
          ClusterMap map =
              response.getCluster().hasMapDelta()
                  ? MapDeltas.applyDelta(cached, response.getCluster().getMapDelta())
                  : response.getCluster().getClusterMap();
          if (table.applyClusterMap(map, this::getConnection)) {
            mapListener.accept(map);
            drainCalls(unroutedCalls).forEach(this::routeCall);
            List.copyOf(leaderlessRoutes).forEach(this::releaseWaitingCalls);
          }
          return map;
        },
        loop);
  }

  /** Called on the event loop of {@code node}. */
  void handleResponse(Call call, NodeConnection node, Response response) {
    if (!anyNodeReached) {
      anyNodeReached = true;
    }
    GroupRoute route = call.route;
    boolean retried = response.hasFailure() && isRetried(response.getFailure());
    if (route != null && route.leader == null && !retried && call.relay == null) {
      loop.execute(() -> confirmLeader(route, node));
    }
    if (response.hasFailure()) {
      handleFailure(call, node, response.getFailure());
    } else {
      call.future.complete(response);
    }
  }

  /**
   * Sends the group's backlog without waiting for a probe's result, which needs a first step, or
   * for a refusal by the former leader. An outdated announcement costs a redirect.
   */
  void handleNewLeader(int groupId, NodeConnection node) {
    loop.execute(
        () -> table.findListedRoute(groupId).ifPresent(route -> replaceLeader(route, node)));
  }

  private void replaceLeader(GroupRoute route, NodeConnection node) {
    NodeConnection former = route.leader;
    if (former == null) {
      confirmLeader(route, node);
    } else if (!former.equals(node)) {
      route.leader = node;
      former.rerouteGroupCalls(route);
    }
  }

  /** Thread-safe. */
  void handleFailure(Call call, NodeConnection node, Failure failure) {
    GroupRoute route = call.route;
    if (route != null && isRetried(failure)) {
      runOnLoop(call, () -> retryCall(call, route, node, failure));
    } else {
      call.failWithRefusal(failure);
    }
  }

  /** Fails every call, and returns the channels that are shutting down. Blocks. */
  public List<ManagedChannel> closeConnections() {
    closed = true;
    loop.submit(
            () -> {
              List<Call> calls = drainCalls(unroutedCalls);
              leaderlessRoutes.forEach(route -> calls.addAll(drainCalls(route.waitingCalls)));
              retries.forEach(retry -> calls.add(retry.call()));
              retries.clear();
              calls.forEach(Router::failClosedCall);
            })
        .awaitUninterruptibly();
    List<ManagedChannel> channels = new ArrayList<>();
    connections.values().forEach(node -> channels.addAll(node.closeConnection().join()));
    return channels;
  }

  public static void failClosedCall(Call call) {
    call.future.completeExceptionally(new PinlogException(CLOSED_FAILURE));
  }

  public static boolean isRetried(Failure failure) {
    return switch (failure.getCode()) {
      case NOT_LEADER -> true;
      // The node has already retried, and a timeout would hide the names of the groups.
      case UNAVAILABLE ->
          !failure.getReason().equals(Protocol.REVOCATION_INCOMPLETE_REASON)
              && !failure.getReason().equals(Protocol.ATTEMPT_SUPERSEDED_REASON);
      // Retries would multiply the flood.
      case OVERLOADED -> !failure.getReason().equals(Outcomes.TOO_MANY_REFUSALS);
      default -> false;
    };
  }

  private void runOnLoop(Call call, Runnable task) {
    loop.execute(
        () -> {
          if (closed) {
            failClosedCall(call);
          } else if (!call.future.isDone()) {
            task.run();
          }
        });
  }

  private void retryCall(Call call, GroupRoute route, NodeConnection node, Failure failure) {
    call.recordFailure(failure);
    if (call.request.getCluster().hasGetClusterMap()) {
      refreshError = failure.getMessage();
    }
    if (expireCall(call, environment.getNanoTime(), failure.getMessage())) {
      return;
    }
    if (!route.equals(table.findRoute(call.request))) {
      // A split moved the slot to another group during this attempt.
      routeCall(call);
      return;
    }
    if (node.equals(call.relay)) {
      call.relay = null;
      if (failure.getCode() == ErrorCode.NOT_LEADER) {
        relayRefusalNanos.put(node, environment.getNanoTime());
        route.relay = null;
      }
      scheduleRetry(call, failure.getCode());
      return;
    }
    boolean fromLeader = node.equals(route.leader);
    boolean untargeted = call.request.getTargetCase() == Request.TargetCase.TARGET_NOT_SET;
    if (failure.getCode() != ErrorCode.NOT_LEADER && node.isResponsive()) {
      if (untargeted && fromLeader) {
        route.leader = null;
      }
      scheduleRetry(call, failure.getCode());
      return;
    }
    refreshClusterMap(STALE_ROUTE_REFRESH_INTERVAL);
    String hintAddress = failure.getLeaderAddress();
    NodeConnection hint = hintAddress.isEmpty() ? null : getConnection(hintAddress);
    if (hint != null && !hint.isResponsive()) {
      hint.probeReportedLeader();
      recordUnreachableLeader(route, hint, node);
      hint = null;
    }
    if (node.equals(hint) || call.redirectCount++ >= MAX_REDIRECT_COUNT) {
      hint = null;
    }
    if (fromLeader) {
      route.leader = hint;
      node.rerouteGroupCalls(route);
    }
    if (hint != null) {
      hint.sendCall(call);
    } else if (route.leader != null) {
      scheduleRetry(call, failure.getCode());
    } else if (tryRelayCall(call, route)) {
      releaseWaitingCalls(route);
    } else {
      addWaitingCall(call, route);
    }
  }

  /** Makes {@code reporter} the relay once {@code leader} has been unreachable for a while. */
  private void recordUnreachableLeader(
      GroupRoute route, NodeConnection leader, NodeConnection reporter) {
    long nowNanos = environment.getNanoTime();
    if (!leader.equals(route.unreachableLeader)
        || nowNanos - route.lastReportNanos > BUSY_WINDOW.toNanos()) {
      route.unreachableLeader = leader;
      route.firstReportNanos = nowNanos;
    }
    route.lastReportNanos = nowNanos;
    relayRefusalNanos
        .values()
        .removeIf(nanos -> nowNanos - nanos > RELAY_REFUSAL_DURATION.toNanos());
    route.relay =
        nowNanos - route.firstReportNanos >= RELAY_DELAY.toNanos()
                && !relayRefusalNanos.containsKey(reporter)
            ? reporter
            : null;
  }

  private boolean tryRelayCall(Call call, GroupRoute route) {
    NodeConnection relay = route.relay;
    NodeConnection leader = route.unreachableLeader;
    if (relay == null
        || leader == null
        || !call.permitsRelay
        || !relay.isResponsive()
        || leader.isResponsive()
        || environment.getNanoTime() - route.lastReportNanos > RELAY_DURATION.toNanos()) {
      return false;
    }
    call.relay = relay;
    relay.sendCall(call);
    return true;
  }

  private void scheduleRetry(Call call, ErrorCode code) {
    Backoff backoff = code == ErrorCode.OVERLOADED ? OVERLOADED_BACKOFF : UNAVAILABLE_BACKOFF;
    long backoffMs = backoff.computeDelayMs(call.retryCount++);
    long delayMs = environment.getRandom().nextLong(backoffMs / 2, backoffMs + 1);
    retries.add(new Retry(environment.getNanoTime() + MILLISECONDS.toNanos(delayMs), call));
    scheduleTick();
  }

  private void enqueueCall(Call call) {
    GroupRoute route = table.findRoute(call.request);
    call.route = route;
    if (route == null) {
      unroutedCalls.add(call);
      refreshClusterMap(MISSING_ROUTE_REFRESH_INTERVAL);
      scheduleTick();
      return;
    }
    NodeConnection leader = route.leader;
    if (leader != null && leader.isResponsive()) {
      leader.sendCall(call);
      return;
    }
    route.leader = null;
    if (!tryRelayCall(call, route) && addWaitingCall(call, route)) {
      probeReplica(route);
    }
  }

  /** Returns true if {@code route} was not yet being probed. */
  private boolean addWaitingCall(Call call, GroupRoute route) {
    call.redirectCount = 0;
    route.waitingCalls.add(call);
    scheduleTick();
    return leaderlessRoutes.add(route);
  }

  /** Sends the first waiting call to the next responsive replica. */
  private void probeReplica(GroupRoute route) {
    List<String> addresses = route.replicaAddresses;
    for (int attempt = 0; attempt < addresses.size(); attempt++) {
      int index = route.nextReplicaIndex % addresses.size();
      route.nextReplicaIndex = index + 1;
      NodeConnection node = getConnection(addresses.get(index));
      if (node.isResponsive()) {
        node.sendCall(route.waitingCalls.remove());
        return;
      }
      node.requestProbe();
      refreshError = node.getLastError();
    }
    refreshClusterMap(STALE_ROUTE_REFRESH_INTERVAL);
  }

  private void confirmLeader(GroupRoute route, NodeConnection node) {
    if (route.leader == null) {
      route.leader = node;
      route.unreachableLeader = null;
      releaseWaitingCalls(route);
    }
  }

  private void releaseWaitingCalls(GroupRoute route) {
    drainCalls(route.waitingCalls).forEach(this::routeCall);
  }

  private void refreshClusterMap(Duration minimumInterval) {
    if (refreshing
        || closed
        || environment.getNanoTime() - lastRefreshNanos < minimumInterval.toNanos()) {
      return;
    }
    refreshing = true;
    fetchClusterMap(table.getClusterMap(), REFRESH_TIMEOUT)
        .whenCompleteAsync(
            (map, error) -> {
              refreshing = false;
              lastRefreshNanos = environment.getNanoTime();
              if (error == null && map.getGroupsCount() == 0) {
                refreshError = "The cluster is not initialized; run `pinlog cluster init`";
              } else if (error == null) {
                refreshError = "The cluster map has no group for the request's target";
              } else if (PinlogException.from(error).getCode() == ErrorCode.UNAUTHENTICATED) {
                drainCalls(unroutedCalls)
                    .forEach(
                        call -> call.future.completeExceptionally(PinlogException.from(error)));
              }
            },
            loop);
  }

  private void scheduleTick() {
    if (!tickScheduled) {
      tickScheduled = true;
      loop.schedule(this::runTick, TICK_MS, MILLISECONDS);
    }
  }

  private void runTick() {
    tickScheduled = false;
    long nowNanos = environment.getNanoTime();
    while (!retries.isEmpty() && retries.element().dueNanos() - nowNanos <= 0) {
      Call call = retries.remove().call();
      if (!expireCall(call, nowNanos, "")) {
        routeCall(call);
      }
    }
    if (++tickCount % EXPIRY_TICKS == 0) {
      unroutedCalls.removeIf(call -> expireCall(call, nowNanos, refreshError));
      for (GroupRoute route : leaderlessRoutes) {
        String detail = "No leader responded among " + route.replicaAddresses;
        route.waitingCalls.removeIf(call -> expireCall(call, nowNanos, detail));
      }
    }
    leaderlessRoutes.removeIf(route -> route.waitingCalls.isEmpty());
    for (GroupRoute route : leaderlessRoutes) {
      long waitNanos = nowNanos - route.waitingCalls.element().startNanos;
      if (waitNanos < FAST_PROBE_DURATION.toNanos() || tickCount % SLOW_PROBE_TICKS == 0) {
        probeReplica(route);
      }
    }
    if (!unroutedCalls.isEmpty()) {
      refreshClusterMap(MISSING_ROUTE_REFRESH_INTERVAL);
    }
    if (!retries.isEmpty() || !leaderlessRoutes.isEmpty() || !unroutedCalls.isEmpty()) {
      scheduleTick();
    }
  }

  /** Fails {@code call} if its deadline has passed, and returns whether it is complete. */
  private boolean expireCall(Call call, long nowNanos, String detail) {
    if (call.isExpired(nowNanos)
        || (call.usesConnectTimeout
            && nowNanos - call.startNanos >= connectTimeoutNanos
            && !anyNodeReached
            && hasEveryConnectionFailed())) {
      call.failWithTimeout(detail, nowNanos);
    }
    return call.future.isDone();
  }

  /** Connections are created on first use, so a seed without one has not been tried. */
  private boolean hasEveryConnectionFailed() {
    return connections.keySet().containsAll(seedAddresses)
        && connections.values().stream().allMatch(NodeConnection::isDisconnected);
  }

  private static List<Call> drainCalls(Collection<Call> calls) {
    List<Call> drained = new ArrayList<>(calls);
    calls.clear();
    drained.sort(Comparator.comparingLong(call -> call.startNanos));
    return drained;
  }
}
