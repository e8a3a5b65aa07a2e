package io.pinlog.importer.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BinlogValuesTest {
  private final Random random = new Random(1);

  @Test
  void beforeImageReplacesTheSnapshotRowAtEveryInexactScale() {
    for (int index = 0; index < 5_000; index++) {
      int firstScale = random.nextInt(23, 31);
      int secondScale = random.nextInt(23, 31);
      double first = createStoredValue(firstScale);
      double second = createStoredValue(secondScale);
      String snapshot = formatRow(queryValue(first, firstScale), queryValue(second, secondScale));
      RowSet rows = new RowSet();
      rows.applyEvent("", parseJson("{\"operation\":\"READ\",\"after\":%s}".formatted(snapshot)));

      assertThat(removeRow(rows, formatRow(first, second + 1e-3))).isFalse();
      assertThat(removeRow(rows, formatRow(first, second)))
          .as(
              "%s for %s at scales %d, %d",
              snapshot, formatRow(first, second), firstScale, secondScale)
          .isTrue();
    }
  }

  @Test
  void alternativeDiffersOnlyByRounding() {
    for (int index = 0; index < 5_000; index++) {
      double stored = createStoredValue(random.nextInt(23, 31));
      for (JsonNode row : BinlogValues.listQueriedRows(parseJson(formatRow(stored, 1)))) {
        assertThat(Math.abs(row.get("a").doubleValue() - stored))
            .isLessThanOrEqualTo(2 * Math.ulp(stored));
      }
    }
  }

  /** Models how the server stores a random number in a DOUBLE(M,D) with D = {@code scale}. */
  private double createStoredValue(int scale) {
    double value =
        BigDecimal.valueOf(Math.pow(10, random.nextDouble(-scale, 1)))
            .round(new MathContext(random.nextInt(1, 18)))
            .doubleValue();
    value = random.nextInt(4) == 0 ? -value : value;
    double power = BigDecimal.TEN.pow(scale).doubleValue();
    return Math.floor(value) + Math.rint((value - Math.floor(value)) * power) / power;
  }

  private static double queryValue(double stored, int scale) {
    return new BigDecimal(stored).setScale(scale, RoundingMode.HALF_EVEN).doubleValue();
  }

  private static boolean removeRow(RowSet rows, String row) {
    return rows.applyEvent("", parseJson("{\"before\":%s}".formatted(row)));
  }

  private static String formatRow(double first, double second) {
    return "{\"a\":%s,\"b\":%s}".formatted(first, second);
  }

  private static JsonNode parseJson(String json) {
    return RowSet.parseJson(ByteString.copyFromUtf8(json));
  }
}
