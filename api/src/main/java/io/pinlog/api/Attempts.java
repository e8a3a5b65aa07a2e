package io.pinlog.api;

import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.SignalRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Identifies the attempts at a request that one state refuses and a later one can accept. */
public final class Attempts {
  /** Routing does not retry it, because the call's next attempt would be as old. */
  public static final Failure SUPERSEDED_FAILURE =
      Failure.newBuilder()
          .setCode(ErrorCode.UNAVAILABLE)
          .setReason("ATTEMPT_SUPERSEDED")
          .setMessage("The attempt may be older than a refusal of the same request; send it again")
          .build();

  /** A sender that still waits repeats the attempt with the time that accompanies this failure. */
  public static final Failure OUTDATED_FAILURE =
      Failure.newBuilder()
          .setCode(ErrorCode.NOT_LEADER)
          .setReason("ATTEMPT_OUTDATED")
          .setMessage("Expected a later echoed_time_nanos; send the request again")
          .build();

  private Attempts() {}

  public static boolean isOutdated(Failure failure) {
    return failure.getCode() == OUTDATED_FAILURE.getCode()
        && failure.getReason().equals(OUTDATED_FAILURE.getReason());
  }

  public static boolean isSuperseded(Failure failure) {
    return failure.getReason().equals(SUPERSEDED_FAILURE.getReason());
  }

  /** Returns what all attempts at {@code request} share, or null if it needs no fence. */
  public static @Nullable List<?> findKey(Request request) {
    if (request.getWorkflow().hasSignal()) {
      // The partition stores the refusal of a delivery.
      SignalRequest signal = request.getWorkflow().getSignal();
      return signal.hasDeliveryId() ? null : List.of(signal.getStreamId(), signal.getRequestId());
    } else if (request.hasWorkflow()) {
      return request.getWorkflow().hasGet() ? null : List.of(request.getWorkflow());
    } else if (request.getStoreCommand().getAppend().getRecordsCount() > 0) {
      AppendRequest append = request.getStoreCommand().getAppend();
      return List.of(
          append.getStreamId(),
          append.getRecords(0).getRequestId(),
          append.getEpoch(),
          append.getExpectedPosition());
    } else if (request.getStoreCommand().hasHandoff()) {
      return List.of(request.getStoreCommand());
    } else if (request.getDelivery().hasFail()) {
      return List.of(request.getDelivery());
    } else if (request.getRetention().hasDeleteWorkflow()
        || request.getRetention().hasDeleteStream()) {
      return List.of(request.getRetention());
    }
    return request.getDeploy().hasRollout() ? List.of(request.getDeploy()) : null;
  }
}
