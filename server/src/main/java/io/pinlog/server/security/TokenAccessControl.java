package io.pinlog.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.BaseEncoding;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ClusterRequest;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Identity;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.TokenRequest;
import io.pinlog.api.v1.TokenRole;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.internal.MetadataClient;
import io.pinlog.server.limits.MemoryBudget;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** The access control of a secured node: certificates for nodes, and tokens for everyone else. */
public final class TokenAccessControl implements AccessControl, AutoCloseable {
  private static final Duration METADATA_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_LOOKUPS_PER_REQUEST = 64;

  /** A declaration of a lost node waits this long for each other node that is down. */
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(2);

  /** Every valid token may send this. */
  private static final Request STATUS_REQUEST =
      Request.newBuilder()
          .setCluster(ClusterRequest.newBuilder().setGetNodeStatus(Empty.getDefaultInstance()))
          .build();

  private final TokenKey key;
  private final String revocationPrefix;
  private final AccessCache cache;
  private final TokenService tokens;
  private final DownloadRights downloads;
  private final PinlogClient client;
  private final PeerRevocations peers;
  private final IntSupplier nodeCount;
  private final MemoryBudget lookupBudget;

  /**
   * Starts polling the metadata group.
   *
   * @param nodeCount returns the size of the node's cluster, or 0 if it is in none
   * @param lookupBudget bounds the requests that wait for a metadata entry
   */
  public TokenAccessControl(
      NodeSecurity security,
      Path dataDirectory,
      PinlogClient client,
      IntSupplier nodeCount,
      MemoryBudget lookupBudget,
      Consumer<Throwable> fatalErrorHandler)
      throws IOException {
    this.nodeCount = nodeCount;
    this.lookupBudget = lookupBudget;
    key = security.getTokenKey();
    revocationPrefix = key.getRevocationPrefix();
    MetadataClient metadata = new MetadataClient(client.withTimeout(METADATA_TIMEOUT));
    cache = new AccessCache(dataDirectory, metadata, key, nodeCount, fatalErrorHandler);
    tokens = new TokenService(key, metadata, new RevocationSender(client), cache::refreshEntries);
    downloads = new DownloadRights(metadata);
    this.client = client;
    peers =
        new PeerRevocations(
            address -> request -> client.executeOnNode(address, request, PEER_TIMEOUT));
  }

  @Override
  public Identity authenticateCaller(@Nullable SSLSession session, @Nullable String authorization) {
    if (session == null) {
      throw createRefusal(
          "The node requires TLS and a token. Set PINLOG_CA_FILE and PINLOG_TOKEN, or use https://");
    } else if (authorization != null) {
      Identity caller = key.verifyToken(extractToken(authorization));
      checkNotRevoked(caller);
      return caller;
    } else if (NodeSecurity.isNodeSession(session)) {
      return Identities.NODE;
    }
    throw createRefusal("Expected the header \"Authorization: Bearer TOKEN\", found none");
  }

  @Override
  public CompletableFuture<Request> authorizeRequest(Identity caller, Request request) {
    CompletableFuture<Request> decision =
        authorizeRequest(caller, request, needsCurrentRevocations(request));
    if (request.getCluster().hasDeclareLost() && caller.getRole() != TokenRole.ROLE_NODE) {
      return decision.thenCompose(
          authorized ->
              client
                  .getClusterMap()
                  .thenCompose(
                      map ->
                          peers.checkToken(
                              map, request.getCluster().getDeclareLost(), caller.getName()))
                  .thenApply(_ -> authorized));
    }
    return request.getBlob().hasReadChunk()
        ? decision.thenCompose(
            authorized ->
                downloads
                    .checkRight(caller, request.getBlob().getRelease())
                    .thenApply(_ -> authorized))
        : decision;
  }

