package io.pinlog.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.pinlog.api.Failures;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;

/** Creates HTTP responses. */
final class HttpResponses {
  /** Without a Trusted Types policy, a browser refuses every DOM call that parses markup. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  private HttpResponses() {}

  static FullHttpResponse createJsonResponse(JsonNode json) {
    return createResponse("application/json", ByteString.copyFromUtf8(json + "\n"));
  }

  static FullHttpResponse createErrorResponse(Failure failure) {
    FullHttpResponse response = createJsonResponse(ApiJson.formatError(failure));
    if (Failures.isRetryable(failure)) {
      response.headers().setInt(HttpHeaderNames.RETRY_AFTER, 1);
    } else if (failure.getCode() == ErrorCode.UNAUTHENTICATED) {
      response.headers().add(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer realm=\"Pinlog\"");
    }
    return response.setStatus(HttpResponseStatus.valueOf(getStatusCode(failure.getCode())));
  }

  static FullHttpResponse createResponse(String contentType, ByteString body) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.OK,
            Unpooled.wrappedBuffer(body.asReadOnlyByteBuffer()));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, contentType)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, body.size())
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
        .set("x-content-type-options", "nosniff");
    return response;
  }

  private static int getStatusCode(ErrorCode code) {
    return switch (code) {
      case INVALID_ARGUMENT -> 400;
      case UNAUTHENTICATED -> 401;
      case PERMISSION_DENIED -> 403;
      case NOT_FOUND -> 404;
      case STALE_EPOCH, WRONG_POSITION, STREAM_PARKED, CONFLICT, DIGEST_MISMATCH, IMPORT_GAP -> 409;
      case STREAM_DELETED -> 410;
      case LIMIT_EXCEEDED -> 413;
      case REJECTED, UNKNOWN_VERSION, LOGIC_FAILED, RELEASE_REFUSED -> 422;
      case OVERLOADED -> 429;
      case INTERNAL, UNRECOGNIZED -> 500;
      case UNAVAILABLE, NOT_LEADER, NOT_CUT_OVER -> 503;
      case WRONG_PARTITION -> 421;
      case DISK_FULL -> 507;
    };
  }
}
