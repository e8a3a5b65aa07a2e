package io.pinlog.backup;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.TokenKeyFingerprint;
import io.pinlog.api.v1.TokenResponse;
import io.pinlog.api.v1.TokenRole;
import io.pinlog.client.TokenClient;
import java.util.Base64;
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

  /** An earlier release's node does not name its key, but has accepted {@code token}. */
  static TokenKeyFingerprint createFingerprint(String token) {
    int separatorIndex = token.lastIndexOf('.');
    return TokenKeyFingerprint.newBuilder()
        .setSignedContent(token.substring(0, separatorIndex))
        .setSignatureHash(
            Hashes.computeSha256(
                Base64.getUrlDecoder().decode(token.substring(separatorIndex + 1))))
        .build();
  }

  /** Returns nothing on an unsecured cluster. */
  static Optional<String> findCallerName(RequestExecutor executor) {
    return requestList(executor, "").map(TokenResponse::getCallerName);
  }

  /** Is safe to repeat. Only an existing token can be revoked, so each is created first. */
  static void revokeNames(
      RequestExecutor executor, BackupManifest manifest, Consumer<String> progress) {
    if (!mayHaveKey(executor, manifest.getTokenKey())) {
      return;
    }
    TokenClient tokens = new TokenClient(executor);
    for (String name : manifest.getRevokedTokenNamesList()) {
      var _ = awaitUnlessConflict(tokens.createToken(name, TokenRole.ROLE_READ, List.of()));
      if (awaitUnlessConflict(tokens.revokeToken(name)).isEmpty()) {
        progress.accept(
            "Token %s is revoked in the backup, but runs this restore. If the nodes kept their security directory, revoke it with another token"
                .formatted(name));
      }
    }
  }

  /** In doubt, a needless revocation is safer than a revived token. */
  private static boolean mayHaveKey(RequestExecutor executor, TokenKeyFingerprint key) {
    return requestList(executor, key.getSignedContent())
        .map(TokenResponse::getSignatureHash)
        .filter(
            hash ->
                hash.isEmpty()
                    || key.getSignatureHash().isEmpty()
                    || hash.equals(key.getSignatureHash()))
        .isPresent();
  }

  private static Optional<TokenResponse> requestList(
      RequestExecutor executor, String signedContent) {
    Request.Builder request = Request.newBuilder();
    request.getTokenBuilder().setList(Empty.getDefaultInstance()).setSignedContent(signedContent);
    return awaitUnlessConflict(executor.execute(request.build())).map(Response::getToken);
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
