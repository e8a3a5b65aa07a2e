package io.pinlog.worker.stream;

import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.RecordAttemptsRequest;
import io.pinlog.api.v1.StreamRecord;
import java.util.function.Function;
import java.util.function.LongFunction;

/**
 * Creates the result of an effect whose handler was chosen for the given version and generation.
 *
 * @param keptResultFactory creates the request that stores the result, if its step has failed
 */
public record EffectInputFactory(
    int logicVersion,
    long generation,
    Function<Failure, RecordAttemptsRequest> keptResultFactory,
    LongFunction<StreamRecord> delegate)
    implements LongFunction<StreamRecord> {
  private static final String OTHER_VERSION_REASON = "RESULT_FOR_OTHER_VERSION";

  /** Marks the refusal by a stream that has changed its logic version since the attempt began. */
  static Failure markOtherVersion(Failure failure) {
    return failure.getCode() == ErrorCode.UNKNOWN_VERSION
        ? failure.toBuilder().setReason(OTHER_VERSION_REASON).build()
        : failure;
  }

  /** Returns whether the result has a schema that only the stream's former logic version reads. */
  public static boolean isForOtherVersion(Failure failure) {
    return failure.getReason().equals(OTHER_VERSION_REASON);
  }

  @Override
  public StreamRecord apply(long timeMs) {
    return delegate.apply(timeMs);
  }
}
