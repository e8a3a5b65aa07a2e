package io.pinlog.server.grpc;

import com.google.common.base.Ascii;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.ProtoUtils;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;

/** Converts failures to gRPC statuses. */
final class GrpcErrors {
  private static final Metadata.Key<String> CODE_TRAILER =
      Metadata.Key.of("pinlog-error-code", Metadata.ASCII_STRING_MARSHALLER);
  private static final Metadata.Key<String> FINAL_TRAILER =
      Metadata.Key.of("pinlog-final", Metadata.ASCII_STRING_MARSHALLER);
  private static final Metadata.Key<Failure> FAILURE_TRAILER =
      Metadata.Key.of(
          "pinlog-failure-bin", ProtoUtils.metadataMarshaller(Failure.getDefaultInstance()));

  /** Clients accept 8 KiB of trailers by default, and a character can take 9 encoded bytes. */
  private static final int MAX_MESSAGE_LENGTH = 500;

  private static final int MAX_REASON_LENGTH = 200;

  private GrpcErrors() {}

  static StatusRuntimeException convertError(Throwable error) {
    Failure.Builder failure = PinlogException.from(error).getFailure().toBuilder();
    failure.setMessage(Ascii.truncate(failure.getMessage(), MAX_MESSAGE_LENGTH, "..."));
    failure.setReason(Ascii.truncate(failure.getReason(), MAX_REASON_LENGTH, "..."));
    Metadata trailers = new Metadata();
    trailers.put(CODE_TRAILER, failure.getCode().name());
    trailers.put(FINAL_TRAILER, Boolean.toString(failure.getFinal()));
    trailers.put(FAILURE_TRAILER, failure.build());
    return getStatus(failure.getCode())
        .withDescription(failure.getCode() + ": " + failure.getMessage())
        .asRuntimeException(trailers);
  }

  private static Status getStatus(ErrorCode code) {
    return switch (code) {
      case INVALID_ARGUMENT, LIMIT_EXCEEDED, RELEASE_REFUSED -> Status.INVALID_ARGUMENT;
      case UNAUTHENTICATED -> Status.UNAUTHENTICATED;
      case PERMISSION_DENIED -> Status.PERMISSION_DENIED;
      case NOT_FOUND, STREAM_DELETED -> Status.NOT_FOUND;
      case STALE_EPOCH, WRONG_POSITION, CONFLICT -> Status.ABORTED;
      case STREAM_PARKED, UNKNOWN_VERSION, REJECTED, LOGIC_FAILED, DIGEST_MISMATCH, IMPORT_GAP ->
          Status.FAILED_PRECONDITION;
      case WRONG_PARTITION -> Status.OUT_OF_RANGE;
      case OVERLOADED, DISK_FULL -> Status.RESOURCE_EXHAUSTED;
      case UNAVAILABLE, NOT_LEADER, NOT_CUT_OVER -> Status.UNAVAILABLE;
      case INTERNAL, UNRECOGNIZED -> Status.INTERNAL;
    };
  }
}
