package io.pinlog.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.TraceContext;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Carries W3C trace context from requests to records, and from records to their tasks. A span's ID
 * follows from its parent and its name, so every node derives the same one without coordination.
 */
public final class Traces {
  public static final String PARENT_HEADER = "traceparent";
  public static final String STATE_HEADER = "tracestate";

  private static final int TRACE_ID_BYTES = 16;
  private static final Pattern PARENT =
      Pattern.compile(
          "(?!ff|00-.{53})[0-9a-f]{2}-(?!0{32})([0-9a-f]{32})-(?!0{16})([0-9a-f]{16})-([0-9a-f]{2})(-.*)?");

  /** Each record and task of the trace stores it. W3C requires this length to be propagated. */
  private static final Pattern STATE = Pattern.compile("[\\t -~]{0,512}");

  private Traces() {}

  /** Returns null for an invalid {@code traceparent}, which W3C says to ignore. */
  public static @Nullable TraceContext parseContext(String traceparent, String tracestate) {
    Matcher parent = traceparent.isEmpty() ? null : PARENT.matcher(traceparent.strip());
    if (parent == null || !parent.matches()) {
      return null;
    }
    return TraceContext.newBuilder()
        .setTraceId(ByteString.fromHex(parent.group(1)))
        .setSpanId(HexFormat.fromHexDigitsToLong(parent.group(2)))
        .setSampled((HexFormat.fromHexDigits(parent.group(3)) & 1) != 0)
        .setState(STATE.matcher(tracestate).matches() ? tracestate : "")
        .build();
  }

  public static String formatParent(TraceContext span) {
    return "00-%s-%016x-%s"
        .formatted(
            Hashes.formatHex(span.getTraceId()), span.getSpanId(), span.getSampled() ? "01" : "00");
  }

  /** Returns the context that {@code signal} continues, or null. */
  public static @Nullable TraceContext findParent(SignalRequest signal) {
    TraceContext parent = signal.getParentTrace();
    return parent.getTraceId().size() == TRACE_ID_BYTES
            && STATE.matcher(parent.getState()).matches()
        ? parent
        : parseContext(signal.getTraceparent(), signal.getTracestate());
  }

  /** Gives {@code input} its own span below {@code parent}, if there is one. */
  public static StreamRecord.Builder addSpan(
      StreamRecord.Builder input, String streamId, @Nullable TraceContext parent) {
    return parent == null
        ? input
        : input.setTrace(createChild(parent, streamId + "\n" + input.getRequestId()));
  }

  /** Returns the span of one attempt at a traced {@code effect}. */
  public static TraceContext createAttemptSpan(Task effect, int attempt) {
    return createChild(effect.getTrace(), effect.getTaskId() + "\nattempt " + attempt);
  }

  /** A replica of release 0.3.0 would derive other tasks from a traced record. */
  public static StreamRecord removeFourthLevelFields(StreamRecord record) {
    return record.hasTrace() || !record.getCaller().isEmpty()
        ? record.toBuilder().clearTrace().clearCaller().build()
        : record;
  }

  private static TraceContext createChild(TraceContext parent, String name) {
    byte[] identity = (formatParent(parent) + name).getBytes(UTF_8);
    return TraceContext.newBuilder()
        .setTraceId(parent.getTraceId())
        .setSpanId(Hashes.computeSha256(identity).asReadOnlyByteBuffer().getLong() | 1)
        .setParentSpanId(parent.getSpanId())
        .setSampled(parent.getSampled())
        .setState(parent.getState())
        .build();
  }
}
