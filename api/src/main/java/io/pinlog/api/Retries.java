package io.pinlog.api;

import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StoredRequest;
import io.pinlog.api.v1.StreamRecord;
import java.util.Optional;

/**
 * Distinguishes a retry from another request that reuses its ID. A retry has the same record kind
 * and payload type. Its data may differ, because a client may encode it again, with a new time.
 */
public final class Retries {
  private Retries() {}

  public static boolean isRetry(StreamRecord input, StreamRecord stored) {
    return input.getRequestId().equals(stored.getRequestId())
        && isSameOperation(input, stored.getKind(), stored.getPayload().getType());
  }

  /**
   * Returns {@code CONFLICT} unless {@code input} is a retry of {@code stored}, which has its ID.
   */
  public static Optional<PinlogException> findConflict(
      String streamId, StreamRecord input, StoredRequest stored) {
    if (!stored.hasKind() || isSameOperation(input, stored.getKind(), stored.getPayloadType())) {
      return Optional.empty();
    }
    return Optional.of(
        new PinlogException(
            Outcomes.markFinal(
                Failures.createFailure(
                    ErrorCode.CONFLICT,
                    "Stream %s: expected request ID %s to repeat the %s %s at position %s, found %s %s; use a new request ID"
                        .formatted(
                            streamId,
                            input.getRequestId(),
                            stored.getKind(),
                            stored.getPayloadType(),
                            stored.getPosition(),
                            input.getKind(),
                            input.getPayload().getType())))));
  }

  /**
   * Refuses an append whose first request ID is stored, but not its {@code record} at {@code
   * index}.
   */
  public static PinlogException createAppendConflict(
      String streamId, long firstPosition, int index, StreamRecord record) {
    return new PinlogException(
        ErrorCode.CONFLICT,
        "Stream %s: expected a retry of the append at position %s, which has the same first request ID, but record %s (%s, request ID %s) is not stored at position %s; nothing was appended"
            .formatted(
                streamId,
                firstPosition,
                index,
                record.getPayload().getType(),
                record.getRequestId(),
                firstPosition + index));
  }

  private static boolean isSameOperation(StreamRecord input, RecordKind kind, String payloadType) {
    // A handler creates the payload of an input that has a notice.
    return input.getKind() == kind
        && (input.hasNotice() || input.getPayload().getType().equals(payloadType));
  }
}
