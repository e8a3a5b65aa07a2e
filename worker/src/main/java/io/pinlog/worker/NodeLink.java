package io.pinlog.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.grpc.ManagedChannel;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.pinlog.api.v1.Assignment;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.ResponseBatch;
import io.pinlog.api.v1.StoreMessage;
import io.pinlog.api.v1.WorkerLinkServiceGrpc;
import io.pinlog.client.Addresses;
import io.pinlog.client.Credentials;
import io.pinlog.client.WorkerSecret;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the worker attached to its node: requests come in, responses and heartbeats go out. */
final class NodeLink implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeLink.class);
  private static final long HEARTBEAT_INTERVAL_MS = 50;
  private static final long RECONNECT_DELAY_MS = 100;
  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int MAX_QUEUED_RESPONSES = 1 << 20;

  private final String nodeAddress;
  private final WorkerRuntime runtime;
  private final Consumer<LedGroup> routeUpdater;
  private final ManagedChannel channel;
  // A platform thread, so that busy workflow logic cannot delay heartbeats.
  private final Thread sender =
      Thread.ofPlatform().name("worker-link").daemon().unstarted(this::runSessions);

  /** Calls {@code routeUpdater} for each led group, before the runtime sends requests to it. */
  NodeLink(
      WorkerConfig config,
      Credentials credentials,
      WorkerRuntime runtime,
      Consumer<LedGroup> routeUpdater) {
    this.routeUpdater = routeUpdater;
    this.nodeAddress = config.nodeAddress();
    this.runtime = runtime;
    this.channel =
        Addresses.createChannelBuilder(nodeAddress, credentials)
            .intercept(WorkerSecret.createInterceptor(config.secret()))
            // Callbacks run off the I/O thread, where a backlog would delay the heartbeats.
            .build();
  }

  void start() {
    sender.start();
  }

  @Override
  public void close() {
    sender.interrupt();
    channel.shutdownNow();
  }

  private void runSessions() {
    try {
      while (!channel.isShutdown()) {
        try {
          new Session().sendResponses();
        } catch (RuntimeException | OutOfMemoryError e) {
          LOG.warn("The link to node {} failed", nodeAddress, e);
        }
        Thread.sleep(RECONNECT_DELAY_MS);
        channel.resetConnectBackoff();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** One Attach call. Call IDs are local to it, so its responses never reach a later session. */
  private final class Session implements StreamObserver<StoreMessage> {
    private final BlockingQueue<Response> responses =
        new LinkedBlockingQueue<>(MAX_QUEUED_RESPONSES);
    private volatile boolean ended;
    private volatile boolean attached;

    void sendResponses() throws InterruptedException {
      var outbound =
          (ClientCallStreamObserver<ResponseBatch>)
              WorkerLinkServiceGrpc.newStub(channel).attach(this);
      try {
        while (!ended) {
          if (outbound.isReady()) {
            outbound.onNext(collectBatch());
          } else {
            Thread.sleep(1);
          }
        }
      } finally {
        detach();
        outbound.cancel("The worker is detaching", null);
      }
    }

    private ResponseBatch collectBatch() throws InterruptedException {
      ResponseBatch.Builder batch = ResponseBatch.newBuilder();
      int byteCount = 0;
      Response response = responses.poll(HEARTBEAT_INTERVAL_MS, MILLISECONDS);
      while (response != null) {
        batch.addResponses(response);
        byteCount += response.getSerializedSize();
        response = byteCount < MAX_BATCH_BYTES ? responses.poll() : null;
      }
      return batch.build();
    }

    private synchronized void detach() {
      ended = true;
      runtime.applyAssignment(Assignment.getDefaultInstance());
    }

    @Override
    public synchronized void onNext(StoreMessage message) {
      if (ended) {
        return;
      }
      attached = true;
      if (message.hasAssignment()) {
        message.getAssignment().getGroupsList().forEach(routeUpdater);
        runtime.applyAssignment(message.getAssignment());
      }
      for (Request request : message.getRequests().getRequestsList()) {
        long callId = request.getCallId();
        runtime.handleRequest(request).thenAccept(response -> enqueueResponse(callId, response));
      }
    }

    private void enqueueResponse(long callId, Response response) {
      if (!responses.offer(response.toBuilder().setCallId(callId).build())) {
        // The node fails the outstanding calls of a detached worker, and their clients retry.
        ended = true;
      }
    }

    @Override
    public void onError(Throwable error) {
      if (attached && !channel.isShutdown()) {
        LOG.warn("Detached from node {}: {}", nodeAddress, error.toString());
      }
      ended = true;
    }

    @Override
    public void onCompleted() {
      ended = true;
    }
  }
}
