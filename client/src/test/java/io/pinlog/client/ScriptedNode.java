package io.pinlog.client;

import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterResponse;
import io.pinlog.api.v1.ExchangeServiceGrpc;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.ResponseBatch;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An Exchange server on a real socket whose answers a test controls. */
public final class ScriptedNode extends ExchangeServiceGrpc.ExchangeServiceImplBase {
  public final AtomicInteger requestCount = new AtomicInteger();
  final AtomicInteger batchCount = new AtomicInteger();
  public final AtomicInteger openedStreamCount = new AtomicInteger();
  public final AtomicInteger cancelledStreamCount = new AtomicInteger();
  public final String address;
  volatile int batchIntervalMs;
  volatile ClusterMap map = ClusterMap.getDefaultInstance();
  public volatile Function<Request, CompletableFuture<Response>> handler;

  /** If null, the node ignores a request to relay, as those of release 0.3.0 do. */
  volatile @Nullable Function<Request, CompletableFuture<Response>> relayHandler;

  volatile List<Integer> announcedGroupIds = List.of();
  private final int port;
  private Server server;
  private volatile int stalledStreamCount;
  private volatile CompletableFuture<Boolean> resumed = CompletableFuture.completedFuture(true);

  public ScriptedNode() throws IOException {
    server = startServer(0);
    port = server.getPort();
    address = "127.0.0.1:" + port;
  }

  /** Keeps connections open but answers nothing, like a process that received SIGSTOP. */
  void pauseNode() {
    resumed = new CompletableFuture<>();
  }

  void resumeNode() {
    resumed.complete(true);
  }

  /** Silences the open streams but not later ones, like TCP's backoff after a network partition. */
  void stallOpenStreams() {
    stalledStreamCount = openedStreamCount.get();
  }

  /** Silences the next stream too, like an address that drops a connection attempt. */
  void stallNextStream() {
    stalledStreamCount = openedStreamCount.get() + 1;
  }

  public void stopNode() throws InterruptedException {
    server.shutdownNow().awaitTermination();
  }

  public void restartNode() throws IOException {
    server = startServer(port);
  }

  @Override
  public StreamObserver<RequestBatch> exchange(StreamObserver<ResponseBatch> stream) {
    int streamIndex = openedStreamCount.getAndIncrement();
    ((ServerCallStreamObserver<ResponseBatch>) stream)
        .setOnCancelHandler(cancelledStreamCount::incrementAndGet);
    return new StreamObserver<>() {
      @Override
      public void onNext(RequestBatch batch) {
        if (streamIndex >= stalledStreamCount) {
          resumed.thenRun(() -> answerBatch(batch));
        }
      }

      private void answerBatch(RequestBatch batch) {
        batchCount.incrementAndGet();
        if (batch.getRequestsCount() == 0) {
          sendBatch(ResponseBatch.newBuilder());
        }
        for (Request request : batch.getRequestsList()) {
          (batch.getRelayCallIdsList().contains(request.getCallId()) && relayHandler != null
                  ? relayHandler.apply(request)
                  : answerRequest(request))
              .thenApply(response -> response.toBuilder().setCallId(request.getCallId()))
              .thenAccept(response -> sendBatch(ResponseBatch.newBuilder().addResponses(response)));
        }
      }

      private synchronized void sendBatch(ResponseBatch.Builder batch) {
        stream.onNext(
            batch
                .addAllNewlyLedGroupIds(announcedGroupIds)
                .setBatchIntervalMs(batchIntervalMs)
                .build());
      }

      @Override
      public void onError(Throwable error) {}

      @Override
      public void onCompleted() {}
    };
  }

  private CompletableFuture<Response> answerRequest(Request request) {
    if (request.hasCluster()) {
      return CompletableFuture.completedFuture(
          Response.newBuilder()
              .setCluster(ClusterResponse.newBuilder().setClusterMap(map))
              .build());
    }
    requestCount.incrementAndGet();
    return handler.apply(request);
  }

  private Server startServer(int listenPort) throws IOException {
    return NettyServerBuilder.forAddress(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), listenPort))
        .maxInboundMessageSize(Protocol.MAX_MESSAGE_BYTES)
        .addService(this)
        .build()
        .start();
  }
}
