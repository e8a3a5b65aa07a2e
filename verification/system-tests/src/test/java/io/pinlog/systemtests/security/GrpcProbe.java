package io.pinlog.systemtests.security;

import com.google.common.base.Enums;
import com.google.protobuf.Message;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.protobuf.ProtoUtils;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.client.Credentials;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Calls any gRPC method with one message. */
record GrpcProbe(ManagedChannel channel) {
  /** Yields the first response. Its fields are kept as the unknown fields of an {@code Empty}. */
  CompletableFuture<Message> callMethod(String token, String methodName, Message request) {
    return callMethod(token, methodName, request, _ -> true);
  }

  /** Skips the messages that {@code isResult} rejects. */
  CompletableFuture<Message> callMethod(
      String token, String methodName, Message request, Predicate<Message> isResult) {
    MethodDescriptor.Marshaller<Message> marshaller =
        ProtoUtils.marshaller(Empty.getDefaultInstance());
    ClientCall<Message, Message> call =
        channel.newCall(
            MethodDescriptor.newBuilder(marshaller, marshaller)
                .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                .setFullMethodName(methodName)
                .build(),
            CallOptions.DEFAULT.withDeadlineAfter(SecuredCluster.TIMEOUT));
    Metadata headers = new Metadata();
    if (!token.isEmpty()) {
      headers.put(Credentials.AUTHORIZATION_HEADER, "Bearer " + token);
    }
    CompletableFuture<Message> result = new CompletableFuture<>();
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(Message response) {
            if (isResult.test(response)) {
              result.complete(response);
            } else {
              call.request(1);
            }
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            ErrorCode code =
                Enums.getIfPresent(ErrorCode.class, status.getCode().name()).or(ErrorCode.INTERNAL);
            result.completeExceptionally(new PinlogException(code, status.toString()));
          }
        },
        headers);
    call.request(1);
    call.sendMessage(request);
    call.halfClose();
    result.exceptionally(_ -> null).join();
    call.cancel("The probe has its result", null);
    return result;
  }
}
