package io.pinlog.worker.retention;

import io.pinlog.api.PinlogException;
import io.pinlog.api.RetentionPolicies;
import io.pinlog.api.v1.ArchiveLocation;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.RetentionState;

/** The archives that a restored cluster must not change until an operator takes them over. */
final class ReadOnlyArchives {
  static final String REASON = "ARCHIVE_READ_ONLY";

  private ReadOnlyArchives() {}

  static boolean isReadOnly(RetentionState state, ArchiveLocation location) {
    return state
        .getReadOnlyArchivesList()
        .contains(RetentionPolicies.createArchiveKey(location.getStreamType(), location.getUrl()));
  }

  static PinlogException createRefusal(ArchiveLocation location) {
    return new PinlogException(
        Failure.newBuilder()
            .setCode(ErrorCode.CONFLICT)
            .setReason(REASON)
            .setMessage(
                "Archive %1$s is read-only in this restored cluster. If the original cluster no longer needs it, take it over with `pinlog retention set %2$s --closed-after PERIOD --archive %1$s`"
                    .formatted(location.getUrl(), location.getStreamType()))
            .build());
  }
}
