package io.pinlog.client;

import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.TokenRecord;
import io.pinlog.api.v1.TokenRequest;
import io.pinlog.api.v1.TokenResponse;
import io.pinlog.api.v1.TokenRole;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Manages the tokens of a secured cluster. Needs the admin role. Thread-safe and non-blocking. */
public final class TokenClient {
  private final RequestExecutor executor;

  public TokenClient(RequestExecutor executor) {
    this.executor = executor;
  }

  /** Returns a new token. If {@code applications} is empty, it is valid for the whole cluster. */
  public CompletableFuture<String> createToken(
      String name, TokenRole role, List<String> applications) {
    TokenRequest.Builder request = TokenRequest.newBuilder();
    request
        .getCreateBuilder()
        .setRequestId(UUID.randomUUID().toString())
        .getIdentityBuilder()
        .setName(name)
        .setRole(role)
        .addAllApplications(applications);
    return execute(request).thenApply(TokenResponse::getToken);
  }

  /** Returns the tokens within the caller's scope, revoked ones included, by name. */
  public CompletableFuture<List<TokenRecord>> listTokens() {
    return execute(TokenRequest.newBuilder().setList(Empty.getDefaultInstance()))
        .thenApply(TokenResponse::getTokensList);
  }

  /**
   * Succeeds once every group refuses the token. Fails with {@code UNAVAILABLE}, and names the
   * groups, if some have not committed the revocation.
   */
  public CompletableFuture<Empty> revokeToken(String name) {
    return revokeAndListUnconfirmedNodes(name).thenApply(addresses -> Empty.getDefaultInstance());
  }

  /** Like {@link #revokeToken}. Yields the nodes that may still show their status to the token. */
  public CompletableFuture<List<String>> revokeAndListUnconfirmedNodes(String name) {
    return execute(TokenRequest.newBuilder().setRevoke(name))
        .thenApply(TokenResponse::getUnconfirmedAddressesList);
  }

  private CompletableFuture<TokenResponse> execute(TokenRequest.Builder request) {
    return executor
        .execute(Request.newBuilder().setToken(request).build())
        .thenApply(Response::getToken);
  }
}
