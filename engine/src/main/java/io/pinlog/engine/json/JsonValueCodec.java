package io.pinlog.engine.json;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Payload;
import io.pinlog.sdk.JsonValue;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** JSON of any shape. */
public final class JsonValueCodec extends Codec {
  public static final JsonValueCodec INSTANCE = new JsonValueCodec();

  private final ScalarCodec numberCodec = requireNonNull(ScalarCodec.findCodec(BigDecimal.class));
  private final CollectionCodec arrayCodec = new CollectionCodec(this, false);
  private final MapCodec objectCodec =
      new MapCodec(requireNonNull(ScalarCodec.findCodec(String.class)), this);

  private JsonValueCodec() {}

  public static JsonValue parseJson(ByteString json) {
    return (JsonValue) requireValue(INSTANCE.decodeJson(json));
  }

  /** Returns a payload that Pinlog itself defines. */
  public static Payload createPayload(String type, Map<String, JsonValue> fields) {
    return Payload.newBuilder()
        .setType(type)
        .setSchemaVersion(1)
        .setData(INSTANCE.encodeJson(JsonValue.of(fields)))
        .build();
  }

  @Override
  @SuppressWarnings("unchecked") // The container codecs read their elements with this codec.
  Object readValue(JsonReader reader) {
    JsonToken token = reader.getToken();
    if (token == null) {
      throw JsonException.createMismatch("a JSON value", reader);
    }
    return switch (token) {
      case START_OBJECT -> JsonValue.of((Map<String, JsonValue>) objectCodec.readValue(reader));
      case START_ARRAY -> JsonValue.of((List<JsonValue>) arrayCodec.readValue(reader));
      case VALUE_STRING -> JsonValue.of(reader.getText());
      case VALUE_TRUE, VALUE_FALSE -> JsonValue.of(token == JsonToken.VALUE_TRUE);
      case VALUE_NULL -> JsonValue.NULL;
      default -> JsonValue.of((BigDecimal) numberCodec.readValue(reader));
    };
  }

  @Override
  void writeValue(@Nullable Object value, JsonWriter writer) {
    JsonValue json = (JsonValue) requireValue(value);
    if (json.isObject()) {
      objectCodec.writeValue(json.asMap(), writer);
    } else if (json.isArray()) {
      arrayCodec.writeValue(json.asList(), writer);
    } else if (json.isString()) {
      writer.writeString(json.asString());
    } else if (json.isNumber()) {
      numberCodec.writeValue(json.asDecimal(), writer);
    } else {
      writer.writeLiteral(json.isNull() ? "null" : Boolean.toString(json.asBoolean()));
    }
  }

  @Override
  public boolean isImmutable() {
    return true;
  }

  @Override
  Codec findChild(String name) {
    return this;
  }

  @Override
  String describeShape(List<Codec> ancestors) {
    return "any";
  }
}
