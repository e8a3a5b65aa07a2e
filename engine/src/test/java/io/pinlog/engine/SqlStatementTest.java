package io.pinlog.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class SqlStatementTest {
  @Test
  void refusesOnlyUnpairedSurrogates() {
    String pair = Character.toString(0x1F600);
    assertThat(SqlStatement.create("SELECT ?", new Object[] {pair}, "origin").parameters())
        .containsExactly(pair);

    for (int index = 0; index < pair.length(); index++) {
      char surrogate = pair.charAt(index);
      assertThatThrownBy(
              () -> SqlStatement.create("SELECT ?, ?", new Object[] {1, "a" + surrogate}, "origin"))
          .hasMessageContaining("SQL parameter 2, found an unpaired surrogate");
      assertThatThrownBy(
              () -> SqlStatement.create("SELECT '" + surrogate + "'", new Object[0], "origin"))
          .hasMessageContaining("SQL statement, found an unpaired surrogate");
    }
  }
}