  private CompletableFuture<Request> authorizeRequest(
      Identity caller, Request request, boolean readsRevocation) {
    try {
      if (caller.getRole() == TokenRole.ROLE_NODE) {
        if (request.getCluster().hasGetNodeStatus() && cache.isRevoked(request.getTokenName())) {
          throw PeerRevocations.createRefusal(request.getTokenName());
        }
        return CompletableFuture.completedFuture(Attribution.attributeRequest(caller, request));
      }
      checkNotRevoked(caller);
      Permission permission = AccessPolicy.getPermission(request);
      Identities.checkRole(caller, permission.role());
      List<String> missingKeys = listMissingKeys(caller, permission, request, readsRevocation);
      return missingKeys.isEmpty()
          ? CompletableFuture.completedFuture(admitRequest(caller, permission, request))
          : fetchEntries(missingKeys, request)
              .thenApply(
                  _ -> {
                    checkNotRevoked(caller);
                    return admitRequest(caller, permission, request);
                  });
    } catch (PinlogException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public CompletableFuture<?> confirmCaller(Identity caller) {
    return caller.getRole() == TokenRole.ROLE_NODE
        ? CompletableFuture.completedFuture(caller)
        : authorizeRequest(caller, STATUS_REQUEST, !cache.isRefreshed());
  }

  @Override
  public @Nullable String findRevocationKey(Identity caller, Request request) {
    String name =
        caller.getRole() == TokenRole.ROLE_NODE ? request.getTokenName() : caller.getName();
    return name.isEmpty() ? null : revocationPrefix + name;
  }

  @Override
  public RequestExecutor restrictExecutor(Identity caller, RequestExecutor executor) {
    return AccessControl.super.restrictExecutor(
        caller,
        caller.getRole() == TokenRole.ROLE_NODE
            ? executor
            : request ->
                executor.execute(request.toBuilder().setTokenName(caller.getName()).build()));
  }

  @Override
  public CompletableFuture<Response> handleTokenRequest(TokenRequest request) {
    return CompletableFuture.supplyAsync(
            () -> tokens.handleRequest(request), Thread::startVirtualThread)
        .exceptionally(error -> PinlogException.from(error).toResponse());
  }

  @Override
  public void close() {
    cache.close();
  }

  /**
   * No group's leader checks the requests that a node executes itself. Those that an operator needs
   * without a quorum use the node's copy, and the others ask the metadata group.
   */
  private static boolean needsCurrentRevocations(Request request) {
    ClusterRequest cluster = request.getCluster();
    return request.hasToken()
        || request.getBlob().hasReadChunk()
        || cluster.hasFinalizeUpgrade()
        || cluster.hasUpdateMap()
        || cluster.hasPurge();
  }

  private List<String> listMissingKeys(
      Identity caller, Permission permission, Request request, boolean readsRevocation) {
    List<String> keys = new ArrayList<>(0);
    if (!cache.isLoaded() && nodeCount.getAsInt() == 0) {
      checkAllowedBeforeJoining(caller, request);
    } else if (!cache.isLoaded() || readsRevocation || cache.isUnlisted(caller)) {
      keys.add(revocationPrefix + caller.getName());
      keys.add(key.getRecordPrefix() + caller.getName());
      keys.add(Protocol.PRIMARY_TOKEN_KEY_PREFIX + key.getRecordPrefix() + caller.getName());
      keys.add(Protocol.LISTED_TOKENS_ONLY_KEY);
      keys.add(Protocol.RESTORE_ID_KEY);
    }
    if (caller.getApplicationsCount() > 0) {
      for (String reservationKey : permission.reservationKeys()) {
        if (cache.findValue(reservationKey) == null) {
          keys.add(reservationKey);
        }
      }
    }
    return keys;
  }

  /**
   * A node outside any cluster knows no revocations, so it only starts an initialization, for which
   * a client first reads its empty map.
   */
  private static void checkAllowedBeforeJoining(Identity caller, Request request) {
    ClusterRequest cluster = request.getCluster();
    if (!cluster.hasInitializeCluster() && !cluster.hasGetClusterMap()) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "The node has not joined a cluster, so it cannot check whether token %s is revoked. If the cluster is new, run `pinlog cluster init`"
              .formatted(caller.getName()));
    }
  }

