package io.pinlog.server.node;

import static java.util.Objects.requireNonNull;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import io.pinlog.client.Credentials;
import io.pinlog.server.grpc.ClientConnections;

/**
 * Without certificates, only a call's headers tell a node's or a worker's gRPC connection from a
 * client's. A connection beyond the limit on clients therefore stays unidentified until its first
 * call.
 */
final class DeferredAdmission implements ServerInterceptor {
  private static final AttributeKey<Boolean> DEFERRED = AttributeKey.valueOf("pinlog-deferred");

  private final ConnectionLimiter limiter;

  DeferredAdmission(ConnectionLimiter limiter) {
    this.limiter = limiter;
  }

  static void markDeferred(Channel channel) {
    channel.attr(DEFERRED).set(true);
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    Channel channel = requireNonNull(call.getAttributes().get(ClientConnections.CHANNEL_ATTRIBUTE));
    if (Boolean.TRUE.equals(channel.attr(DEFERRED).get())) {
      if (headers.containsKey(Credentials.NODE_HEADER)) {
        limiter.admitPeer(channel);
      } else if (!limiter.admitClient(channel)) {
        call.close(
            Status.UNAVAILABLE.withDescription("The node is at its limit of client connections"),
            new Metadata());
        channel.close();
        return new ServerCall.Listener<>() {};
      }
      channel.attr(DEFERRED).set(false);
    }
    return next.startCall(call, headers);
  }
}
