package io.pinlog.worker.stream;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.StreamRecord;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * Creates the result of an effect whose handler was chosen for the given version and generation.
 */
public record EffectInputFactory(
    int logicVersion,
    long generation,
    Supplier<ByteString> handlerFingerprint,
    LongFunction<StreamRecord> delegate)
    implements LongFunction<StreamRecord> {
  @Override
  public StreamRecord apply(long timeMs) {
    return delegate.apply(timeMs);
  }
}
