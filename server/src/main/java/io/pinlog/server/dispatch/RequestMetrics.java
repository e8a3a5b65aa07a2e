package io.pinlog.server.dispatch;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request.OperationCase;
import io.pinlog.api.v1.Response;
import io.pinlog.server.monitoring.LatencyBuckets;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Request latencies and failure counts. Labels are enum values, so their number is bounded. */
final class RequestMetrics {
  private final MeterRegistry registry;
  private final Map<OperationCase, Timer> timers = new ConcurrentHashMap<>();
  private final Map<ErrorCode, Counter> failureCounters = new ConcurrentHashMap<>();

  RequestMetrics(MeterRegistry registry) {
    this.registry = registry;
    // Prometheus computes no increase for a series that first appears with a value of 1.
    for (ErrorCode code : EnumSet.complementOf(EnumSet.of(ErrorCode.UNRECOGNIZED))) {
      failureCounters.put(code, createCounter(code));
    }
  }

  void recordResponse(OperationCase operation, Response response, long elapsedNanos) {
    timers.computeIfAbsent(operation, this::createTimer).record(elapsedNanos, NANOSECONDS);
    if (response.hasFailure()) {
      failureCounters
          .computeIfAbsent(response.getFailure().getCode(), this::createCounter)
          .increment();
    }
  }

  private Timer createTimer(OperationCase operation) {
    return Timer.builder("pinlog.request")
        .description("The time from receiving a request to queueing its response")
        .tag("operation", operation.name().toLowerCase(Locale.ROOT))
        .serviceLevelObjectives(LatencyBuckets.createBounds())
        .register(registry);
  }

  private Counter createCounter(ErrorCode code) {
    return Counter.builder("pinlog.request.failures")
        .description("Failed attempts, including those that a client then retried")
        .tag("code", code.name())
        .register(registry);
  }
}
