package io.pinlog.backup;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.TokenRole;
import io.pinlog.client.TokenClient;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Copies revocations by name, through the token requests that the nodes of every release answer.
 */
final class TokenRevocations {
  private TokenRevocations() {}

  static List<String> listRevokedNames(RequestExecutor executor) {
    return awaitUnlessConflict(new TokenClient(executor).listTokens()).orElse(List.of()).stream()
        .filter(token -> !token.getRevokedBy().isEmpty())
        .map(token -> token.getIdentity().getName())
        .toList();
  }

  /** Returns nothing on an unsecured cluster. */
  static Optional<String> findCallerName(RequestExecutor executor) {
    Request.Builder request = Request.newBuilder();
    request.getTokenBuilder().setList(Empty.getDefaultInstance());
    return awaitUnlessConflict(executor.execute(request.build()))
        .map(response -> response.getToken().getCallerName());
  }

  /** Is safe to repeat. Only an existing token can be revoked, so each is created first. */
  static void revokeNames(RequestExecutor executor, List<String> names, Consumer<String> progress) {
    TokenClient tokens = new TokenClient(executor);
    if (awaitUnlessConflict(tokens.listTokens()).isEmpty()) {
      return;
    }
    for (String name : names) {
      var _ = awaitUnlessConflict(tokens.createToken(name, TokenRole.ROLE_READ, List.of()));
      if (awaitUnlessConflict(tokens.revokeToken(name)).isEmpty()) {
        progress.accept(
            "Token %s is revoked in the backup, but runs this restore. If the nodes kept their security directory, revoke it with another token"
                .formatted(name));
      }
    }
  }

  /** {@code CONFLICT} means an unsecured cluster, a name that exists, or the caller's own token. */
  private static <T> Optional<T> awaitUnlessConflict(CompletableFuture<T> request) {
    try {
      return Optional.of(await(request));
    } catch (PinlogException e) {
      if (e.getCode() != ErrorCode.CONFLICT) {
        throw e;
      }
      return Optional.empty();
    }
  }
}
