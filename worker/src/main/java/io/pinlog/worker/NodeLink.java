package io.pinlog.worker;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.grpc.ManagedChannel;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.pinlog.api.v1.Assignment;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.ResponseBatch;
import io.pinlog.api.v1.StoreMessage;
import io.pinlog.api.v1.WorkerLinkServiceGrpc;
import io.pinlog.client.Addresses;
import io.pinlog.client.Credentials;
import io.pinlog.client.MessageBatcher;
import io.pinlog.client.WorkerSecret;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the worker attached to its node: requests come in, responses and heartbeats go out. The
 * step executor parses the requests, so that neither a backlog nor busy logic delays the I/O
 * thread's heartbeats.
 */
final class NodeLink implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeLink.class);
  private static final long HEARTBEAT_INTERVAL_MS = 100;
  private static final long IDLE_HEARTBEAT_INTERVAL_MS = 200;
  private static final int HEARTBEATS_UNTIL_IDLE = 10;

  /** Each request for more messages wakes the I/O thread. */
  private static final int MESSAGES_PER_REQUEST = 8;

  /**
   * With this many unanswered requests, a short wait for larger batches saves both processes CPU.
   */
  private static final int PACING_REQUEST_COUNT = 32;

  private static final long PACING_MS = 1;
  private static final long RECONNECT_DELAY_MS = 100;

  private final String nodeAddress;
  private final EventLoop loop;
  private final WorkerRuntime runtime;
  private final Consumer<LedGroup> routeUpdater;
  private final ManagedChannel channel;

  /** Calls {@code routeUpdater} for each led group, before the runtime sends requests to it. */
  NodeLink(
      WorkerConfig config,
      Credentials credentials,
      EventLoop loop,
      WorkerRuntime runtime,
      Consumer<LedGroup> routeUpdater) {
    this.routeUpdater = routeUpdater;
    this.nodeAddress = config.nodeAddress();
    this.loop = loop;
    this.runtime = runtime;
    this.channel =
        Addresses.createChannelBuilder(nodeAddress, credentials)
            .intercept(WorkerSecret.createInterceptor(config.secret()))
            .eventLoopGroup(loop)
            .channelType(NioSocketChannel.class)
            .executor(runtime.getStepExecutor())
            .build();
  }

  void start() {
    loop.execute(this::openSession);
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }

  private void openSession() {
    if (!channel.isShutdown()) {
      channel.resetConnectBackoff();
      WorkerLinkServiceGrpc.newStub(channel).attach(new Session());
    }
  }

  /** One Attach call. Call IDs are local to it, so its responses never reach a later session. */
  private final class Session implements ClientResponseObserver<ResponseBatch, StoreMessage> {
    // Bounded by the requests that the node admits.
    private final MessageBatcher<Response> responses =
        new MessageBatcher<>(loop, Response::getSerializedSize, this::isReady, this::sendBatch);
    private volatile @Nullable ClientCallStreamObserver<ResponseBatch> sender;
    private volatile boolean ended;
    private final AtomicInteger heartbeatsSinceMessage = new AtomicInteger();
    private final AtomicInteger unansweredCount = new AtomicInteger();
    private long messageCount;
    // Any batch since the last heartbeat timer replaces the next heartbeat.
    private boolean hasResponded;

    @Override
    public void beforeStart(ClientCallStreamObserver<ResponseBatch> stream) {
      sender = stream;
      stream.disableAutoRequestWithInitial(2 * MESSAGES_PER_REQUEST);
      stream.setOnReadyHandler(responses::scheduleFlush);
      loop.execute(this::sendHeartbeat);
    }

    @Override
    public synchronized void onNext(StoreMessage message) {
      if (ended) {
        return;
      }
      if (++messageCount % MESSAGES_PER_REQUEST == 0) {
        requireNonNull(sender).request(MESSAGES_PER_REQUEST);
      }
      unansweredCount.addAndGet(message.getRequests().getRequestsCount());
      heartbeatsSinceMessage.set(0);
      if (message.hasAssignment()) {
        message.getAssignment().getGroupsList().forEach(routeUpdater);
        runtime.applyAssignment(message.getAssignment());
      }
      for (Request request : message.getRequests().getRequestsList()) {
        runtime.handleRequest(request, responses::addItem);
      }
    }

    @Override
    public void onError(Throwable error) {
      endSession(error.toString());
    }

    @Override
    public void onCompleted() {
      endSession("the node closed the link");
    }

    private boolean isReady() {
      return !ended && requireNonNull(sender).isReady();
    }

    private void sendHeartbeat() {
      if (ended) {
        requireNonNull(sender).cancel("The worker is detaching", null);
        loop.schedule(NodeLink.this::openSession, RECONNECT_DELAY_MS, MILLISECONDS);
        return;
      }
      boolean isIdle =
          heartbeatsSinceMessage.updateAndGet(count -> Math.min(count + 1, HEARTBEATS_UNTIL_IDLE))
              == HEARTBEATS_UNTIL_IDLE;
      loop.schedule(
          this::sendHeartbeat,
          isIdle ? IDLE_HEARTBEAT_INTERVAL_MS : HEARTBEAT_INTERVAL_MS,
          MILLISECONDS);
      if (isReady() && !hasResponded) {
        sendBatch(List.of());
      }

      hasResponded = false;
    }

    private void sendBatch(List<Response> batch) {
      hasResponded = true;
      try {
        requireNonNull(sender).onNext(ResponseBatch.newBuilder().addAllResponses(batch).build());
        if (!batch.isEmpty() && unansweredCount.addAndGet(-batch.size()) >= PACING_REQUEST_COUNT) {
          responses.deferNextBatch(flush -> loop.schedule(flush, PACING_MS, MILLISECONDS));
        }
      } catch (RuntimeException | OutOfMemoryError e) {
        // The node fails the outstanding calls of a detached worker, and their clients retry.
        endSession("a response could not be sent");
      }
    }

    private synchronized void endSession(String reason) {
      if (ended) {
        return;
      }
      try {
        runtime.applyAssignment(Assignment.getDefaultInstance());
      } finally {
        ended = true;
      }
      if (messageCount > 0 && !channel.isShutdown()) {
        LOG.warn("Detached from node {}: {}", nodeAddress, reason);
      }
    }
  }
}
