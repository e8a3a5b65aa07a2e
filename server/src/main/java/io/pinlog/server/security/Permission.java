package io.pinlog.server.security;

import io.pinlog.api.Protocol;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.TokenRole;
import java.util.List;

/**
 * What a request needs: a role, for a scope.
 *
 * @param clusterWide whether the token must not be limited to applications
 * @param applications those that the request names directly
 * @param reservationKeys the metadata keys that map the stream types and projections in the request
 *     to their applications
 */
record Permission(
    TokenRole role, boolean clusterWide, List<String> applications, List<String> reservationKeys) {
  static final Permission NODE_ONLY = forCluster(TokenRole.ROLE_NODE);

  static Permission forAnyScope(TokenRole role) {
    return new Permission(role, false, List.of(), List.of());
  }

  static Permission forCluster(TokenRole role) {
    return new Permission(role, true, List.of(), List.of());
  }

  static Permission forApplication(TokenRole role, String application) {
    return new Permission(role, false, List.of(application), List.of());
  }

  static Permission forProjection(TokenRole role, String name) {
    return forReservation(role, Protocol.PROJECTION_KEY_PREFIX + name);
  }

  static Permission forStream(TokenRole role, String streamId) {
    return forStreamType(role, StreamIds.getType(streamId));
  }

  /** An empty {@code streamType} stands for every type. */
  static Permission forStreamType(TokenRole role, String streamType) {
    return streamType.isEmpty()
        ? forCluster(role)
        : forReservation(role, Protocol.STREAM_TYPE_KEY_PREFIX + streamType);
  }

  /** An empty list stands for every type. */
  static Permission forStreamTypes(TokenRole role, List<String> streamTypes) {
    return new Permission(
        role,
        streamTypes.isEmpty(),
        List.of(),
        streamTypes.stream().distinct().map(Protocol.STREAM_TYPE_KEY_PREFIX::concat).toList());
  }

  static Permission forReservation(TokenRole role, String key) {
    return new Permission(role, false, List.of(), List.of(key));
  }
}
