package io.pinlog.importer.connector.changelog;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.importer.source.BinlogValues;
import java.math.BigDecimal;
import java.util.List;

/**
 * How a number enters a marker's {@code floatChecksums}, which cover all of its bits. A log does
 * not show a column's SQL type, so the totals have each encoding that the source could select.
 */
enum FloatEncoding {
  DOUBLE(":double"),
  /** PostgreSQL's real, which is logged with just enough digits to identify it. */
  REAL(":real"),
  /** MySQL's DOUBLE(M,D), whose queried and stored values have the same text. */
  SCALED(":scaled");

  final String suffix;

  FloatEncoding(String suffix) {
    this.suffix = suffix;
  }

  static List<FloatEncoding> listEncodings(boolean fromBinlog) {
    return List.of(DOUBLE, fromBinlog ? SCALED : REAL);
  }

  /**
   * Returns the one encoding for a row checksum or an array. {@code type} may be a missing node.
   */
  static FloatEncoding selectEncoding(JsonNode type, boolean fromBinlog) {
    if (fromBinlog) {
      return SCALED;
    }
    return type.path("type").asText().equals("float") ? REAL : DOUBLE;
  }

  /** Returns the IEEE 754 bits of the double's magnitude as an integer, with the double's sign. */
  String encodeNumber(double number) {
    double value =
        switch (this) {
          case DOUBLE -> number;
          case REAL -> Float.parseFloat(Double.toString(number));
          case SCALED ->
              Double.isFinite(number)
                  ? BinlogValues.computeStoredDouble(BigDecimal.valueOf(number))
                  : number;
        };
    long bits = Double.doubleToLongBits(Math.abs(value));
    return Long.toString(value < 0 ? -bits : bits);
  }
}
