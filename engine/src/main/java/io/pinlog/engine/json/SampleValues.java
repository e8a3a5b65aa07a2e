package io.pinlog.engine.json;

import io.pinlog.sdk.JsonValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates values of a type, for probing a field whose own value has nothing to alter. */
final class SampleValues {
  private static final int MAX_CONTAINER_DEPTH = 3;
  private static final List<JsonValue> SCALARS =
      List.of(
          JsonValue.of(1),
          JsonValue.of(2),
          JsonValue.of(true),
          JsonValue.of(false),
          JsonValue.of("1"),
          JsonValue.of("2"));

  private SampleValues() {}

  /** Returns distinct canonical values that {@code codec} admits; none for some types. */
  static List<JsonValue> listSamples(@Nullable Codec codec) {
    return listSamples(codec, 0);
  }

  private static List<JsonValue> listSamples(@Nullable Codec codec, int depth) {
    if (codec == null || depth > MAX_CONTAINER_DEPTH) {
      return List.of();
    }
    List<JsonValue> candidates = new ArrayList<>(SCALARS);
    codec.listOtherTexts("").forEach(text -> candidates.add(JsonValue.of(text)));
    candidates.addAll(codec.listSampleVariants());
    candidates.add(codec.createSampleJson());
    for (JsonValue element : listSamples(codec.findChild(""), depth + 1)) {
      candidates.add(
          codec.isMap() ? JsonValue.of(Map.of("1", element)) : JsonValue.of(List.of(element)));
    }
    return candidates.stream()
        .filter(candidate -> !candidate.isNull())
        .flatMap(candidate -> convertCandidate(codec, candidate))
        .distinct()
        .toList();
  }

  private static Stream<JsonValue> convertCandidate(Codec codec, JsonValue candidate) {
    try {
      Object value = codec.decodeJson(JsonValueCodec.INSTANCE.encodeJson(candidate));
      return Stream.of(JsonValueCodec.parseJson(codec.encodeJson(value)));
    } catch (JsonException e) {
      return Stream.empty();
    }
  }
}
