package io.pinlog.server.security;

import io.pinlog.api.Failures;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Identity;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.TokenRequest;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates callers and authorizes their requests. Every request from outside the process
 * passes through {@link #authorizeRequest}, whatever its protocol. Thread-safe and non-blocking.
 */
public interface AccessControl {
  /** For a node that is not secured: every caller may do everything. */
  AccessControl UNSECURED =
      new AccessControl() {
        @Override
        public Identity authenticateCaller(
            @Nullable SSLSession session, @Nullable String authorization) {
          return Identities.ANONYMOUS;
        }

        @Override
        public CompletableFuture<Request> authorizeRequest(Identity caller, Request request) {
          try {
            return CompletableFuture.completedFuture(Attribution.attributeRequest(caller, request));
          } catch (PinlogException e) {
            return CompletableFuture.failedFuture(e);
          }
        }

        @Override
        public CompletableFuture<Response> handleTokenRequest(TokenRequest request) {
          return CompletableFuture.completedFuture(
              Failures.createResponse(
                  ErrorCode.CONFLICT,
                  "The cluster has no tokens, because its nodes run without --security-dir"));
        }
      };

  /**
   * Returns the caller, or throws {@code UNAUTHENTICATED}.
   *
   * @param session null on a plaintext connection
   * @param authorization the Authorization header, if any
   */
  Identity authenticateCaller(@Nullable SSLSession session, @Nullable String authorization);

  /**
   * Yields the request to execute in place of {@code request}, or fails. The future is complete on
   * return unless the decision needs a metadata entry that the node has not cached.
   */
  CompletableFuture<Request> authorizeRequest(Identity caller, Request request);

  /**
   * For what the node serves without a {@link Request}: fails unless {@code caller} is known not to
   * be revoked.
   */
  default CompletableFuture<?> confirmCaller(Identity caller) {
    return CompletableFuture.completedFuture(caller);
  }

  /** Returns the key whose revocation refuses {@code request}, or null if no token sent it. */
  default @Nullable String findRevocationKey(Identity caller, Request request) {
    return null;
  }

  /** Executes an authorized request. The future never fails: an error is a failure response. */
  CompletableFuture<Response> handleTokenRequest(TokenRequest request);

  /** Limits {@code executor}, which has a node's rights, to the rights of {@code caller}. */
  default RequestExecutor restrictExecutor(Identity caller, RequestExecutor executor) {
    return request ->
        authorizeRequest(caller, request)
            .thenCompose(executor::execute)
            .thenApply(response -> ResponseFilter.filterResponse(caller, response))
            .thenApply(
                response -> {
                  if (response.hasFailure()) {
                    throw new PinlogException(response.getFailure());
                  }
                  return response;
                });
  }
}
