package io.pinlog.worker.retention;

import io.pinlog.api.PinlogException;
import io.pinlog.api.RetentionPolicies;
import io.pinlog.api.v1.ArchiveLocation;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.RetentionState;
import io.pinlog.objectstore.ObjectStores;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The archives that a restored cluster must not change until an operator takes them over. */
final class ReadOnlyArchives {
  static final String REASON = "ARCHIVE_READ_ONLY";

  private ReadOnlyArchives() {}

  static boolean isReadOnly(RetentionState state, ArchiveLocation location) {
    return state
        .getReadOnlyArchivesList()
        .contains(RetentionPolicies.createArchiveKey(location.getStreamType(), location.getUrl()));
  }

  /**
   * Returns where the clusters of {@code originIds} would have archived {@code streamType} under
   * this cluster's URLs, apart from the locations that their backups name.
   */
  static List<ArchiveLocation> listUnregisteredLocations(
      RetentionState state, String streamType, Supplier<List<String>> originIds) {
    if (!state.getRestored()) {
      return List.of();
    }
    List<ArchiveLocation> registered =
        state.getArchivesList().stream()
            .filter(location -> location.getStreamType().equals(streamType))
            .toList();
    return Stream.concat(
            registered.stream().map(ArchiveLocation::getUrl),
            state.getTypesList().stream()
                .filter(type -> type.getPolicy().getStreamType().equals(streamType))
                .map(type -> type.getPolicy().getArchiveUrl()))
        .filter(url -> !url.isEmpty())
        .distinct()
        .flatMap(
            url ->
                originIds.get().stream()
                    .map(
                        id ->
                            RetentionPolicies.createArchiveKey(streamType, url).toBuilder()
                                .setClusterId(id)
                                .build()))
        .filter(
            candidate ->
                registered.stream().noneMatch(location -> isSameLocation(location, candidate)))
        .toList();
  }

  private static boolean isSameLocation(ArchiveLocation left, ArchiveLocation right) {
    return left.getClusterId().equals(right.getClusterId())
        && ObjectStores.parseLocation(left.getUrl())
            .equals(ObjectStores.parseLocation(right.getUrl()));
  }

  /**
   * A policy does not take an unregistered location over: its operator was never told that another
   * cluster's only copies are there.
   */
  static PinlogException createUnregisteredRefusal(ArchiveLocation location, String objectPrefix) {
    return createError(
        "Archive %s has a copy that the original of this restored cluster wrote after the backup. If the original cluster no longer needs it, delete %s.* from the archive, and repeat the request"
            .formatted(location.getUrl(), objectPrefix));
  }

  static PinlogException createRefusal(ArchiveLocation location) {
    return createError(
        "Archive %1$s is read-only in this restored cluster. If the original cluster no longer needs it, take it over with `pinlog retention set %2$s --closed-after PERIOD --archive %1$s`"
            .formatted(location.getUrl(), location.getStreamType()));
  }

  private static PinlogException createError(String message) {
    return new PinlogException(
        Failure.newBuilder()
            .setCode(ErrorCode.CONFLICT)
            .setReason(REASON)
            .setMessage(message)
            .build());
  }
}
