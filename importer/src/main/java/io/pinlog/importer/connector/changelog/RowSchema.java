package io.pinlog.importer.connector.changelog;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The column types in an event's {@code schema} wrapper. Without a wrapper, none is known. */
final class RowSchema {
  private static final String FIXED_DECIMAL = "org.apache.kafka.connect.data.Decimal";
  private static final String VARIABLE_DECIMAL = "io.debezium.data.VariableScaleDecimal";

  /** The most digits that PostgreSQL's numeric has on either side of the decimal point. */
  private static final int MAX_SCALE = 131_072;

  private final Map<String, JsonNode> typesByColumn = new HashMap<>();

  RowSchema(JsonNode envelopeSchema) {
    for (JsonNode field : envelopeSchema.path("fields")) {
      if (List.of("before", "after").contains(field.path("field").asText())) {
        field.path("fields").forEach(type -> typesByColumn.put(type.path("field").asText(), type));
      }
    }
  }

  /** Returns the column's Kafka Connect schema, or a missing node. */
  JsonNode getType(String column) {
    return typesByColumn.getOrDefault(column, MissingNode.getInstance());
  }

  static boolean isDecimal(JsonNode type) {
    String name = type.path("name").asText();
    return name.equals(FIXED_DECIMAL) || name.equals(VARIABLE_DECIMAL);
  }

  static boolean isBinary(JsonNode type) {
    return type.path("type").asText().equals("bytes") && !isDecimal(type);
  }

  /** Turns Base64 decimals into text, because their scale is in the schema, which is not stored. */
  static JsonNode decodeValue(JsonNode type, JsonNode value) {
    if (value instanceof ArrayNode array) {
      for (int index = 0; index < array.size(); index++) {
        array.set(index, decodeValue(type.path("items"), array.get(index)));
      }
    } else if (isDecimal(type) && !value.isNull()) {
      return TextNode.valueOf(decodeDecimal(type, value));
    } else if (value.isFloatingPointNumber() && value.decimalValue().scale() == 0) {
      // 1.2345678E7 would be stored as an integer.
      return DecimalNode.valueOf(value.decimalValue().setScale(1, RoundingMode.UNNECESSARY));
    }
    return value;
  }

  private static String decodeDecimal(JsonNode type, JsonNode value) {
    BigDecimal decimal;
    if (value.isNumber()) {
      decimal = value.decimalValue();
    } else {
      JsonNode unscaledValue = value.isObject() ? value.path("value") : value;
      JsonNode scale = (value.isObject() ? value : type.path("parameters")).path("scale");
      decimal =
          new BigDecimal(
              new BigInteger(Base64.getDecoder().decode(unscaledValue.asText())),
              Integer.parseInt(scale.asText()));
    }
    if (decimal.scale() > MAX_SCALE || decimal.scale() < -MAX_SCALE) {
      throw new IllegalArgumentException("the scale " + decimal.scale() + " exceeds " + MAX_SCALE);
    }
    return (value.isObject() ? decimal.stripTrailingZeros() : decimal).toPlainString();
  }
}
