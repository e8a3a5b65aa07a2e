package io.pinlog.worker.stream;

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
  @Override
  public StreamRecord apply(long timeMs) {
    return delegate.apply(timeMs);
  }
}
