package io.pinlog.server.grpc;

import io.grpc.Attributes;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import io.pinlog.server.limits.MemoryBudget;

/** Gives services the connection of the current call. */
public final class ClientConnections implements ServerInterceptor {
  /** A transport attribute that the port sets on every connection. */
  public static final Attributes.Key<Channel> CHANNEL_ATTRIBUTE = Attributes.Key.create("channel");

  private static final Context.Key<Channel> CHANNEL = Context.key("channel");
  private static final AttributeKey<MemoryBudget> SHARE = AttributeKey.valueOf("pinlog-share");

  static Channel getChannel() {
    return CHANNEL.get();
  }

  /** Returns the budget of all calls on the connection. */
  static MemoryBudget getBudget(long limitBytes) {
    var share = getChannel().attr(SHARE);
    if (share.get() == null) {
      share.set(new MemoryBudget(limitBytes));
    }
    return share.get();
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    return Contexts.interceptCall(
        Context.current().withValue(CHANNEL, call.getAttributes().get(CHANNEL_ATTRIBUTE)),
        call,
        headers,
        next);
  }
}
