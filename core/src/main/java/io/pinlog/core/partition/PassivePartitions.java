package io.pinlog.core.partition;

import static io.pinlog.core.partition.Refusals.createRefusal;

import io.pinlog.api.Failures;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.BackupRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RestoreCommand;
import io.pinlog.api.v1.StoredCatalog;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The two states of a standby region in which a partition takes no write and runs no task: that of
 * a standby before its promotion, and that of the primary after it.
 */
public final class PassivePartitions {
  public static final String STANDBY_MESSAGE =
      "The cluster is a standby; use the primary, or run `pinlog cluster promote`";

  private PassivePartitions() {}

  /**
   * Returns null for an active partition. The refusal is not final, because the other cluster
   * decides the request's outcome.
   */
  public static @Nullable PinlogException findRefusal(StoredCatalog catalog) {
    if (!catalog.getFencedBy().isEmpty()) {
      return new PinlogException(
          ErrorCode.UNAVAILABLE,
          "%s, because its standby %s was promoted; use that cluster"
              .formatted(Failures.FENCED_MESSAGE, catalog.getFencedBy()));
    } else if (catalog.getStandbyUrl().isEmpty()) {
      return null;
    }
    return new PinlogException(
        ErrorCode.UNAVAILABLE,
        isFollowing(catalog)
            ? STANDBY_MESSAGE
            : "The cluster is being promoted; if `pinlog cluster promote` was interrupted, run it again");
  }

  /** The final cut may precede a revocation that follows the fence. */
  static Optional<PinlogException> findRevocationFailure(Catalog catalog) {
    return Optional.of(catalog.getStored().getFencedBy())
        .filter(standbyId -> !standbyId.isEmpty())
        .map(
            standbyId ->
                createRefusal(
                    ErrorCode.CONFLICT,
                    "The token is revoked only in this cluster, whose standby %s was promoted; repeat the command there",
                    standbyId));
  }

  /** Returns whether it is a standby's partition whose promotion has not begun. */
  static boolean isFollowing(StoredCatalog catalog) {
    return !catalog.getStandbyUrl().isEmpty()
        && catalog.getBackupId().equals(Protocol.STANDBY_BACKUP_ID);
  }

  static void checkActive(Catalog catalog) {
    PinlogException refusal = findRefusal(catalog.getStored());
    if (refusal != null) {
      throw refusal;
    }
  }

  /** The histories of a fenced partition stay readable, for the writes that a promotion lacks. */
  static void checkQuery(Catalog catalog, Request query) {
    switch (query.getStoreQuery().getOperationCase()) {
      case READ_STREAM -> {
        if (query.getStoreQuery().getReadStream().getIsFollowing()) {
          checkActive(catalog);
        }
      }
      case LIST_STREAMS, GET_PARTITION_STATE -> {}
      default -> checkActive(catalog);
    }
  }

  static void applyStandbyCommand(CommandContext context, RestoreCommand command) {
    FeatureLevels.requireFourthLevel(context.featureLevel, "A standby");
    StoredCatalog stored = context.getCatalog().getStored();
    if (command.hasPromote()) {
      if (isFollowing(stored)) {
        context.updateCatalog(catalog -> catalog.setBackupId(command.getBackupId()));
      } else if (!stored.getBackupId().equals(command.getBackupId())) {
        throw createRefusal(
            ErrorCode.CONFLICT,
            "Expected a standby's partition for the promotion of cut %s, found another state",
            command.getBackupId());
      }
    } else if (command.getFollow().isEmpty()) {
      throw createRefusal(ErrorCode.INVALID_ARGUMENT, "Expected a URL in follow, found none");
    } else if (stored.getRevision() == 0) {
      context.updateCatalog(
          catalog ->
              catalog
                  .setBackupId(Protocol.STANDBY_BACKUP_ID)
                  .setRestoring(true)
                  .setStandbyUrl(command.getFollow())
                  .setConfigurationIndex(context.logIndex));
    } else if (!isFollowing(stored) || !stored.getStandbyUrl().equals(command.getFollow())) {
      throw createRefusal(
          ErrorCode.CONFLICT,
          "Expected a partition that is empty or follows %s, found another state",
          command.getFollow());
    }
  }

  /** A fence is permanent. */
  static void applyFenceCommand(CommandContext context, BackupRequest request) {
    Restore.checkNotRestoring(context.getCatalog());
    StoredCatalog stored = context.getCatalog().getStored();
    if (!stored.getFencedBy().isEmpty()) {
      return;
    }
    if (request.hasFence()) {
      StreamIds.validateName("cluster ID", request.getFence());
      context.updateCatalog(
          catalog ->
              catalog.setFencedBy(request.getFence()).setConfigurationIndex(context.logIndex));
    } else if (!stored.getFenceUrl().equals(request.getWatchFence())) {
      context.updateCatalog(catalog -> catalog.setFenceUrl(request.getWatchFence()));
    }
  }
}
