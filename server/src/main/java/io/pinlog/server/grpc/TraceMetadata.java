package io.pinlog.server.grpc;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.pinlog.api.Traces;
import java.util.List;
import java.util.Objects;

/**
 * Copies a call's W3C trace context, which instrumented clients send as metadata, to its request.
 */
final class TraceMetadata {
  private static final Metadata.Key<String> PARENT_KEY =
      Metadata.Key.of(Traces.PARENT_HEADER, Metadata.ASCII_STRING_MARSHALLER);
  private static final Metadata.Key<String> STATE_KEY =
      Metadata.Key.of(Traces.STATE_HEADER, Metadata.ASCII_STRING_MARSHALLER);

  private TraceMetadata() {}

  /** A request's own {@code traceparent} has priority. */
  static <Q extends Message, R> ServerCallHandler<Q, R> wrapHandler(
      ServerCallHandler<Q, R> handler) {
    return (call, headers) -> {
      String parent = headers.get(PARENT_KEY);
      if (parent == null) {
        return handler.startCall(call, headers);
      }
      String state =
          String.join(",", Objects.requireNonNullElse(headers.getAll(STATE_KEY), List.of()));
      ServerCall.Listener<Q> listener = handler.startCall(call, headers);
      return new SimpleForwardingServerCallListener<>(listener) {
        @Override
        public void onMessage(Q request) {
          super.onMessage(addContext(request, parent, state));
        }
      };
    };
  }

  @SuppressWarnings("unchecked") // A message's builder builds the same type.
  private static <Q extends Message> Q addContext(Q request, String parent, String state) {
    Descriptor type = request.getDescriptorForType();
    FieldDescriptor parentField = type.findFieldByName(Traces.PARENT_HEADER);
    return request.hasField(parentField)
        ? request
        : (Q)
            request.toBuilder()
                .setField(parentField, parent)
                .setField(type.findFieldByName(Traces.STATE_HEADER), state)
                .build();
  }
}
