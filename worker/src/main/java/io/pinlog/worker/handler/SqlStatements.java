package io.pinlog.worker.handler;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.HandlerResponse;
import io.pinlog.api.v1.HandlerResponse.Parameter;
import io.pinlog.engine.SqlStatement;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Encodes statements so that each parameter keeps its class and its exact value. */
public final class SqlStatements {
  private SqlStatements() {}

  static HandlerResponse encodeStatements(List<SqlStatement> statements) {
    HandlerResponse.Builder response = HandlerResponse.newBuilder();
    for (SqlStatement statement : statements) {
      var encoded =
          HandlerResponse.Statement.newBuilder()
              .setSql(statement.sql())
              .setOrigin(statement.origin());
      statement.parameters().forEach(value -> encoded.addParameters(encodeParameter(value)));
      response.addStatements(encoded);
    }
    return response.build();
  }

  public static List<SqlStatement> decodeStatements(HandlerResponse response) {
    List<SqlStatement> statements = new ArrayList<>();
    for (HandlerResponse.Statement statement : response.getStatementsList()) {
      List<@Nullable Object> values = new ArrayList<>();
      statement.getParametersList().forEach(parameter -> values.add(decodeParameter(parameter)));
      statements.add(new SqlStatement(statement.getSql(), values, statement.getOrigin()));
    }
    return statements;
  }

  private static Parameter encodeParameter(@Nullable Object value) {
    return value == null
        ? Parameter.getDefaultInstance()
        : Parameter.newBuilder()
            .setType(value.getClass().getSimpleName())
            .setValue(
                value instanceof byte[] bytes
                    ? ByteString.copyFrom(bytes)
                    : ByteString.copyFromUtf8(value.toString()))
            .build();
  }

  private static @Nullable Object decodeParameter(Parameter parameter) {
    if (parameter.getType().equals("byte[]")) {
      return parameter.getValue().toByteArray();
    }
    String text = parameter.getValue().toStringUtf8();
    return switch (parameter.getType()) {
      case "" -> null;
      case "String" -> text;
      case "Boolean" -> Boolean.valueOf(text);
      case "Short" -> Short.valueOf(text);
      case "Integer" -> Integer.valueOf(text);
      case "Long" -> Long.valueOf(text);
      case "Float" -> Float.valueOf(text);
      case "Double" -> Double.valueOf(text);
      case "BigDecimal" -> new BigDecimal(text);
      case "UUID" -> UUID.fromString(text);
      case "LocalDate" -> LocalDate.parse(text);
      case "OffsetDateTime" -> OffsetDateTime.parse(text);
      default ->
          throw new IllegalArgumentException(
              "Expected a known SQL parameter type, found " + parameter.getType());
    };
  }
}
