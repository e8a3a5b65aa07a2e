package io.pinlog.worker.handler;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.engine.SqlStatement;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class SqlStatementsTest {
  @Test
  void everyParameterKeepsItsClassAndValue() {
    Object[] values = {
      null,
      "",
      "é",
      true,
      (short) 1,
      2,
      3L,
      0.1f,
      Double.NaN,
      -0.0,
      new BigDecimal("1.500"),
      new UUID(1, 2),
      LocalDate.MIN,
      OffsetDateTime.parse("2026-01-01T00:00:00.000000001Z"),
      new byte[] {-1, 0}
    };

    List<SqlStatement> decoded =
        SqlStatements.decodeStatements(
            SqlStatements.encodeStatements(
                List.of(new SqlStatement("sql", Arrays.asList(values), "origin"))));

    assertThat(decoded.getFirst().parameters().toArray()).isEqualTo(values);
  }
}
