package io.pinlog.engine;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.engine.json.JsonValueCodec;
import io.pinlog.engine.schema.Downcasters;
import io.pinlog.sdk.JsonValue;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Decides whether a conversion through a newer schema keeps every field of the older one. */
final class LosslessDowncasts {
  private LosslessDowncasts() {}

  /**
   * Returns whether {@code edge} copies each field of its target from {@code payload}, and drops
   * only values that the upcasters of {@code supplier} restore. A field that only the target has
   * may have been dropped by an earlier upcaster. Calls user code.
   */
  static boolean isLossless(WorkflowDefinition supplier, Downcasters.Edge edge, Payload payload) {
    if (!listFields(edge.source().type()).containsAll(listFields(edge.target().type()))) {
      return false;
    }
    try {
      Payload result = edge.convertPayload(payload);
      JsonValue source = JsonValueCodec.parseJson(payload.getData());
      JsonValue target = JsonValueCodec.parseJson(result.getData());
      return source.equals(target)
          || (source.isObject()
              && target.isObject()
              && source.asMap().entrySet().containsAll(target.asMap().entrySet())
              && supplier.canReadPayload(result)
              && supplier.canReadPayload(payload)
              && supplier.upcastPayload(result).equals(supplier.upcastPayload(payload)));
    } catch (PinlogException e) {
      // A converter may reject the value. An Error, such as a timeout, must not select a path.
      if (e.getCode() != ErrorCode.LOGIC_FAILED || e.getCause() instanceof Error) {
        throw e;
      }
      return false;
    }
  }

  private static List<Map.Entry<String, Type>> listFields(Class<?> type) {
    return Stream.of(type.getDeclaredFields())
        .filter(field -> !Modifier.isStatic(field.getModifiers()))
        .map(field -> Map.entry(field.getName(), field.getGenericType()))
        .toList();
  }
}
