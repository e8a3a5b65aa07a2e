package io.pinlog.server.security;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.pinlog.api.Deployments;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Identity;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.client.internal.MetadataClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Lets a token with applications download only the JARs that those reference. Thread-safe. */
final class DownloadRights {
  private record Right(List<String> applications, ByteString release) {}

  private final MetadataClient metadata;

  /** A JAR never changes its application, and each of its chunks needs the right. */
  private final Cache<Right, Boolean> rights = CacheBuilder.newBuilder().maximumSize(256).build();

  DownloadRights(MetadataClient metadata) {
    this.metadata = metadata;
  }

  /** Fails with {@code PERMISSION_DENIED}, whether or not the cluster has {@code release}. */
  CompletableFuture<?> checkRight(Identity caller, ByteString release) {
    Right right = new Right(caller.getApplicationsList(), release);
    if (right.applications().isEmpty() || rights.getIfPresent(right) != null) {
      return CompletableFuture.completedFuture(true);
    }
    List<CompletableFuture<Boolean>> lookups =
        right.applications().stream()
            .map(
                application ->
                    metadata
                        .getEntry(Protocol.APPLICATION_STATE_KEY_PREFIX + application)
                        .thenApply(
                            state -> state.isPresent() && isReferenced(state.get(), release)))
            .toList();
    return CompletableFuture.allOf(lookups.toArray(CompletableFuture<?>[]::new))
        .thenRun(
            () -> {
              if (lookups.stream().noneMatch(CompletableFuture::resultNow)) {
                throw new PinlogException(
                    ErrorCode.PERMISSION_DENIED,
                    "Token %s: expected a release of the applications %s, found %.64s"
                        .formatted(
                            caller.getName(), right.applications(), Hashes.formatHex(release)));
              }
              rights.put(right, true);
            });
  }

  private static boolean isReferenced(MetadataEntry state, ByteString release) {
    try {
      return Deployments.getStoredReleases(ApplicationState.parseFrom(state.getValue()))
          .contains(release);
    } catch (InvalidProtocolBufferException e) {
      throw new PinlogException(
          ErrorCode.INTERNAL, "Metadata key " + state.getKey() + " has no ApplicationState", e);
    }
  }
}
