package io.pinlog.server.transport;

import com.google.common.collect.Lists;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ControlRequest;
import io.pinlog.api.v1.ControlResponse;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.RelayRequest;
import io.pinlog.api.v1.RelayResponse;
import io.pinlog.client.Futures;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;

/**
 * Sends each control request on a connection of its own. Such requests are rare and may go to any
 * node, so keeping connections would tend towards one per pair of nodes.
 */
public final class ControlClient {
  /** A request to more nodes is relayed, by one node for each batch of this size. */
  private static final int RELAY_BATCH_SIZE = 48;

  /** This many nodes of a batch are asked directly, and the first that answers relays. */
  private static final int RELAY_CANDIDATE_COUNT = 3;

  private static final int MAX_RELAY_TIMEOUT_MS = 30_000;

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
    if (nodes.size() <= RELAY_BATCH_SIZE) {
      return Futures.await(joinResponses(sendDirectly(nodes, request.build(), timeout)));
    }
    List<CompletableFuture<List<ControlResponse>>> batches =
        Lists.partition(nodes, RELAY_BATCH_SIZE).stream()
            .map(batch -> sendThroughRelay(batch, request.build(), timeout))
            .toList();
    return batches.stream().flatMap(batch -> Futures.await(batch).stream()).toList();
  }

  /** Blocks, and executes one batch of another node's {@link #sendToAll}. */
  public RelayResponse relayRequest(RelayRequest relay) {
    if (relay.getNodesCount() > RELAY_BATCH_SIZE || relay.getRequest().hasRelay()) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected to relay another operation to at most %d nodes, found %s to %d"
              .formatted(
                  RELAY_BATCH_SIZE, relay.getRequest().getOperationCase(), relay.getNodesCount()));
    }
    Duration timeout = Duration.ofMillis(Math.min(relay.getTimeoutMs(), MAX_RELAY_TIMEOUT_MS));
    return RelayResponse.newBuilder()
        .addAllResponses(
            Futures.await(
                joinResponses(sendDirectly(relay.getNodesList(), relay.getRequest(), timeout))))
        .build();
  }

  public static ControlResponse createFailureResponse(Throwable error) {
    return ControlResponse.newBuilder()
        .setFailure(PinlogException.from(error).getFailure())
        .build();
  }

  /** If no candidate answers or the relay fails, the request is sent directly. */
  private CompletableFuture<List<ControlResponse>> sendThroughRelay(
      List<NodeInfo> nodes, ControlRequest request, Duration timeout) {
    if (nodes.size() <= RELAY_CANDIDATE_COUNT) {
      return joinResponses(sendDirectly(nodes, request, timeout));
    }
    List<NodeInfo> others = nodes.subList(RELAY_CANDIDATE_COUNT, nodes.size());
    List<CompletableFuture<ControlResponse>> candidateResponses = new ArrayList<>();
    CompletableFuture<NodeInfo> relayNode = new CompletableFuture<>();
    for (NodeInfo candidate : nodes.subList(0, RELAY_CANDIDATE_COUNT)) {
      candidateResponses.add(
          sendRequest(candidate, request.toBuilder(), timeout)
              .thenApply(
                  response -> {
                    relayNode.complete(candidate);
                    return response;
                  })
              .exceptionally(ControlClient::createFailureResponse));
    }
    RelayRequest.Builder relay =
        RelayRequest.newBuilder()
            .addAllNodes(others)
            .setRequest(request)
            .setTimeoutMs((int) timeout.toMillis());
    CompletableFuture<List<ControlResponse>> otherResponses =
        relayNode
            .thenCompose(
                node ->
                    sendRequest(
                        node, ControlRequest.newBuilder().setRelay(relay), timeout.multipliedBy(2)))
            .thenApply(response -> response.getRelay().getResponsesList())
            .exceptionallyCompose(_ -> joinResponses(sendDirectly(others, request, timeout)));
    return joinResponses(candidateResponses)
        .whenComplete((_, _) -> relayNode.cancel(false))
        .thenCombine(
            otherResponses,
            (first, second) -> Stream.concat(first.stream(), second.stream()).toList());
  }

  private List<CompletableFuture<ControlResponse>> sendDirectly(
      List<NodeInfo> nodes, ControlRequest request, Duration timeout) {
    Frame frame = new Frame(Frame.CONTROL, request.toByteArray());
    return nodes.stream()
        .map(
            node ->
                sendFrame(node, frame, timeout).exceptionally(ControlClient::createFailureResponse))
        .toList();
  }

  private static CompletableFuture<List<ControlResponse>> joinResponses(
      List<CompletableFuture<ControlResponse>> responses) {
    return CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> responses.stream().map(CompletableFuture::join).toList());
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
