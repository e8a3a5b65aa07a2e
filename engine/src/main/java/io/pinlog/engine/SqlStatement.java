package io.pinlog.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A statement of a JDBC projector.
 *
 * @param parameters values that {@code PreparedStatement.setObject} accepts
 * @param origin what produced the statement, for error messages
 */
public record SqlStatement(String sql, List<@Nullable Object> parameters, String origin) {
  private static final Set<Class<?>> JDBC_TYPES =
      Set.of(
          String.class,
          Boolean.class,
          Short.class,
          Integer.class,
          Long.class,
          Float.class,
          Double.class,
          BigDecimal.class,
          UUID.class,
          LocalDate.class);

  /** Approximates the memory that a statement or a parameter needs besides its content. */
  private static final int OVERHEAD_BYTES = 64;

  /** Counts one byte for each character. */
  public long estimateBytes() {
    long byteCount = OVERHEAD_BYTES * (1L + parameters.size()) + sql.length() + origin.length();
    for (Object parameter : parameters) {
      if (parameter instanceof String text) {
        byteCount += text.length();
      } else if (parameter instanceof byte[] bytes) {
        byteCount += bytes.length;
      }
    }
    return byteCount;
  }

  static SqlStatement create(String sql, @Nullable Object[] values, String origin) {
    checkEncodable(requireNonNull(sql, "sql"), "the SQL statement");
    List<@Nullable Object> parameters = new ArrayList<>();
    for (Object value : values) {
      if (value instanceof String text) {
        checkEncodable(text, "SQL parameter " + (parameters.size() + 1));
      }
      parameters.add(value == null ? null : convertParameter(value));
    }
    return new SqlStatement(sql, parameters, origin);
  }

  /** UTF-8 encoding replaces an unpaired surrogate with '?', which would merge distinct values. */
  private static void checkEncodable(String text, String description) {
    if (!UTF_8.newEncoder().canEncode(text)) {
      throw new IllegalArgumentException(
          "Expected Unicode text in " + description + ", found an unpaired surrogate");
    }
  }

  private static Object convertParameter(Object value) {
    if (value instanceof Instant instant) {
      return instant.atOffset(ZoneOffset.UTC);
    } else if (value instanceof Enum<?> constant) {
      return constant.name();
    } else if (value instanceof byte[] bytes) {
      return bytes.clone();
    } else if (JDBC_TYPES.contains(value.getClass())) {
      return value;
    }
    throw new IllegalArgumentException(
        "Expected an SQL parameter of a type that SqlBatch.addStatement lists, found "
            + value.getClass().getName());
  }
}
