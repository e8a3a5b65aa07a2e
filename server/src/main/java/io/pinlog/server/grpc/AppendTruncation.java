package io.pinlog.server.grpc;

import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import io.grpc.Status;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.ExchangeServiceGrpc;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StreamServiceGrpc;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Cuts an append that has too many records down to one more than the limit before it is parsed, so
 * that it is still refused. Parsing all of them would stop an event loop, and its heartbeats.
 */
public final class AppendTruncation {
  private static final int MIN_SCANNED_BYTES = 256 << 10;

  /** The field numbers that lead from each method's request to the records. */
  private static final Map<String, List<Integer>> PATHS_BY_METHOD =
      Map.of(
          StreamServiceGrpc.getAppendMethod().getFullMethodName(),
              List.of(AppendRequest.RECORDS_FIELD_NUMBER),
          ExchangeServiceGrpc.getExchangeMethod().getFullMethodName(),
              List.of(
                  RequestBatch.REQUESTS_FIELD_NUMBER,
                  Request.STORE_COMMAND_FIELD_NUMBER,
                  StoreCommand.APPEND_FIELD_NUMBER,
                  AppendRequest.RECORDS_FIELD_NUMBER));

  private AppendTruncation() {}

  public static ServerServiceDefinition wrapService(ServerServiceDefinition service) {
    var descriptor =
        ServiceDescriptor.newBuilder(service.getServiceDescriptor().getName())
            .setSchemaDescriptor(service.getServiceDescriptor().getSchemaDescriptor());
    List<ServerMethodDefinition<?, ?>> methods = new ArrayList<>();
    service.getMethods().forEach(method -> methods.add(wrapMethod(method)));
    methods.forEach(method -> descriptor.addMethod(method.getMethodDescriptor()));
    var wrapped = ServerServiceDefinition.builder(descriptor.build());
    methods.forEach(wrapped::addMethod);
    return wrapped.build();
  }

  private static <Q, R> ServerMethodDefinition<Q, R> wrapMethod(
      ServerMethodDefinition<Q, R> method) {
    MethodDescriptor<Q, R> descriptor = method.getMethodDescriptor();
    List<Integer> path = PATHS_BY_METHOD.get(descriptor.getFullMethodName());
    return path == null
        ? method
        : ServerMethodDefinition.create(
            descriptor.toBuilder(
                    new Marshaller<>(descriptor.getRequestMarshaller(), path),
                    descriptor.getResponseMarshaller())
                .build(),
            method.getServerCallHandler());
  }

  /** Returns {@code message} itself unless it has too many records at {@code path}. */
  private static ByteString truncateRecords(ByteString message, List<Integer> path)
      throws IOException {
    if (message.size() < MIN_SCANNED_BYTES) {
      return message;
    }
    int pathTag = path.getFirst() << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    CodedInputStream input = message.newCodedInput();
    ByteString prefix = ByteString.EMPTY;
    int suffixStart = 0;
    int recordCount = 0;
    while (!input.isAtEnd()) {
      int fieldStart = input.getTotalBytesRead();
      int tag = input.readTag();
      if (tag != pathTag) {
        input.skipField(tag);
        continue;
      }
      int length = input.readRawVarint32();
      input.skipRawBytes(length);
      int fieldEnd = input.getTotalBytesRead();
      ByteString replacement = null;
      if (path.size() == 1 && recordCount++ > Protocol.MAX_APPEND_RECORD_COUNT) {
        // The refusal depends on no later field of the append.
        return message.substring(0, fieldStart);
      } else if (path.size() > 1 && length >= MIN_SCANNED_BYTES) {
        ByteString child =
            truncateRecords(
                message.substring(fieldEnd - length, fieldEnd), path.subList(1, path.size()));
        replacement = child.size() < length ? encodeField(path.getFirst(), child) : null;
      }
      if (replacement != null) {
        prefix = prefix.concat(message.substring(suffixStart, fieldStart)).concat(replacement);
        suffixStart = fieldEnd;
      }
    }
    return prefix.concat(message.substring(suffixStart));
  }

  private static ByteString encodeField(int fieldNumber, ByteString value) throws IOException {
    byte[] field = new byte[CodedOutputStream.computeBytesSize(fieldNumber, value)];
    CodedOutputStream.newInstance(field).writeBytes(fieldNumber, value);
    return UnsafeByteOperations.unsafeWrap(field);
  }

  private record Marshaller<Q>(MethodDescriptor.Marshaller<Q> parser, List<Integer> path)
      implements MethodDescriptor.Marshaller<Q> {
    @Override
    public InputStream stream(Q value) {
      return parser.stream(value);
    }

    @Override
    @SuppressWarnings("unchecked") // A prototype's parser returns the prototype's class.
    public Q parse(InputStream stream) {
      try {
        if (stream instanceof KnownLength && stream.available() < MIN_SCANNED_BYTES) {
          return parser.parse(stream);
        }
        MessageLite prototype =
            (MessageLite)
                Objects.requireNonNull(
                    ((MethodDescriptor.PrototypeMarshaller<Q>) parser).getMessagePrototype());
        return (Q)
            prototype
                .getParserForType()
                .parseFrom(
                    truncateRecords(UnsafeByteOperations.unsafeWrap(readBytes(stream)), path));
      } catch (IOException e) {
        throw Status.INTERNAL
            .withDescription("Invalid protobuf byte sequence")
            .withCause(e)
            .asRuntimeException();
      }
    }

    private static byte[] readBytes(InputStream stream) throws IOException {
      if (!(stream instanceof KnownLength)) {
        return stream.readAllBytes();
      }
      byte[] bytes = new byte[stream.available()];
      ByteStreams.readFully(stream, bytes);
      return bytes;
    }
  }
}
