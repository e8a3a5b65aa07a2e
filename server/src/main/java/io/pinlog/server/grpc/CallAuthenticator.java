package io.pinlog.server.grpc;

import static java.util.Objects.requireNonNull;

import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.health.v1.HealthGrpc;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Identity;
import io.pinlog.client.Credentials;
import io.pinlog.server.security.AccessControl;

/** Authenticates every gRPC call except health checks, before any of its messages is read. */
public final class CallAuthenticator implements ServerInterceptor {
  private static final Context.Key<Identity> CALLER = Context.key("pinlog-caller");

  private final AccessControl access;

  public CallAuthenticator(AccessControl access) {
    this.access = access;
  }

  /** Returns the caller of the call for which gRPC has invoked the current thread. */
  static Identity getCaller() {
    return requireNonNull(CALLER.get());
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    if (HealthGrpc.SERVICE_NAME.equals(call.getMethodDescriptor().getServiceName())) {
      return next.startCall(call, headers);
    }
    Identity caller;
    try {
      caller =
          access.authenticateCaller(
              call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION),
              headers.get(Credentials.AUTHORIZATION_HEADER));
    } catch (PinlogException e) {
      StatusRuntimeException refusal = GrpcErrors.convertError(e);
      call.close(
          Status.UNAUTHENTICATED.withDescription(e.getMessage()),
          requireNonNull(refusal.getTrailers()));
      return new ServerCall.Listener<>() {};
    }
    return Contexts.interceptCall(Context.current().withValue(CALLER, caller), call, headers, next);
  }
}
