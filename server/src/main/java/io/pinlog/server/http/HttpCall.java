package io.pinlog.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.server.forward.Forwarder;
import io.pinlog.server.forward.ReleaseUpload;
import java.net.URLDecoder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.regex.MatchResult;
import org.jspecify.annotations.Nullable;

/**
 * A request that has matched a route. Every accessor refuses invalid input.
 *
 * @param forwarder has the rights of the caller
 * @param upload for a deploy: the part of the JAR that precedes {@code body}
 * @param isAbandoned whether the client has closed its connection
 */
record HttpCall(
    MatchResult pathMatch,
    InputFields query,
    ByteString body,
    Forwarder forwarder,
    @Nullable ReleaseUpload upload,
    HttpHeaders headers,
    BooleanSupplier isAbandoned) {
  /** Returns the decoded text of a group of the path pattern. */
  String getPathValue(int group) {
    String encoded = pathMatch.group(group);
    try {
      return decodeUtf8(URLDecoder.decode(encoded.replace("+", "%2B"), ISO_8859_1));
    } catch (IllegalArgumentException e) {
      throw createEncodingError(encoded, e);
    }
  }

  /**
   * Returns the query parameters, which must be among {@code names}. A plus sign is a space, as
   * form encoders write it. Beside an unencoded slash, it may also be part of a stream ID.
   */
  static InputFields parseQuery(QueryStringDecoder target, List<String> names) {
    String query = target.rawQuery();
    for (String parameter : Splitter.on('&').split(query)) {
      if (parameter.contains("/") && parameter.contains("+")) {
        throw new PinlogException(
            ErrorCode.INVALID_ARGUMENT,
            "The + in the query parameter \""
                + parameter
                + "\" is ambiguous: write %2B for a plus sign, or %20 for a space");
      }
    }
    try {
      Map<String, List<String>> parameters = new LinkedHashMap<>();
      new QueryStringDecoder("?" + query, ISO_8859_1)
          .parameters()
          .forEach(
              (name, values) ->
                  parameters.put(
                      decodeUtf8(name), values.stream().map(HttpCall::decodeUtf8).toList()));
      return InputFields.parseQuery(parameters, names);
    } catch (IllegalArgumentException e) {
      throw createEncodingError(target.rawQuery(), e);
    }
  }

  /**
   * Returns the fields of the JSON body, which must be among {@code names}. Content-Type is
   * ignored, so that {@code curl -d} works.
   */
  InputFields parseBody(String... names) {
    return InputFields.parseObject(
        body.isEmpty() ? ByteString.copyFromUtf8("{}") : body, List.of(names));
  }

  /** Joins repeated headers, as HTTP defines. Returns an empty string if there is none. */
  String getHeader(String name) {
    return headers.contains(name) ? String.join(",", headers.getAll(name)) : "";
  }

  /** Accepts what JSON libraries write for an absent body. */
  static void requireNoFields(ByteString body) {
    if (!List.of("", "null", "\"\"", "[]").contains(body.toStringUtf8().strip())) {
      InputFields.parseObject(body, List.of());
    }
  }

  /** Decodes one byte per character. Refuses invalid UTF-8, which would merge distinct keys. */
  private static String decodeUtf8(String latin1Text) {
    ByteString bytes = ByteString.copyFrom(latin1Text, ISO_8859_1);
    if (!bytes.isValidUtf8()) {
      throw new IllegalArgumentException("Invalid UTF-8");
    }
    return bytes.toStringUtf8();
  }

  private static PinlogException createEncodingError(String text, Exception cause) {
    return new PinlogException(
        ErrorCode.INVALID_ARGUMENT,
        "Expected percent-encoded UTF-8 in the URL, found \"%.200s\"".formatted(text),
        cause);
  }
}
