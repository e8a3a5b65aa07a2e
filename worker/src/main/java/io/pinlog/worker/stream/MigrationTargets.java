package io.pinlog.worker.stream;

import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.StreamTypeDeployment;

/** Keeps migrations away from the versions that a rollback has withdrawn. */
public final class MigrationTargets {
  private static final String WITHDRAWN_REASON = "VERSION_WITHDRAWN";

  private MigrationTargets() {}

  public static void requireNotWithdrawn(StreamTypeDeployment type, int targetVersion) {
    if (Deployments.isWithdrawn(type, targetVersion)) {
      throw new PinlogException(
          Failure.newBuilder()
              .setCode(ErrorCode.UNKNOWN_VERSION)
              .setReason(WITHDRAWN_REASON)
              .setMessage(
                  "Version %d of stream type %s is withdrawn, so no workflow migrates to it. Deploy its JAR again first. If it is the highest version, --ramp 0 keeps new workflows from starting on it"
                      .formatted(targetVersion, type.getStreamType()))
              .build());
    }
  }

  public static boolean isWithdrawal(PinlogException error) {
    return error.getFailure().getReason().equals(WITHDRAWN_REASON);
  }
}
