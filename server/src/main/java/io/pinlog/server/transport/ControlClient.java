package io.pinlog.server.transport;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ControlRequest;
import io.pinlog.api.v1.ControlResponse;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.client.Futures;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Sends each control request on a connection of its own. Such requests are rare and may go to any
 * node, so keeping connections would tend towards one per pair of nodes.
 */
public final class ControlClient {
  private static final int MAX_CONCURRENT_REQUESTS = 256;

  private final PeerDialer dialer;

  public ControlClient(PeerDialer dialer) {
    this.dialer = dialer;
  }

  /**
   * Makes one attempt, which fails with a {@link PinlogException}. A {@code node} with ID 0 is
   * whichever node listens at its address.
   */
  public CompletableFuture<ControlResponse> sendRequest(
      NodeInfo node, ControlRequest.Builder request, Duration timeout) {
    return sendFrame(node, new Frame(Frame.CONTROL, request.build().toByteArray()), timeout);
  }

  /** Blocks, and returns the response of each node in order. An error is a failure response. */
  public List<ControlResponse> sendToAll(
      List<NodeInfo> nodes, ControlRequest.Builder request, Duration timeout) {
    Frame frame = new Frame(Frame.CONTROL, request.build().toByteArray());
    Semaphore permits = new Semaphore(MAX_CONCURRENT_REQUESTS);
    List<CompletableFuture<ControlResponse>> responses = new ArrayList<>();
    for (NodeInfo node : nodes) {
      permits.acquireUninterruptibly();
      responses.add(
          sendFrame(node, frame, timeout)
              .exceptionally(ControlClient::createFailureResponse)
              .whenComplete((_, _) -> permits.release()));
    }
    return responses.stream().map(Futures::await).toList();
  }

  public static ControlResponse createFailureResponse(Throwable error) {
    return ControlResponse.newBuilder()
        .setFailure(PinlogException.from(error).getFailure())
        .build();
  }

  private CompletableFuture<ControlResponse> sendFrame(
      NodeInfo node, Frame frame, Duration timeout) {
    CompletableFuture<ControlResponse> result = new CompletableFuture<>();
    dialer
        .openConnection(
            node.getAddress(), node.getNodeId(), true, _ -> new ResponseHandler(frame, result))
        .whenComplete(
            (_, error) -> {
              if (error != null) {
                result.completeExceptionally(error);
              }
            });
    return result
        .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(
            error -> {
              String cause =
                  error instanceof TimeoutException
                      ? "no response within " + timeout.toMillis() + " ms"
                      : error.getMessage();
              throw new PinlogException(
                  ErrorCode.UNAVAILABLE,
                  "Node %s is unreachable: %s".formatted(node.getAddress(), cause),
                  error);
            })
        .thenApply(
            response -> {
              if (response.hasFailure()) {
                throw new PinlogException(response.getFailure());
              }
              return response;
            });
  }

  private static final class ResponseHandler extends SimpleChannelInboundHandler<Frame> {
    private final Frame request;
    private final CompletableFuture<ControlResponse> result;

    ResponseHandler(Frame request, CompletableFuture<ControlResponse> result) {
      this.request = request;
      this.result = result;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      result.whenComplete((_, _) -> context.close());
      context.writeAndFlush(request.toBuffer(context.alloc()));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Frame frame) throws IOException {
      result.complete(ControlResponse.parseFrom(frame.payload()));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      result.completeExceptionally(new IOException("the connection closed before the response"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      result.completeExceptionally(cause);
    }
  }
}
