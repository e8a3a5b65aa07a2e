package io.pinlog.engine;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.pinlog.api.SearchValues;
import io.pinlog.engine.json.JsonValueCodec;
import io.pinlog.sdk.JsonValue;
import java.util.List;

/** Reads the values that an index has of a query result. */
public final class SearchFields {
  private static final Splitter PATH_SPLITTER = Splitter.on('.');

  private SearchFields() {}

  /** Returns the encoded value of each of {@code fields}. Calls user code. */
  public static List<ByteString> encodeFields(
      WorkflowInstance instance, List<String> fields, int featureLevel) {
    JsonValue result = JsonValueCodec.parseJson(instance.getStateJson());
    return fields.stream().map(field -> encodeField(result, field, featureLevel)).toList();
  }

  private static ByteString encodeField(JsonValue result, String field, int featureLevel) {
    JsonValue value = result;
    for (String name : PATH_SPLITTER.split(field)) {
      value = value.isObject() ? value.findField(name).orElse(JsonValue.NULL) : JsonValue.NULL;
    }
    if (value.isString()) {
      return SearchValues.encodeString(value.asString(), featureLevel);
    } else if (value.isNumber()) {
      return SearchValues.encodeNumber(value.asDecimal());
    }
    return value.isBoolean() ? SearchValues.encodeBoolean(value.asBoolean()) : SearchValues.MISSING;
  }
}
