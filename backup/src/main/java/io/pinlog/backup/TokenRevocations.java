package io.pinlog.backup;

import static io.pinlog.client.Futures.await;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Identity;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.TokenKeyFingerprint;
import io.pinlog.api.v1.TokenRecord;
import io.pinlog.api.v1.TokenResponse;
import io.pinlog.api.v1.TokenRole;
import io.pinlog.client.TokenClient;
import java.io.IOException;
import java.util.Base64;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Copies tokens and revocations by name, through the token requests that the nodes of every release
 * answer.
 */
final class TokenRevocations {
  private TokenRevocations() {}

  static void addTokens(
      RequestExecutor executor, String callerToken, BackupManifest.Builder manifest) {
    List<TokenRecord> tokens =
        awaitUnlessConflict(new TokenClient(executor).listTokens()).orElse(List.of());
    for (TokenRecord token : tokens) {
      if (token.getRevokedBy().isEmpty()) {
        manifest.addValidTokens(token.getIdentity());
      } else {
        manifest.addRevokedTokenNames(token.getIdentity().getName());
      }
    }
    if (!tokens.isEmpty()) {
      manifest.setTokenKey(createFingerprint(callerToken));
    }
  }

  /**
   * Returns {@code manifest} with the revocations that the location's latest backup has, and with
   * its tokens, which may have replaced the revoked ones.
   */
  static BackupManifest addLaterRevocations(
      BackupLocation location, BackupManifest manifest, Consumer<String> progress)
      throws IOException {
    int latestNumber = location.findLatestNumber();
    if (latestNumber <= manifest.getNumber() || !manifest.hasTokenKey()) {
      return manifest;
    }
    BackupManifest latest;
    try {
      latest = location.readManifest(latestNumber);
    } catch (PinlogException e) {
      if (e.isRetryable()) {
        throw e;
      }
      progress.accept("Repeat the revocations that followed this backup. " + e.getMessage());
      return manifest;
    }
    BackupManifest.Builder merged = manifest.toBuilder();
    Set<String> names = new LinkedHashSet<>(manifest.getRevokedTokenNamesList());
    names.addAll(latest.getRevokedTokenNamesList());
    merged.clearRevokedTokenNames().addAllRevokedTokenNames(names);
    // A manifest without entries is restored by name.
    if (manifest.getTokenEntriesCount() > 0) {
      Map<String, MetadataEntry> entries = new TreeMap<>();
      manifest.getTokenEntriesList().forEach(entry -> entries.put(entry.getKey(), entry));
      for (MetadataEntry entry : latest.getTokenEntriesList()) {
        // A shipper of release 0.4.0 does not omit these entries.
        if (StandbyTokens.isStandbyKey(entry.getKey())) {
          continue;
        }
        if (!entries.containsKey(entry.getKey())
            || entry.getKey().contains(Protocol.REVOCATION_KEY_INFIX)
            || !TokenRecord.parseFrom(entry.getValue()).getRevokedBy().isEmpty()) {
          entries.put(entry.getKey(), entry);
        }
      }
      merged.clearTokenEntries().addAllTokenEntries(entries.values());
    }
    return merged.build();
  }

  /**
   * Throws {@code CONFLICT} if {@code cut} lacks a token or a revocation of {@code previous}.
   * Neither is ever deleted, and a new one changes no partition that could show the older history.
   */
  static void checkNotBehind(BackupLocation location, BackupManifest previous, BackupManifest cut) {
    Set<String> keys =
        cut.getTokenEntriesList().stream().map(MetadataEntry::getKey).collect(Collectors.toSet());
    for (MetadataEntry entry : previous.getTokenEntriesList()) {
      // A shipper of release 0.4.0 does not omit a standby's keys.
      if (!keys.contains(entry.getKey()) && !StandbyTokens.isStandbyKey(entry.getKey())) {
        throw new PinlogException(
            ErrorCode.CONFLICT,
            ("The cluster lacks the entry %s of the latest cut, as after a return to disk snapshots. %s may have"
                    + " the only copy of it: create or revoke that token again, promote the standby, or ship to a new location")
                .formatted(entry.getKey(), location));
      }
    }
  }

  /** An earlier release's node does not name its key, but has accepted {@code token}. */
  private static TokenKeyFingerprint createFingerprint(String token) {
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

  /** A restored cluster refuses a token that it does not list, so this adds the caller's. */
  static void listCaller(RequestExecutor executor) {
    requestList(executor, "")
        .filter(TokenResponse::hasCaller)
        .map(TokenResponse::getCaller)
        .ifPresent(caller -> recreateToken(executor, caller));
  }

  /** Returns when every partition and running node knows which tokens the restore accepts. */
  static void spreadRevocations(RequestExecutor executor) {
    Request.Builder request = Request.newBuilder();
    request.getTokenBuilder().setSpreadRevocations(Empty.getDefaultInstance());
    try {
      var _ = awaitUnlessConflict(executor.execute(request.build()));
    } catch (PinlogException e) {
      // A node of release 0.3.0 does not know the request.
      if (e.getCode() != ErrorCode.INVALID_ARGUMENT) {
        throw e;
      }
    }
  }

  private static void recreateToken(RequestExecutor executor, Identity token) {
    var _ =
        awaitUnlessConflict(
            new TokenClient(executor)
                .createToken(token.getName(), token.getRole(), token.getApplicationsList()));
  }

  /** Is safe to repeat. Only an existing token can be revoked, so each is created first. */
  static void restoreNames(
      RequestExecutor executor, BackupManifest manifest, Consumer<String> progress) {
    TokenKeyFingerprint key = manifest.getTokenKey();
    Optional<TokenResponse> listing = requestList(executor, key.getSignedContent());
    if (listing.isEmpty()) {
      return;
    }
    TokenClient tokens = new TokenClient(executor);
    ByteString targetHash = listing.get().getSignatureHash();
    // If the keys cannot be compared, a needless revocation is safer than a revived token.
    if (!targetHash.isEmpty() && !key.getSignatureHash().isEmpty()) {
      if (!targetHash.equals(key.getSignatureHash())) {
        return;
      }
      manifest.getValidTokensList().forEach(token -> recreateToken(executor, token));
    }
    for (String name : manifest.getRevokedTokenNamesList()) {
      var _ = awaitUnlessConflict(tokens.createToken(name, TokenRole.ROLE_READ, List.of()));
      if (awaitUnlessConflict(tokens.revokeToken(name)).isEmpty()) {
        progress.accept(
            "Token %s is revoked in the backup, but runs this restore. If the nodes kept their security directory, revoke it with another token"
                .formatted(name));
      }
    }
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
