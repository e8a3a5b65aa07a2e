package io.pinlog.api;

import io.pinlog.api.v1.ArchiveLocation;
import io.pinlog.api.v1.DeletionTarget;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.RetentionCommand;
import io.pinlog.api.v1.RetentionPolicy;
import io.pinlog.api.v1.StoredRetentionOrBuilder;
import io.pinlog.api.v1.Tombstone;
import java.time.Duration;

/** The limits and defaults of retention policies, and the checks of retention requests. */
public final class RetentionPolicies {
  public static final Duration DEFAULT_NOTICE_PERIOD = Duration.ofDays(7);

  /** The reason with which a subscription is refused after its DELETED records are gone. */
  public static final String DELETIONS_MISSED = "DELETIONS_MISSED";

  /** The reason of {@code STREAM_DELETED} for a stream that an archive has. */
  public static final String ARCHIVED = "ARCHIVED";

  /** The length of the hash that identifies a part of an archived history. */
  public static final int ARCHIVE_HASH_BYTES = 16;

  private static final long MIN_PERIOD_MS = 1000;
  private static final long MAX_PERIOD_MS = Duration.ofDays(36_500).toMillis();

  private RetentionPolicies() {}

  /** Returns whether streams were deleted that {@code has_unarchived_deletions} does not cover. */
  public static boolean hasUntrackedDeletions(StoredRetentionOrBuilder type) {
    return type.hasHasUntrackedDeletions()
        ? type.getHasUntrackedDeletions()
        : type.getLastDeletionIndex() > 0;
  }

  /** Returns false for a removed policy. */
  public static boolean isActive(RetentionPolicy policy) {
    return policy.getClosedAfterMs() > 0;
  }

  public static long getNoticePeriodMs(RetentionPolicy policy) {
    return policy.getNoticePeriodMs() == 0
        ? DEFAULT_NOTICE_PERIOD.toMillis()
        : policy.getNoticePeriodMs();
  }

  /** Returns the entry that stands for an archive in {@code read_only_archives}. */
  public static ArchiveLocation createArchiveKey(String streamType, String url) {
    return ArchiveLocation.newBuilder().setStreamType(streamType).setUrl(url).build();
  }

  /** Throws {@code INVALID_ARGUMENT} unless {@code policy} is active and within the limits. */
  public static void validatePolicy(RetentionPolicy policy) {
    StreamIds.validateName("stream type", policy.getStreamType());
    FieldChecker checker = new FieldChecker("Retention policy of", policy.getStreamType());
    checker.checkRange("closed_after_ms", policy.getClosedAfterMs(), MIN_PERIOD_MS, MAX_PERIOD_MS);
    checker.checkRange("notice_period_ms", getNoticePeriodMs(policy), MIN_PERIOD_MS, MAX_PERIOD_MS);
    checker.checkLimit(
        "characters in archive_url", policy.getArchiveUrl().length(), Protocol.MAX_KEY_LENGTH);
  }

  /** Returns the failure of every read and write of a deleted stream. */
  public static PinlogException createDeletedError(String streamId, Tombstone tombstone) {
    Failure.Builder failure = Failure.newBuilder().setCode(ErrorCode.STREAM_DELETED);
    String subject = "Stream " + streamId;
    if (tombstone.getArchiveNumber() > 0) {
      failure
          .setReason(ARCHIVED)
          .setMessage(subject + " has expired; `pinlog stream read --archived` reads its history");
    } else if (tombstone.getExpired()) {
      failure.setReason("EXPIRED").setMessage(subject + " has been deleted by a retention policy");
    } else {
      failure.setReason("DELETED").setMessage(subject + " has been deleted");
    }
    return new PinlogException(failure.build());
  }

  public static PinlogException createUnknownTypeError(String streamType) {
    return new PinlogException(
        ErrorCode.NOT_FOUND,
        "Retention policy of %.200s: expected a deployed workflow type, found none; plain streams never close"
            .formatted(streamType));
  }

  static void validateCommand(RetentionCommand command) {
    switch (command.getOperationCase()) {
      case SET_POLICY -> {
        if (command.getSetPolicy().getClosedAfterMs() != 0) {
          validatePolicy(command.getSetPolicy());
        }
      }
      case DELETE_STREAMS -> {
        for (DeletionTarget target : command.getDeleteStreams().getTargetsList()) {
          StreamIds.validateStreamId(target.getStreamId());
          new FieldChecker("Stream", target.getStreamId())
              .checkLimit(
                  "bytes in archive_hash", target.getArchiveHash().size(), ARCHIVE_HASH_BYTES);
        }
      }
      case ERASE_QUARANTINE -> StreamIds.validateStreamId(command.getEraseQuarantine());
      case ADD_ARCHIVE, INDEX_STREAMS, TRIM_NOTICES -> {}
      case OPERATION_NOT_SET ->
          throw new FieldChecker("Retention", "command")
              .createException("a known operation", "none");
    }
  }
}
