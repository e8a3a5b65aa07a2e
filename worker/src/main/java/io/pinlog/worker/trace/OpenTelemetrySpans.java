package io.pinlog.worker.trace;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanBuilder;
import io.opentelemetry.api.trace.SpanId;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.sdk.OpenTelemetrySdk;
import io.opentelemetry.sdk.autoconfigure.AutoConfiguredOpenTelemetrySdk;
import io.opentelemetry.sdk.autoconfigure.spi.ConfigurationException;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.IdGenerator;
import io.opentelemetry.sdk.trace.samplers.Sampler;
import io.opentelemetry.sdk.trace.samplers.SamplingDecision;
import io.pinlog.api.Hashes;
import io.pinlog.api.StreamIds;
import io.pinlog.api.Traces;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.TraceContext;
import io.pinlog.api.v1.WorkflowRequest;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Exports spans with OTLP over HTTP, in batches. A full queue drops spans, and delays no step. */
final class OpenTelemetrySpans implements Spans {
  private static final Logger LOG = LoggerFactory.getLogger(OpenTelemetrySpans.class);
  private static final long CLOSE_TIMEOUT_MS = 1_000;

  /**
   * Records have their IDs before their spans exist, and the SDK takes IDs only from a generator.
   */
  private static final ScopedValue<TraceContext> STARTING_SPAN = ScopedValue.newInstance();

  private final OpenTelemetrySdk sdk;
  private final Tracer tracer;
  private final Sampler rootSampler;

  private OpenTelemetrySpans(OpenTelemetrySdk sdk, Sampler rootSampler) {
    this.sdk = sdk;
    this.rootSampler = rootSampler;
    tracer = sdk.getTracer("io.pinlog");
  }

  /** A wrong variable must not stop the steps, so it only disables the export. */
  static Spans open(String nodeAddress) {
    AtomicReference<Sampler> sampler = new AtomicReference<>(Sampler.alwaysOff());
    try {
      OpenTelemetrySdk sdk =
          AutoConfiguredOpenTelemetrySdk.builder()
              .disableShutdownHook()
              .addPropertiesSupplier(
                  () ->
                      Map.of(
                          "otel.exporter.otlp.protocol", "http/protobuf",
                          "otel.bsp.schedule.delay", "1000",
                          "otel.bsp.max.queue.size", "16384"))
              .addPropertiesCustomizer(
                  _ -> Map.of("otel.metrics.exporter", "none", "otel.logs.exporter", "none"))
              .addResourceCustomizer((resource, _) -> addDefaults(resource, nodeAddress))
              .addSamplerCustomizer(
                  (configured, _) -> {
                    sampler.set(configured);
                    return Sampler.alwaysOn();
                  })
              .addTracerProviderCustomizer(
                  (provider, _) -> provider.setIdGenerator(new StoredIds()))
              .build()
              .getOpenTelemetrySdk();
      return new OpenTelemetrySpans(sdk, sampler.get());
    } catch (ConfigurationException e) {
      LOG.error("No spans are exported, because an OTEL_ variable is invalid: {}", e.getMessage());
      return DISABLED;
    }
  }

  @Override
  public WorkflowRequest startTrace(WorkflowRequest request) {
    SignalRequest signal = request.getSignal();
    if (!request.hasSignal() || signal.hasDeliveryId() || Traces.findParent(signal) != null) {
      return request;
    }
    String traceId = IdGenerator.random().generateTraceId();
    SamplingDecision decision =
        rootSampler
            .shouldSample(
                Context.root(), traceId, "", SpanKind.SERVER, Attributes.empty(), List.of())
            .getDecision();
    if (decision != SamplingDecision.RECORD_AND_SAMPLE) {
      return request;
    }
    WorkflowRequest.Builder traced = request.toBuilder();
    traced
        .getSignalBuilder()
        .setParentTrace(
            TraceContext.newBuilder().setTraceId(ByteString.fromHex(traceId)).setSampled(true));
    return traced.build();
  }

