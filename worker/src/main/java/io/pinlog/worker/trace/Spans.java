package io.pinlog.worker.trace;

import com.google.common.base.Strings;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.WorkflowRequest;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reports what has happened in a trace. Only commits and attempts call it, so a replay and a shadow
 * emit nothing. Thread-safe, and only {@link #close} blocks.
 */
public interface Spans extends AutoCloseable {
  /** Records and tasks still carry the context that callers send. */
  Spans DISABLED = new Spans() {};

  /** Exports nothing unless the standard variables of OpenTelemetry name an endpoint. */
  static Spans open(String nodeAddress) {
    return Stream.of("OTEL_EXPORTER_OTLP_ENDPOINT", "OTEL_EXPORTER_OTLP_TRACES_ENDPOINT")
            .allMatch(name -> Strings.isNullOrEmpty(System.getenv(name)))
        ? DISABLED
        : OpenTelemetrySpans.open(nodeAddress);
  }

  /** Starts a trace for a caller's signal that has none, if the sampler selects it. */
  default WorkflowRequest startTrace(WorkflowRequest request) {
    return request;
  }

  default void reportCommit(String streamId, List<StreamRecord> records, LongSupplier clock) {}

  /** {@code failure} is null if the handler has returned. */
  default void reportAttempt(
      Task effect, int attempt, long startTimeMs, long endTimeMs, @Nullable String failure) {}

  @Override
  default void close() {}
}
