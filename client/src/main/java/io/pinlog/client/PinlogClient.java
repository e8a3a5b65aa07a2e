package io.pinlog.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.ManagedChannel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.RequestLevels;
import io.pinlog.api.RequestLevels.Requirement;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FanOutRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.client.internal.Identifiers;
import io.pinlog.client.internal.routing.Call;
import io.pinlog.client.internal.routing.ClientEnvironment;
import io.pinlog.client.internal.routing.MessageBatcher;
import io.pinlog.client.internal.routing.MessagePacer;
import io.pinlog.client.internal.routing.Router;
import io.pinlog.client.internal.routing.TreeExecutor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * A connection to a cluster. It routes each request to the leader of its group, batches the
 * requests for each node, and retries {@code NOT_LEADER}, {@code UNAVAILABLE} and {@code
 * OVERLOADED} until the request's timeout.
 *
 * <p>A client is thread-safe, and one per process is enough. Only {@link #close} blocks. Futures
 * complete on the client's I/O threads, so their callbacks must not block.
 */
public final class PinlogClient implements RequestExecutor, AutoCloseable {
  private final EventLoopGroup loops;
  private final Router router;
  private final Duration requestTimeout;
  private final int maxInFlightRequests;
  private final AtomicInteger inFlightCount;
  private final AtomicBoolean closed;
  private final UnaryOperator<RequestExecutor> interceptor;

  private PinlogClient(Builder builder) {
    loops =
        new MultiThreadIoEventLoopGroup(
            builder.ioThreadCount,
            new DefaultThreadFactory("pinlog-client", true),
            NioIoHandler.newFactory());
    Credentials credentials = builder.credentials;
    NodeAddressBook addressBook = new NodeAddressBook();
    router =
        new Router(
            builder.addresses,
            loops,
            builder.connectTimeout,
            builder.messageRate,
            ClientEnvironment.createForNetwork(
                address ->
                    Addresses.createChannelBuilder(address, credentials)
                        .setNameResolverArg(HostResolverProvider.ADDRESS_BOOK, addressBook)));
    router.setMapListener(addressBook::applyClusterMap);
    requestTimeout = builder.requestTimeout;
    maxInFlightRequests = builder.maxInFlightRequests;
    inFlightCount = new AtomicInteger();
    closed = new AtomicBoolean();
    interceptor = UnaryOperator.identity();
  }

  private PinlogClient(PinlogClient parent, UnaryOperator<RequestExecutor> interceptor) {
    loops = parent.loops;
    router = parent.router;
    requestTimeout = parent.requestTimeout;
    maxInFlightRequests = parent.maxInFlightRequests;
    inFlightCount = parent.inFlightCount;
    closed = parent.closed;
    this.interceptor = executor -> interceptor.apply(parent.interceptor.apply(executor));
  }

  /** Creates a client from a comma-separated list of any nodes. Connections open on first use. */
  public static PinlogClient connect(String addresses) {
    return newBuilder(addresses).build();
  }

  public static Builder newBuilder(String addresses) {
    return new Builder(addresses);
  }

  /** Executes {@code request} on its target's leader, or on any node if it has no target. */
  @Override
  public CompletableFuture<Response> execute(Request request) {
    return startCall(
        request,
        requestTimeout,
        call -> {
          call.usesConnectTimeout = true;
          router.routeCall(call);
        });
  }

  public CompletableFuture<Response> execute(Request request, Duration timeout) {
    return startCall(request, timeout, router::routeCall);
  }

  /**
   * Like {@link #execute}, but never asks another node to forward {@code request}, so that a node
   * can forward one without a cycle. Uses the request's own {@code timeout_ms} if that is shorter.
   */
  public CompletableFuture<Response> executeWithoutRelay(Request request) {
    long timeoutMs = requestTimeout.toMillis();
    return startCall(
        request,
        Duration.ofMillis(
            request.getTimeoutMs() > 0 ? Math.min(request.getTimeoutMs(), timeoutMs) : timeoutMs),
        call -> {
          call.permitsRelay = false;
          router.routeCall(call);
        });
  }

  @Override
  public List<CompletableFuture<Response>> executeAll(FanOutRequest fanOut) {
    return new TreeExecutor(this, requestTimeout).executeAll(fanOut);
  }

  /** Returns a view of this client whose requests have the given timeout. */
  public RequestExecutor withTimeout(Duration timeout) {
    return new TreeExecutor(request -> execute(request, timeout), timeout);
  }

  /** Returns a view of this client whose requests first pass through {@code interceptor}. */
  public PinlogClient withInterceptor(UnaryOperator<RequestExecutor> interceptor) {
    return new PinlogClient(this, interceptor);
  }

  /** Sends {@code request} once to the node at {@code address}, without routing or retries. */
  @Override
  public CompletableFuture<Response> executeOnNode(String address, Request request) {
    return executeOnNode(address, request, requestTimeout);
  }

  public CompletableFuture<Response> executeOnNode(
      String address, Request request, Duration timeout) {
    return startCall(request, timeout, call -> router.getConnection(address).sendCall(call));
  }

  /**
   * Sends the group's next requests to {@code address}, without first waiting for the previous
   * leader to miss a ping. A wrong suggestion costs one redirect.
   */
  public void suggestLeader(int groupId, String address) {
    if (!closed.get()) {
      router.suggestLeader(groupId, address);
    }
  }

  /** Fetches the cluster map from any node, and updates the routes from it. */
  public CompletableFuture<ClusterMap> getClusterMap() {
    return closed.get()
        ? CompletableFuture.failedFuture(new PinlogException(Router.CLOSED_FAILURE))
        : router.fetchClusterMap(requestTimeout);
  }

  /** Fails pending requests with {@code UNAVAILABLE}. Must not be called from a callback. */
  @Override
  public void close() {
    if (closed.getAndSet(true)) {
      return;
    }
    try {
      for (ManagedChannel channel : router.closeConnections()) {
        channel.awaitTermination(1, SECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      loops.shutdownGracefully(0, 1, SECONDS);
    }
  }

  private CompletableFuture<Response> startCall(
      Request request, Duration timeout, Consumer<Call> sender) {
    RequestExecutor executor =
        interceptor.apply(intercepted -> sendCall(intercepted, timeout, sender));
    Requirement requirement = RequestLevels.findRequirement(request).orElse(null);
    if (requirement == null) {
      return executor.execute(request);
    }
    return getClusterMap()
        .thenCompose(
            map -> {
              FeatureLevels.requireLevel(
                  requirement.featureLevel(),
                  FeatureLevels.getActiveLevel(map),
                  "The option " + requirement.option());
              return executor.execute(request);
            });
  }

  private CompletableFuture<Response> sendCall(
      Request request, Duration timeout, Consumer<Call> sender) {
    Call call = router.createCall(request, timeout);
    int requestCount = inFlightCount.incrementAndGet();
    // A separate future, so that the count falls before the caller's callbacks send more requests.
    CompletableFuture<Response> result = new CompletableFuture<>();
    call.future.whenComplete(
        (response, error) -> {
          inFlightCount.decrementAndGet();
          if (error == null) {
            result.complete(response);
          } else {
            result.completeExceptionally(error);
          }
        });
    result.whenComplete((response, error) -> call.future.cancel(false));
    try {
      checkRequest(request, requestCount);
      if (!closed.get()) {
        sender.accept(call);
      }
      // Checked after sending, because a concurrent close may not have seen the call.
      if (closed.get()) {
        Router.failClosedCall(call);
      }
    } catch (PinlogException e) {
      call.future.completeExceptionally(e);
    } catch (RejectedExecutionException e) {
      Router.failClosedCall(call);
    }
    return result;
  }

  private void checkRequest(Request request, int requestCount) {
    if (requestCount > maxInFlightRequests) {
      throw new PinlogException(
          ErrorCode.OVERLOADED,
          "The client has reached maxInFlightRequests (%d)".formatted(maxInFlightRequests));
    }
    if (request.getSerializedSize() > MessageBatcher.MAX_ITEM_BYTES) {
      throw new PinlogException(
          ErrorCode.LIMIT_EXCEEDED,
          "Expected a request of at most %d bytes, found %d"
              .formatted(MessageBatcher.MAX_ITEM_BYTES, request.getSerializedSize()));
    }
    Identifiers.checkEncodable(request);
    if (!Slots.containsSlot(Slots.ALL, request.getSlot())) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected a slot in 0..%d, found %d".formatted(Slots.COUNT - 1, request.getSlot()));
    }
  }

  /** The options of a client. */
  public static final class Builder {
    private final List<String> addresses;
    private Credentials credentials = Credentials.NONE;
    private Duration requestTimeout = Duration.ofSeconds(30);
    private Duration connectTimeout = Duration.ofSeconds(10);
    private int maxInFlightRequests = 1 << 20;
    private int messageRate = MessagePacer.DEFAULT_MESSAGE_RATE;
    private int ioThreadCount = Math.min(4, (Runtime.getRuntime().availableProcessors() + 3) / 4);

    private Builder(String addresses) {
      this.addresses = Addresses.splitAddresses(addresses);
      if (this.addresses.isEmpty()) {
        throw new PinlogException(
            ErrorCode.INVALID_ARGUMENT, "Expected at least one HOST:PORT address, found none");
      }
    }

    /** Required for a secured cluster. */
    public Builder setCredentials(Credentials credentials) {
      this.credentials = credentials;
      return this;
    }

    /** Sets how long a request may take, including its retries. The default is 30 s. */
    public Builder setRequestTimeout(Duration timeout) {
      requestTimeout = timeout;
      return this;
    }

    /**
     * Sets how long a request without its own timeout may take if no node has ever answered and
     * every connection fails. The default is 10 s.
     */
    public Builder setConnectTimeout(Duration timeout) {
      connectTimeout = timeout;
      return this;
    }

    /** Sets the number of pending requests above which new ones fail with {@code OVERLOADED}. */
    public Builder setMaxInFlightRequests(int count) {
      checkArgument(count > 0, "Expected a positive maxInFlightRequests, found %s", count);
      maxInFlightRequests = count;
      return this;
    }

    /**
     * Sets the messages per second above which a client of a large cluster delays requests, by at
     * most 200 ms, to batch them. The default is 6,000, which delays nothing below 48 nodes.
     */
    public Builder setMessageRate(int messagesPerSecond) {
      checkArgument(
          messagesPerSecond > 0, "Expected a positive messageRate, found %s", messagesPerSecond);
      messageRate = messagesPerSecond;
      return this;
    }

    public Builder setIoThreadCount(int count) {
      checkArgument(count > 0, "Expected a positive ioThreadCount, found %s", count);
      ioThreadCount = count;
      return this;
    }

    public PinlogClient build() {
      return new PinlogClient(this);
    }
  }
}