  @Override
  public void reportCommit(String streamId, List<StreamRecord> records, LongSupplier clock) {
    for (StreamRecord record : records) {
      if (record.getTrace().getSampled()) {
        String eventType = record.getPayload().getType();
        SpanBuilder span =
            createSpan(streamId, eventType.isEmpty() ? record.getKind().name() : eventType)
                .setSpanKind(record.getTaskId().isEmpty() ? SpanKind.SERVER : SpanKind.INTERNAL)
                .setAttribute("pinlog.position", record.getPosition())
                .setAttribute("pinlog.record.kind", record.getKind().name())
                .setAttribute("pinlog.request_id", record.getRequestId())
                .setAttribute("pinlog.release", Hashes.formatHex(record.getRelease()));
        if (!record.getCaller().isEmpty()) {
          span.setAttribute("pinlog.caller", record.getCaller());
        }
        startSpan(span, record.getTrace(), record.getTimeMs())
            .end(Math.max(record.getTimeMs(), clock.getAsLong()), MILLISECONDS);
      }
    }
  }

  @Override
  public void reportAttempt(
      Task effect, int attempt, long startTimeMs, long endTimeMs, @Nullable String failure) {
    if (effect.getTrace().getSampled()) {
      Span span =
          startSpan(
              createSpan(effect.getStreamId(), "effect " + effect.getDecision().getName())
                  .setAttribute("pinlog.task_id", effect.getTaskId())
                  .setAttribute("pinlog.attempt", attempt),
              Traces.createAttemptSpan(effect, attempt),
              startTimeMs);
      if (failure != null) {
        span.setStatus(StatusCode.ERROR, "%.500s".formatted(failure));
      }
      span.end(Math.max(startTimeMs, endTimeMs), MILLISECONDS);
    }
  }

  @Override
  public void close() {
    sdk.shutdown().join(CLOSE_TIMEOUT_MS, MILLISECONDS);
  }

  private SpanBuilder createSpan(String streamId, String operation) {
    return tracer
        .spanBuilder(StreamIds.getType(streamId) + " " + operation)
        .setAttribute("pinlog.stream_id", streamId);
  }

  private static Span startSpan(SpanBuilder span, TraceContext context, long startTimeMs) {
    span.setStartTimestamp(startTimeMs, MILLISECONDS).setParent(extractParent(context));
    return ScopedValue.where(STARTING_SPAN, context).call(span::startSpan);
  }

  /** The result is empty for a root, whose parent's ID is 0. */
  private static Context extractParent(TraceContext span) {
    TraceContext parent = span.toBuilder().setSpanId(span.getParentSpanId()).build();
    return W3CTraceContextPropagator.getInstance().extract(Context.root(), parent, Headers.GETTER);
  }

  private static Resource addDefaults(Resource resource, String nodeAddress) {
    AttributeKey<String> name = AttributeKey.stringKey("service.name");
    var defaults = Resource.builder().put("service.instance.id", nodeAddress).putAll(resource);
    return Objects.equals(resource.getAttribute(name), Resource.getDefault().getAttribute(name))
        ? defaults.put(name, "pinlog").build()
        : defaults.build();
  }

  private enum Headers implements TextMapGetter<TraceContext> {
    GETTER;

    @Override
    @SuppressWarnings("deprecation") // The interface still requires it.
    public Iterable<String> keys(TraceContext context) {
      return List.of(Traces.PARENT_HEADER, Traces.STATE_HEADER);
    }

    @Override
    public @Nullable String get(@Nullable TraceContext context, String name) {
      if (context == null) {
        return null;
      }
      return name.equals(Traces.PARENT_HEADER) ? Traces.formatParent(context) : context.getState();
    }
  }

  private static final class StoredIds implements IdGenerator {
    @Override
    public String generateSpanId() {
      return SpanId.fromLong(STARTING_SPAN.get().getSpanId());
    }

    @Override
    public String generateTraceId() {
      return Hashes.formatHex(STARTING_SPAN.get().getTraceId());
    }
  }
}