  private CompletableFuture<?> fetchEntries(List<String> keys, Request request) {
    if (keys.size() > MAX_LOOKUPS_PER_REQUEST) {
      throw new PinlogException(
          ErrorCode.LIMIT_EXCEEDED,
          "Expected at most %d unknown stream types in a request, found %d"
              .formatted(MAX_LOOKUPS_PER_REQUEST, keys.size()));
    } else if (lookupBudget.isExhausted()) {
      throw new PinlogException(ErrorCode.OVERLOADED, "The node's authorization buffer is full");
    }
    long cost = keys.size() * MemoryBudget.computeRequestCost(request.getSerializedSize());
    lookupBudget.chargeBytes(cost);
    return CompletableFuture.allOf(
            keys.stream().map(cache::fetchEntry).toArray(CompletableFuture<?>[]::new))
        .whenComplete((_, _) -> lookupBudget.releaseBytes(cost));
  }

  private Request admitRequest(Identity caller, Permission permission, Request request) {
    if (cache.isUnlisted(caller)) {
      throw createRefusal(
          "Token %s is not in the backup from which the cluster was restored. To accept it, create it again with the same role and applications"
              .formatted(caller.getName()));
    }
    if (caller.getApplicationsCount() > 0) {
      if (permission.clusterWide() || !permission.applications().isEmpty()) {
        Identities.checkScope(caller, permission.applications());
      }
      for (String reservationKey : permission.reservationKeys()) {
        Identities.checkScope(caller, List.of(getApplication(reservationKey)));
      }
    }
    return request.hasFanOut()
        ? tagFanOut(caller, request)
        : Attribution.attributeRequest(caller, request);
  }

  /** The relay sends the requests with its node's rights. */
  private static Request tagFanOut(Identity caller, Request request) {
    Request.Builder tagged = request.toBuilder();
    tagged.getFanOutBuilder().getTemplateBuilder().setTokenName(caller.getName());
    tagged.getFanOutBuilder().getVariantsBuilderList().forEach(Request.Builder::clearTokenName);
    return tagged.build();
  }

  /** A name that no application has reserved counts as an application of its own. */
  private String getApplication(String reservationKey) {
    String application = cache.findValue(reservationKey);
    if (application != null && !application.isEmpty()) {
      return application;
    }
    String prefix =
        reservationKey.startsWith(Protocol.STREAM_TYPE_KEY_PREFIX)
            ? Protocol.STREAM_TYPE_KEY_PREFIX
            : Protocol.PROJECTION_KEY_PREFIX;
    return reservationKey.substring(prefix.length());
  }

  private void checkNotRevoked(Identity caller) {
    if (cache.isRevoked(caller.getName())) {
      throw createRefusal("Token " + caller.getName() + " is revoked");
    }
  }

  /** Basic authentication, with the token as the password, lets a browser prompt for the token. */
  private static String extractToken(String authorization) {
    List<String> words = Splitter.on(' ').omitEmptyStrings().splitToList(authorization);
    if (words.size() == 2 && words.getFirst().equalsIgnoreCase("Bearer")) {
      return words.getLast();
    } else if (words.size() == 2
        && words.getFirst().equalsIgnoreCase("Basic")
        && BaseEncoding.base64().canDecode(words.getLast())) {
      String login = new String(BaseEncoding.base64().decode(words.getLast()), UTF_8);
      return login.substring(login.indexOf(':') + 1).strip();
    }
    throw createRefusal("Expected the header \"Authorization: Bearer TOKEN\", found another form");
  }

  private static PinlogException createRefusal(String message) {
    return new PinlogException(ErrorCode.UNAUTHENTICATED, message);
  }
}
