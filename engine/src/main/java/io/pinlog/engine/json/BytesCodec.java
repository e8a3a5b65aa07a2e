package io.pinlog.engine.json;

import com.fasterxml.jackson.core.Base64Variants;
import com.fasterxml.jackson.core.JsonToken;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A byte array, as a Base64 string. */
final class BytesCodec extends Codec {
  @Override
  Object readValue(JsonReader reader) {
    if (!reader.hasToken(JsonToken.VALUE_STRING)) {
      throw JsonException.createMismatch("a Base64 string", reader);
    }
    try {
      return Base64Variants.getDefaultVariant().decode(reader.getText());
    } catch (IllegalArgumentException e) {
      throw new JsonException("malformed Base64: " + e.getMessage(), e);
    }
  }

  @Override
  void writeValue(@Nullable Object value, JsonWriter writer) {
    writer.writeString(Base64.getEncoder().encodeToString((byte[]) requireValue(value)));
  }

  @Override
  Object copyValue(
      @Nullable Object value, @Nullable Set<Object> reused, @Nullable Sharing sharing) {
    return ((byte[]) requireValue(value)).clone();
  }

  @Override
  String describeShape(List<Codec> ancestors) {
    return "base64";
  }
}
