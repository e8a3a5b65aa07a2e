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
  private static final String OUTDATED_REASON = "OUTDATED_RESULT";

  /**
   * Marks the refusal of a result whose attempt a migration or a rollout has overtaken, if the
   * serving release cannot read it. A shadow only delays it.
   */
  static Failure markOvertaken(Failure failure) {
    return failure.getCode() == ErrorCode.UNKNOWN_VERSION
            && !failure.getReason().equals(ShadowComparison.SHADOW_REFUSAL_REASON)
        ? failure.toBuilder().setReason(OUTDATED_REASON).build()
        : failure;
  }

  /** Returns whether the result has a schema that the stream has stopped reading since. */
  public static boolean isOutdatedResult(Failure failure) {
    return failure.getReason().equals(OUTDATED_REASON);
  }

  @Override
  public StreamRecord apply(long timeMs) {
    return delegate.apply(timeMs);
  }
}
